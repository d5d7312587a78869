package catalog

import "mayfly/internal/stripe"

// Outcome is an appender's answer to some commands. It is sent, and never stored.
type Outcome struct {
	// Busy means that the appender's queue was full, so it took none of the commands.
	Busy bool
	// Rebuilt means that it took none because its catalog, which has Opening, is newer than the sender's look for their bytes.
	Rebuilt bool
	// Resolved answers a request to resolve an intent. If it is false, the intent may have been resolved all the same.
	Resolved bool
	// Results holds one result for each command, unless Busy or Rebuilt is set.
	Results []Result
	// Entries holds the number of each command's entry, or 0 if the appender had only its receipt.
	Entries []uint64
	// Opening, Number and Hash are those of a head at which the commands had been applied.
	Opening Opening
	Number  uint64
	Hash    Hash
	// Direct means that the appender has stored their entries at S3 itself, and has found no gap up to entry Searched.
	Direct   bool
	Searched uint64
	// Released lists blobs that recent entries have released, whoever sent their commands.
	Released []stripe.Blob
}

// Encode returns the bytes that DecodeOutcome reads.
func (o Outcome) Encode() []byte { return encode(o, codeOutcome) }

// DecodeOutcome is the inverse of Encode.
func DecodeOutcome(data []byte) (Outcome, error) { return decode(data, codeOutcome) }

func codeOutcome(c *coder, o *Outcome) {
	c.flag(&o.Busy)
	c.flag(&o.Rebuilt)
	c.flag(&o.Resolved)
	list(c, &o.Results, codeResult)
	list(c, &o.Entries, number[uint64])
	codeOpening(c, &o.Opening)
	number(c, &o.Number)
	c.fixed(o.Hash[:])
	c.flag(&o.Direct)
	number(c, &o.Searched)
	list(c, &o.Released, codeBlob)
}

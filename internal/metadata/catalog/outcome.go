package catalog

import (
	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/stripe"
)

// Outcome is an appender's answer to some commands. It is sent, and never stored.
type Outcome struct {
	// Busy means that the appender's queue was full, so it took none of the commands.
	Busy bool
	// Rebuilt means that it took none because its catalog, which has Opening, is newer than the sender's look for their bytes.
	Rebuilt bool
	// Resolved answers a request to resolve an intent. If it is false, that may have been done all the same.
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
func (o Outcome) Encode() []byte { return codec.Encode(o, codeOutcome) }

// DecodeOutcome is the inverse of Encode.
func DecodeOutcome(data []byte) (Outcome, error) { return codec.Decode(data, codeOutcome) }

func codeOutcome(c *codec.Coder, o *Outcome) {
	c.Flag(&o.Busy)
	c.Flag(&o.Rebuilt)
	c.Flag(&o.Resolved)
	codec.List(c, &o.Results, codeResult)
	codec.List(c, &o.Entries, codec.Number[uint64])
	codeOpening(c, &o.Opening)
	codec.Number(c, &o.Number)
	c.Fixed(o.Hash[:])
	c.Flag(&o.Direct)
	codec.Number(c, &o.Searched)
	codec.List(c, &o.Released, codeBlob)
}

package catalog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// A bucket that is put back to an earlier state looks whole, and a rebuild serves it. Only
// those who saw the later state can tell. A rebuild reaches the end of the log, so each catalog
// must have opened at or beyond every entry that an earlier one showed. Comparing heads would
// not do, since new writes soon pass the old number.

// ErrEarlierState means that an appender's catalog lacks an entry which the sender of its commands has seen.
var ErrEarlierState = errors.New("the bucket has gone back to an earlier state than the sender has seen")

// Opening tells one rebuilt catalog from every other, even of the same epoch.
type Opening struct {
	Number uint64 // the last entry that the rebuild applied
	Nonce  uint64 // the time in Unix seconds, and then 32 random bits
}

// NewOpening returns that of a catalog which has just been rebuilt up to an entry.
func NewOpening(number uint64) Opening {
	return Opening{Number: number, Nonce: uint64(time.Now().Unix())<<32 | uint64(rand.Uint32())}
}

// Time is when the rebuild ended. It is zero for a new store, which had nothing to lose. The nonce of an earlier release
// is all random: a time in the past does no harm, and one that is far ahead is ignored.
func (o Opening) Time() time.Time {
	at := time.Unix(int64(o.Nonce>>32), 0)
	if o.Number == 0 || o.Nonce>>32 == 0 || time.Until(at) > 24*time.Hour {
		return time.Time{}
	}
	return at
}

func codeOpening(c *codec.Coder, o *Opening) {
	codec.Number(c, &o.Number)
	codec.Number(c, &o.Nonce)
}

// Sighting says that a catalog had applied an entry.
type Sighting struct {
	Opening Opening
	Number  uint64
}

// Lacks reports whether the catalog with this opening was rebuilt without an entry that has been seen.
func (o Opening) Lacks(seen Sighting) bool { return o != seen.Opening && o.Number < seen.Number }

// Furthest returns the furthest that this process has seen the log applied. Take it before a request, for NoteAnswer.
func (c *Catalog) Furthest() Sighting {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.furthest
}

// LastOpening returns the opening of the catalog that answered last.
func (c *Catalog) LastOpening() Opening {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.opening
}

// NoteAnswer records how far an appender's answer shows the log to be applied. If the answer's catalog lacks an entry
// that was seen before, only this answer is refused. It is no proof that the bucket has gone back, since a replaced
// catalog's leader may answer a command that is sent again. The next read will tell.
func (c *Catalog) NoteAnswer(before Sighting, answer Outcome) error {
	if answer.Opening.Lacks(before) {
		return ErrEarlierState
	}
	return c.noteSighting(before, Sighting{answer.Opening, answer.Number})
}

// noteSighting takes note of what a request has found. It returns an error, now and for ever,
// if that catalog was rebuilt without an entry that had been seen before the request.
func (c *Catalog) noteSighting(before, found Sighting) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if found.Opening.Lacks(before) && c.wentBack == nil {
		c.wentBack = wentBack(fmt.Sprintf("the catalog was rebuilt up to entry %d, but this process has seen entry %d", found.Opening.Number, before.Number))
	}
	c.opening = found.Opening
	if found.Number > c.furthest.Number {
		c.furthest = found
	}
	return c.wentBack
}

// NoteWentBack makes every later read fail. It is for a caller that has seen in the bucket itself that it has gone back
// to an earlier state. It returns that error.
func (c *Catalog) NoteWentBack(evidence string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wentBack = wentBack(evidence)
	return c.wentBack
}

func wentBack(evidence string) error {
	return fmt.Errorf("%w: the bucket has gone back to an earlier state: %s", object.ErrUnavailable, evidence)
}

// WentBack returns the error with which every read fails once the bucket is known to have gone back, or nil.
func (c *Catalog) WentBack() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.wentBack
}

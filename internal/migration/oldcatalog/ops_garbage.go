package oldcatalog

import (
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Release is blobs of one content that nothing names, and nothing can name again.
// Reads that began earlier may still be using them.
type Release struct {
	ID    uint64 // ascending, from 1
	Blobs []stripe.Blob
}

// Collected takes up to maxPage releases off the queue, once their segments are gone.
type Collected struct{ IDs []uint64 }

func (o Collected) code(c *coder) Op { list(c, &o.IDs, number); return o }

func (o Collected) apply(s *state) error {
	if len(o.IDs) > maxPage {
		return object.ErrTooLarge
	}
	for _, id := range o.IDs {
		s.put(releaseKey(id), nil)
	}
	return nil
}

// Attempt names a blob by what its segments' keys tell.
type Attempt struct {
	Content stripe.ContentID
	Attempt uint64
}

func codeAttempt(c *coder, a *Attempt) {
	c.Fixed(a.Content[:])
	number(c, &a.Attempt)
}

// Condemn makes every later Put, PutPart or AnnouncePart of up to maxPage blobs fail.
// It does nothing to a blob that is committed already, so a condemned blob is
// garbage only if a snapshot taken afterwards does not name it.
type Condemn struct{ Attempts []Attempt }

func (o Condemn) code(c *coder) Op { list(c, &o.Attempts, codeAttempt); return o }

func (o Condemn) apply(s *state) error {
	if len(o.Attempts) > maxPage {
		return object.ErrTooLarge
	}
	for _, a := range o.Attempts {
		s.put(tombstoneKey(a.Content, a.Attempt), encode(s.head.Number, number))
	}
	return nil
}

// Horizon makes every write fail that began before entry Number was applied.
// That covers the blobs condemned before then, so it drops those of up to
// maxPage tombstones that are so old. The sender finds them, with
// Snapshot.Tombstones, because no commit can pass an op while it searches.
type Horizon struct {
	Number     uint64
	Tombstones []Attempt
}

func (o Horizon) code(c *coder) Op {
	number(c, &o.Number)
	list(c, &o.Tombstones, codeAttempt)
	return o
}

func (o Horizon) apply(s *state) error {
	if len(o.Tombstones) > maxPage {
		return object.ErrTooLarge
	}
	s.raiseHorizon(o.Number)
	for _, a := range o.Tombstones {
		key := tombstoneKey(a.Content, a.Attempt)
		if condemned := load(s, key, number[uint64]); condemned != nil && *condemned < s.head.Horizon {
			s.put(key, nil)
		}
	}
	return nil
}

func (s *state) raiseHorizon(number uint64) {
	s.head.Horizon = max(s.head.Horizon, min(number, s.head.Number))
}

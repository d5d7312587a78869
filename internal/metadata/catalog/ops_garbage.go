package catalog

import (
	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Release is blobs of one content that nothing names, and nothing can name again.
// Reads that began earlier may still be using them.
type Release struct {
	ID    uint64 // ascending, from 1
	Blobs []stripe.Blob
}

// NextRelease returns an id that no release after this position is below.
func (p Position) NextRelease() uint64 { return 2 * p.Stamp }

// Collected takes up to object.MaxPage releases off the queue, once their segments are gone.
type Collected struct{ IDs []uint64 }

func (o Collected) code(c *codec.Coder) Op { codec.List(c, &o.IDs, codec.Number); return o }
func (o Collected) scope() scope           { return scope{} }

func (o Collected) apply(s *state) error {
	if len(o.IDs) > object.MaxPage {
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

func codeAttempt(c *codec.Coder, a *Attempt) {
	c.Fixed(a.Content[:])
	codec.Number(c, &a.Attempt)
}

// Condemn makes every later Put or PutPart of up to object.MaxPage blobs fail.
// It does nothing to a blob that is committed already, so a condemned blob is
// garbage only if a snapshot taken afterwards does not name it.
type Condemn struct{ Attempts []Attempt }

func (o Condemn) code(c *codec.Coder) Op { codec.List(c, &o.Attempts, codeAttempt); return o }

func (o Condemn) scope() (sc scope) {
	for _, a := range o.Attempts {
		sc.changes = append(sc.changes, tombstoneKey(a.Content, a.Attempt))
	}
	return sc
}

func (o Condemn) apply(s *state) error {
	if len(o.Attempts) > object.MaxPage {
		return object.ErrTooLarge
	}
	for _, a := range o.Attempts {
		s.put(tombstoneKey(a.Content, a.Attempt), codec.Encode(s.head.Number, codec.Number))
	}
	return nil
}

// Horizon makes every write fail that began before entry Number was applied.
// That covers the blobs condemned before then, so it drops those of up to
// object.MaxPage tombstones that are so old. The sender finds them, with
// Snapshot.Tombstones, because no commit can pass an op while it searches.
type Horizon struct {
	Number     uint64
	Tombstones []Attempt
}

func (o Horizon) code(c *codec.Coder) Op {
	codec.Number(c, &o.Number)
	codec.List(c, &o.Tombstones, codeAttempt)
	return o
}

func (o Horizon) scope() scope {
	keys := make([]string, len(o.Tombstones))
	for i, a := range o.Tombstones {
		keys[i] = tombstoneKey(a.Content, a.Attempt)
	}
	return scope{reads: keys, changes: []string{horizonName}}
}

// horizonName stands for the head's Horizon among the records that an intent has read.
const horizonName = headKey + "horizon"

func (o Horizon) apply(s *state) error {
	if len(o.Tombstones) > object.MaxPage {
		return object.ErrTooLarge
	}
	s.raiseHorizon(o.Number)
	for _, key := range o.scope().reads {
		if condemned := load(s, key, codec.Number[uint64]); condemned != nil && *condemned < s.head.Horizon {
			s.put(key, nil)
		}
	}
	return nil
}

func (s *state) raiseHorizon(number uint64) {
	s.head.Horizon = max(s.head.Horizon, min(number, s.head.Number))
}

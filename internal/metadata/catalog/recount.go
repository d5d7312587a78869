package catalog

import (
	"context"
	"errors"
	"slices"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Recount adds to the catalog's counts what they lack of its records. It is for writes that were resolved and
// never settled (nameless.go). A copy that is not counted would lose its bytes with its source.
//
// Only a leader makes one, for its own appender, so it is never sent.
type Recount struct {
	// After is how many had taken effect when this one was worked out. Two leaders may find the same lack.
	After    uint64
	Head     Amount
	Parts    int64
	Accounts []Account          // Used is what to add
	Copies   []stripe.ContentID // once for each that is not counted
}

// mostRecounted is the accounts, and the copies, that one Recount has room for.
const mostRecounted = object.MaxPage / 2

// ErrRecordsLost is no matter for a Recount, which would only hide it from the collector.
var ErrRecordsLost = errors.New("the catalog has fewer records than it has counted")

func (o Recount) code(*codec.Coder) Op { return o }
func (Recount) scope() scope           { return scope{} }

func (o Recount) apply(s *state) error {
	if done := load(s, recountsKey, codec.Number[uint64]); done != nil && *done != o.After {
		return object.ErrPreconditionFailed
	}
	s.put(recountsKey, codec.Encode(o.After+1, codec.Number))
	s.head.Objects += o.Head.Objects
	s.head.Bytes += o.Head.Bytes
	s.head.Parts += o.Parts
	for _, a := range o.Accounts {
		s.addTo(a.Holder, a.Used)
	}
	for _, content := range o.Copies {
		s.keep(content)
	}
	return nil
}

// Needed reports whether it would change any count.
func (o Recount) Needed() bool {
	return o.Head != Amount{} || o.Parts != 0 || len(o.Accounts)+len(o.Copies) > 0
}

// Recount compares the counts with the records, which takes a few scans of all. Later commands change both alike,
// so the result stays right. It may not have room for all that is lacking.
func (s *Snapshot) Recount(ctx context.Context) (Recount, error) {
	unsettled, err := s.Unsettled(ctx)
	if err != nil {
		return Recount{}, err
	}
	counted, err := s.Accounts(ctx)
	if err != nil {
		return Recount{}, err
	}
	r := Recount{Head: Amount{-s.Head.Objects, -s.Head.Bytes}, Parts: -s.Head.Parts}
	for _, in := range unsettled {
		r.Head = r.Head.minus(Amount{in.objects, in.bytes})
		r.Parts -= in.parts
	}
	lacking := accounts{}
	for _, a := range counted {
		lacking.add(a.Holder, Amount{}.minus(a.Used))
	}
	if err := WithAccounts(s.Records)(ctx, func(p Pair) error { return r.add(p, lacking) }); err != nil {
		return Recount{}, err
	}
	if r.Head.Objects < 0 || r.Parts < 0 && r.Head == (Amount{}) { // only a Complete takes records away, and it brings an object
		return Recount{}, ErrRecordsLost
	}
	r.Accounts = lacking.sorted()
	r.Copies, err = s.uncountedCopies(ctx, unsettled)
	r.Accounts = r.Accounts[:min(len(r.Accounts), mostRecounted)]
	r.Copies = r.Copies[:min(len(r.Copies), mostRecounted)]
	return r, err
}

// add counts one of the records that WithAccounts gives.
func (o *Recount) add(p Pair, lacking accounts) (err error) {
	switch p.Key[:1] {
	case recountsKey:
		o.After, err = codec.Decode(p.Value, codec.Number[uint64])
	case partKeys:
		o.Parts++
	case versionKeys:
		var v object.Version
		v, err = codec.Decode(p.Value, summariseVersion)
		o.Head = o.Head.plus(amountOf(&v))
	case accountKeys:
		var a Account
		a, err = parseAccount(p)
		lacking.add(a.Holder, a.Used)
	}
	return err
}

func (s *Snapshot) uncountedCopies(ctx context.Context, unsettled Unsettled) (uncounted []stripe.ContentID, _ error) {
	err := countCopies(ctx, s, int(s.Head.Objects), func(copies map[stripe.ContentID]int) error {
		isCounted := func(content stripe.ContentID, n int) {
			if _, inPiece := copies[content]; inPiece {
				copies[content] -= n
			}
		}
		for _, in := range unsettled {
			if in.shares {
				isCounted(in.Blobs[0].Content, 1)
			}
			if len(in.dropped) > 0 {
				isCounted(in.dropped[0].Content, -1)
			}
		}
		err := s.each(ctx, under(shareKeys), func(p Pair) error {
			n, err := codec.Decode(p.Value, codec.Number[int])
			isCounted(stripe.ContentID([]byte(p.Key[len(shareKeys):])), n)
			return err
		})
		for content, n := range copies {
			uncounted = append(uncounted, slices.Repeat([]stripe.ContentID{content}, max(n, 0))...)
		}
		return err
	})
	return uncounted, err
}

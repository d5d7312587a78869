package catalog

// A checkpoint of level 0 may hold writes that were resolved and never settled (nameless.go). The totals and accounts
// lack them, and a copy that is not counted loses its bytes with its source. A rebuild mends that before it serves.

import (
	"context"
	"errors"
	"slices"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Recount is what a catalog's counts lack of its records. Only a rebuild commits one, so it is never sent.
type Recount struct {
	Head     Amount
	Parts    int64
	Accounts []Account          // Used is what to add
	Copies   []stripe.ContentID // once for each that is not counted
	// Spared are releases without the blobs that a copy still names. Those are released again with that copy.
	Spared []Release
}

const (
	// mostRecounted is the accounts, and the copies, that one Recount has room for.
	mostRecounted = object.MaxPage / 2
	// mostSpared is fewer, since a release can have 10,000 blobs.
	mostSpared = 4
)

// errRecordsLost is no matter for a Recount, which would only hide it from the collector.
var errRecordsLost = errors.New("the catalog has fewer records than it has counted")

func (o Recount) code(*codec.Coder) Op { return o }
func (Recount) scope() scope           { return scope{} }

func (o Recount) apply(s *state) error {
	s.head.Objects += o.Head.Objects
	s.head.Bytes += o.Head.Bytes
	s.head.Parts += o.Parts
	for _, a := range o.Accounts {
		s.addTo(a.Holder, a.Used)
	}
	for _, content := range o.Copies {
		s.keep(content)
	}
	for _, r := range o.Spared {
		s.put(releaseKey(r.ID), nil)
		if len(r.Blobs) > 0 {
			s.put(releaseKey(r.ID), codec.Encode(r, codeRelease))
		}
	}
	return nil
}

// Needed reports whether it would change anything.
func (o Recount) Needed() bool {
	return o.Head != Amount{} || o.Parts != 0 || len(o.Accounts)+len(o.Copies)+len(o.Spared) > 0
}

// MendCounts makes the next entry for a catalog that has no leader and no intents. It returns no bytes if the counts
// lack nothing, which it takes for granted from level 1 on. The entry may not have room for all that is lacking.
func (c *Catalog) MendCounts(ctx context.Context, at Head) (Recount, []byte, error) {
	if at.Level > 0 || at.Number == 0 {
		return Recount{}, nil, nil
	}
	early := New(c.kv)
	early.beforeReady = true
	snapshot, err := early.Snapshot(ctx)
	if err != nil {
		return Recount{}, nil, err
	}
	if snapshot.Head != at {
		return Recount{}, nil, ErrConflict
	}
	lacking, err := snapshot.Recount(ctx)
	if errors.Is(err, errRecordsLost) {
		lacking, err = Recount{}, nil // the collector reports that
	}
	if err == nil {
		lacking.Spared, err = snapshot.releasesInUse(ctx)
	}
	if err != nil || !lacking.Needed() {
		return Recount{}, nil, err
	}
	_, data, err := c.NewJudge(at).Decide(ctx, []Command{{ID: NewCommandID(at.Number), Op: lacking}})
	return lacking, data, err
}

// releasesInUse returns the first few releases that have a blob which a record still names, without those blobs.
func (s *Snapshot) releasesInUse(ctx context.Context) (spared []Release, _ error) {
	released := map[stripe.ContentID]bool{}
	err := visitAll(ctx, s, releaseKeys, codeRelease, func(r Release) error {
		released[r.Blobs[0].Content] = true
		return nil
	})
	if err != nil || len(released) == 0 {
		return nil, err
	}
	named := map[stripe.Blob]bool{}
	_, err = s.LiveBlobsIn(ctx, stripe.AllMinutes(), func(b stripe.Blob) error {
		if released[b.Content] {
			named[b] = true
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = visitAll(ctx, s, releaseKeys, codeRelease, func(r Release) error {
		before := len(r.Blobs)
		r.Blobs = slices.DeleteFunc(r.Blobs, func(b stripe.Blob) bool { return named[b] })
		if len(r.Blobs) < before && len(spared) < mostSpared {
			spared = append(spared, r)
		}
		return nil
	})
	return spared, err
}

// Recount compares the counts with the records of a catalog that has no intents. That takes a few scans of all.
func (s *Snapshot) Recount(ctx context.Context) (Recount, error) {
	counted, err := s.Accounts(ctx)
	if err != nil {
		return Recount{}, err
	}
	r := Recount{Head: Amount{-s.Head.Objects, -s.Head.Bytes}, Parts: -s.Head.Parts}
	lacking := accounts{}
	for _, a := range counted {
		lacking.add(a.Holder, Amount{}.minus(a.Used))
	}
	if err := WithAccounts(s.Records)(ctx, func(p Pair) error { return r.add(p, lacking) }); err != nil {
		return Recount{}, err
	}
	if r.Head.Objects < 0 || r.Parts < 0 && r.Head == (Amount{}) { // only a Complete takes records away, and it brings an object
		return Recount{}, errRecordsLost
	}
	r.Accounts = lacking.sorted()
	r.Copies, err = s.uncountedCopies(ctx)
	r.Accounts = r.Accounts[:min(len(r.Accounts), mostRecounted)]
	r.Copies = r.Copies[:min(len(r.Copies), mostRecounted)]
	return r, err
}

// add counts one of the records that WithAccounts gives.
func (o *Recount) add(p Pair, lacking accounts) (err error) {
	switch p.Key[:1] {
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

func (s *Snapshot) uncountedCopies(ctx context.Context) (uncounted []stripe.ContentID, _ error) {
	err := countCopies(ctx, s, int(s.Head.Objects), func(copies map[stripe.ContentID]int) error {
		err := s.each(ctx, under(shareKeys), func(p Pair) error {
			n, err := codec.Decode(p.Value, codec.Number[int])
			content := stripe.ContentID([]byte(p.Key[len(shareKeys):]))
			if _, inPiece := copies[content]; inPiece {
				copies[content] -= n
			}
			return err
		})
		for content, n := range copies {
			uncounted = append(uncounted, slices.Repeat([]stripe.ContentID{content}, max(n, 0))...)
		}
		return err
	})
	return uncounted, err
}

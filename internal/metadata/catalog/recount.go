package catalog

// The totals, the accounts and the counts of copies follow from the records, and are wrong only after a bug. A copy that
// is not counted loses its bytes with its source. Three callers mend them:
//
//   - A rebuild, for a checkpoint of level 0, which may hold writes that were resolved and never settled (nameless.go).
//   - `mayfly fsck --repair`, beside live traffic. Release 62376a93 could miscount after a salvage, or a hostile Abort.
//   - The collector, before it first deletes from a store that may have been salvaged (gc/counts.go).

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Recount is what a catalog's counts lack of its records. It only adds differences, so other commands may come between
// the snapshot and its commit. Another Recount may not, and it is then refused with object.ErrPreconditionFailed.
type Recount struct {
	Head     Amount
	Parts    int64
	Accounts []Account          // Used is what to add
	Copies   []stripe.ContentID // once for each that is not counted
	// Spared are releases without the blobs that a copy still names. Those are released again with that copy.
	Spared []Release
	// Strays are the contents of parts that no upload has. Mends leaves them to DropParts.
	Strays []stripe.ContentID
	// Last is the text of recountNote at the snapshot.
	Last string
}

// recountNote names the note that has the stamp of the last Recount.
const recountNote = "recount\x00"

const (
	// mostRecounted is the accounts, and the copies, that one Recount has room for.
	mostRecounted = object.MaxPage / 2
	// mostSpared is fewer, since a release can have 10,000 blobs.
	mostSpared = 4
)

// ErrRecordsLost is no matter for a Recount, which would only hide it from the collector.
var ErrRecordsLost = errors.New("the catalog has fewer records than it has counted")

// code leaves out Spared, which only a rebuild has, and Strays.
func (o Recount) code(c *codec.Coder) Op {
	codeAmount(c, &o.Head)
	codec.Number(c, &o.Parts)
	codec.List(c, &o.Accounts, func(c *codec.Coder, a *Account) {
		c.Text(&a.Bucket)
		c.Text(&a.User)
		codeAmount(c, &a.Used)
	})
	codec.List(c, &o.Copies, func(c *codec.Coder, content *stripe.ContentID) { c.Fixed(content[:]) })
	c.Text(&o.Last)
	return o
}

func (o Recount) scope() scope {
	return scope{reads: []string{sourceKey(recountNote)}, oversize: max(len(o.Accounts), len(o.Copies)) > mostRecounted}
}

func (o Recount) apply(s *state) error {
	if err := (ReplaceNote{recountNote, o.Last, strconv.FormatUint(s.head.Stamp, 10)}).apply(s); err != nil {
		return err
	}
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

// Mends returns the ops that a running store must commit. A later Recount may find more, for which they had no room.
func (o Recount) Mends() (ops []Op) {
	if o.Needed() {
		ops = append(ops, o)
	}
	for _, content := range o.Strays[:min(len(o.Strays), object.MaxPage)] {
		ops = append(ops, DropParts{content})
	}
	return ops
}

// Faults describes it to an operator.
func (o Recount) Faults() (faults []string) {
	if o.Head != (Amount{}) || o.Parts != 0 {
		faults = append(faults, fmt.Sprintf("the totals lack %d objects, %d bytes and %d parts", o.Head.Objects, o.Head.Bytes, o.Parts))
	}
	for _, a := range o.Accounts {
		holder := fmt.Sprintf("bucket %q", a.Bucket)
		if a.Bucket == "" {
			holder = fmt.Sprintf("user %q", a.User)
		}
		faults = append(faults, fmt.Sprintf("the account of %s is off by %+d objects and %+d bytes", holder, -a.Used.Objects, -a.Used.Bytes))
	}
	if len(o.Copies) > 0 {
		faults = append(faults, fmt.Sprintf("%d copies are not counted, so to delete one would take the bytes of another", len(o.Copies)))
	}
	if len(o.Strays) > 0 {
		faults = append(faults, fmt.Sprintf("%d uploads have ended and left their parts behind", len(o.Strays)))
	}
	return faults
}

// DropParts releases the parts of an upload whose record is gone. No id is used twice, so none can have them again.
type DropParts struct{ Content stripe.ContentID }

func (o DropParts) code(c *codec.Coder) Op { c.Fixed(o.Content[:]); return o }
func (o DropParts) scope() scope           { return scope{scans: []Range{under(partsOf(o.Content))}} }

func (o DropParts) apply(s *state) error {
	parts := s.parts(o.Content)
	s.release(BlobsOf(parts...))
	s.forgetParts(o.Content, parts)
	return nil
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
	lacking, err := snapshot.Recount(ctx, ManyContents)
	if errors.Is(err, ErrRecordsLost) {
		err = nil // the collector reports that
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

// Recount compares the counts with the records. That takes a few scans of all, and one more for every contentsAtOnce objects.
func (s *Snapshot) Recount(ctx context.Context, contentsAtOnce int) (Recount, error) {
	counted, err := s.Accounts(ctx)
	if err != nil {
		return Recount{}, err
	}
	unsettled, err := s.Unsettled(ctx)
	if err != nil {
		return Recount{}, err
	}
	r := Recount{Head: Amount{-s.Head.Objects, -s.Head.Bytes}, Parts: -s.Head.Parts}
	for _, in := range unsettled { // whose records are ahead of the counts
		r.Head = r.Head.minus(Amount{in.objects, in.bytes})
		r.Parts -= in.parts
	}
	strays := map[stripe.ContentID]bool{}
	lacking := accounts{}
	for _, a := range counted {
		lacking.add(a.Holder, Amount{}.minus(a.Used))
	}
	if err := WithAccounts(s.Records)(ctx, func(p Pair) error { return r.add(p, lacking, strays) }); err != nil {
		return Recount{}, err
	}
	if r.Head.Objects < 0 || r.Parts < 0 && r.Head == (Amount{}) { // only a Complete takes records away, and it brings an object
		return Recount{Last: r.Last}, ErrRecordsLost
	}
	r.Accounts = lacking.sorted()
	r.Strays = slices.Collect(maps.Keys(strays))
	r.Copies, err = s.uncountedCopies(ctx, unsettled, contentsAtOnce)
	r.Accounts = r.Accounts[:min(len(r.Accounts), mostRecounted)]
	r.Copies = r.Copies[:min(len(r.Copies), mostRecounted)]
	return r, err
}

// add counts one of the records that WithAccounts gives. Parts come before their uploads.
func (o *Recount) add(p Pair, lacking accounts, strays map[stripe.ContentID]bool) (err error) {
	switch p.Key[:1] {
	case partKeys:
		o.Parts++
		strays[stripe.ContentID([]byte(p.Key[len(partKeys):]))] = true
	case uploadKeys:
		var u object.Upload
		u, err = codec.Decode(p.Value, codeUploadRecord)
		content, _ := object.UploadContent(u.ID)
		delete(strays, content)
	case sourceKeys:
		if p.Key == sourceKey(recountNote) {
			o.Last, err = codec.Decode(p.Value, codeSource)
		}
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

// uncountedCopies leaves a count alone that is too high. That only leaves its bytes to the sweep.
func (s *Snapshot) uncountedCopies(ctx context.Context, unsettled Unsettled, contentsAtOnce int) (uncounted []stripe.ContentID, _ error) {
	err := countCopies(ctx, s, int(s.Head.Objects), contentsAtOnce, func(copies map[stripe.ContentID]int) error {
		counted := func(content stripe.ContentID, n int) {
			if _, inPiece := copies[content]; inPiece {
				copies[content] -= n
			}
		}
		for _, in := range unsettled {
			if in.shares {
				counted(in.Blobs[0].Content, +1)
			}
			if len(in.dropped) > 0 {
				counted(in.dropped[0].Content, -1)
			}
		}
		err := s.each(ctx, under(shareKeys), func(p Pair) error {
			n, err := codec.Decode(p.Value, codec.Number[int])
			counted(stripe.ContentID([]byte(p.Key[len(shareKeys):])), n)
			return err
		})
		for content, n := range copies {
			uncounted = append(uncounted, slices.Repeat([]stripe.ContentID{content}, max(n, 0))...)
		}
		return err
	})
	return uncounted, err
}

package catalog

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Salvager replays what is left of a log that has lost entries. Nobody else may use its catalog.
//
// The log holds requests and not outcomes, so a plain replay after a gap judges commands against a
// state that their senders never saw. It refuses a copy and accepts the delete that followed it, for
// example. A Salvager therefore guarantees that
//
//   - a command is not refused merely because a lost entry prepared the way for it, where the
//     command itself shows what its sender saw (salvage_forecast.go and salvage_judge.go have the rules);
//   - a command whose outcome may differ from the first time is reported as a Doubt, and a copy or a
//     condition that rests on a key which a lost entry may have changed leaves its own key as it was;
//   - bytes that some key may have had in the end are kept, if under another name (salvage_keep.go);
//   - the catalog that results tells the collector to delete nothing, and every blob that a
//     command names or releases is either kept or reported as Dropped.
//
// See journal/salvage.md.
type Salvager struct {
	catalog *Catalog
	head    Head
	stored  Stored
	vouched []Creation

	// lost is the last entry whose effects may be missing, or 0 while nothing is lost.
	lost uint64
	// exact is the last stamp before the first loss. A stamp counts commands, so each
	// later one is lower than it was the first time, by a number that is not known.
	exact uint64
	// lostCommands says that some entry is missing, and not only records of the checkpoint.
	lostCommands bool
	// lacksRecords says that the checkpoint was not whole.
	lacksRecords bool
	// keepsReplaced says that an entry may be of another history, with nothing to show it.
	keepsReplaced bool

	// What the surviving commands have shown. The maps with string keys use those of the catalog.
	seenAlive map[object.BucketRef]uint64 // the last entry after which a writer used the bucket
	abandoned map[string]bool             // the uploads that a DropUpload names
	deleted   map[string]uint64           // the last incarnation of each bucket that was deleted
	tried     map[string]uint64           // the last entry with a command for each version or bucket
	written   map[string]uint64           // the last entry that changed each version
	settled   map[string]bool             // the versions and uploads that no lost entry can have affected
	closed    map[stripe.ContentID]bool   // the uploads that were completed or aborted
	displaced map[stripe.Blob]bool        // the attempts at parts that a later attempt replaced, and all that the checkpoint has released

	restamped map[object.BucketRef]bool // the buckets that have been given their first incarnation again
	standIns  map[object.BucketRef]bool // the buckets that were made up, because commands name them
	unproven  map[object.BucketRef]bool // the buckets that may have been created only because the checkpoint lacks an earlier one's record
	doubts    []Doubt
	dropped   []Dropped
	strays    []Stray
}

// Stored reports whether the bucket still holds all of some blobs.
type Stored func(context.Context, []stripe.Blob) (bool, error)

// Creation is the operator's word that an account created a bucket. A log before format 4 cannot show that after a loss.
type Creation struct{ Bucket, Owner string }

// Doubt is a command that may have had another outcome the first time.
type Doubt struct {
	Entry   uint64 `json:"log_entry"`
	Op      string `json:"op"`
	Bucket  string `json:"bucket"`
	Key     string `json:"key,omitempty"`
	Outcome string `json:"outcome"` // this time
}

// Dropped is a blob that a key or its upload once had, and that nothing names now.
type Dropped struct {
	Bucket, Key string
	Blob        stripe.Blob
}

// Findings is what the operator must be told.
type Findings struct {
	Doubts  []Doubt
	Dropped []Dropped
	// Ownerless lists the buckets that are in use although their records are lost.
	Ownerless []string
}

// NewSalvager starts from a catalog that holds the records of a checkpoint, whole or not.
// Its head may lack everything but the number.
func NewSalvager(ctx context.Context, c *Catalog, whole bool, stored Stored, vouched []Creation) (*Salvager, error) {
	r := &Salvager{
		catalog: c, stored: stored, vouched: vouched, lacksRecords: !whole, doubts: []Doubt{}, standIns: map[object.BucketRef]bool{}, restamped: map[object.BucketRef]bool{},
		seenAlive: map[object.BucketRef]uint64{}, deleted: map[string]uint64{},
		tried: map[string]uint64{}, written: map[string]uint64{}, abandoned: map[string]bool{},
		settled: map[string]bool{}, closed: map[stripe.ContentID]bool{}, displaced: map[stripe.Blob]bool{}, unproven: map[object.BucketRef]bool{},
	}
	if err := r.recount(ctx); err != nil {
		return nil, err
	}
	if err := r.noteEnded(ctx); err != nil {
		return nil, err
	}
	if !whole {
		r.lose(r.head.Number)
	}
	return r, nil
}

// noteEnded notes the uploads and parts that the checkpoint shows to have ended. A Complete that was on its way may still follow.
func (r *Salvager) noteEnded(ctx context.Context) error {
	s, err := r.catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	err = s.each(ctx, under(versionKeys), func(p Pair) error {
		r.closed[contentOf(p.Value)] = true
		return nil
	})
	if err != nil {
		return err
	}
	return visitAll(ctx, s, releaseKeys, codeRelease, func(release Release) error {
		for _, b := range release.Blobs {
			r.displaced[b] = true
		}
		return nil
	})
}

// Head returns the catalog's head. Its number is that of the last entry that was applied.
func (r *Salvager) Head() Head { return r.head }

// Foresee takes note of what later entries show about earlier ones. Call it before Apply.
func (r *Salvager) Foresee(entries []Entry) {
	for _, e := range entries {
		for _, command := range e.Commands {
			bucket, _ := target(command.Op)
			switch o := current(command.Op).(type) {
			case Put:
				r.seenAlive[bucket] = max(r.seenAlive[bucket], o.Began)
			case Copy, CreateUpload, AnnouncePart, PutPart, Complete:
				r.seenAlive[bucket] = max(r.seenAlive[bucket], command.ID.Seen)
			case DropUpload:
				r.abandoned[uploadKey(o.Bucket, o.Key, o.ID)] = true
			}
		}
	}
}

func (r *Salvager) lose(entry uint64) {
	if r.lost == 0 {
		r.exact = r.head.Stamp
	}
	r.lost = entry
	clear(r.settled)
}

// Apply applies an entry that is taken to have counted. If it does not follow from the last,
// something is lost. If it may have been void after all, each of its commands is reported.
func (r *Salvager) Apply(ctx context.Context, e Entry, mayBeVoid bool) error {
	if e.Previous != r.head.Hash || mayBeVoid && r.lost == 0 {
		overlaid := e.Previous != r.head.Hash && r.head.Hash != Hash{}
		r.lostCommands = r.lostCommands || e.Number > r.head.Number+1 || overlaid
		r.lose(e.Number - 1)
	}
	a := applier{
		state: newState(ctx, r.catalog.kv),
		done:  Applied{Head: r.head, Results: map[CommandID]Result{}},
	}
	a.head = r.head
	a.head.Number = e.Number - 1
	for _, command := range e.Commands {
		a.command(Command{ID: command.ID, Op: rejudged{command.Op, command, r, mayBeVoid}}, e.Number)
		if err := a.flush(); err != nil {
			return err
		}
	}
	a.head.Number = e.Number
	a.head.Hash = e.Hash
	err := a.flush()
	r.head = a.head
	return err
}

// Skip leaves out an entry that is taken to be void. After a gap that is not certain, so it is reported.
func (r *Salvager) Skip(e Entry) {
	for _, command := range e.Commands {
		r.doubt(e.Number, command.Op, "left out, because its entry seems void")
		r.noteDropped(current(command.Op), nil)
	}
}

// KeepReplaced makes a stray of every version that a later entry replaces or deletes.
func (r *Salvager) KeepReplaced() { r.keepsReplaced = true }

// SetAside is Skip for an entry that may well have counted. The versions that it brings become strays.
func (r *Salvager) SetAside(ctx context.Context, e Entry) error {
	r.Skip(e)
	s := newState(ctx, r.catalog.kv)
	for _, command := range e.Commands {
		bucket, key := target(command.Op)
		switch o := current(command.Op).(type) {
		case Put:
			r.noteStray(s, bucket.Name, key, encode(o.Version, codeVersion))
		case Complete:
			r.noteStray(s, bucket.Name, key, encode(o.Version, codeVersion))
		}
	}
	return s.err
}

// Finish makes the catalog fit to be a checkpoint.
//
// The queue of releases goes, because a replay that took another course than the first can release
// a blob that is still in use. What is really garbage is left to the sweep, which deletes only
// what the catalog does not name. The receipts and fences go too, since no old command can be applied again.
func (r *Salvager) Finish(ctx context.Context) (Findings, error) {
	err := r.catalog.kv.Write(ctx, Batch{If: r.head.guard(), Clears: []Range{under(releaseKeys), under(receiptKeys), under(beganKeys)}})
	if err != nil {
		return Findings{}, err
	}
	if err := r.recount(ctx); err != nil {
		return Findings{}, err
	}
	findings := Findings{Doubts: r.doubts}
	findings.Dropped, err = r.unnamed(ctx)
	if err != nil {
		return Findings{}, err
	}
	findings.Ownerless, err = r.ownerless(ctx)
	return findings, err
}

// unnamed returns, once each, the dropped blobs that the catalog does not name.
func (r *Salvager) unnamed(ctx context.Context) (unnamed []Dropped, err error) {
	s, err := r.catalog.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	gone := map[stripe.Blob]bool{}
	for _, d := range r.dropped {
		gone[d.Blob] = true
	}
	err = s.Blobs(ctx, func(b stripe.Blob) error {
		delete(gone, b)
		return nil
	})
	for _, d := range r.dropped {
		if gone[d.Blob] {
			unnamed = append(unnamed, d)
		}
		delete(gone, d.Blob)
	}
	return unnamed, err
}

// ownerless returns the buckets that are stand-ins, and those that have versions and no record at all.
func (r *Salvager) ownerless(ctx context.Context) ([]string, error) {
	s, err := r.catalog.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	names := map[string]bool{}
	err = s.each(ctx, under(versionKeys), func(p Pair) error {
		name, _, _ := strings.Cut(p.Key[len(versionKeys):], "/")
		names[name] = true
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = s.Buckets(ctx, func(b object.Bucket) error {
		if r.standIns[b.BucketRef] {
			names[b.Name] = true
		} else {
			delete(names, b.Name)
		}
		return nil
	})
	return append([]string{}, slices.Sorted(maps.Keys(names))...), err
}

// SetOwner gives an owner, and a date of creation, to buckets that Finish found to have none.
func (r *Salvager) SetOwner(ctx context.Context, buckets []string, owner string, created time.Time) error {
	for _, name := range buckets {
		s := newState(ctx, r.catalog.kv)
		b := load(s, bucketKey(name), codeBucket)
		if s.err != nil {
			return s.err
		}
		if b == nil {
			b = &object.Bucket{BucketRef: object.BucketRef{Name: name, Incarnation: r.head.Stamp}}
			r.standIns[b.BucketRef] = true
		}
		b.Owner = owner
		b.Created = created
		if err := r.catalog.kv.Write(ctx, Batch{If: r.head.guard(), Writes: []Pair{BucketRecord(*b)}}); err != nil {
			return err
		}
	}
	return nil
}

// Reincarnate gives an incarnation that none has had to the buckets whose present one may have gone with another
// owner. A gateway that has run on would still admit the owner that it remembers.
func (r *Salvager) Reincarnate(ctx context.Context, incarnation uint64) error {
	s, err := r.catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	var buckets []Pair
	err = s.Buckets(ctx, func(b object.Bucket) error {
		stampIsTooLow := r.lostCommands && b.Incarnation > r.exact && !r.restamped[b.BucketRef]
		if r.standIns[b.BucketRef] || stampIsTooLow {
			b.Incarnation = incarnation
			buckets = append(buckets, BucketRecord(b))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.catalog.kv.Write(ctx, Batch{If: r.head.guard(), Writes: buckets})
}

// recount makes the head's totals and stamp, and the counts of copies, agree with the records that
// are left. A lost count of copies would let one copy's deletion take the others' bytes.
func (r *Salvager) recount(ctx context.Context) error {
	s, err := r.catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	head := s.Head
	versions := map[stripe.ContentID]int{}
	head.Objects = 0
	head.Bytes = 0
	err = visitAll(ctx, s, versionKeys, skimVersion, func(v object.Version) error {
		head.Objects++
		head.Bytes += v.Size
		head.Stamp = max(head.Stamp, v.Stamp)
		if len(v.Blobs) > 0 {
			versions[v.Content]++
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = s.Buckets(ctx, func(b object.Bucket) error {
		head.Stamp = max(head.Stamp, b.Stamp)
		return nil
	})
	if err != nil {
		return err
	}
	var shares []Pair
	for content, n := range versions {
		if n > 1 {
			shares = append(shares, Pair{shareKey(content), encode(n-1, number)})
		}
	}
	err = r.catalog.kv.Write(ctx, Batch{If: s.Head.guard(), Clears: []Range{under(shareKeys)}, Writes: []Pair{{headKey, head.record()}}})
	if err != nil {
		return err
	}
	r.head = head
	for some := range slices.Chunk(shares, flushWrites) {
		if err := r.catalog.kv.Write(ctx, Batch{If: head.guard(), Writes: some}); err != nil {
			return err
		}
	}
	return nil
}

package catalog

import (
	"bytes"
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"strings"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// Editor changes records directly, with no entry in the log. It is for package salvage, which makes
// a checkpoint of the result. Nobody else may use its catalog.
type Editor struct {
	catalog *Catalog
	head    Head
}

// Edit takes a catalog that may have lost any records, and whose head may lack everything but the number.
func (c *Catalog) Edit(ctx context.Context) (*Editor, error) {
	e := &Editor{catalog: c}
	return e, e.recount(ctx)
}

// Head returns the catalog's head. Its number is that of the last entry that was applied.
func (e *Editor) Head() Head { return e.head }

func (e *Editor) state(ctx context.Context) *state {
	return newState(ctx, newView(e.catalog.kv, e.head))
}

// Bucket returns the one that has a name, without its settings, or nil.
func (e *Editor) Bucket(ctx context.Context, name string) (*object.Bucket, error) {
	s := e.state(ctx)
	b := load(s, bucketKey(name), skimBucket)
	return b, s.err
}

// Version returns what a key holds, or nil. Its bucket need not exist.
func (e *Editor) Version(ctx context.Context, bucket, key string) (*object.Version, error) {
	s := e.state(ctx)
	v := load(s, versionKey(bucket, key), codeVersion)
	return v, s.err
}

// Account returns what a bucket or a user stores, and may store.
func (e *Editor) Account(ctx context.Context, h Holder) (Account, error) {
	s := e.state(ctx)
	a := s.account(h)
	return a, s.err
}

// SetVersion sets or deletes a key's version. The counts are wrong until Finish.
func (e *Editor) SetVersion(ctx context.Context, c VersionChange) error {
	record := Pair{Key: versionKey(c.Bucket, c.Key)}
	if c.Version != nil {
		record.Value = codec.Encode(*c.Version, codeVersion)
	}
	return e.write(ctx, []Pair{record})
}

// SetBucket writes a bucket's record, and moves what the bucket stores to the account of its new owner.
func (e *Editor) SetBucket(ctx context.Context, b object.Bucket) error {
	s := e.state(ctx)
	stored := s.account(Holder{Bucket: b.Name}).Used
	if former := load(s, bucketKey(b.Name), skimBucket); former != nil {
		s.addTo(Holder{User: former.Owner}, Amount{}.minus(stored))
	}
	s.addTo(Holder{User: b.Owner}, stored)
	s.check(s.store(BucketRecord(b)))
	if s.err != nil {
		return s.err
	}
	return e.write(ctx, sorted(s.writes))
}

// KeepTokens notes the client tokens of an entry that is not applied. Its renames may have been acknowledged.
func (e *Editor) KeepTokens(ctx context.Context, entry Entry) error {
	s := e.state(ctx)
	for _, p := range entry.writesIn(under(tokenKeys)) {
		slot, err := parseSlot(p.Key, p.Value)
		s.check(err)
		for _, token := range slot {
			s.raiseRank(place{p.Key, token.name}, token.rank)
		}
	}
	if s.err != nil {
		return s.err
	}
	return e.write(ctx, sorted(s.writes))
}

// Finish drops all that was under way: open uploads, intents, the queue of releases, receipts and fences. Then it counts what is left.
// Renames' tokens stay, since a client may repeat a rename at any time.
func (e *Editor) Finish(ctx context.Context) error {
	ended := []Range{under(uploadKeys), under(partKeys), under(releaseKeys), under(receiptKeys), under(beganKeys), under(intentKeys)}
	head := e.head
	head.Parts = 0
	if err := e.catalog.kv.Write(ctx, Batch{If: e.head.guard(), Clears: ended, Writes: []Pair{{headKey, head.record()}}}); err != nil {
		return err
	}
	return e.recount(ctx)
}

// write stores records one at a time, since each may be as large as a batch.
func (e *Editor) write(ctx context.Context, records []Pair) error {
	for _, record := range records {
		if err := e.catalog.kv.Write(ctx, Batch{If: e.head.guard(), Writes: []Pair{record}}); err != nil {
			return err
		}
	}
	return nil
}

// recount makes the head's totals and stamp, the accounts and the counts of copies agree with the records that
// are left. A lost count of copies would let one copy's deletion take the others' bytes.
func (e *Editor) recount(ctx context.Context) error {
	s, err := e.catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	head := s.Head
	head.Objects = 0
	head.Bytes = 0
	var counts []Pair
	withBlobs := 0
	err = WithAccounts(s.Records)(ctx, func(p Pair) error {
		switch p.Key[:1] {
		case bucketKeys:
			b, err := codec.Decode(p.Value, skimBucket)
			head.Stamp = max(head.Stamp, b.Stamp)
			return err
		case versionKeys:
			v, err := codec.Decode(p.Value, skimVersion)
			head.Objects++
			head.Bytes += v.Size
			head.Stamp = max(head.Stamp, v.Stamp)
			withBlobs += min(len(v.Blobs), 1)
			return err
		case accountKeys:
			counts = append(counts, p)
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = countCopies(ctx, s, withBlobs, ManyContents, func(copies map[stripe.ContentID]int) error {
		for content, n := range copies {
			counts = append(counts, Pair{shareKey(content), codec.Encode(n, codec.Number)})
		}
		return nil
	})
	if err != nil {
		return err
	}
	err = e.catalog.kv.Write(ctx, Batch{If: s.Head.guard(), Clears: []Range{under(shareKeys), under(accountKeys)}, Writes: []Pair{{headKey, head.record()}}})
	if err != nil {
		return err
	}
	e.head = head
	return e.write(ctx, counts)
}

// ManyContents is how many content ids a count of copies holds at a time in a command's own process. They take 256 MiB.
const ManyContents = 16 << 20

// countCopies visits, for each content that has several versions or loans, their number beyond the first. It scans the
// versions, of which there are about so many, once for each piece of the contents, which bounds its memory.
func countCopies(ctx context.Context, s *Snapshot, versions, contentsAtOnce int, visit func(piece map[stripe.ContentID]int) error) error {
	pieces := 1 + versions/contentsAtOnce
	seed := maphash.MakeSeed()
	for piece := range uint64(pieces) {
		var contents []stripe.ContentID
		_, err := s.keepersIn(ctx, stripe.AllMinutes(), func(k keeper) error {
			if k.sharesThem && len(k.blobs) > 0 && maphash.Comparable(seed, k.blobs[0].Content)%uint64(pieces) == piece {
				contents = append(contents, k.blobs[0].Content)
			}
			return nil
		})
		if err != nil {
			return err
		}
		slices.SortFunc(contents, func(a, b stripe.ContentID) int { return bytes.Compare(a[:], b[:]) })
		copies := map[stripe.ContentID]int{}
		for i := 1; i < len(contents); i++ {
			if contents[i] == contents[i-1] {
				copies[contents[i]]++
			}
		}
		if err := visit(copies); err != nil {
			return err
		}
	}
	return nil
}

// VersionChange gives a key a version, or deletes it if that is nil.
type VersionChange struct {
	Bucket, Key string
	Version     *object.Version
}

// VersionChanges returns the changes of versions that the entry makes, followed by those that its intents would make.
func (e *Entry) VersionChanges() ([]VersionChange, error) {
	return versionChanges(slices.Concat(e.writesIn(under(versionKeys)), e.writesIn(under(intentKeys))))
}

// IntendedChanges returns the changes of versions that the catalog's intents would make.
func (e *Editor) IntendedChanges(ctx context.Context) ([]VersionChange, error) {
	s := e.state(ctx)
	changes, err := versionChanges(s.all(intentKeys))
	return changes, cmp.Or(s.err, err)
}

func versionChanges(records []Pair) (changes []VersionChange, _ error) {
	for _, p := range records {
		if name, isVersion := strings.CutPrefix(p.Key, versionKeys); isVersion {
			bucket, key, _ := strings.Cut(name, "/")
			v, err := parseVersion(key, p.Value)
			if err != nil {
				return nil, err
			}
			changes = append(changes, VersionChange{bucket, key, v})
		} else if strings.HasPrefix(p.Key, intentKeys) && p.Value != nil {
			in, damage := codec.Decode(p.Value, codeIntent)
			intended, err := versionChanges(in.writes)
			if err := cmp.Or(damage, err); err != nil {
				return nil, err
			}
			changes = append(changes, intended...)
		}
	}
	return changes, nil
}

// AccountChanges returns what the entry leaves of each account that it changes.
func (e *Entry) AccountChanges() (accounts []Account, _ error) {
	for _, p := range e.writesIn(under(accountKeys)) {
		a, err := parseAccount(p)
		if err != nil {
			return nil, err
		}
		accounts = append(accounts, a)
	}
	return accounts, nil
}

// BucketChanges returns, by name, what the entry leaves of each bucket that it changes, without the settings. A deleted one is nil.
func (e *Entry) BucketChanges() (map[string]*object.Bucket, error) {
	changes := map[string]*object.Bucket{}
	for _, p := range e.writesIn(under(bucketKeys)) {
		name := p.Key[len(bucketKeys):]
		changes[name] = nil
		if p.Value != nil {
			b, err := codec.Decode(p.Value, skimBucket)
			if err != nil {
				return nil, err
			}
			changes[name] = &b
		}
	}
	return changes, nil
}

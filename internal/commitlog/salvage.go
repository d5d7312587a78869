package commitlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/catalog"
	"mayfly/internal/catalog/memkv"
)

// Salvaged is a catalog, in memory, made of what is left of the store's history.
type Salvaged struct {
	// Lost says what had to be left out. If it is empty, a rebuild needs no help.
	Lost    []string `json:"lost"`
	Objects int64    `json:"objects"`
	Bytes   int64    `json:"bytes"`
	// Refused counts the commands after a loss that did not take effect. Some were refused the first time too.
	Refused int64 `json:"refused_commands"`

	bucket  backing.Bucket
	catalog *catalog.Catalog
	head    catalog.Head
}

// Salvage reads all that is left of the checkpoint and the log, and changes nothing.
// What a lost entry did is undone: a write is gone, and a deleted key is back.
func Salvage(ctx context.Context, bucket backing.Bucket) (*Salvaged, error) {
	s := &Salvaged{Lost: []string{}, bucket: bucket, catalog: catalog.New(memkv.NewWithoutHistory())}
	m, err := newestCheckpoint(ctx, bucket)
	if errors.Is(err, ErrIncomplete) || err == nil && m == (manifest{}) {
		m, err = s.guessManifest(ctx)
	}
	if err != nil {
		return nil, err
	}
	if err := s.load(ctx, m); err != nil {
		return nil, err
	}
	if err := s.replay(ctx); err != nil {
		return nil, err
	}
	s.Objects, s.Bytes = s.head.Objects, s.head.Bytes
	return s, nil
}

// Accept stores the salvaged catalog as the newest checkpoint, from which every rebuild then
// starts. No catalog of the store may be serving: stillStuck is asked at the last moment.
// The old log stays until the next checkpoint.
func (s *Salvaged) Accept(ctx context.Context, stillStuck func() error) error {
	snapshot, err := s.catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	// The number lies beyond every trace of the old history, and beyond any entry still on its
	// way. Writes that began before it are refused, since their tombstones may be among the lost.
	at := s.head.Position
	at.Number += catalog.Window
	at.Horizon = at.Number
	return WriteCheckpoint(ctx, s.bucket, at, func(ctx context.Context, visit func(catalog.Pair) error) error {
		// The receipts go too. They are all older than the window now, and no entry would clear them.
		err := snapshot.Records(ctx, func(record catalog.Pair) error {
			if catalog.IsReceipt(record) {
				return nil
			}
			return visit(record)
		})
		if err != nil {
			return err
		}
		return stillStuck()
	})
}

// guessManifest stands in for a manifest that is lost, or returns the zero one if the log needs none.
// Truncation deletes older parts before it touches the log, so the oldest parts are those of a
// checkpoint that was finished. Of several tries at one number, the largest is taken.
func (s *Salvaged) guessManifest(ctx context.Context) (m manifest, err error) {
	first, err := fetchOne(ctx, s.bucket, 1)
	if err != nil && !errors.Is(err, ErrIncomplete) {
		return m, err
	}
	unreadable, err := newestKey(ctx, s.bucket)
	if err != nil || first != nil && unreadable == "" {
		return m, err
	}
	folders := map[string]manifest{}
	err = backing.Walk(ctx, s.bucket, partPrefix, "", func(e backing.Entry) error {
		number, ok := numberIn(e.Key, partPrefix)
		part, err := strconv.Atoi(strings.TrimSuffix(path.Base(e.Key), copySuffix))
		if ok && err == nil {
			// Stamps must not repeat, so this is the most commands that so many entries can hold.
			at := catalog.Position{Number: number, Stamp: number * maxBatch}
			folders[path.Dir(e.Key)] = manifest{Position: at, Folder: path.Dir(e.Key), Parts: part + 1}
		}
		return nil
	})
	if err != nil || len(folders) == 0 {
		return m, err
	}
	m = slices.MinFunc(slices.Collect(maps.Values(folders)), func(a, b manifest) int {
		return cmp.Or(cmp.Compare(a.Position.Number, b.Position.Number), cmp.Compare(b.Parts, a.Parts))
	})
	s.Lost = append(s.Lost, fmt.Sprintf("the checkpoint's manifest: the %d parts under %s are taken to be all", m.Parts, m.Folder))
	return m, nil
}

func (s *Salvaged) load(ctx context.Context, m manifest) (err error) {
	s.head = catalog.Head{Epoch: 1, Ready: true, Position: m.Position}
	if err := s.catalog.Move(ctx, catalog.Head{}, s.head); err != nil {
		return err
	}
	for i := range m.Parts {
		records, err := readEither(ctx, s.bucket, m.partKey(i), parsePart)
		if errors.Is(err, ErrIncomplete) {
			s.Lost = append(s.Lost, m.partKey(i)+", with the keys that it held")
			continue
		}
		if err == nil {
			err = s.catalog.Load(ctx, s.head, records)
		}
		if err != nil {
			return err
		}
	}
	s.head, err = s.catalog.Recount(ctx)
	return err
}

// replay applies the entries that are left, up to the last that is known to have been applied,
// and from there to the log's end.
func (s *Salvaged) replay(ctx context.Context) error {
	applied, err := lastKnownApplied(ctx, s.bucket, s.head.Number+1)
	if err != nil {
		return err
	}
	entries, err := s.survivors(ctx)
	if err != nil {
		return err
	}
	if err := s.checkChain(ctx, entries); err != nil {
		return err
	}
	for _, e := range entries {
		if e.Number > max(s.head.Number, applied)+1 {
			break // a gap that was never applied is the end of the log
		}
		s.noteLostUpTo(e.Number - 1)
		if err := s.apply(ctx, e); err != nil {
			return err
		}
	}
	s.noteLostUpTo(applied)
	s.head.Number = max(s.head.Number, applied)
	return nil
}

// checkChain notes the loss of an entry whose number another has taken.
func (s *Salvaged) checkChain(ctx context.Context, entries []catalog.Entry) error {
	known, err := newestMark(ctx, s.bucket)
	unbroken := 0
	for unbroken < len(entries) && entries[unbroken].Number == s.head.Number+uint64(unbroken)+1 {
		unbroken++
	}
	if len(s.Lost) == 0 && known.contradicts(s.head.Position, entries[:unbroken]) != nil {
		s.Lost = append(s.Lost, fmt.Sprintf("an entry up to %s, in whose place there is another", numbered(logPrefix, known.number)))
	}
	return err
}

// survivors returns the readable entries after the head, in order.
func (s *Salvaged) survivors(ctx context.Context) ([]catalog.Entry, error) {
	numbers, err := listNumbers(ctx, s.bucket, logPrefix, s.head.Number+1)
	if err != nil {
		return nil, err
	}
	found, damaged := make([]*catalog.Entry, len(numbers)), make([]bool, len(numbers))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxReplayWindow)
	for i, number := range numbers {
		reads.Go(func() (err error) {
			found[i], err = fetchOne(ctx, s.bucket, number)
			damaged[i] = errors.Is(err, ErrIncomplete)
			if damaged[i] {
				return nil
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	var entries []catalog.Entry
	for i, e := range found {
		if damaged[i] {
			s.Lost = append(s.Lost, numbered(logPrefix, numbers[i])+", which is unreadable")
		}
		if e != nil {
			entries = append(entries, *e)
		}
	}
	return entries, nil
}

func (s *Salvaged) noteLostUpTo(number uint64) {
	switch first := s.head.Number + 1; {
	case number == first:
		s.Lost = append(s.Lost, numbered(logPrefix, first))
	case number > first:
		s.Lost = append(s.Lost, numbered(logPrefix, first)+" to "+numbered(logPrefix, number))
	}
}

func (s *Salvaged) apply(ctx context.Context, e catalog.Entry) error {
	if len(s.Lost) == 0 {
		applied, err := s.catalog.Apply(ctx, s.head, []catalog.Entry{e})
		s.head = applied.Head
		return err
	}
	applied, err := s.catalog.ApplyAfterLoss(ctx, s.head, e)
	s.head = applied.Head
	for _, result := range applied.Results {
		if result.Refusal != 0 {
			s.Refused++
		}
	}
	return err
}

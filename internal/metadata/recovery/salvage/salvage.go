// Package salvage makes a store of what is left, after the bucket has lost part of its history.
//
// It changes nothing until the operator accepts the loss, and it never guesses: a key whose version is
// not certain is put in doubt, and every version that it may have held is kept.
package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/recovery/rebuild"
)

// Salvaged is a private catalog, made of what is left of the store's history. The log is applied only as far as a
// rebuild would apply it. The keys that later entries name are in doubt: see doubts.go.
type Salvaged struct {
	// Lost says what had to be left out. If it is empty, a rebuild needs no help.
	Lost    []string `json:"lost"`
	Objects int64    `json:"objects"`
	Bytes   int64    `json:"bytes"`
	Findings

	bucket   backing.Bucket
	records  *tables.Scratch
	catalog  *catalog.Catalog
	salvager *salvager
	number   uint64          // the last of the log, as far as it has an entry or is known to have had one
	taken    map[uint64]bool // the numbers that have an entry, readable or not
	claims   []catalog.Entry // of earlier salvages
	// distrusted are the entries that cannot be applied. inDoubt says that their keys, and all settings, have been dealt with.
	distrusted []catalog.Entry
	inDoubt    bool
}

// Read reads all that is left of the checkpoints and the log, and changes nothing.
// What a lost entry did is undone: a write is gone, and a deleted key is back.
func Read(ctx context.Context, bucket backing.Bucket) (*Salvaged, error) {
	m, err := history.NewestCheckpoint(ctx, bucket)
	lost := []string{}
	if errors.Is(err, checkpoint.ErrIncomplete) {
		lost = append(lost, "the newest checkpoint's manifest, which is unreadable")
	} else if err != nil {
		return nil, err
	}
	s, err := salvageFrom(ctx, bucket, m, lost)
	if err != nil || len(s.Lost) == 0 {
		return s, err
	}
	if whole, err := salvageFromOlder(ctx, bucket, m); whole != nil || err != nil {
		s.Close()
		return whole, err
	}
	// The history may only seem broken because a later checkpoint has lost its manifest.
	guessed, err := guessManifest(ctx, bucket, m)
	if err != nil || !guessed.Exists() {
		return s, err
	}
	s.Close()
	note := fmt.Sprintf("the checkpoint's manifest: its draft under %s is used instead", guessed.Folder)
	return salvageFrom(ctx, bucket, guessed, []string{note})
}

// salvageFrom builds a catalog from what is left of a checkpoint and of the log after it. It changes nothing in the bucket.
func salvageFrom(ctx context.Context, bucket backing.Bucket, m checkpoint.Manifest, lost []string) (_ *Salvaged, err error) {
	records, lostTables, err := openRemains(ctx, bucket, m)
	if err != nil {
		return nil, err
	}
	s := &Salvaged{Lost: append(lost, lostTables...), bucket: bucket, records: records, catalog: catalog.New(records), number: m.Position.Number}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	head := catalog.Head{Epoch: 1, Ready: true, Position: m.Position}
	if err := s.catalog.Move(ctx, catalog.Head{}, head); err != nil {
		return nil, err
	}
	trusted, distrusted, err := s.readLog(ctx, head.Position)
	if err != nil {
		return nil, err
	}
	if _, err := history.CheckWhole(ctx, bucket); errors.Is(err, checkpoint.ErrIncomplete) {
		s.Lost = append(s.Lost, history.LastKeys()[0]+", and perhaps the log's last entries: if the bucket is being copied, let that end")
	} else if err != nil {
		return nil, err
	}
	if _, err := s.catalog.Apply(ctx, head, trusted); err != nil {
		return nil, err
	}
	s.distrusted = distrusted
	if err := s.beginToEdit(ctx, len(lostTables) > 0); err != nil {
		return nil, err
	}
	if err := s.putInDoubt(ctx); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Salvaged) beginToEdit(ctx context.Context, lacksTables bool) (err error) {
	var charged map[string][]string
	if lacksTables {
		if charged, err = claimants(ctx, s.catalog); err != nil {
			return err
		}
	}
	if s.salvager, err = newSalvager(ctx, s.catalog); err != nil || !lacksTables {
		return err
	}
	if err := s.salvager.findRevived(ctx, s.bucket, charged, s.distrusted); err != nil {
		return err
	}
	return s.salvager.divideClaimed(ctx, s.bucket, s.records.Base(), charged)
}

// putInDoubt does what any loss calls for, once there is one.
func (s *Salvaged) putInDoubt(ctx context.Context) (err error) {
	if len(s.Lost) > 0 && !s.inDoubt {
		s.inDoubt = true
		if err := s.salvager.suspectIntents(ctx); err != nil {
			return err
		}
		for _, e := range s.distrusted {
			if err := s.salvager.distrust(ctx, e); err != nil {
				return err
			}
		}
		s.Findings, err = s.salvager.finish(ctx, s.bucket, time.Now())
	}
	s.Objects = s.salvager.Head().Objects
	s.Bytes = s.salvager.Head().Bytes
	return err
}

// Catalog returns the salvaged catalog, to be read.
func (s *Salvaged) Catalog() *catalog.Catalog { return s.catalog }

// AddSeen adds the loss that the members' notes show, as a rebuild's obstacle tells it. The bucket may have no trace of that.
func (s *Salvaged) AddSeen(ctx context.Context, obstacle string) error {
	if number := rebuild.SeenIn(obstacle); number > s.number {
		s.noteLostUpTo(number)
		s.Lost[len(s.Lost)-1] += ", which only a member remembers: this may be an earlier copy of the bucket"
	} else if !rebuild.IsLacksNoted(obstacle) {
		return nil
	}
	if rebuild.IsLacksNoted(obstacle) {
		s.Lost = append(s.Lost, obstacle)
	}
	return s.putInDoubt(ctx)
}

// Close frees the catalog's memory. So does the end of the context that Read was given.
func (s *Salvaged) Close() { _ = s.records.Close() } // it has written nothing that could be lost

// readLog notes which entries are lost, and divides the others into those that can be applied and the rest.
//
// Entries can be applied up to the first gap, if the checkpoint is exactly the state that they were first applied
// to, and nothing shows that the bucket mixes two histories. Those may have parted long before they show.
func (s *Salvaged) readLog(ctx context.Context, from catalog.Position) (trusted, distrusted []catalog.Entry, _ error) {
	exact := len(s.Lost) == 0
	applied, err := history.LastKnownApplied(ctx, s.bucket, from.Number+1)
	if err != nil {
		return nil, nil, err
	}
	entries, rivals, err := s.survivors(ctx, applied)
	if err != nil {
		return nil, nil, err
	}
	marks, err := history.ListMarks(ctx, s.bucket)
	if err != nil {
		return nil, nil, err
	}
	s.claims = history.ClaimsAmong(entries)
	hashes := map[uint64]catalog.Hash{from.Number: from.Hash} // of the catalog, after each entry up to the first gap
	unbroken := 0
	for hash := from.Hash; unbroken < len(entries) && entries[unbroken].Number == from.Number+uint64(unbroken)+1; unbroken++ {
		if entries[unbroken].Previous == hash {
			hash = entries[unbroken].Hash
		}
		hashes[entries[unbroken].Number] = hash
	}
	for _, m := range marks {
		if hash, known := hashes[m.Number]; exact && known && hash != m.Hash {
			s.Lost = append(s.Lost, fmt.Sprintf("an entry up to %s, in whose place there is another", history.Numbered(history.LogPrefix, m.Number)))
			exact = false
		}
	}
	for _, e := range entries {
		s.noteLostUpTo(min(e.Number-1, applied)) // a gap that was never applied is the end of the log
		if e.Number == s.number+1 {
			s.number++
		}
	}
	s.noteLostUpTo(applied)
	if !exact || len(s.Lost) > 0 && mayBeMixed(entries[unbroken:], marks) {
		unbroken = 0
	}
	distrusted = slices.Concat(entries[unbroken:], rivals)
	slices.SortStableFunc(distrusted, func(a, b catalog.Entry) int { return cmp.Compare(a.Number, b.Number) })
	return entries[:unbroken], distrusted, nil
}

// mayBeMixed looks for a second history among the entries behind a gap. It shows as two marks for one number,
// or as a chain of hashes that leads back from a mark and ends although the entry before is there.
func mayBeMixed(entries []catalog.Entry, marks []history.Mark) bool {
	broken := map[catalog.Hash]bool{} // of each entry, whether its chain ends so
	for i, e := range entries {
		before, chained := broken[e.Previous]
		broken[e.Hash] = before || !chained && i > 0 && entries[i-1].Number == e.Number-1
	}
	for i, m := range marks {
		if broken[m.Hash] || i > 0 && marks[i-1].Number == m.Number && marks[i-1].Hash != m.Hash {
			return true
		}
	}
	return false
}

// survivors returns the readable entries after the checkpoint, in order, and the copies that hold another entry than their original.
func (s *Salvaged) survivors(ctx context.Context, applied uint64) (entries, rivals []catalog.Entry, _ error) {
	numbers, err := history.ListEntries(ctx, s.bucket, s.number+1)
	if err != nil {
		return nil, nil, err
	}
	pairs, err := rebuild.ReadPairs(ctx, s.bucket, numbers, applied)
	if err != nil {
		return nil, nil, err
	}
	s.taken = map[uint64]bool{}
	for _, p := range pairs {
		e, damage := p.Entry()
		s.taken[p.Number] = e != nil || damage != nil
		if damage != nil {
			s.Lost = append(s.Lost, history.Numbered(history.LogPrefix, p.Number)+", which is unreadable")
		}
		if e != nil {
			entries = append(entries, *e)
		}
		if p.Differs() {
			rivals = append(rivals, *p.Copy.Entry)
		}
	}
	return entries, rivals, nil
}

func (s *Salvaged) noteLostUpTo(number uint64) {
	switch first := s.number + 1; {
	case number == first:
		s.Lost = append(s.Lost, history.Numbered(history.LogPrefix, first))
	case number > first:
		s.Lost = append(s.Lost, history.Numbered(history.LogPrefix, first)+" to "+history.Numbered(history.LogPrefix, number))
	}
	s.number = max(s.number, number)
}

package commitlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
)

// Salvaged is a catalog, in memory, made of what is left of the store's history.
// catalog.Salvager says how the commands after a loss are judged.
type Salvaged struct {
	// Lost says what had to be left out. If it is empty, a rebuild needs no help.
	Lost    []string `json:"lost"`
	Objects int64    `json:"objects"`
	Bytes   int64    `json:"bytes"`
	// Doubts lists the commands that may have had another outcome the first time.
	Doubts []catalog.Doubt `json:"doubts"`
	// Kept lists the versions that a key may have had in the end, and that are now under another name.
	Kept []catalog.Kept `json:"kept"`
	// Discarded lists the bytes that the bucket holds and that surviving entries name,
	// but that no key or upload has now. The sweep will delete them.
	Discarded []Discard `json:"discarded"`
	// Ownerless lists the buckets whose own records are lost.
	Ownerless []string `json:"ownerless_buckets"`

	bucket   backing.Bucket
	catalog  *catalog.Catalog
	salvager *catalog.Salvager
	number   uint64                // of the last entry that has been replayed, or is known to be lost
	taken    map[uint64]bool       // the numbers that have an entry, readable or not
	claims   []catalog.Entry       // of earlier salvages
	marked   map[catalog.Hash]bool // the hashes that some mark holds, and whose entries therefore counted
	mixed    bool                  // some entries are of another history
}

// Discard is one blob that a key or its upload once had.
type Discard struct {
	Bucket  string `json:"bucket"`
	Key     string `json:"key"`
	Bytes   int64  `json:"bytes"`
	Segment string `json:"first_segment"`
}

// Salvage reads all that is left of the checkpoints and the log, and changes nothing.
// What a lost entry did is undone: a write is gone, and a deleted key is back.
func Salvage(ctx context.Context, bucket backing.Bucket, vouched ...catalog.Creation) (*Salvaged, error) {
	m, err := newestCheckpoint(ctx, bucket)
	lost := []string{}
	if errors.Is(err, ErrIncomplete) {
		lost = append(lost, "the newest checkpoint's manifest, which is unreadable")
	} else if err != nil {
		return nil, err
	}
	s, err := salvageFrom(ctx, bucket, m, lost, vouched)
	if err != nil || len(s.Lost) == 0 {
		return s, err
	}
	if whole, err := salvageFromOlder(ctx, bucket, m); whole != nil || err != nil {
		return whole, err
	}
	// The history may only seem broken because a later checkpoint has lost its manifest.
	guessed, err := guessManifest(ctx, bucket, m)
	if err != nil || guessed == (manifest{}) {
		return s, err
	}
	note := fmt.Sprintf("the checkpoint's manifest: the %d parts under %s are taken to be all", guessed.Parts, guessed.Folder)
	return salvageFrom(ctx, bucket, guessed, []string{note}, vouched)
}

func salvageFrom(ctx context.Context, bucket backing.Bucket, m manifest, lost []string, vouched []catalog.Creation) (*Salvaged, error) {
	var s *Salvaged
	var ofCheckpoint int
	// Two histories may first show long after they have parted. Then the replay is repeated, and gives up no version.
	for _, keepReplaced := range []bool{false, true} {
		s = &Salvaged{Lost: lost, bucket: bucket, catalog: catalog.New(memkv.NewWithoutHistory()), number: m.Position.Number}
		if err := s.load(ctx, m, vouched); err != nil {
			return nil, err
		}
		ofCheckpoint = len(s.Lost)
		if keepReplaced {
			s.salvager.KeepReplaced()
		}
		if err := s.replay(ctx); err != nil {
			return nil, err
		}
		if !s.mixed {
			break
		}
	}
	if _, err := checkWhole(ctx, bucket); errors.Is(err, ErrIncomplete) {
		s.Lost = append(s.Lost, lastKeys()[0]+", and perhaps the log's last entries: if the bucket is being copied, let that end")
	} else if err != nil {
		return nil, err
	}
	if len(s.Lost) > ofCheckpoint {
		if err := s.salvager.DropRules(ctx); err != nil {
			return nil, err
		}
	}
	if err := s.keepStrays(ctx); err != nil {
		return nil, err
	}
	findings, err := s.salvager.Finish(ctx)
	if err != nil {
		return nil, err
	}
	head := s.salvager.Head()
	s.Objects = head.Objects
	s.Bytes = head.Bytes
	s.Doubts = findings.Doubts
	s.Ownerless = findings.Ownerless
	s.Discarded, err = discards(ctx, bucket, findings.Dropped)
	return s, err
}

// Catalog returns the salvaged catalog, to be read.
func (s *Salvaged) Catalog() *catalog.Catalog { return s.catalog }

// GiveBucketsTo makes an account the owner of the Ownerless buckets, which are private.
func (s *Salvaged) GiveBucketsTo(ctx context.Context, account string) error {
	if err := s.salvager.SetOwner(ctx, s.Ownerless, account, time.Now()); err != nil {
		return err
	}
	s.Ownerless = nil
	return nil
}

func (s *Salvaged) load(ctx context.Context, m manifest, vouched []catalog.Creation) (err error) {
	head := catalog.Head{Epoch: 1, Ready: true, Position: m.Position}
	if err := s.catalog.Move(ctx, catalog.Head{}, head); err != nil {
		return err
	}
	whole := true
	for i := range m.Parts {
		records, err := readEither(ctx, s.bucket, m.partKey(i), parsePart)
		if errors.Is(err, ErrIncomplete) {
			s.Lost = append(s.Lost, m.partKey(i)+", with the keys that it held")
			whole = false
			continue
		}
		if err == nil {
			err = s.catalog.Load(ctx, head, records)
		}
		if err != nil {
			return err
		}
	}
	s.salvager, err = catalog.NewSalvager(ctx, s.catalog, whole, storedIn(s.bucket), vouched)
	return err
}

// replay applies the entries that are left, up to the last that is known to have been applied,
// and from there to the log's end.
func (s *Salvaged) replay(ctx context.Context) error {
	applied, err := lastKnownApplied(ctx, s.bucket, s.number+1)
	if err != nil {
		return err
	}
	known, err := newestMark(ctx, s.bucket)
	if err != nil {
		return err
	}
	entries, err := s.survivors(ctx, applied)
	if err != nil {
		return err
	}
	s.marked, err = markedHashes(ctx, s.bucket)
	if err != nil {
		return err
	}
	s.claims = claimsAmong(entries)
	s.salvager.Foresee(entries)
	for _, run := range unbrokenRuns(entries) {
		if run[0].Number > max(s.number, applied)+1 {
			break // a gap that was never applied is the end of the log
		}
		s.noteLostUpTo(run[0].Number - 1)
		if err := s.replayRun(ctx, run, known); err != nil {
			return err
		}
	}
	s.noteLostUpTo(applied)
	return nil
}

func markedHashes(ctx context.Context, bucket backing.Bucket) (map[catalog.Hash]bool, error) {
	marks, err := listMarks(ctx, bucket)
	marked := map[catalog.Hash]bool{}
	for _, m := range marks {
		marked[m.hash] = true
	}
	return marked, err
}

// unbrokenRuns cuts entries wherever a number is missing.
func unbrokenRuns(entries []catalog.Entry) (runs [][]catalog.Entry) {
	start := 0
	for i, e := range entries {
		if i+1 == len(entries) || entries[i+1].Number != e.Number+1 {
			runs = append(runs, entries[start:i+1])
			start = i + 1
		}
	}
	return runs
}

// replayRun applies those of some consecutive entries that were not void.
//
// A gap breaks the chain of hashes, but the chain can be followed back from any later point at which
// its hash is known. A mark is such a point. Without one, the run's longest chain is taken. That is
// sure to be right if it is longer than the most entries that an appender sends after losing a number.
//
// An entry of another history, in the place of a lost one, breaks the chain too. It is taken up again at
// the next older mark. The entries in between may belong to either history, so their bytes are set aside.
func (s *Salvaged) replayRun(ctx context.Context, run []catalog.Entry, known mark) error {
	head := s.salvager.Head()
	last := run[len(run)-1]
	mixed := len(s.Lost) == 0 && known.contradicts(head.Position, run) != nil
	if mixed {
		s.Lost = append(s.Lost, fmt.Sprintf("an entry up to %s, in whose place there is another", numbered(logPrefix, known.number)))
	}
	anchor := s.lastMarkedIn(run)
	guessed := false
	switch {
	case s.number <= known.number && known.number <= last.Number:
		anchor = known
	case anchor != mark{}:
	case s.number == head.Number && (head.Number == 0 || head.Hash != catalog.Hash{}):
		anchor = markAt(head.Position) // there is no gap, and no manifest was guessed
	default:
		anchor = endOfLongestChain(run)
		guessed = true
	}
	counted := anchor.chainThrough(run, s.marked)
	mayBeVoid := guessed && len(counted) <= defaultDepth
	mixed = mixed || isBroken(run, counted)
	s.mixed = s.mixed || mixed
	for _, e := range run {
		var err error
		switch {
		case counted[e.Number]:
			err = s.salvager.Apply(ctx, e, mayBeVoid)
		case mixed:
			err = s.salvager.SetAside(ctx, e)
		default:
			s.salvager.Skip(e)
		}
		if err != nil {
			return err
		}
	}
	s.number = last.Number
	return nil
}

// isBroken reports whether the counted entries form more than one chain.
func isBroken(run []catalog.Entry, counted map[uint64]bool) bool {
	chain := slices.DeleteFunc(slices.Clone(run), func(e catalog.Entry) bool { return !counted[e.Number] })
	for i := 1; i < len(chain); i++ {
		if chain[i].Previous != chain[i-1].Hash {
			return true
		}
	}
	return false
}

// lastMarkedIn returns the zero mark if no entry has one.
func (s *Salvaged) lastMarkedIn(run []catalog.Entry) mark {
	for _, e := range slices.Backward(run) {
		if s.marked[e.Hash] {
			return mark{number: e.Number, hash: e.Hash}
		}
	}
	return mark{}
}

func endOfLongestChain(run []catalog.Entry) (end mark) {
	lengths := map[catalog.Hash]int{}
	for _, e := range run {
		lengths[e.Hash] = lengths[e.Previous] + 1
		if lengths[e.Hash] >= lengths[end.hash] && !isClaim(e) {
			end = mark{number: e.Number, hash: e.Hash}
		}
	}
	return end
}

// chainThrough returns the numbers of those consecutive entries that lead to the mark, or to an older one, or follow from it.
func (m mark) chainThrough(run []catalog.Entry, marked map[catalog.Hash]bool) map[uint64]bool {
	counted := map[uint64]bool{}
	hash := m.hash
	for _, e := range slices.Backward(run) {
		if e.Number <= m.number && (e.Hash == hash || marked[e.Hash]) {
			counted[e.Number] = true
			hash = e.Previous
		}
	}
	hash = m.hash
	for _, e := range run {
		if e.Number > m.number && e.Previous == hash {
			counted[e.Number] = true
			hash = e.Hash
		}
	}
	return counted
}

// survivors returns the readable entries after the checkpoint, in order.
func (s *Salvaged) survivors(ctx context.Context, applied uint64) ([]catalog.Entry, error) {
	numbers, err := listEntries(ctx, s.bucket, s.number+1)
	if err != nil {
		return nil, err
	}
	found := make([]*catalog.Entry, len(numbers))
	damaged := make([]bool, len(numbers))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxReplayBatch)
	for i, number := range numbers {
		reads.Go(func() (err error) {
			found[i], err = fetchOne(ctx, s.bucket, number, applied)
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
	s.taken = map[uint64]bool{}
	for i, e := range found {
		s.taken[numbers[i]] = damaged[i] || e != nil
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
	switch first := s.number + 1; {
	case number == first:
		s.Lost = append(s.Lost, numbered(logPrefix, first))
	case number > first:
		s.Lost = append(s.Lost, numbered(logPrefix, first)+" to "+numbered(logPrefix, number))
	}
	s.number = max(s.number, number)
}

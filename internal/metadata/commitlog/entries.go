package commitlog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
)

// An entry is stored twice, under logPrefix and under copyPrefix, and is applied only once both
// objects hold it. So losing one, or any damage to one, costs nothing even a moment after the answer.
//
// Its appender creates both at the same time. It may die in between, and two rivals may win one each.
// Whoever reads the pair next makes it whole (see mend), by two rules:
//
//  1. The original decides. A copy that differs was never applied, and is overwritten.
//  2. A copy without an original tries for that number, like any other entry. Either the original
//     is lost, or it never landed, and then it might as well have landed late.

var errTaken = errors.New("another appender has this entry's number")

var errTakenButAbsent = errors.New("the bucket's server refuses to create a key that it does not have, which only its operator can mend")

// createEntry returns nil if the bucket holds data as the entry of that number, and as its copy.
func createEntry(ctx context.Context, bucket backing.Bucket, number uint64, data []byte, latencies *backing.Latencies) error {
	delay := hedgeDelay(latencies)
	var requests errgroup.Group
	for _, key := range entryKeys(number) {
		requests.Go(func() error {
			began := time.Now()
			err := create(ctx, bucket, key, data, delay)
			latencies.Note(time.Since(began))
			return err
		})
	}
	return requests.Wait()
}

func entryKeys(number uint64) [2]string {
	return [2]string{numbered(logPrefix, number), numbered(copyPrefix, number)}
}

// create returns nil if key now holds data, and errTaken if it holds anything else. Every
// try sends the same bytes, so it does not matter which of them lands, or when.
func create(ctx context.Context, bucket backing.Bucket, key string, data []byte, delay time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, longestCommit)
	defer cancel()
	won, err := backing.Insist(ctx, delay, func(ctx context.Context) (bool, error) { return tryCreate(ctx, bucket, key, data) })
	if err == nil && !won {
		return errTaken
	}
	return err
}

func tryCreate(ctx context.Context, bucket backing.Bucket, key string, data []byte) (won bool, err error) {
	if err := bucket.Create(ctx, key, data); !errors.Is(err, backing.ErrExists) {
		return err == nil, err
	}
	found, err := bucket.Get(ctx, key)
	if errors.Is(err, backing.ErrNotFound) {
		// Truncation has just freed the key, or else see journal/bugs/key-taken-but-absent.md.
		return false, fmt.Errorf("%w: %w", errTakenButAbsent, err)
	}
	return bytes.Equal(found, data), err
}

// stored is one of an entry's two objects.
type stored struct {
	exists bool
	data   []byte
	entry  *catalog.Entry // nil unless it is sound
	damage error
}

// pair is what the bucket holds under one number.
type pair struct {
	number         uint64
	original, copy stored
	filler         []byte // to be stored, since neither holds an entry
}

// entry returns nil if the log has no entry of this number, and ErrIncomplete if it has one that cannot be read.
func (p pair) entry() (*catalog.Entry, error) {
	e := cmp.Or(p.original.entry, p.copy.entry)
	if e == nil && p.original.exists {
		return nil, fmt.Errorf("%s: %w: %w", numbered(logPrefix, p.number), ErrIncomplete, p.original.damage)
	}
	return e, nil
}

func (p pair) differs() bool {
	return p.original.entry != nil && p.copy.entry != nil && !bytes.Equal(p.original.data, p.copy.data)
}

// readPair takes an object that the server cannot read for a damaged one, if the other is sure to be the entry. A copy
// is only if the log has been applied up to it. Otherwise it may be a rival's, and the original may be read tomorrow.
func readPair(ctx context.Context, bucket backing.Bucket, number, applied uint64) (pair, error) {
	objects, unreadable, err := readTwins(ctx, entryKeys(number), func(key string) (stored, error) { return readStored(ctx, bucket, key, number, maxHedgeDelay) })
	p := pair{number: number, original: objects[0], copy: objects[1]}
	switch {
	case unreadable[0] != nil && p.copy.entry != nil && number <= applied:
		p.original = stored{exists: true, damage: unreadable[0]}
	case unreadable[1] != nil && p.original.entry != nil:
		p.copy = stored{exists: true, damage: unreadable[1]}
	default:
		err = errors.Join(err, unreadable[0], unreadable[1])
	}
	return p, err
}

func readStored(ctx context.Context, bucket backing.Bucket, key string, number uint64, hedgeAfter time.Duration) (stored, error) {
	s, err := insist(ctx, hedgeAfter, func(ctx context.Context) (stored, error) {
		data, err := bucket.Get(ctx, key)
		if errors.Is(err, backing.ErrNotFound) {
			return stored{}, nil
		}
		return stored{exists: true, data: data}, err
	})
	if err != nil {
		return stored{}, fmt.Errorf("%s: %w", key, err)
	}
	if !s.exists {
		return s, nil
	}
	e, err := catalog.DecodeEntry(s.data)
	switch {
	case err != nil:
		s.damage = err
	case e.Number != number:
		s.damage = fmt.Errorf("it holds entry %d", e.Number)
	default:
		s.entry = &e
	}
	return s, nil
}

// fetchOne returns nil if there is no such entry.
func fetchOne(ctx context.Context, bucket backing.Bucket, number, applied uint64) (*catalog.Entry, error) {
	p, err := readPair(ctx, bucket, number, applied)
	if err != nil {
		return nil, err
	}
	return p.entry()
}

// fetched is some consecutive entries, and the objects that they were read from.
type fetched struct {
	entries []catalog.Entry
	pairs   []pair
	// rest is what was read from the first missing number up to the last entry beyond it.
	rest []pair
}

// fetch returns up to count consecutive entries, stopping at the first that is missing. It changes nothing.
// The log is known to have been applied up to the last number.
func fetch(ctx context.Context, bucket backing.Bucket, first uint64, count int, applied uint64) (run fetched, err error) {
	pairs := make([]pair, count)
	errs := make([]error, count)
	var requests sync.WaitGroup
	for i := range count {
		requests.Go(func() { pairs[i], errs[i] = readPair(ctx, bucket, first+uint64(i), applied) })
	}
	requests.Wait()
	for i, p := range pairs {
		e, damage := p.entry()
		if err := cmp.Or(errs[i], damage); err != nil {
			return fetched{}, err
		}
		if e == nil {
			run.rest = upToLastEntry(pairs[i:], errs[i:])
			break
		}
		run.entries = append(run.entries, *e)
		run.pairs = append(run.pairs, p)
	}
	return run, nil
}

// upToLastEntry stops at a pair that could not be read.
func upToLastEntry(pairs []pair, errs []error) []pair {
	count := 0
	for i, p := range pairs {
		e, damage := p.entry()
		if errs[i] != nil || damage != nil {
			break
		}
		if e != nil {
			count = i + 1
		}
	}
	return pairs[:count]
}

// filler stands where the hash of its predecessor would, in an entry that only closes a gap.
const filler = "this fills a gap"

// bridge extends the run over its rest, with a void entry for mend to store in each gap. An appender that dies
// often leaves entries beyond one that never landed. Its successor would run into them, and have to start again.
func (f *fetched) bridge() {
	for _, p := range f.rest {
		e, _ := p.entry() // upToLastEntry has checked
		if e == nil {
			e = &catalog.Entry{Number: p.number, Previous: catalog.Hash([]byte(filler))}
			p.filler = e.Seal()
		}
		f.entries = append(f.entries, *e)
		f.pairs = append(f.pairs, p)
	}
}

// mend makes the entries fit to be applied. After errTaken they must be fetched again.
// The log is known to have been applied up to the given number. Creating an object is safe for
// anyone, but a taken key may be what stops the caller (see takeover.go), so mayOverwrite is asked first.
func (f fetched) mend(ctx context.Context, bucket backing.Bucket, applied uint64, mayOverwrite func() error) error {
	var requests errgroup.Group
	requests.Go(func() error { return callOffSalvage(ctx, bucket, claimsAmong(f.entries)) })
	for _, p := range f.pairs {
		requests.Go(func() error { return p.mend(ctx, bucket, applied, mayOverwrite) })
	}
	return requests.Wait()
}

func (p pair) mend(ctx context.Context, bucket backing.Bucket, applied uint64, mayOverwrite func() error) error {
	switch {
	case p.filler != nil:
		return createEntry(ctx, bucket, p.number, p.filler, new(backing.Latencies))
	case !p.original.exists:
		return create(ctx, bucket, numbered(logPrefix, p.number), p.copy.data, maxHedgeDelay)
	case p.original.entry == nil:
		return nil // the copy serves, and the leading gateway will repair this
	case p.differs() && p.number <= applied:
		return nil // either may have taken a lost object's place, so both are left to the operator
	case !p.copy.exists:
		return create(ctx, bucket, numbered(copyPrefix, p.number), p.original.data, maxHedgeDelay)
	case p.differs(), p.copy.entry == nil:
		if err := mayOverwrite(); err != nil {
			return err
		}
		_, err := insist(ctx, maxHedgeDelay, func(ctx context.Context) (any, error) {
			return nil, bucket.Put(ctx, numbered(copyPrefix, p.number), p.original.data)
		})
		return err
	}
	return nil
}

// listEntries returns, in order, the numbers from from > 0 on that have an original or a copy.
func listEntries(ctx context.Context, bucket backing.Bucket, from uint64) ([]uint64, error) {
	originals, err := listNumbers(ctx, bucket, logPrefix, from)
	if err != nil {
		return nil, err
	}
	copies, err := listNumbers(ctx, bucket, copyPrefix, from)
	numbers := append(originals, copies...)
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}

// countListed counts the consecutive numbers from first on, up to most, that have an original or a copy that is not empty.
func countListed(ctx context.Context, bucket backing.Bucket, first uint64, most int) (count int, err error) {
	var pages [2]backing.Page
	var requests errgroup.Group
	for i, prefix := range []string{logPrefix, copyPrefix} {
		requests.Go(func() (err error) {
			pages[i], err = insistent{bucket}.List(ctx, prefix, numbered(prefix, first-1))
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return 0, err
	}
	listed := slices.Concat(pages[0].Entries, pages[1].Entries)
	for ; count < most; count++ {
		keys := entryKeys(first + uint64(count))
		if !slices.ContainsFunc(listed, func(e backing.Entry) bool { return e.Key == keys[0] || e.Key == keys[1] && e.Size > 0 }) {
			break
		}
	}
	return count, nil
}

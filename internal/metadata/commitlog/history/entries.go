package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

// An entry is stored twice, under LogPrefix and under CopyPrefix, and is applied only once both
// objects hold it. So losing one, or any damage to one, costs nothing even a moment after the answer.
//
// Its appender creates both at the same time. It may die in between, and two rivals may win one each.
// Whoever reads the pair next makes it whole (see Mend), by two rules:
//
//  1. The original decides. A copy that differs was never applied, and is overwritten.
//  2. A copy without an original tries for that number, like any other entry. Either the original
//     is lost, or it never landed, and then it might as well have landed late.

const (
	// MaxCommands is the most that an entry holds.
	MaxCommands = 1000
	// longestCreate is as long as any commit waits.
	longestCreate = 9 * time.Second
)

// ErrTaken means that a key holds somebody else's bytes.
var ErrTaken = errors.New("another appender has this entry's number")

var errTakenButAbsent = errors.New("the bucket's server refuses to create a key that it does not have, which only its operator can mend")

// CreateEntry returns nil if the bucket holds data as the entry of that number, and as its copy.
//
// If a key turns out to hold data already, either an earlier try has landed, or somebody else has mended the pair. The
// caller has then not won outright (see takeover.go), so it must also pass mayApply.
func CreateEntry(ctx context.Context, bucket backing.Bucket, number uint64, data []byte, latencies *backing.Latencies, mayApply func() error) error {
	delay := hedgeDelay(latencies)
	var existed [2]bool
	var requests errgroup.Group
	for i, key := range EntryKeys(number) {
		requests.Go(func() (err error) {
			began := time.Now()
			existed[i], err = create(ctx, bucket, key, data, delay)
			latencies.Note(time.Since(began))
			return err
		})
	}
	if err := requests.Wait(); err != nil || existed == [2]bool{} {
		return err
	}
	return mayApply()
}

// EntryKeys returns the keys of an entry and of its copy.
func EntryKeys(number uint64) [2]string {
	return [2]string{Numbered(LogPrefix, number), Numbered(CopyPrefix, number)}
}

// Create returns nil if key now holds data, and ErrTaken if it holds anything else. Every
// try sends the same bytes, so it does not matter which of them lands, or when.
func Create(ctx context.Context, bucket backing.Bucket, key string, data []byte, delay time.Duration) error {
	_, err := create(ctx, bucket, key, data, delay)
	return err
}

// creation is what came of a try that did not fail.
type creation struct{ holdsData, existed bool }

// create is Create, and also reports whether it found the key taken by the same bytes.
func create(ctx context.Context, bucket backing.Bucket, key string, data []byte, delay time.Duration) (existed bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, longestCreate)
	defer cancel()
	got, err := backing.Insist(ctx, delay, func(ctx context.Context) (creation, error) { return tryCreate(ctx, bucket, key, data) })
	if err == nil && !got.holdsData {
		return false, ErrTaken
	}
	return got.existed, err
}

func tryCreate(ctx context.Context, bucket backing.Bucket, key string, data []byte) (creation, error) {
	if err := bucket.Create(ctx, key, data); !errors.Is(err, backing.ErrExists) {
		return creation{holdsData: true}, err
	}
	found, err := bucket.Get(ctx, key)
	if errors.Is(err, backing.ErrNotFound) {
		// Truncation has just freed the key, or else see journal/bugs/key-taken-but-absent.md.
		return creation{}, fmt.Errorf("%w: %w", errTakenButAbsent, err)
	}
	return creation{holdsData: bytes.Equal(found, data), existed: true}, err
}

// Stored is one of an entry's two objects.
type Stored struct {
	exists bool
	data   []byte
	Entry  *catalog.Entry // nil unless it is sound
	damage error
}

// Pair is what the bucket holds under one number.
type Pair struct {
	Number         uint64
	original, Copy Stored
	filler         []byte // to be stored, since neither holds an entry
}

// Entry returns nil if the log has no entry of this number, and ErrIncomplete if it has one that cannot be read.
func (p Pair) Entry() (*catalog.Entry, error) {
	e := cmp.Or(p.original.Entry, p.Copy.Entry)
	if e == nil && p.original.exists {
		return nil, fmt.Errorf("%s: %w: %w", Numbered(LogPrefix, p.Number), checkpoint.ErrIncomplete, p.original.damage)
	}
	return e, nil
}

// Differs reports whether the two objects hold different entries.
func (p Pair) Differs() bool {
	return p.original.Entry != nil && p.Copy.Entry != nil && !bytes.Equal(p.original.data, p.Copy.data)
}

// ReadPair takes an object that the server cannot read for a damaged one, if the other is sure to be the entry. A copy
// is only if the log has been applied up to it. Otherwise it may be a rival's, and the original may be read tomorrow.
func ReadPair(ctx context.Context, bucket backing.Bucket, number, applied uint64) (Pair, error) {
	objects, unreadable, err := readTwins(ctx, EntryKeys(number), func(key string) (Stored, error) { return ReadStored(ctx, bucket, key, number, MaxHedgeDelay) })
	p := Pair{Number: number, original: objects[0], Copy: objects[1]}
	switch {
	case unreadable[0] != nil && p.Copy.Entry != nil && number <= applied:
		p.original = Stored{exists: true, damage: unreadable[0]}
	case unreadable[1] != nil && p.original.Entry != nil:
		p.Copy = Stored{exists: true, damage: unreadable[1]}
	default:
		err = errors.Join(err, unreadable[0], unreadable[1])
	}
	return p, err
}

// ReadStored reads one object. That it is missing or damaged is no error.
func ReadStored(ctx context.Context, bucket backing.Bucket, key string, number uint64, hedgeAfter time.Duration) (Stored, error) {
	s, err := Insist(ctx, hedgeAfter, func(ctx context.Context) (Stored, error) {
		data, err := bucket.Get(ctx, key)
		if errors.Is(err, backing.ErrNotFound) {
			return Stored{}, nil
		}
		return Stored{exists: true, data: data}, err
	})
	if err != nil {
		return Stored{}, fmt.Errorf("%s: %w", key, err)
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
		s.Entry = &e
	}
	return s, nil
}

// FetchOne returns nil if there is no such entry.
func FetchOne(ctx context.Context, bucket backing.Bucket, number, applied uint64) (*catalog.Entry, error) {
	p, err := ReadPair(ctx, bucket, number, applied)
	if err != nil {
		return nil, err
	}
	return p.Entry()
}

// Fetched is some consecutive entries, and the objects that they were read from.
type Fetched struct {
	Entries []catalog.Entry
	pairs   []Pair
	// rest is what was read from the first missing number up to the last entry beyond it.
	rest []Pair
}

// Fetch returns up to count consecutive entries, stopping at the first that is missing. It changes nothing.
// The log is known to have been applied up to the last number.
func Fetch(ctx context.Context, bucket backing.Bucket, first uint64, count int, applied uint64) (Fetched, error) {
	pairs, errs := unread(first, count)
	readFailed(ctx, bucket, pairs, errs, applied)
	return runOf(pairs, errs)
}

// FetchMany is Fetch for hundreds of entries, of which a troubled bucket would always fail some. It keeps the others,
// and asks again only for those, until a round has brought none.
func FetchMany(ctx context.Context, bucket backing.Bucket, first uint64, count int, applied uint64) (Fetched, error) {
	pairs, errs := unread(first, count)
	for {
		progressed := readFailed(ctx, bucket, pairs, errs, applied)
		if run, err := runOf(pairs, errs); err == nil || errors.Is(err, checkpoint.ErrIncomplete) || !progressed {
			return run, err
		}
	}
}

var errUnread = errors.New("the entry has not been read")

func unread(first uint64, count int) ([]Pair, []error) {
	pairs := make([]Pair, count)
	for i := range pairs {
		pairs[i].Number = first + uint64(i)
	}
	return pairs, slices.Repeat([]error{errUnread}, count)
}

// readFailed reads each pair that has an error, and reports whether any has none now.
func readFailed(ctx context.Context, bucket backing.Bucket, pairs []Pair, errs []error, applied uint64) bool {
	var requests sync.WaitGroup
	var progressed atomic.Bool
	for i := range pairs {
		if errs[i] == nil {
			continue
		}
		requests.Go(func() {
			if pairs[i], errs[i] = ReadPair(ctx, bucket, pairs[i].Number, applied); errs[i] == nil {
				progressed.Store(true)
			}
		})
	}
	requests.Wait()
	return progressed.Load()
}

func runOf(pairs []Pair, errs []error) (run Fetched, _ error) {
	for i, p := range pairs {
		e, damage := p.Entry()
		if err := cmp.Or(errs[i], damage); err != nil {
			return Fetched{}, err
		}
		if e == nil {
			run.rest = upToLastEntry(pairs[i:], errs[i:])
			break
		}
		run.Entries = append(run.Entries, *e)
		run.pairs = append(run.pairs, p)
	}
	return run, nil
}

// BeforeLoneCopy counts the entries before the first that has only its copy, and so may yet lose its number to a rival.
// The log is known to have been applied up to the given number.
func (f Fetched) BeforeLoneCopy(applied uint64) int {
	if at := slices.IndexFunc(f.pairs, func(p Pair) bool { return !p.original.exists && p.Number > applied }); at >= 0 {
		return at
	}
	return len(f.pairs)
}

// upToLastEntry stops at a pair that could not be read.
func upToLastEntry(pairs []Pair, errs []error) []Pair {
	count := 0
	for i, p := range pairs {
		e, damage := p.Entry()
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

// Bridge extends the run over its rest, with a void entry for Mend to store in each gap. An appender that dies
// often leaves entries beyond one that never landed. Its successor would run into them, and have to start again.
func (f *Fetched) Bridge() {
	for _, p := range f.rest {
		e, _ := p.Entry() // upToLastEntry has checked
		if e == nil {
			e = &catalog.Entry{Number: p.Number, Previous: catalog.Hash([]byte(filler))}
			p.filler = e.Seal()
		}
		f.Entries = append(f.Entries, *e)
		f.pairs = append(f.pairs, p)
	}
}

// Mend makes the entries fit to be applied. After ErrTaken they must be fetched again.
// The log is known to have been applied up to the given number. Creating an object is safe for
// anyone, but a taken key may be what stops the caller (see takeover.go), so mayOverwrite is asked first.
func (f Fetched) Mend(ctx context.Context, bucket backing.Bucket, applied uint64, mayOverwrite func() error) error {
	var requests errgroup.Group
	requests.Go(func() error { return CallOffSalvage(ctx, bucket, ClaimsAmong(f.Entries)) })
	for _, p := range f.pairs {
		requests.Go(func() error { return p.mend(ctx, bucket, applied, mayOverwrite) })
	}
	return requests.Wait()
}

func (p Pair) mend(ctx context.Context, bucket backing.Bucket, applied uint64, mayOverwrite func() error) error {
	switch {
	case p.filler != nil:
		// The caller has looked for a later epoch before this entry existed. So it must win outright, or look again.
		return CreateEntry(ctx, bucket, p.Number, p.filler, new(backing.Latencies), func() error { return ErrTaken })
	case !p.original.exists:
		return Create(ctx, bucket, Numbered(LogPrefix, p.Number), p.Copy.data, MaxHedgeDelay)
	case p.original.Entry == nil:
		return nil // the copy serves, and the leading gateway will repair this
	case p.Differs() && p.Number <= applied:
		return nil // either may have taken a lost object's place, so both are left to the operator
	case !p.Copy.exists:
		return Create(ctx, bucket, Numbered(CopyPrefix, p.Number), p.original.data, MaxHedgeDelay)
	case p.Differs(), p.Copy.Entry == nil:
		if err := mayOverwrite(); err != nil {
			return err
		}
		_, err := Insist(ctx, MaxHedgeDelay, func(ctx context.Context) (any, error) {
			return nil, bucket.Put(ctx, Numbered(CopyPrefix, p.Number), backing.AnyEncryption, p.original.data)
		})
		return err
	}
	return nil
}

// ListEntries returns, in order, the numbers from from > 0 on that have an original or a copy.
func ListEntries(ctx context.Context, bucket backing.Bucket, from uint64) ([]uint64, error) {
	originals, err := ListNumbers(ctx, bucket, LogPrefix, from)
	if err != nil {
		return nil, err
	}
	copies, err := ListNumbers(ctx, bucket, CopyPrefix, from)
	numbers := append(originals, copies...)
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}

// CountListed counts the consecutive numbers from first on, up to most, that have an original or a copy that is not empty.
func CountListed(ctx context.Context, bucket backing.Bucket, first uint64, most int) (count int, err error) {
	var pages [2][]backing.Entry
	var requests errgroup.Group
	for i, prefix := range []string{LogPrefix, CopyPrefix} {
		requests.Go(func() (err error) {
			pages[i], err = backing.ListAtLeast(ctx, Insistent{bucket}, prefix, Numbered(prefix, first-1), most)
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return 0, err
	}
	listed := slices.Concat(pages[:]...)
	for ; count < most; count++ {
		keys := EntryKeys(first + uint64(count))
		if !slices.ContainsFunc(listed, func(e backing.Entry) bool { return e.Key == keys[0] || e.Key == keys[1] && e.Size > 0 }) {
			break
		}
	}
	return count, nil
}

// Contended reports whether a rival has taken the number, or moved the head, first.
func Contended(err error) bool {
	return errors.Is(err, ErrTaken) || errors.Is(err, catalog.ErrConflict)
}

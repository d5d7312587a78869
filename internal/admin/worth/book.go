// Package worth tells what a run has gained from the store, and what that cost: `mayfly report`.
//
// Each gateway keeps a Book of the last day in its memory, and a report sums them all. A request only adds a line to a
// list, and all else is done once a second. The book's size is bounded whatever the traffic, by keeping less detail.
// It only observes: nothing in the store depends on it.
//
//	book.go      what one gateway has counted
//	tally.go     sums by name, and joining names when there are too many
//	estimate.go  the wait, and what it would have been on plain S3
//	bucket.go    measuring plain S3
//	survey.go    asking all gateways
//	report.go    the answer, and both bills
package worth

import (
	"context"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"mayfly/internal/admin/audit"
	"mayfly/internal/base/sleep"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/timing"
)

const (
	// Memory is how long requests are remembered, at least.
	Memory = 24 * time.Hour
	// SlotLength is the step in which the whole store's work and bill are kept.
	SlotLength = 10 * time.Second

	settlePeriod = time.Second
	// settleAt notes are worked off without waiting for the period to end. Beyond mostNotes, they are lost.
	settleAt, mostNotes = 2048, 16384
	// An hour's tallies are folded to keptNames when it ends, and whenever there are mostNames.
	keptNames, mostNames = 512, 2048
	// The pieces of so many files are remembered, and so many of each. A longer transfer counts as several.
	mostFiles, mostPieces = 512, 512
	// quietFile is how long a file's pieces are remembered after the last has ended.
	quietFile = time.Minute
)

// Note is one request. A gateway that serves a client itself fills in both halves.
type Note struct {
	// Client tells machines apart, and Timing is what that one waited for.
	Client string
	Timing timing.Request

	// Name is the BUCKET/KEY for which the gateway did the rest. It and Timing's must have passed timing.Cut.
	Name          string
	Sent          trace.Sources
	CrossingBytes int64
	Work          audit.Work
}

// Slot is what one gateway, or several, did for all users in some time.
type Slot struct {
	Tally Tally
	Spent audit.Spent
	// GatewaySeconds is for how long they ran.
	GatewaySeconds float64
}

func (s *Slot) add(more *Slot) {
	s.Tally.add(&more.Tally)
	s.Spent = s.Spent.Plus(more.Spent)
	s.GatewaySeconds += more.GatewaySeconds
}

// Pages are all that a book remembers, by the number of the hour and of the slot since 1970.
type Pages struct {
	Hours map[int64]Tallies
	Slots map[int64]*Slot
}

func hourOf(t time.Time) int64 { return t.Unix() / 3600 }
func slotOf(t time.Time) int64 { return t.UnixMilli() / SlotLength.Milliseconds() }

// Book is one gateway's counts.
type Book struct {
	began time.Time
	full  chan struct{}

	noting sync.Mutex
	notes  []Note
	lost   int64

	mu        sync.Mutex
	spare     []Note
	pages     Pages
	files     *simplelru.LRU[fileID, *file]
	settledAt time.Time
}

type fileID struct {
	client, name string
	kind         timing.Kind
}

// file is one machine's latest ranges or parts of one object. A request is noted when it ends, so a later one may overlap
// them all. Their wait is therefore worked out anew, and the difference is what is added.
type file struct {
	origin  int64
	calls   []call
	counted Wait
	notedAt time.Time
}

// NewBook returns an empty one.
func NewBook() *Book {
	files, _ := simplelru.NewLRU[fileID, *file](mostFiles, nil) // fails only for a size of 0
	now := time.Now()
	return &Book{began: now, settledAt: now, full: make(chan struct{}, 1), files: files, pages: Pages{map[int64]Tallies{}, map[int64]*Slot{}}}
}

// Note counts a request that has just ended. It does not block.
func (b *Book) Note(n Note) {
	b.noting.Lock()
	defer b.noting.Unlock()
	if len(b.notes) == mostNotes {
		b.lost++
		return
	}
	b.notes = append(b.notes, n)
	if len(b.notes) == settleAt {
		select {
		case b.full <- struct{}{}:
		default:
		}
	}
}

// Spend counts a part of the bill.
func (b *Book) Spend(spent audit.Spent) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.slot(slotOf(time.Now())).add(&Slot{Spent: spent})
}

// Run works off the notes until ctx ends.
func (b *Book) Run(ctx context.Context) error {
	defer sleep.Every(ctx, settlePeriod, func() bool { b.settle(); return true })()
	for {
		select {
		case <-b.full:
			b.settle()
		case <-ctx.Done():
			return nil
		}
	}
}

func (b *Book) slot(number int64) *Slot {
	if b.pages.Slots[number] == nil {
		b.pages.Slots[number] = &Slot{}
	}
	return b.pages.Slots[number]
}

func (b *Book) hour(number int64) Tallies {
	if b.pages.Hours[number] == nil {
		b.pages.Hours[number] = Tallies{}
	}
	return b.pages.Hours[number]
}

func (b *Book) settle() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.noting.Lock()
	notes := b.notes
	b.notes = b.spare
	b.noting.Unlock()

	now := time.Now()
	b.age(now)
	hour, slot := b.hour(hourOf(now)), b.slot(slotOf(now))
	count := func(name string, t *Tally) {
		hour.add(Label{Name: name}, t)
		slot.Tally.add(t)
		if len(hour) >= mostNames {
			hour.fold(keptNames)
		}
	}
	countFile := func(id fileID, f *file) {
		wait := waitOfFile(f.calls)
		count(id.name, &Tally{Wait: wait.plus(f.counted, -1)})
		f.counted = wait
	}
	touched := map[fileID]*file{}
	for _, n := range notes {
		t, r := n.tally(now), n.Timing
		if r.Kind == timing.None {
			count(n.Name, &t)
			continue
		}
		if r.Piece == 0 || r.Kind > timing.Copy {
			t.Wait = waitOfOne(r)
		} else {
			id := fileID{n.Client, r.Name, r.Kind}
			f := b.fileOf(id, r, now)
			touched[id] = f
			if len(f.calls) == mostPieces {
				countFile(id, f)
				b.files.Remove(id)
				delete(touched, id)
			}
		}
		count(r.Name, &t)
	}
	for id, f := range touched {
		countFile(id, f)
	}
	clear(notes)
	b.spare = notes[:0]
}

// tally leaves out the wait. Agents' clocks may be wrong, so a request is dated by when it was counted.
func (n *Note) tally(now time.Time) Tally {
	r := n.Timing
	t := Tally{Sent: n.Sent, CrossingBytes: n.CrossingBytes, Work: n.Work, First: now.Add(-r.Took - settlePeriod).UnixMilli(), Last: now.UnixMilli()}
	switch r.Kind {
	case timing.None:
		return t
	case timing.Read:
		t.S3Reads, t.BytesRead = 1, r.Bytes
	case timing.Write:
		t.S3Writes, t.BytesWritten = 1, r.Bytes
	case timing.Look:
		t.S3Reads = 1
	case timing.Copy, timing.Change:
		t.S3Writes = 1
	case timing.Refused:
		t.Refused = 1
	}
	t.Requests = 1
	return t
}

// fileOf adds a request to its file, and returns that.
func (b *Book) fileOf(id fileID, r timing.Request, now time.Time) *file {
	f, known := b.files.Get(id)
	if !known {
		f = &file{origin: r.Start}
		b.files.Add(id, f)
	}
	f.calls, f.notedAt = append(f.calls, callOf(r, f.origin)), now
	return f
}

// age counts the time that has passed, and lets go of what is old.
func (b *Book) age(now time.Time) {
	for at := b.settledAt; at.Before(now) && now.Sub(at) < Memory; {
		end := time.UnixMilli((slotOf(at) + 1) * SlotLength.Milliseconds())
		b.slot(slotOf(at)).GatewaySeconds += min(end.Sub(at), now.Sub(at)).Seconds()
		at = end
	}
	for _, f, any := b.files.GetOldest(); any && now.Sub(f.notedAt) > quietFile; _, f, any = b.files.GetOldest() {
		b.files.RemoveOldest()
	}
	if last := hourOf(b.settledAt); last != hourOf(now) {
		b.hour(last).fold(keptNames)
		oldest := now.Add(-Memory).Truncate(time.Hour)
		maps.DeleteFunc(b.pages.Hours, func(hour int64, _ Tallies) bool { return hour < hourOf(oldest) })
		maps.DeleteFunc(b.pages.Slots, func(slot int64, _ *Slot) bool { return slot < slotOf(oldest) })
	}
	b.settledAt = now
}

// Found is what a book has of a prefix.
type Found struct {
	Tally Tally
	// Unsure is the requests that are kept only under a shorter prefix, and so may be among those asked for.
	Unsure int64
	Lost   int64     // notes, of any prefix
	Began  time.Time // when the book did
}

func (b *Book) find(prefix string) Found {
	b.settle()
	b.mu.Lock()
	defer b.mu.Unlock()
	found := Found{Began: b.began}
	for _, hour := range b.pages.Hours {
		for label, t := range hour {
			if strings.HasPrefix(label.Name, prefix) {
				found.Tally.add(t)
			} else if label.Folded && strings.HasPrefix(prefix, label.Name) {
				found.Unsure += t.Requests
			}
		}
	}
	b.noting.Lock()
	defer b.noting.Unlock()
	found.Lost = b.lost
	return found
}

// between sums the slots that overlap a time.
func (b *Book) between(from, to time.Time) (sum Slot) {
	b.settle()
	b.mu.Lock()
	defer b.mu.Unlock()
	for number, slot := range b.pages.Slots {
		if slotOf(from) <= number && number <= slotOf(to) {
			sum.add(slot)
		}
	}
	return sum
}

// takePages leaves the book empty.
func (b *Book) takePages() Pages {
	b.settle()
	b.mu.Lock()
	defer b.mu.Unlock()
	taken := b.pages
	b.pages = Pages{map[int64]Tallies{}, map[int64]*Slot{}}
	return taken
}

func (b *Book) addPages(pages Pages) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for number, tallies := range pages.Hours {
		for label, t := range tallies {
			b.hour(number).add(label, t)
		}
		b.hour(number).fold(keptNames)
	}
	for number, slot := range pages.Slots {
		b.slot(number).add(slot)
	}
}

package gc

// A listing of a billion objects' segments costs $240, and orphans come only from writes. So the sweep of
// a large store waits until enough has been written, and then lists only the segments of recent minutes.
// Like all of the search for suspects, this decides what is looked at, and never what is garbage.
//
// An orphan can appear in a minute long after it was swept, as when an upload stays open for days. So every second
// sweep looks twice as far back, every fourth four times, and so on. A segment is thereby listed about twenty times
// in its first six weeks, for 2 % of the price of its PUT. Every 45 days a sweep takes all minutes.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/stripe"
)

const (
	// segmentFolders is how many folders segments are spread over. A listing of some minutes needs a request for each.
	segmentFolders = 256
	// fewSegments are listed, all of them, with as few requests.
	fewSegments = segmentFolders * backing.MaxKeys
	// A sweep scans the catalog, so it waits for one command for every recordsPerCommand records, or else for longestWait.
	recordsPerCommand = 100
	longestWait       = 24 * time.Hour
	// allMinutesEvery is 45 days.
	allMinutesEvery = 1 << 16
)

// segmentsOf estimates the segments in the bucket. One holds about 4 MiB at most.
func segmentsOf(at catalog.Position) int64 { return at.Objects + at.Bytes>>22 }

// lastSweep decides what the next sweep covers. It does no I/O. A restart forgets it, and a later sweep makes that good.
type lastSweep struct {
	began time.Time
	stamp uint64
}

func (last lastSweep) next(now time.Time, at catalog.Position) (_ stripe.Minutes, due bool) {
	if segmentsOf(at) <= fewSegments {
		return stripe.AllMinutes(), true
	}
	commands := int64(at.Stamp - last.stamp)
	due = commands*recordsPerCommand >= at.Objects || commands > 0 && now.Sub(last.began) >= longestWait
	// period is the largest power of two of which a multiple lies between the two sweeps.
	minute := stripe.MinuteAt(now)
	period := stripe.Minute(1) << bits.Len32(uint32(minute^stripe.MinuteAt(last.began))) / 2
	if period >= allMinutesEvery {
		return stripe.AllMinutes(), due
	}
	return stripe.Minutes{From: minute - min(minute, 2*period+1), To: minute + 1}, due
}

// minuteCounts says how many blobs the catalog names in each of some runs of minutes, by the run's first minute.
type minuteCounts map[stripe.Minute]int

// minutesPerRun bounds a minuteCounts at a million entries, whatever the ids.
const minutesPerRun = 16

func runOf(b stripe.Blob) stripe.Minute { return b.Content.Minute() / minutesPerRun * minutesPerRun }

func (c minuteCounts) add(b stripe.Blob) { c[runOf(b)]++ }

// cut divides minutes into pieces that have no more than so many blobs, unless a single run has.
func (c minuteCounts) cut(minutes stripe.Minutes, blobs int) (pieces []stripe.Minutes) {
	count := 0
	for _, run := range slices.Sorted(maps.Keys(c)) {
		if count > 0 && count+c[run] > blobs {
			pieces = append(pieces, stripe.Minutes{From: minutes.From, To: run})
			minutes.From = run
			count = 0
		}
		count += c[run]
	}
	return append(pieces, minutes)
}

// Pieces divides all minutes so that a snapshot has about so many blobs in each piece, at most.
func Pieces(ctx context.Context, snapshot *catalog.Snapshot, blobs int) (_ []stripe.Minutes, err error) {
	counts := minuteCounts{}
	if segmentsOf(snapshot.Head.Position) > int64(blobs) {
		err = snapshot.Blobs(ctx, func(b stripe.Blob) error { counts.add(b); return nil })
	}
	return counts.cut(stripe.AllMinutes(), blobs), err
}

// WalkSegments visits the segments of some minutes, in no order, one at a time. It leaves out those that no read would find.
func WalkSegments(ctx context.Context, bucket backing.Bucket, minutes stripe.Minutes, listings int, visit func(catalog.Attempt, backing.Entry) error) error {
	folders, format := segmentFolders, "%02x/"
	if minutes == stripe.AllMinutes() { // then neighbouring folders can share a page
		folders, format = 16, "%x"
	}
	var mu sync.Mutex
	beyond := errors.New("the listing has passed the minutes")
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listings)
	for folder := range folders {
		prefix := fmt.Sprintf(format, folder)
		after := ""
		if minutes.From > 0 {
			after = prefix + minutes.From.String()
		}
		group.Go(func() error {
			err := backing.Walk(ctx, bucket, prefix, after, func(e backing.Entry) error {
				id, ok := stripe.ParseSegmentKey(e.Key)
				if !ok || e.Misplaced {
					return nil
				}
				if !minutes.Hold(id.Content) {
					return beyond
				}
				mu.Lock()
				defer mu.Unlock()
				return visit(catalog.Attempt{Content: id.Content, Attempt: id.Attempt}, e)
			})
			if errors.Is(err, beyond) {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

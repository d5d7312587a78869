package gc

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func TestALargeStoreIsSweptAsItIsWritten(t *testing.T) {
	at := catalog.Position{Objects: 1e9, Bytes: 2e17}
	start := time.Unix(60*(400*allMinutesEvery+1), 0)
	last := lastSweep{began: start}
	if _, due := last.next(start.Add(100*longestWait), at); due {
		t.Error("a store that nobody writes to is swept")
	}
	listings := map[stripe.Minute]int{}
	now := start
	for {
		now = now.Add(7 * time.Minute)
		at.Stamp += 1e9 / recordsPerCommand
		minutes, due := last.next(now, at)
		if !due || minutes.From >= stripe.MinuteAt(last.began.Add(-orphanAge)) || minutes.To <= stripe.MinuteAt(now) {
			t.Fatalf("after %v, the sweep takes %v (%v)", now.Sub(start), minutes, due)
		}
		if minutes == stripe.AllMinutes() {
			break
		}
		for m := minutes.From; m < minutes.To; m++ {
			listings[m]++
		}
		last = lastSweep{now, at.Stamp}
	}
	if days := now.Sub(start) / day; days != 45 {
		t.Errorf("everything is swept after %d days", days)
	}
	total := 0
	for _, count := range listings {
		total += count
	}
	if mean := total / allMinutesEvery; mean > 20 {
		t.Errorf("a segment is listed %d times", mean)
	}
}

// blobOf stores a blob whose id was drawn in a minute, and commits it if it has a key.
func (r *rig) blobOf(minute stripe.Minute, key string) stripe.Blob {
	blob := storetest.Tier{}.NewBlob(stripe.NewContentID().In(minute), int64(len(data())))
	for _, segment := range blob.Segments() {
		r.must(r.Backing.Put(r.t.Context(), segment.Key, backing.AnyEncryption, bytes.Repeat([]byte{1}, int(segment.Size))))
	}
	if key != "" {
		v := object.Version{Key: key, Size: blob.Size, Content: blob.Content, Blobs: []stripe.Blob{blob}}
		_, err := r.CommitLog.Commit(r.t.Context(), catalog.Put{Bucket: r.bucket, Version: v})
		r.must(err)
	}
	return blob
}

func TestASweepOfSomeMinutesTakesJustTheirOrphans(t *testing.T) {
	r := newRig(t)
	var orphans []stripe.Blob
	for minute := stripe.Minute(0xfe); minute < 0x102; minute++ {
		orphans = append(orphans, r.blobOf(minute, ""))
		r.blobOf(minute, minute.String())
	}
	time.Sleep(leastOrphanAge)
	snapshot, err := r.Catalog.Snapshot(t.Context())
	r.must(err)
	r.must(r.collector.sweepMinutes(t.Context(), snapshot, stripe.Minutes{From: 0xff, To: 0x101}))
	r.expectSegments(6)
	if gone, err := backing.Lacking(t.Context(), r.Backing, orphans[1:3], 1); err != nil || len(gone) != 2 {
		t.Errorf("%d of the two orphans are gone: %v", len(gone), err)
	}
}

func TestAnAuditInPiecesFindsTheSame(t *testing.T) {
	r := newRig(t)
	for minute := stripe.Minute(0); minute < 5*minutesPerRun; minute += minutesPerRun {
		r.blobOf(minute, "whole"+minute.String())
		r.must(r.Backing.Delete(t.Context(), r.blobOf(minute+minutesPerRun-1, "hurt"+minute.String()).SegmentKeys()...))
	}
	r.blobOf(2*minutesPerRun, "")
	whole, err := audit(t.Context(), r.Catalog, r.Backing, time.Now(), false, auditedAtOnce)
	r.must(err)
	pieces, err := audit(t.Context(), r.Catalog, r.Backing, time.Now(), false, 2)
	r.must(err)
	if !reflect.DeepEqual(whole, pieces) || whole.Objects != 10 || whole.DamagedCount != 5 || len(whole.Leaks) != 1 {
		t.Errorf("at once: %+v\nin pieces: %+v", whole, pieces)
	}
}

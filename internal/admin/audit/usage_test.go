package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/bill"
	"mayfly/internal/base/knownissue"
)

func expectNear(t *testing.T, what string, got, want float64) {
	t.Helper()
	if !(math.Abs(got-want) <= 1e-6*want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func expectAllAddUpTo(t *testing.T, r *Report, dollars float64) {
	t.Helper()
	for name, rows := range map[string]map[string]Usage{"users": r.Users, "buckets": r.Buckets, "prefixes": r.Prefixes, "total": {"": r.Total}} {
		sum := 0.0
		for _, u := range rows {
			sum += u.Dollars
		}
		expectNear(t, name, sum, dollars)
	}
}

func reportOf(t *testing.T, lines ...any) *Report {
	log, r := bytes.NewBufferString("\uFEFF"), NewReport()
	for _, line := range lines {
		log.Write(bytes.ReplaceAll(encode(line), []byte("\n"), []byte("\r\n")))
	}
	if err := r.Add(log, time.Time{}, time.Time{}); err != nil || r.DamagedLines > 0 {
		t.Fatalf("%d lines are damaged (%v)", r.DamagedLines, err)
	}
	return r
}

func TestEachItemOfTheBillGoesToThoseWhoCauseIt(t *testing.T) {
	spent := Spent{Gateway: bill.Counts{GBSeconds: 100, Invocations: 900, BucketWrites: 50, BucketReads: 7}, Members: bill.Counts{BucketWrites: 30, BucketReads: 3}}
	tiny := Entry{User: "tiny", Operation: "PutObject", Bucket: "b", Key: "t/k", Status: 200, BytesWritten: 10}
	r := reportOf(t, tiny, tiny, billLine{charges: charges{Spent: &spent}},
		Entry{User: "writer", Operation: "UploadPart", Bucket: "b", Key: "w/k", Status: 200, BytesWritten: 100 << 20},
		Entry{User: "reader", Operation: "GetObject", Bucket: "c", Key: "k", Status: 200, BytesRead: 420 << 20},
		Entry{Operation: "PutObject", Bucket: "b", Key: "refused", Status: 403})
	r.Finish()
	expectAllAddUpTo(t, r, spent.Total().Dollars())
	expectNear(t, "the reader's memory", r.Users["reader"].GBSeconds, 75)
	expectNear(t, "the reader's writes", r.Users["reader"].BucketWrites, 0)
	expectNear(t, "the writer's writes", r.Prefixes["b/w/"].BucketWrites, 60)
	expectNear(t, "the tiny objects", r.Users["tiny"].Dollars, bill.Counts{BucketWrites: 20, BucketReads: 2}.Dollars())
	expectNear(t, "the stranger", r.Users[""].Dollars, 0)

	idle := reportOf(t, billLine{charges: charges{Spent: &spent}})
	idle.Finish()
	expectNear(t, "an idle store", idle.Users[idleRow].Dollars, spent.Total().Dollars())
}

func TestStorageIsPaidForAsLongAsItWasHeld(t *testing.T) {
	const gb, halfMonth = 1 << 30, 365 * 3600
	day := time.Date(2027, 1, 15, 0, 0, 0, 0, time.UTC)
	lines := []any{
		billLine{Time: day.Add(halfMonth * time.Second), charges: charges{Seconds: halfMonth, Stored: []Stored{{"kept", "ada", 2, 4 * gb, 0}}}},
		billLine{Time: day, charges: charges{Seconds: halfMonth, Stored: []Stored{{"kept", "ada", 1, 2 * gb, 0}, {"gone", "bob", 9, 10 * gb, 0}}}},
	}
	r := reportOf(t, lines...)
	r.Finish()
	expectNear(t, "ada", r.Prefixes["kept/*"].GBMonths, 3)
	expectNear(t, "bob", r.Users["bob"].GBMonths, 5)
	if r.Users["ada"].BytesStored != 4*gb || r.Total.Objects != 2 {
		t.Errorf("at the end: %+v", r.Users)
	}

	r = reportOf(t, lines...)
	r.AddObject("ada", "kept", "a/k", gb)
	r.AddObject("ada", "kept", "b/k", 3*gb)
	r.Finish()
	expectNear(t, "a folder", r.Prefixes["kept/a/"].GBMonths, 0.75)
	expectNear(t, "all", r.Total.GBMonths, 8)
	expectNear(t, "bytes", float64(r.Total.BytesStored), 4*gb)
}

func TestTheLogGetsTheWholeBillInFewLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, began := &disk{room: math.MaxInt}, time.Now()
		l, finish := start(t, d)
		var taken bill.Counts
		b := &Biller{Log: l, Leads: func() bool { return time.Since(began) > 30*time.Minute }}
		b.Take = func() Spent {
			taken.BucketWrites++
			return Spent{Members: bill.Counts{BucketWrites: 1}}
		}
		b.Stored = func(context.Context) ([]Stored, error) {
			if time.Since(began) < 40*time.Minute {
				return nil, errors.New("the catalog is down")
			}
			return []Stored{{"b", "ada", 1, 1 << 40, 0}}, nil
		}
		ctx, stop := context.WithTimeout(t.Context(), time.Hour+time.Millisecond)
		defer stop()
		b.Run(ctx)
		d.mu.Lock()
		size := d.held.Len()
		d.mu.Unlock()
		r := finish()
		r.Finish()
		expectNear(t, "writes", r.Total.BucketWrites, taken.BucketWrites)
		if minutes := r.Total.GBMonths / bill.Storage(1<<40, time.Minute).GBMonths; minutes < 30 || minutes > 30.2 || size > 100_000 {
			t.Errorf("%v minutes of storage, in %d bytes of log", minutes, size)
		}
	})
}

func TestStorageInTheLogOfAnEarlierReleaseIsCalledAnUpperBound(t *testing.T) {
	for _, known := range []bool{false, true} {
		r := reportOf(t, billLine{charges: charges{Seconds: 1, Stored: []Stored{{Bucket: "b", Objects: 2, Bytes: 2}}, CopiesKnown: known}})
		if r.StorageAtMost == known {
			t.Errorf("the log knows of copies: %v; its storage is called a bound: %v", known, r.StorageAtMost)
		}
	}
}

func TestEachSecondOfStorageIsBilledOnce(t *testing.T) {
	line := func(end int64, seconds float64, bucket string) any {
		return billLine{Time: time.Unix(end, 0), charges: charges{Seconds: seconds, Stored: []Stored{{Bucket: bucket, Bytes: 1 << 40}}}}
	}
	for name, lines := range map[string][]any{
		"a paused gateway": {line(10, 10, "a"), line(40, 30, "a"), line(20, 8, "a"), line(39, 19, "a")},
		"an outage":        {line(10, 10, "a"), line(40, 1, "a")},
		"a split line":     {line(10, 10, "a"), line(10, 10, "b"), line(20, 10, "a"), line(20, 10, "b")},
	} {
		r := reportOf(t, lines...)
		r.Finish()
		expectNear(t, name, r.Total.GBMonths, bill.Storage(1<<40, 40*time.Second).GBMonths)
	}
	r := reportOf(t, line(10, 10, "a"), line(100, 1, "a"), line(110, 10, "a"), line(110, 10, "later"))
	r.Finish()
	expectNear(t, "a bucket from after an outage", r.Buckets["later"].GBMonths, bill.Storage(1<<40, 10*time.Second).GBMonths)
}

func TestACopyInTheLogOfAnEarlierReleaseIsNotBilledAsStorage(t *testing.T) {
	const gb, month = 1 << 30, 730 * 3600
	r := reportOf(t,
		Entry{User: "ada", Operation: "PutObject", Bucket: "b", Key: "k", Status: 200, BytesWritten: gb},
		Entry{User: "ada", Operation: "CopyObject", Bucket: "b", Key: "copy", CopySource: "b/k", Status: 200},
		billLine{charges: charges{Seconds: month, Stored: []Stored{{Bucket: "b", Owner: "ada", Objects: 2, Bytes: 2 * gb}}}})
	r.Finish()
	var failure error
	if r.Total.GBMonths > 1.01 {
		failure = fmt.Errorf("a GB and its copy are billed as %.1f", r.Total.GBMonths)
	}
	knownissue.Expect(t, "bugs/usage-bills-copies-as-storage.md", failure)
}

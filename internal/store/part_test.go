package store_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

// trip is how long the bucket takes to answer in these tests.
const trip = 50 * time.Millisecond

// slowBucket makes each request take a trip, and then meet the fault that is given for its kind.
func (f fixture) slowBucket(segments, log backingtest.Fault) {
	f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
		time.Sleep(trip)
		if strings.HasPrefix(c.Key, "log") {
			return log
		}
		return segments
	})
}

// rest lets the commits that nobody waits for end, and makes the bucket quick and sound again.
func (f fixture) rest() {
	time.Sleep(time.Minute)
	f.Backing.SetHook(nil)
	time.Sleep(trip) // a test may not end while a request sleeps
}

// lists checks one page of the upload's parts.
func (u upload) lists(limit int, wantMore bool, want ...object.Part) {
	u.t.Helper()
	_, got, more, err := u.Parts(u.t.Context(), u.b, "k", u.id, 0, limit)
	u.want(err, nil)
	same := func(a, b object.Part) bool {
		return a.Blob == b.Blob && a.Digest == b.Digest && a.Modified == b.Modified
	}
	if more != wantMore || !slices.EqualFunc(got, want, same) {
		u.t.Fatalf("listed %+v, with more=%v; want %+v", got, more, want)
	}
}

func TestAPartIsConfirmedEvenIfNothingFollowsIt(t *testing.T) {
	run(t, func(f fixture) {
		u := f.upload()
		part := u.send(1, large(1))
		time.Sleep(time.Second)
		f.slowBucket(backingtest.Fail, backingtest.None)
		u.lists(10, false, part)
		f.rest()
	})
}

func TestAPartIsRefusedUnlessTheBucketTakesBothItsSegmentsAndItsRecord(t *testing.T) {
	for _, faults := range [][2]backingtest.Fault{{backingtest.Fail, backingtest.None}, {backingtest.None, backingtest.Fail}} {
		run(t, func(f fixture) {
			u := f.upload()
			f.slowBucket(faults[0], faults[1])
			_, err := f.PutPart(f.t.Context(), f.b, "k", u.id, 1, storetest.Body(large(1)))
			f.want(err, object.ErrUnavailable)
			f.rest()
			u.lists(10, false)
		})
	}
}

func TestAPartIsRefusedIfItsUploadEndsWhileItArrives(t *testing.T) {
	run(t, func(f fixture) {
		u := f.upload()
		body := during(large(1), func() { f.want(f.Abort(f.t.Context(), f.b, "k", u.id), nil) })
		part, err := f.PutPart(f.t.Context(), f.b, "k", u.id, 1, body)
		f.want(err, object.ErrNoSuchUpload)
		f.released(part.Blob)
	})
}

func TestFailedPartsNeitherShortenAPageNorDisplaceOthers(t *testing.T) {
	run(t, func(f fixture) {
		u := f.upload()
		third, fourth := u.send(3, large(3)), u.send(4, large(4))
		f.slowBucket(backingtest.Fail, backingtest.None)
		for number := 1; number <= 3; number++ {
			_, err := f.PutPart(f.t.Context(), f.b, "k", u.id, number, storetest.Body(large(9)))
			f.want(err, object.ErrUnavailable)
		}
		f.rest()
		u.lists(1, true, third)
		u.lists(2, false, third, fourth)
		first := u.send(1, large(1))
		u.lists(10, false, first, third, fourth)
	})
}

// The client takes no time at all between the two calls.
func TestACompletionRightBehindItsPartWaitsOnlyForItsOwnCommit(t *testing.T) {
	for range 10 {
		run(t, func(f fixture) {
			u := f.upload()
			f.slowBucket(backingtest.None, backingtest.None)
			part := u.send(1, large(1))
			if trips := tripsOf(func() { u.completes(nil, part) }); trips != f.either(1, 2) {
				f.t.Errorf("completing took %d trips", trips)
			}
			f.rest()
			f.holds("k", large(1))
		})
	}
}

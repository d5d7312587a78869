package spill

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/protocol"
	"mayfly/test/memnet"
)

func TestReadsBeyondTheRoomWaitForItUntilTheirAddressesWouldEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRoom()
		var reads sync.WaitGroup
		var served, busy atomic.Int64
		for range 10 {
			reads.Go(func() {
				leave, err := r.enter(t.Context(), mostOpen)
				if errors.Is(err, ErrBusy) {
					busy.Add(1)
					return
				}
				time.Sleep(1100 * time.Millisecond)
				served.Add(1)
				leave()
			})
		}
		reads.Wait()
		if served.Load() != 7 || busy.Load() != 3 || r.isClogged() {
			t.Errorf("%d were served, and %d were not", served.Load(), busy.Load())
		}
	})
}

func TestNoReadWaitsLongForASlowClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := newRoom(), time.Now()
		slowLeaves, _ := r.enter(t.Context(), mostOpen)
		leave, err := r.enter(t.Context(), 10)
		if err != nil || time.Since(began) != longestTurn || !r.isClogged() {
			t.Fatalf("it entered after %v (%v)", time.Since(began), err)
		}
		leave()
		slowLeaves()
		if r.isClogged() || !r.turns.TryAcquire(mostOpen) {
			t.Error("the room has not been given back")
		}
	})
}

func TestReadsBehindSlowClientsLeaveTheLineForAGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRoom()
		var reads sync.WaitGroup
		var clogged atomic.Int64
		began := time.Now()
		for range 10 {
			reads.Go(func() {
				if _, err := r.enter(t.Context(), mostOpen); errors.Is(err, ErrClogged) { // none leaves
					clogged.Add(1)
				}
			})
		}
		reads.Wait()
		if took := time.Since(began); clogged.Load() < 8 || took > 3*time.Second {
			t.Errorf("%d left the line, within %v", clogged.Load(), took)
		}
	})
}

func TestASmallReadDoesNotWaitBehindLargeOnes(t *testing.T) {
	bucket := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNotFound) }))
	defer bucket.Close()
	b := New(nil)
	defer b.Close()
	b.room.turns.TryAcquire(mostOpen)
	if _, err := b.Open(t.Context(), protocol.Spill{Length: smallRead - 1, Addresses: []protocol.Address{{URL: bucket.URL}}}); errors.Is(err, ErrBusy) {
		t.Error("it did not reach the bucket")
	}
}

func TestPausedClientsDoNotKeepOthersFromTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 4 * smallRead
		bucket := memnet.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", strconv.Itoa(size))
			_ = http.NewResponseController(w).Flush()
			_, _ = w.Write(make([]byte, 1))
		}))
		b := New(nil)
		defer b.Close()
		b.transport.DialContext = memnet.Dial
		var paused []*Reader
		for i := range 2 * mostOpen {
			r, err := b.Open(t.Context(), protocol.Spill{Length: size, LastSource: i == 0, Addresses: []protocol.Address{{URL: bucket.URL, Length: size}}})
			if err != nil {
				t.Fatalf("beside %d paused clients: %v", i, err)
			}
			defer r.Close()
			paused = append(paused, r)
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(2 * longestTurn)
		if !b.HasRoom() {
			t.Error("no read is offered the bucket")
		}
		if err := context.Cause(paused[0].ctx); err != nil {
			t.Errorf("the last source of some bytes was given up: %v", err)
		}
	})
}

package linked

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

// watchedHold is at the front of its line after a wait, and notes when it is released.
type watchedHold struct {
	wait     time.Duration
	lost     time.Duration
	canGetOn func() bool
	released atomic.Bool
}

func (h *watchedHold) Await(ctx context.Context, _ ...string) error {
	if !sleep.For(ctx, h.wait) {
		return object.ErrUnavailable
	}
	return nil
}

func (h *watchedHold) Delayed(lost time.Duration) { h.lost = lost }

func (*watchedHold) PassedAnother() bool { return false }
func (h *watchedHold) Good() bool        { return !h.released.Load() }
func (h *watchedHold) Release([]string)  { h.released.Store(true) }

// turnRig is a link whose bucket takes a while over each change, and can be cut off.
type turnRig struct {
	*Bucket
	cut    atomic.Bool
	denial atomic.Pointer[string] // the code of every answer
	holds  chan *watchedHold
}

func newTurnRig(t *testing.T, wait, changeTakes time.Duration) *turnRig {
	rig := &turnRig{holds: make(chan *watchedHold, 10)}
	rig.Bucket = linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
		defer conn.Close()
		r, err := http.ReadRequest(bufio.NewReader(conn))
		if err != nil {
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		if r.Method == http.MethodPut || r.Method == http.MethodDelete {
			time.Sleep(changeTakes)
		}
		if code := rig.denial.Load(); code != nil {
			_, _ = io.WriteString(conn, "HTTP/1.1 403 Forbidden\r\nConnection: close\r\n\r\n<Error><Code>"+*code+"</Code></Error>")
			return
		}
		if !rig.cut.Load() {
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
		}
		_, _ = io.Copy(io.Discard, conn)
	}), nil)
	rig.set.config.Join = func(_ context.Context, _ []string, _ string, canGetOn func() bool) (Hold, error) {
		hold := &watchedHold{wait: wait, canGetOn: canGetOn}
		rig.holds <- hold
		return hold, nil
	}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for probes and watchdogs to end
	return rig
}

// put begins a PUT, and returns the way to its outcome.
func (rig *turnRig) put(client Client) <-chan error {
	outcome := make(chan error, 1)
	go func() {
		_, err := rig.Change(context.Background(), Request{Method: http.MethodPut, Key: "k"}, bodyOf(strings.NewReader("body"), 4), client)
		outcome <- err
	}()
	return outcome
}

func TestAChangeShowsLifeWhileItsBucketAnswersAndNoLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rig := newTurnRig(t, 0, 15*time.Second)
		outcome := rig.put(patientClient())
		hold := <-rig.holds
		for range 50 {
			time.Sleep(110 * time.Millisecond)
			if !hold.canGetOn() {
				t.Fatal("a slow, sound change would have its rivals refused")
			}
		}
		rig.cut.Store(true)
		time.Sleep(time.Second)
		if hold.canGetOn() {
			t.Error("a change without its bucket keeps its rivals waiting")
		}
		<-outcome
	})
}

func TestAChangeThatHasWaitedInLineIsStillRefusedWithinTenSecondsOfAnOutage(t *testing.T) {
	for name, change := range map[string]func(*turnRig) error{
		"put": func(rig *turnRig) error { return <-rig.put(patientClient()) },
		"batch": func(rig *turnRig) error {
			_, err := rig.DeleteMany(context.Background(), []object.Deletion{{Key: "k"}}, patientClient(), time.Now().Add(15*time.Second))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				rig := newTurnRig(t, 7*time.Second, 0)
				start := time.Now()
				time.AfterFunc(time.Millisecond, func() { rig.cut.Store(true) })
				if err := change(rig); !errors.Is(err, object.ErrUnavailable) || time.Since(start) > 9*time.Second {
					t.Errorf("got %v after %v", err, time.Since(start))
				}
			})
		})
	}
}

func TestAChangeLeavesTheLineWhileItsClientIsSlowAndGetsThroughAllTheSame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rig := newTurnRig(t, 0, 0)
		slow := patientClient()
		slow.Waiting = func() error {
			time.Sleep(5 * time.Second)
			return nil
		}
		outcome := rig.put(slow)
		hold := <-rig.holds
		time.Sleep(1100 * time.Millisecond)
		if hold.Good() {
			t.Error("its rivals are still waiting for its client")
		}
		if err := <-outcome; err != nil {
			t.Error(err)
		}
	})
}

func TestAChangeIsRecordedWhileItWaitsInLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rig := newTurnRig(t, 2*time.Second, 0)
		client := patientClient()
		client.Record = func([]string) error {
			time.Sleep(time.Second)
			return nil
		}
		start := time.Now()
		if err := <-rig.put(client); err != nil || time.Since(start) > 2*time.Second {
			t.Errorf("got %v after %v", err, time.Since(start))
		}
	})
}

func TestAChangeFreesItsKeyAtOnceIfItsBucketRefusesItsGateway(t *testing.T) {
	for name, change := range putAndBatch {
		for _, code := range []string{"AccessDenied", "ExpiredToken"} {
			synctest.Test(t, func(t *testing.T) {
				rig := newTurnRig(t, 0, 0)
				rig.denial.Store(&code)
				start := time.Now()
				err := change(t.Context(), rig.Bucket, patientClient())
				if took := time.Since(start); !errors.Is(err, object.ErrUnavailable) || took > time.Second {
					t.Errorf("a %s that met %s got %v after %v", name, code, err, took)
				}
			})
		}
	}
}

// 1.5 s of waiting in line, less what it is told, must leave half a second of the three.
func TestAChangeWhoseHeadMetADeadConnectionTellsItsLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rig := newTurnRig(t, 0, 0)
		rig.cut.Store(true)
		time.AfterFunc(time.Second, func() { rig.cut.Store(false) })
		start := time.Now()
		if err := <-rig.put(patientClient()); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(start) + 1500*time.Millisecond - (<-rig.holds).lost; took > 2500*time.Millisecond {
			t.Errorf("behind a locked key it would be refused after %v", took)
		}
	})
}

// crowdedHold is in a line that moves, and like keylock's gives up after 15 s of each wait.
type crowdedHold struct {
	watchedHold
	front time.Time
}

func (h *crowdedHold) Await(ctx context.Context, _ ...string) error {
	if !sleep.For(ctx, min(15*time.Second, time.Until(h.front))) {
		return object.ErrUnavailable
	}
	if time.Now().Before(h.front) {
		return object.ErrBusy
	}
	return nil
}

func TestASmallChangeWaitsInALineThatMovesForAsLongAsItCanStillBeSent(t *testing.T) {
	for wait, want := range map[time.Duration]error{20 * time.Second: nil, 25 * time.Second: object.ErrBusy} {
		synctest.Test(t, func(t *testing.T) {
			rig := newTurnRig(t, 0, 0)
			rig.set.config.Join = func(context.Context, []string, string, func() bool) (Hold, error) {
				return &crowdedHold{front: time.Now().Add(wait)}, nil
			}
			if err := <-rig.put(patientClient()); !errors.Is(err, want) {
				t.Errorf("with %v of changes ahead, it got %v", wait, err)
			}
		})
	}
}

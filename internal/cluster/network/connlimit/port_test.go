package connlimit

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
)

// outageOfAStop fails if a lone server's port is closed for long before its end. The server is stopped just after a
// request on a kept connection, and play begins a moment later. /transfer and /slow take 20 s, and /brief 1 s.
func outageOfAStop(t *testing.T, play func(t *testing.T, kept *client, dial func() *client)) (failure error) {
	synctest.Test(t, func(t *testing.T) {
		l := memoryListener{backingtest.Listen(4096)}
		var portClosed <-chan struct{}
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch path := r.URL.Path; {
			case path == "/":
				portClosed = connOf(r).listener.portClosed
			case Ending(r):
				w.WriteHeader(http.StatusServiceUnavailable)
			case path == "/brief":
				time.Sleep(time.Second)
			case path == "/transfer" && TooLate(r):
				w.WriteHeader(http.StatusServiceUnavailable)
			default:
				time.Sleep(20 * time.Second)
			}
		})}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		ended, closed := make(chan time.Time, 1), make(chan time.Time, 1)
		go func() {
			RunAlone(ctx, server, l, 10, 30*time.Second)
			ended <- time.Now()
		}()
		dial := func() *client {
			c, err := l.DialContext(t.Context())
			if err != nil {
				<-ended
				t.Fatal(err)
			}
			return &client{c, bufio.NewReader(c)}
		}
		kept := dial()
		kept.statusOf("/")
		go func() {
			<-portClosed
			closed <- time.Now()
		}()
		stop()
		time.Sleep(lastCall / 5)
		play(t, kept, dial)
		if outage := (<-ended).Sub(<-closed); outage > 2*time.Second {
			failure = fmt.Errorf("the port was closed for %v before the server ended", outage)
		}
	})
	return failure
}

// statusOf returns 0 if there is no answer.
func (c *client) statusOf(path string) int {
	if answer := c.ask("GET " + path + " HTTP/1.1\r\nHost: h\r\n\r\n"); answer != nil {
		return answer.StatusCode
	}
	return 0
}

func TestALoneServerKeepsItsPortOpenForATransferThatBeginsJustAfterItsStop(t *testing.T) {
	if err := outageOfAStop(t, func(t *testing.T, kept *client, _ func() *client) {
		if status := kept.statusOf("/transfer"); status != http.StatusOK {
			t.Errorf("the transfer got %d", status)
		}
	}); err != nil {
		t.Error(err)
	}
}

func TestALoneServerBeginsNoTransferBehindItsClosedPort(t *testing.T) {
	if err := outageOfAStop(t, func(_ *testing.T, kept *client, dial func() *client) {
		go dial().statusOf("/brief")
		time.Sleep(lastCall)
		kept.statusOf("/transfer")
	}); err != nil {
		t.Error(err)
	}
}

func TestALoneServerKeepsItsPortOpenForASlowRequestThatItTookLast(t *testing.T) {
	if err := outageOfAStop(t, func(_ *testing.T, _ *client, dial func() *client) { dial().statusOf("/slow") }); err != nil {
		t.Error(err)
	}
}

func TestALoneServerServesBesideItsLastSlowRequestAndEndsThoughMoreCome(t *testing.T) {
	if err := outageOfAStop(t, func(t *testing.T, _ *client, dial func() *client) {
		var slow sync.WaitGroup
		defer slow.Wait()
		for _, want := range []int{http.StatusOK, http.StatusOK, http.StatusServiceUnavailable} {
			c := dial()
			slow.Go(func() {
				if status := c.statusOf("/slow"); status != want {
					t.Errorf("a slow request got %d, and not %d", status, want)
				}
			})
			if want == http.StatusOK {
				time.Sleep(12 * time.Second)
			}
		}
	}); err != nil {
		t.Error(err)
	}
}

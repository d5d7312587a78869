package connlimit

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

	"mayfly/internal/backing/backingtest"
)

func TestADrainTellsClientsToLeaveAndAnswersWatchersToItsEnd(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	finish := make(chan struct{})
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/watch":
			Watch(w, r)
		case "/long":
			_ = http.NewResponseController(w).Flush()
			<-finish
		}
	})}
	ctx, drain := context.WithCancel(t.Context())
	defer drain()
	ended := make(chan bool, 1)
	go func() {
		cutOff, _ := Run(ctx, server, l, 10, Memory{}, 20*time.Second)
		ended <- cutOff
	}()
	clients := map[string]*client{}
	ask := func(path string) *http.Response {
		return clients[path].ask("GET " + path + " HTTP/1.1\r\nHost: h\r\n\r\n")
	}
	for _, path := range []string{"/long", "/watch", "/short"} {
		c, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		clients[path] = &client{c, bufio.NewReader(c)}
		ask(path)
	}
	drain()
	awaitRefusal(l.Addr().String())
	if answer := ask("/short"); answer == nil || !answer.Close {
		t.Errorf("a kept connection got %v, want an answer that closes it", answer)
	}
	if answer := ask("/watch"); answer == nil || answer.Close {
		t.Errorf("a watcher got %v, want an answer that keeps it", answer)
	}
	close(finish)
	for ask("/watch") != nil {
		time.Sleep(drainCheck)
	}
	if <-ended {
		t.Error("a watcher kept the drain from ending")
	}
}

func awaitRefusal(address string) {
	for {
		c, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		c.Close()
		time.Sleep(drainCheck)
	}
}

func TestADrainWaitsForTheHandlersThatItCutsOff(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, drain := context.WithCancel(t.Context())
	defer drain()
	var logged atomic.Bool
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		drain()
		<-r.Context().Done()
		time.Sleep(200 * time.Millisecond)
		logged.Store(true)
	})}
	go http.Get("http://" + l.Addr().String())
	_, failure := Run(ctx, server, l, 10, Memory{}, time.Millisecond)
	if !logged.Load() {
		failure = errors.New("the server ended before its handler had logged the request")
	}
	if failure != nil {
		t.Error(failure)
	}
}

func TestARequestThatComesJustAfterTheStopOfALoneServerHasTheRestOfTheDrain(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, drain := context.WithCancel(t.Context())
	defer drain()
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/long" {
			time.Sleep(3 * time.Second)
			return
		}
		w.(http.Flusher).Flush() // so that this answer leaves the connection open
		drain()
		time.Sleep(10 * drainCheck)
	})}
	go RunAlone(ctx, server, l, 10, time.Minute)
	client, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	io.WriteString(client, "GET /first HTTP/1.1\r\nHost: a\r\n\r\nGET /long HTTP/1.1\r\nHost: a\r\n\r\n")
	if answers, err := io.ReadAll(client); strings.Count(string(answers), "200 OK") != 2 {
		t.Errorf("the answers were %q: %v", answers, err)
	}
}

// memoryListener lets a server run on the fake clock.
type memoryListener struct{ *backingtest.Listener }

func (l memoryListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return memoryConn{c}, err
}

// get sends a request on a new connection, and reports whether it was answered. It fails only if that is refused.
func (l memoryListener) get(ctx context.Context) (answered bool, _ error) {
	c, err := l.DialContext(ctx)
	if err != nil {
		return false, err
	}
	defer c.Close()
	return (&client{c, bufio.NewReader(c)}).ask("GET / HTTP/1.1\r\nHost: h\r\n\r\n") != nil, nil
}

type memoryConn struct{ net.Conn }

func (c memoryConn) ReadFrom(r io.Reader) (int64, error) { return io.Copy(c.Conn, r) }
func (c memoryConn) CloseWrite() error                   { return c.Close() }

func TestALoneServerFinishesATransferThatItTookAfterItsStop(t *testing.T) {
	const drainLimit, transfer = 30 * time.Second, 20 * time.Second
	var failure error
	synctest.Test(t, func(t *testing.T) {
		l := memoryListener{backingtest.Listen(4096)}
		ctx, drain := context.WithCancel(t.Context())
		defer drain()
		server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(transfer) })}
		go RunAlone(ctx, server, l, 10, drainLimit)
		go l.get(t.Context()) // which keeps the listener open
		time.Sleep(time.Second)
		drain()
		time.Sleep(transfer - 2*time.Second)
		if answered, refusal := l.get(t.Context()); refusal == nil && !answered {
			failure = errors.New("a transfer that is shorter than the drain was taken, and then cut off")
		}
		time.Sleep(drainLimit)
	})
	if failure != nil {
		t.Error(failure)
	}
}

// Four tasks overlap their transfers, so that some are always under way.
func TestABusyLoneServerEndsSoonAndCutsNothingOff(t *testing.T) {
	const transfer = 4 * time.Second
	synctest.Test(t, func(t *testing.T) {
		l := memoryListener{backingtest.Listen(4096)}
		var putOff atomic.Int64
		server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if TooLate(r) {
				putOff.Add(1)
			} else {
				time.Sleep(transfer)
			}
		})}
		for task := range 4 {
			time.AfterFunc(time.Duration(task)*time.Second, func() {
				for answered, refusal := l.get(t.Context()); refusal == nil; answered, refusal = l.get(t.Context()) {
					if !answered {
						t.Error("a transfer was cut off")
					}
				}
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5505*time.Millisecond)
		defer cancel()
		stopped, _ := ctx.Deadline()
		cutOff, err := RunAlone(ctx, server, l, 10, 30*time.Second)
		if took := time.Since(stopped); cutOff || err != nil || took > 2*transfer || putOff.Load() > 4 {
			t.Errorf("the stop took %v, and put %d transfers off; cut off: %v, error: %v", took, putOff.Load(), cutOff, err)
		}
		time.Sleep(transfer)
	})
}

package connlimit

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
)

// smallServer has little memory. It answers with each request's path.
type smallServer struct {
	t       *testing.T
	address string
	held    atomic.Int64
	stop    func()
	running sync.WaitGroup
}

func startSmall(t *testing.T, room int64, idleLimit time.Duration) *smallServer {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	s := &smallServer{t: t, address: l.Addr().String(), stop: stop}
	server := &http.Server{ReadHeaderTimeout: time.Minute, IdleTimeout: idleLimit, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		begin(w)
		_, _ = io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, r.URL.Path)
	})}
	memory := Memory{Room: room, Count: func(bytes int64) { s.held.Add(bytes) }}
	s.running.Go(func() { _, _ = Run(ctx, server, l, 16<<10, memory, time.Minute) })
	t.Cleanup(s.running.Wait)
	return s
}

func (s *smallServer) dial() *client {
	c, err := net.Dial("tcp", s.address)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { c.Close() })
	_ = c.SetDeadline(time.Now().Add(time.Minute))
	return &client{c, bufio.NewReader(c)}
}

// startCrowded returns a server that parks every idle connection, because a request of busy awaits one more byte.
func startCrowded(t *testing.T, idleLimit time.Duration) (s *smallServer, busy *client) {
	s = startSmall(t, 3*servedPrice, idleLimit)
	busy = s.dial()
	busy.ask(put(1))
	return s, busy
}

func get(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: x\r\n\r\n" }

// These are a sixteenth of the smallest gateway's room, and of the connections that it promises.
func TestLittleMemoryKeepsManyConnections(t *testing.T) {
	s := startSmall(t, 72e6/16, time.Minute)
	clients := make([]*client, 1024)
	for i := range clients {
		clients[i] = s.dial()
	}
	for range 3 {
		for i, c := range clients {
			if path := fmt.Sprint("/", i); body(c.ask(get(path))) != path {
				t.Fatalf("connection %d was closed", i)
			}
		}
	}
	s.stop()
	s.running.Wait()
	if held := s.held.Load(); held != 0 {
		t.Errorf("%d bytes are counted after the server's end", held)
	}
}

// underTLS looks like a connection with TLS.
type underTLS struct{ Conn }

func (underTLS) NetConn() net.Conn { return nil }

func TestParkedConnectionsBorrowSpareMemoryUntilRequestsNeedIt(t *testing.T) {
	const each, count = parkedPrice + leastTLSPrice, 100
	spare := true
	l := &listener{limit: 1024, open: map[*conn]bool{}}
	l.memory = Memory{Room: count / 2 * each, Count: func(int64) {}, Spare: func() bool { return spare }}
	parkOne := func() {
		c := &conn{Conn: underTLS{}, listener: l}
		l.open[c] = true
		l.move(c, &l.parked)
		l.makeRoom(c)
	}
	for range count {
		parkOne()
	}
	if len(l.open) != count {
		t.Errorf("with memory to spare, %d of %d are kept", len(l.open), count)
	}
	spare = false
	parkOne()
	if len(l.open) != count/4 {
		t.Errorf("without, %d are kept, and half the room has space for %d", len(l.open), count/4)
	}
}

func TestLittleMemoryKeepsManyConnectionsUnderTLS(t *testing.T) {
	l := &listener{limit: 1024, memory: Memory{Room: 72e6 / 16, Count: func(int64) {}}, open: map[*conn]bool{}}
	for range l.limit {
		c := &conn{Conn: underTLS{}, listener: l}
		l.open[c] = true
		l.move(c, &l.parked)
		l.makeRoom(c)
	}
	var failure error
	if len(l.open) < l.limit {
		failure = fmt.Errorf("%d of %d are kept", len(l.open), l.limit)
	}
	knownissue.Expect(t, "bugs/gateway-passes-its-memory-limit.md", failure)
}

func TestNoPartOfAHeadIsLostByParking(t *testing.T) {
	s, _ := startCrowded(t, time.Minute)
	c, second := s.dial(), get("/second")
	for sentEarly := range len(second) + 1 {
		first := body(c.ask(get("/first") + second[:sentEarly]))
		time.Sleep(5 * time.Millisecond)
		if got := first + body(c.ask(second[sentEarly:])); got != "/first/second" {
			t.Fatalf("with %d bytes sent early, the answers are %q", sentEarly, got)
		}
	}
}

func TestAParkedConnectionEndsAtTheIdleLimit(t *testing.T) {
	s, _ := startCrowded(t, 50*time.Millisecond)
	c := s.dial()
	body(c.ask(get("/")))
	if _, err := c.in.ReadByte(); err != io.EOF {
		t.Errorf("it got %v", err)
	}
}

func TestAParkedConnectionIsAnsweredInADrain(t *testing.T) {
	s, _ := startCrowded(t, time.Minute)
	c := s.dial()
	body(c.ask(get("/")))
	s.stop()
	awaitRefusal(s.address)
	if answer := c.ask(get("/")); answer == nil || !answer.Close {
		t.Errorf("it got %v, want an answer that closes it", answer)
	}
}

func TestLargeHeadsMakeRoomForOneAnother(t *testing.T) {
	s := startSmall(t, 10*servedPrice, time.Minute)
	head := "GET / HTTP/1.1\r\nHost: x\r\nA: " + strings.Repeat("v", 30_000)
	closed := make(chan struct{}, 8)
	for range cap(closed) {
		c := s.dial()
		go func() {
			c.ask(head)
			closed <- struct{}{}
		}()
	}
	for range cap(closed) - 3 {
		select {
		case <-closed:
		case <-time.After(20 * time.Second):
			t.Fatal("more than three are kept in the room for three")
		}
	}
}

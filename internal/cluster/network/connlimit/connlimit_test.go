package connlimit

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

// start serves until the test ends. The answer begins at once, and ends with the request's body.
func start(t *testing.T, limit int) (dial func() *client) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		_ = control.EnableFullDuplex()
		_ = control.Flush()
		n, _ := io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, n)
	})}
	go Serve(server, l, limit)
	t.Cleanup(func() { server.Close() })
	return func() *client {
		c, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.Close() })
		_ = c.SetDeadline(time.Now().Add(10 * time.Second))
		return &client{c, bufio.NewReader(c)}
	}
}

type client struct {
	net.Conn
	in *bufio.Reader
}

// ask returns the head of the answer, or nil if the connection was closed instead.
func (c *client) ask(text string) *http.Response {
	_, _ = io.WriteString(c, text)
	response, _ := http.ReadResponse(c.in, nil)
	return response
}

func body(response *http.Response) string {
	if response == nil {
		return "no answer"
	}
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

func put(length int) string {
	return fmt.Sprintf("PUT / HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n", length)
}

func TestOnlyAConnectionWithoutARequestMakesRoom(t *testing.T) {
	dial := start(t, 2)
	busy := dial()
	answer := busy.ask(put(1))
	silent := dial()
	if dial().ask(put(1)) == nil {
		t.Fatal("a silent connection kept a newcomer out")
	}
	if _, err := silent.in.ReadByte(); err != io.EOF {
		t.Errorf("the silent connection got %v, and was not closed", err)
	}
	if dial().ask(put(0)) != nil {
		t.Error("a third request was let in")
	}
	_, _ = io.WriteString(busy, "x")
	if got := body(answer); got != "1" {
		t.Errorf("the oldest request got %q", got)
	}
	for deadline := time.Now().Add(10 * time.Second); dial().ask(put(0)) == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a connection whose request has ended keeps newcomers out")
		}
	}
}

func TestLinesAreLimitedInEachHeadAndInNoBody(t *testing.T) {
	c := start(t, 1)()
	for range 3 {
		head := strings.Replace(put(5000), "Host", strings.Repeat("A: b\r\n", 200)+"Host", 1)
		if got := body(c.ask(head + strings.Repeat("\n", 5000))); got != "5000" {
			t.Fatalf("a body of lines got %q", got)
		}
	}
	// This head has no end, and begins in the same packet as the request before it.
	body(c.ask(put(0) + "GET / HTTP/1.1\r\n" + strings.Repeat("a:\n", 1000)))
	if response := c.ask(""); response == nil || response.StatusCode != http.StatusBadRequest {
		t.Errorf("a head of 1,000 lines got %v", response)
	}
}

// crowd serves with handle, and returns a function that sends a request and waits until it is being served.
func crowd(t *testing.T, limit int, handle http.HandlerFunc) (send func(request string) *client) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: handle}
	go Serve(server, l, limit)
	t.Cleanup(func() { server.Close() })
	return func(request string) *client {
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		c := &client{conn, bufio.NewReader(conn)}
		if c.ask(request) == nil {
			return nil
		}
		return c
	}
}

func begin(w http.ResponseWriter) {
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex()
	_ = control.Flush()
}

func TestASilentClientMakesRoomButNotOneThatWaitsForTheServer(t *testing.T) {
	for name, wait := range map[string]http.HandlerFunc{
		"sender": func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) },
		"reader": func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 64<<20)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			answer := make(chan struct{})
			send := crowd(t, 2, func(w http.ResponseWriter, r *http.Request) {
				begin(w)
				if r.ContentLength > 0 {
					wait(w, r)
				} else {
					<-answer
				}
			})
			patient := send(put(0))
			send(put(1))
			for deadline := time.Now().Add(20 * time.Second); send(put(0)) == nil; time.Sleep(100 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("a silent client keeps newcomers out")
				}
			}
			close(answer)
			if _, err := patient.in.ReadByte(); err != nil {
				t.Errorf("the client that waited for the server got %v", err)
			}
		})
	}
}

func TestDismissedRequestsAreFewerThanTheLimit(t *testing.T) {
	send := crowd(t, 1<<20, func(w http.ResponseWriter, r *http.Request) {
		Dismiss(r)
		begin(w)
		_, _ = io.Copy(io.Discard, r.Body)
	})
	first := send(put(1))
	for range 1024 {
		send(put(1))
	}
	_ = first.SetDeadline(time.Now().Add(10 * time.Second))
	if _, err := first.in.ReadByte(); err != io.EOF {
		t.Errorf("the oldest of 1,025 got %v, and was not closed", err)
	}
}

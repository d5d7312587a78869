package s3api_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/s3api"
)

type countedLog struct{ bytes atomic.Int64 }

func (l *countedLog) Write(p []byte) (int, error) {
	l.bytes.Add(int64(len(p)))
	return len(p), nil
}

func TestFailedHandshakesAddLittleToTheLog(t *testing.T) {
	var log countedLog
	c := newSite(t).gateway(func(c *s3api.Config) {
		c.TLS = &tls.Config{}
		c.Logger = slog.New(slog.NewTextHandler(&log, nil))
	})
	for range 20 {
		conn := c.dial()
		_ = tls.Client(conn, &tls.Config{ServerName: "x", NextProtos: []string{strings.Repeat("a", 255), strings.Repeat("b", 255)}}).Handshake()
		_, _ = io.Copy(io.Discard, conn) // until the server has done with it
		conn.Close()
	}
	if n := log.bytes.Load(); n == 0 || n > 20*100 {
		t.Errorf("20 handshakes added %d bytes", n)
	}
}

func TestAStrangerIsDismissedBeforeItsErrorIsWritten(t *testing.T) {
	_, c := withBucket(t)
	refused := []byte("GET /bkt/k HTTP/1.1\r\nHost: x\r\nAuthorization: " + strings.Repeat("&", 3000) + "\r\n\r\n")
	deaf := c.dial()
	defer deaf.Close()
	unsent := bytes.Repeat(refused, 20_000)
	send := func() (int, error) {
		must(t, deaf.SetWriteDeadline(time.Now().Add(time.Second)))
		n, err := deaf.Write(unsent)
		unsent = unsent[n:]
		return n, err
	}
	for n := 1; n > 0; { // until the server has stopped reading, because it cannot write
		n, _ = send()
	}
	var others []net.Conn
	for range 1100 { // more than may be dismissed at once
		others = append(others, c.dial())
		_, err := io.WriteString(others[len(others)-1], "PUT /bkt/k HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\n")
		must(t, err)
	}
	for end := time.Now().Add(20 * time.Second); ; {
		if _, err := send(); err != nil && !os.IsTimeout(err) {
			break
		}
		if time.Now().After(end) {
			t.Error("a stranger that does not read keeps its place")
			break
		}
	}
	for _, conn := range others {
		conn.Close()
	}
}

func TestABatchHoldsNoKeysWhileItsAnswerWaits(t *testing.T) {
	lines := make(chan s3api.Served, 10)
	_, c := withBucket(t, func(c *s3api.Config) { c.Audit = func(s s3api.Served) { lines <- s } })
	<-lines
	if got := c.do("POST /bkt?delete", "<Delete><Object><Key>"+strings.Repeat("k", 1<<20)+"</Key></Object></Delete>"); len(got.body) > 4<<10 {
		t.Errorf("one key got an answer of %d bytes", len(got.body))
	}
	<-lines
	deaf := c.dial()
	defer deaf.Close()
	batch := "<Delete>" + strings.Repeat("<Object><Key>"+strings.Repeat(`"`, 2000)+"</Key></Object>", 1000) + "</Delete>" // its answer has 12 MB
	must(t, c.request("POST /bkt?delete", batch).Write(deaf))
	select {
	case line := <-lines:
		if len(line.Attempted) != 1000 || line.Status != 200 {
			t.Errorf("logged %d keys, and status %d", len(line.Attempted), line.Status)
		}
	case <-time.After(30 * time.Second):
		t.Error("the line, with all its keys, waits for the client")
	}
}

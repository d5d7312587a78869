package linked

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/object"
)

// pipe is a connection that works on a fake clock.
type pipe struct{ net.Conn }

func (pipe) SetLinger(int) error { return nil }

func TestAChangeWaitsForASlowBucketButNotForASilentOne(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		putTakes, silentFrom, within time.Duration
		want                         error
	}{
		"slow":         {15 * time.Second, never, 16 * time.Second, nil},
		"far too slow": {never, never, 25 * time.Second, object.ErrBusy},
		"silent":       {never, time.Millisecond, 9 * time.Second, object.ErrUnavailable},
		"silent later": {never, 7100 * time.Millisecond, 16 * time.Second, object.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				serve := func(conn net.Conn) {
					defer conn.Close()
					r, err := http.ReadRequest(bufio.NewReader(conn))
					if err != nil {
						return
					}
					_, _ = io.Copy(io.Discard, r.Body)
					var takes time.Duration
					if r.Method == http.MethodPut {
						takes = c.putTakes
					} else if time.Since(start) >= c.silentFrom {
						takes = never
					}
					select {
					case <-time.After(takes):
						_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
					case <-t.Context().Done():
					}
				}
				dial := func(context.Context, string, string) (net.Conn, error) {
					ours, theirs := net.Pipe()
					go serve(theirs)
					return pipe{ours}, nil
				}
				b := linkTo(t, "http://bucket", dial, nil)
				answer, err := b.Change(t.Context(), Request{Method: http.MethodPut, Key: "k"}, bodyOf(strings.NewReader("body"), 4), patientClient())
				if err == nil {
					answer.Body.Close()
				}
				if !errors.Is(err, c.want) || time.Since(start) > c.within {
					t.Errorf("got %v after %v, and wanted %v within %v", err, time.Since(start), c.want, c.within)
				}
			})
		})
	}
}

package linked

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

// mostRenewal is what is left of the promised 60 s by a lock that takes up to 49 s to lapse.
const mostRenewal = 11 * time.Second

// renewalOf makes a change on a server that leaves it to serve, and answers all else. The client hangs up after a while.
// It returns for how long the change's lock was renewed.
func renewalOf(t *testing.T, serve func(net.Conn), clientWaits time.Duration, change func(context.Context, *Bucket, Client) error) (time.Duration, error) {
	b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
		defer conn.Close()
		r, err := http.ReadRequest(bufio.NewReader(conn))
		if err != nil {
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		if r.URL.Path == "/refs/k" && r.Method != http.MethodHead && r.Method != http.MethodGet {
			serve(conn)
			return
		}
		fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 4\r\nConnection: close\r\n\r\n<a/>")
	}), nil)
	start := time.Now()
	var renewed atomic.Int64
	b.set.config.Join = func(_ context.Context, _ []string, _ string, canGetOn func() bool) (Hold, error) {
		hold := new(watchedHold)
		go func() {
			for ; hold.Good(); time.Sleep(250 * time.Millisecond) {
				if canGetOn() {
					renewed.Store(int64(time.Since(start)))
				}
			}
		}()
		return hold, nil
	}
	err := change(t.Context(), b, clientThat(func() bool { return time.Since(start) >= clientWaits }))
	time.Sleep(time.Minute) // for probes and watchdogs to end
	return time.Duration(renewed.Load()), err
}

func neverAnswer(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) }

const completeResult = "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>"

func complete(ctx context.Context, b *Bucket, client Client) error {
	r := Request{Method: http.MethodPost, Key: "k", Query: url.Values{"uploadId": {"1"}}}
	_, err := b.Change(ctx, r, bodyOf(strings.NewReader("parts"), 5), client)
	return err
}

func TestAnUnansweredChangeLocksItsKeyForAMinuteAtMostAfterItsClientHasLeft(t *testing.T) {
	changes := map[string]func(context.Context, *Bucket, Client) error{"put": putAndBatch["put"], "batch": putAndBatch["batch"], "complete": complete}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if renewed, _ := renewalOf(t, neverAnswer, time.Second, change); renewed > time.Second+mostRenewal {
					t.Errorf("the lock was renewed for %v", renewed)
				}
			})
		})
	}
}

func TestTheRivalsOfAChangeWhoseClientHasJustLeftStillWaitForItsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		renewed, err := renewalOf(t, func(conn net.Conn) {
			time.Sleep(4 * time.Second)
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
		}, time.Second, putAndBatch["put"])
		if err != nil || renewed < 3500*time.Millisecond {
			t.Errorf("got %v, and the lock was renewed for %v", err, renewed)
		}
	})
}

func TestACompleteThatS3NeverBeginsToAnswerIsGivenUpLikeAnyChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		renewed, err := renewalOf(t, neverAnswer, time.Hour, complete)
		if !errors.Is(err, object.ErrBusy) || renewed > 30*time.Second {
			t.Errorf("got %v after %v", err, renewed)
		}
	})
}

// Or its object could appear after a later change.
func TestACompleteThatMayBeAtWorkKeepsItsLockWithoutItsClient(t *testing.T) {
	const joinTakes = 2 * time.Minute
	synctest.Test(t, func(t *testing.T) {
		renewed, err := renewalOf(t, func(conn net.Conn) {
			fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n")
			for start := time.Now(); time.Since(start) < joinTakes && sleep.For(t.Context(), 10*time.Second); {
				fmt.Fprint(conn, " ")
			}
			fmt.Fprint(conn, completeResult)
		}, time.Second, complete)
		if err != nil || renewed < joinTakes-time.Second {
			t.Errorf("got %v, and the lock was renewed for %v", err, renewed)
		}
	})
}

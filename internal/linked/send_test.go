package linked

import (
	"bufio"
	"cmp"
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

	"mayfly/internal/base/knownissue"
	"mayfly/internal/base/sleep"
	"mayfly/internal/datapath/spool"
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
					if sleep.For(t.Context(), takes) {
						_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
					}
				}
				b := linkTo(t, "http://bucket", pipeTo(serve), nil)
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

// An agent asks two gateways in turn, and must tell its client within 10 s.
func TestARangeThatIsPassedOnIsRefusedAsSoonAsALookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gone atomic.Bool
		b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
			defer conn.Close()
			if _, err := http.ReadRequest(bufio.NewReader(conn)); err == nil && gone.Load() {
				time.Sleep(time.Minute)
			}
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
		}), nil)
		gone.Store(true)
		start := time.Now()
		_, err := b.ask(t.Context(), Request{Method: http.MethodGet, Key: "k", Header: http.Header{"Range": {"bytes=0-0"}}})
		if !errors.Is(err, object.ErrUnavailable) || time.Since(start) > 4700*time.Millisecond {
			t.Errorf("got %v after %v", err, time.Since(start))
		}
		time.Sleep(time.Hour) // for the bucket to finish
	})
}

func TestAListingThatIsSlowToBeginIsWaitedForWhileItsBucketAnswers(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		listingTakes, headTakes, within time.Duration
		lostTries                       int64
		want                            error
	}{
		"late":                  {listingTakes: 3500 * time.Millisecond, within: 3600 * time.Millisecond},
		"very late":             {listingTakes: 15 * time.Second, within: 16 * time.Second},
		"all late":              {listingTakes: 4 * time.Second, headTakes: 4 * time.Second, within: 5 * time.Second},
		"two tries are lost":    {lostTries: 2, within: 5 * time.Second},
		"never answered":        {listingTakes: never, within: 21 * time.Second, want: object.ErrUnavailable},
		"the bucket has ceased": {listingTakes: never, headTakes: never, within: 5 * time.Second, want: object.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var tries atomic.Int64
				b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
					defer conn.Close()
					r, err := http.ReadRequest(bufio.NewReader(conn))
					if err != nil {
						return
					}
					switch {
					case r.Method == http.MethodHead:
						time.Sleep(c.headTakes)
					case !r.URL.Query().Has("prefix"):
					case tries.Add(1) <= c.lostTries:
						time.Sleep(never)
					default:
						time.Sleep(c.listingTakes)
					}
					_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
				}), nil)
				start := time.Now()
				_, _, err := b.listKeys(t.Context(), object.Query{Prefix: "slow/", Limit: 1}, b.Ask)
				if !errors.Is(err, c.want) || time.Since(start) > c.within {
					t.Errorf("got %v after %v, and wanted %v within %v", err, time.Since(start), c.want, c.within)
				}
				time.Sleep(never) // for the bucket to finish
			})
		})
	}
}

func TestALinkSignsTheNoBreakSpaceThatItSends(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) { // so that both requests have one date
		signatures := make(chan string, 2)
		b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
			defer conn.Close()
			r, err := http.ReadRequest(bufio.NewReader(conn))
			if err != nil {
				return
			}
			if r.Header.Get("X-Amz-Meta-Name") != "" {
				signatures <- r.Header.Get("Authorization")
			}
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
		}), nil)
		for _, value := range []string{"x", "x\u00a0"} {
			answer, err := b.Ask(t.Context(), Request{Method: http.MethodGet, Key: "k", Header: http.Header{"X-Amz-Meta-Name": {value}}})
			if err != nil {
				t.Fatal(err)
			}
			answer.Body.Close()
		}
		if plain, spaced := <-signatures, <-signatures; plain == spaced {
			failure = errors.New("the signature is that of the value without its space")
		}
	})
	knownissue.Expect(t, "bugs/link-does-not-sign-a-no-break-space.md", failure)
}

// Its earlier tries have deleted all its keys.
func TestTheRepeatOfAFullBatchSucceedsAtASlowBucket(t *testing.T) {
	for trip, most := range map[time.Duration]int{55 * time.Millisecond: ParallelKeys, 550 * time.Millisecond: 250, 1400 * time.Millisecond: 250} {
		synctest.Test(t, func(t *testing.T) {
			var open atomic.Int64
			b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
				defer conn.Close()
				if r, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
					if r.URL.Path != "/refs" {
						if n := open.Add(1); n > int64(most) {
							t.Errorf("with trips of %v, %d keys are under way", trip, n)
						}
					}
					time.Sleep(trip)
					if r.URL.Path != "/refs" {
						open.Add(-1)
					}
					_, _ = io.WriteString(conn, "HTTP/1.1 404 Not Found\r\nConnection: close\r\n\r\n<Error><Code>NoSuchKey</Code></Error>")
				}
			}), nil)
			deletions := make([]object.Deletion, object.MaxPage)
			for i := range deletions {
				deletions[i].Key = fmt.Sprint(i)
			}
			outcomes, err := b.DeleteMany(t.Context(), deletions, patientClient(), time.Now().Add(15*time.Second))
			if err = cmp.Or(err, cmp.Or(outcomes...)); err != nil {
				t.Errorf("with trips of %v: %v", trip, err)
			}
			time.Sleep(time.Minute) // for the bucket to finish
		})
	}
}

// S3 gives up on a body of which nothing comes for 20 s, and sends only a space now and then while it joins parts.
func TestASlowClientAndASlowCompleteAreWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serve := func(conn net.Conn) {
			defer conn.Close()
			r, err := http.ReadRequest(bufio.NewReader(conn))
			for err == nil {
				_ = conn.SetReadDeadline(time.Now().Add(20 * time.Second))
				_, err = r.Body.Read(make([]byte, step))
			}
			if r == nil || err != io.EOF {
				return
			}
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nETag: 1\r\nConnection: close\r\n\r\n")
			for start := time.Now(); r.Method == http.MethodPost && time.Since(start) < time.Minute; _, _ = io.WriteString(conn, " ") {
				time.Sleep(20 * time.Second)
			}
			_, _ = io.WriteString(conn, completeResult)
		}
		b := linkTo(t, "http://bucket", pipeTo(serve), nil)
		from, client := io.Pipe()
		defer from.Close()
		go func() {
			for err := error(nil); err == nil; _, err = client.Write(make([]byte, step/4)) {
				time.Sleep(10 * time.Second)
			}
		}()
		upload := url.Values{"uploadId": {"1"}}
		if _, err := b.Change(t.Context(), Request{Method: http.MethodPut, Key: "k"}, bodyOf(from, 2*step), patientClient()); err != nil {
			t.Errorf("PUT: %v", err)
		}
		from.Close()
		if _, err := b.Change(t.Context(), Request{Method: http.MethodPost, Key: "k", Query: upload}, bodyOf(strings.NewReader("parts"), 5), patientClient()); err != nil {
			t.Errorf("Complete: %v", err)
		}
		time.Sleep(time.Minute) // for the watchdog to notice that all is over
	})
}

func pipeTo(serve func(net.Conn)) func(context.Context, string, string) (net.Conn, error) {
	return func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go serve(theirs)
		return pipe{ours}, nil
	}
}

// slowLine reaches the front after most of the time that keylock allows.
type slowLine struct{ idleHold }

func (slowLine) Await(ctx context.Context, _ ...string) error {
	sleep.For(ctx, 14*time.Second)
	return ctx.Err()
}

// hangingBucket takes a while over each HEAD of a key, and answers no change of the key "k". changes counts those.
func hangingBucket(t *testing.T, headTakes time.Duration) (b *Bucket, changes *atomic.Int64) {
	changes = new(atomic.Int64)
	b = linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
		defer conn.Close()
		r, err := http.ReadRequest(bufio.NewReader(conn))
		if err != nil {
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		if r.URL.Path == "/refs/k" && r.Method == http.MethodHead {
			sleep.For(t.Context(), headTakes)
		} else if r.URL.Path == "/refs/k" {
			changes.Add(1)
			<-t.Context().Done()
		}
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
	}), nil)
	b.set.config.Join = func(context.Context, []string, string, func() bool) (Hold, error) { return slowLine{}, nil }
	return b, changes
}

func TestAChangeThatWaitsInLineAndThenHangsIsAnsweredIn30Seconds(t *testing.T) {
	for name, change := range putAndBatch {
		for _, headTakes := range []time.Duration{0, 2900 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " after ", headTakes), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					b, _ := hangingBucket(t, headTakes)
					began := time.Now()
					err := change(t.Context(), b, patientClient())
					if took := time.Since(began); !errors.Is(err, object.ErrBusy) || took >= 30*time.Second {
						t.Errorf("got %v after %v", err, took)
					}
				})
			})
		}
	}
}

func TestAChangeWithLittleTimeLeftIsRefusedUnsent(t *testing.T) {
	for name, change := range putAndBatch {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, changes := hangingBucket(t, 0)
				client := patientClient()
				client.Check = func() error {
					time.Sleep(10 * time.Second)
					return nil
				}
				if err := change(t.Context(), b, client); !errors.Is(err, object.ErrBusy) || changes.Load() != 0 {
					t.Errorf("got %v, and %d changes were sent", err, changes.Load())
				}
			})
		})
	}
}

var putAndBatch = map[string]func(context.Context, *Bucket, Client) error{
	"put": func(ctx context.Context, b *Bucket, client Client) error {
		_, err := b.Change(ctx, Request{Method: http.MethodPut, Key: "k"}, bodyOf(strings.NewReader("body"), 4), client)
		return err
	},
	"batch": func(ctx context.Context, b *Bucket, client Client) error {
		outcomes, err := b.DeleteMany(ctx, []object.Deletion{{Key: "k"}}, client, time.Now().Add(15*time.Second))
		return errors.Join(append(outcomes, err)...)
	},
}

// The first try is refused at once, as over a delete marker, and the second takes a minute.
func TestABodyThatIsSentAgainSlowlyIsNotCutShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var puts atomic.Int64
		b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
			defer conn.Close()
			r, err := http.ReadRequest(bufio.NewReader(conn))
			if err != nil {
				return
			}
			status := "200 OK"
			if r.Method == http.MethodPut && puts.Add(1) == 1 {
				_, _ = io.Copy(io.Discard, r.Body)
				status = "412 Precondition Failed"
			}
			for r.Method == http.MethodPut && err == nil {
				time.Sleep(time.Second)
				_, err = io.CopyN(io.Discard, r.Body, step)
			}
			_, _ = io.WriteString(conn, "HTTP/1.1 "+status+"\r\nETag: x\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
		}), nil)
		b.set.config.Spool = &spool.Disk{Dir: t.TempDir(), Limit: 1 << 30}
		body := bodyOf(strings.NewReader(strings.Repeat("x", 60*step)), 60*step)
		if _, err := b.Change(t.Context(), Request{Method: http.MethodPut, Key: "k"}, body, patientClient()); err != nil || puts.Load() != 2 {
			t.Errorf("got %v after %d tries", err, puts.Load())
		}
		time.Sleep(time.Minute) // for the watchdog to notice that all is over
	})
}

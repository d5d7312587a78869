package backing

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"mayfly/internal/base/awsendpoint"
	"mayfly/internal/base/bill"
	"mayfly/internal/base/clock"
	"mayfly/internal/base/owntime"
	"mayfly/internal/base/s3answer"
)

// See journal/bucket-client.md for defaultStall.
const (
	defaultStall    = 4 * time.Second
	idleConnections = 4096
)

// transport sends HTTP requests, and abandons those that stop making progress.
// A deadline would not do: it cannot tell a slow transfer from a dead one.
type transport struct {
	http   *http.Transport
	stall  time.Duration
	stalls *stallDetector
	probe  func() // sends a small request through this transport
	clock  clock.Clock
	bill   *bill.Tally

	breaks  *breaks
	labOnly bool // see checkLab

	mu          sync.Mutex
	lastDialled time.Time
}

func newTransport(c Config, probe func()) *transport {
	stall := cmp.Or(c.Stall, defaultStall)
	t := &transport{
		stall: stall, stalls: &stallDetector{stall: stall}, probe: probe, breaks: new(breaks), bill: new(bill.Tally),
		http: &http.Transport{
			MaxIdleConnsPerHost: idleConnections,
			IdleConnTimeout:     awsendpoint.IdleLifetime,
			DisableCompression:  true,
		},
	}
	dialInBulk(t.http, t.dating(c.Dial))
	return t
}

func (t *transport) Do(request *http.Request) (*http.Response, error) { return t.send(request) }

// send uses a connection only if it passes the checks.
func (t *transport) send(request *http.Request, checks ...connectionCheck) (*http.Response, error) {
	caller := request.Context()
	ctx, cancel := context.WithCancelCause(caller)
	abandon := func(cause error) {
		// After a partition the idle connections are as dead as this one.
		t.http.CloseIdleConnections()
		cancel(cause)
	}
	f := t.stalls.begin(time.Now(), request.ContentLength)
	if request.Header.Get("Range") != "" {
		t.stalls.reads(f, request.URL.Path)
	}
	// The check may take a round trip of its own. Once it has passed, the request has its full time.
	passed := func() { t.stalls.sent(time.Now(), f) }
	traced := withCharging(ctx)
	for _, check := range checks {
		traced = withConnectionCheck(traced, check, passed, cancel)
	}
	request = request.WithContext(traced)
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = &sentBody{request.Body, t.stalls, f}
	}
	stop := t.watch(f, abandon)
	sent := time.Now()
	response, err := t.http.RoundTrip(request)
	stop()
	t.stalls.end(time.Now(), f, err == nil)
	t.bill.Add(chargeFor(request, response, caller.Err() != nil))
	if err != nil {
		cancel(err)
		return nil, context.Cause(ctx)
	}
	t.clock.Note(sent, response)
	watchdog := owntime.NewTimer(func() { abandon(ErrStalled) })
	response.Body = &receivedBody{response.Body, watchdog, t.stall, cancel}
	if t.labOnly {
		if err := checkLab(response); err != nil {
			return nil, errors.Join(err, response.Body.Close())
		}
	}
	if err := s3answer.Correct(response, true); err != nil { // this client's HEADs and PUTs are all of keys
		return nil, err
	}
	return response, nil
}

// watch has a request judged at intervals, until it is abandoned or stop is called.
func (t *transport) watch(f *flight, abandon func(error)) (stop func()) {
	interval := t.stall / 8
	ctx, cancel := context.WithCancel(context.Background())
	judged := time.Now()
	first := owntime.AfterFunc(interval, func() { // most requests are over before this
		for watching := ctx.Err() == nil; watching; watching = owntime.Sleep(ctx, interval) {
			t.stalls.excuse(f, time.Since(judged)-interval)
			judged = time.Now()
			probe, err := t.stalls.judge(judged, f)
			if err != nil {
				abandon(err)
				return
			}
			if probe {
				go t.probe()
			}
		}
	})
	return func() {
		first.Stop()
		cancel()
	}
}

// sentBody counts each read by the transport as progress.
type sentBody struct {
	io.ReadCloser
	stalls *stallDetector
	flight *flight
}

func (b *sentBody) progress() { b.stalls.sent(time.Now(), b.flight) }

func (b *sentBody) Read(p []byte) (int, error) {
	b.progress()
	return b.ReadCloser.Read(p)
}

// receivedBody runs the watchdog only inside Read: a slow consumer is not a stall.
type receivedBody struct {
	io.ReadCloser
	watchdog *owntime.Timer
	stall    time.Duration
	cancel   context.CancelCauseFunc
}

func (b *receivedBody) Read(p []byte) (int, error) {
	b.watchdog.Reset(b.stall)
	defer b.watchdog.Stop()
	return b.ReadCloser.Read(p)
}

func (b *receivedBody) Close() error {
	defer b.cancel(nil)
	b.watchdog.Stop()
	return b.ReadCloser.Close()
}

// ClockOf returns the clock that follows the answers of a bucket, as Flags.Open returned it.
func ClockOf(bare Bucket) *clock.Clock { return &servers(bare)[0].transport.clock }

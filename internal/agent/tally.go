package agent

// This file times clients' requests for `mayfly report`. Only the agent knows how long a client waited, since a gateway
// sees a download as separate blocks, and sees none that the agent had. So the agent posts its timings to one gateway.

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"mayfly/internal/agent/route"
	"mayfly/internal/base/owntime"
	"mayfly/internal/base/sleep"
	"mayfly/internal/protocol"
	"mayfly/internal/timing"
)

// mostTimings may wait to be posted. Later ones are not counted.
const mostTimings = 8192

type timings struct {
	mu      sync.Mutex
	waiting []timing.Request
}

func (t *timings) add(requests ...timing.Request) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting = append(t.waiting, requests[:min(len(requests), mostTimings-len(t.waiting))]...)
}

func (t *timings) take() []timing.Request {
	t.mu.Lock()
	defer t.mu.Unlock()
	taken := t.waiting
	t.waiting = nil
	return taken
}

// timedAnswer is a client's ResponseWriter.
type timedAnswer struct {
	http.ResponseWriter
	status     int
	toStranger bool
	sent       int64
	received   atomic.Int64
	clientTook atomic.Int64 // nanoseconds
}

// timeRequest returns what to serve the request with, and what to call when it has been answered.
func (a *Agent) timeRequest(w http.ResponseWriter, r *http.Request) (http.ResponseWriter, *http.Request, func()) {
	start, answer := time.Now(), &timedAnswer{ResponseWriter: w}
	if r.ContentLength != 0 {
		r = new(*r) // net/http looks at the type of the original's body
		r.Body = timedBody{r.Body, answer}
	}
	return answer, r, func() {
		t := timing.Of(r, r.URL.Query(), strings.TrimPrefix(r.URL.Path, "/")).WithHost(r.Host)
		t = t.Ended(start, answer.status, answer.sent, answer.received.Load())
		t.ClientTook = time.Duration(answer.clientTook.Load())
		// A hold lasts for as long as a mount has the file open, and nobody waits for that.
		if t.Kind != timing.None && !answer.toStranger && !(asksToHold(r) && t.Kind == timing.Read) {
			a.timings.add(t)
		}
	}
}

// Unwrap is for http.ResponseController.
func (t *timedAnswer) Unwrap() http.ResponseWriter { return t.ResponseWriter }

func (t *timedAnswer) WriteHeader(status int) {
	t.status = status
	t.ResponseWriter.WriteHeader(status)
}

func (t *timedAnswer) Write(p []byte) (int, error) {
	n, err := t.ResponseWriter.Write(p)
	t.sent += int64(n)
	return n, err
}

func (t *timedAnswer) ReadFrom(body io.Reader) (int64, error) {
	n, err := t.ResponseWriter.(io.ReaderFrom).ReadFrom(body)
	t.sent += n
	return n, err
}

type timedBody struct {
	io.ReadCloser
	answer *timedAnswer
}

func (b timedBody) Read(p []byte) (int, error) {
	began := time.Now()
	n, err := b.ReadCloser.Read(p)
	b.answer.clientTook.Add(int64(time.Since(began)))
	b.answer.received.Add(int64(n))
	return n, err
}

// postTimings keeps to one gateway while that is well, since one file's requests must be added up together. It posts once more when ctx ends.
func (a *Agent) postTimings(ctx context.Context) {
	key := route.AnyKey()
	for running := true; running; {
		running = sleep.For(ctx, timing.PostPeriod)
		waiting := a.timings.take()
		for some := range slices.Chunk(waiting, timing.MostPosted) {
			ranked := a.monitor.view().Rank(key)
			if len(ranked) == 0 {
				break
			}
			waiting = waiting[len(some):] // a post that fails may have been counted, so it is not repeated
			if a.post(context.WithoutCancel(ctx), ranked[0].Address, some) != nil {
				key = route.AnyKey()
				break
			}
		}
		a.timings.add(waiting...)
	}
}

func (a *Agent) post(ctx context.Context, address string, some []timing.Request) error {
	ctx, cancel := owntime.WithTimeout(ctx, probeLimit)
	defer cancel()
	body, err := cbor.Marshal(some)
	if err == nil {
		_, _, err = a.pool.call(ctx, address, a.signer.own(ctx, *a.signer.holder.Load(), http.MethodPost, address, protocol.TimingsPath, string(body)))
	}
	return err
}

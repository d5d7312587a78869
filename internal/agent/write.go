package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"mayfly/internal/agent/route"
	"mayfly/internal/agent/uploader"
	"mayfly/internal/base/sleep"
	"mayfly/internal/base/stagger"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/connlimit"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
)

const (
	// discardLimit is how long the rest of a refused body is read.
	discardLimit = 30 * time.Second
	// A request may have to wait for a connection, or for parts that were answered early (early.go). After noticeableHold, the agent
	// tells the gateway of that wait, which it could otherwise take for the client's own delay. Signatures are dated in whole seconds.
	noticeableHold = 500 * time.Millisecond
	// awaitedAtOnce is what a gateway demands of a sender within its stall limit.
	awaitedAtOnce = 4 << 10
	// While over askFirstAbove requests are under way, a body of leastAskedFor or more is sent only once its gateway asks for it. That
	// costs a round trip, but a write that waits or is refused then fills no buffers. See journal/writes-wait-in-agents.md.
	askFirstAbove, leastAskedFor = 32, 1 << 20
)

// hostHeader is where S3 names the host that had a request. In a write's 503 it says which gateway failed.
const hostHeader = "X-Amz-Id-2"

var errAbandoned = errors.New("it has stopped answering, or has lost touch with the catalog")

// write serves a request that may change something. If its gateway fails, the agent sends it to
// another (repeat.go). Where that is not possible the client gets 503. The write
// may then still take effect, but never after a later write (waiting.go).
func (a *Agent) write(w http.ResponseWriter, r *http.Request, request request) {
	u := a.beginWrite(w, r, request)
	defer u.finish()
	u.takeTries()
	if _, isOwn := object.UploadContent(request.part.Upload); isOwn { // a linked bucket's parts already arrive at that bucket's pace
		u.place = a.arrivals.Enter(r, request.part.Upload)
		defer u.place.Leave()
	}
	a.deliver(u)
	if u.brokenAnswer != nil {
		panic(u.brokenAnswer)
	}
}

func (a *Agent) beginWrite(w http.ResponseWriter, r *http.Request, request request) *upload {
	u := newUpload(w, r)
	u.kept.table = a.table
	u.began = request.arrived
	u.request = request.with(protocol.AskHeader, "1").with(protocol.WorkingHeader, "1")
	if !a.buckets.knows(r) {
		u.request = u.request.with(protocol.KindHeader, "1")
	}
	return u
}

func (u *upload) finish() {
	u.conclude()
	u.discardRest()
	u.kept.release()
}

// deliver tries one gateway after another, until the write has an answer.
func (a *Agent) deliver(u *upload) {
	for {
		c, err := a.connect(u)
		if err != nil {
			a.failWrite(u, u.failed, err)
			return
		}
		request := u.request
		// This is judged only now, or the wait for a connection would count as the client's delay.
		if u.tries > 0 || u.held || time.Since(u.began) > noticeableHold && a.buckets.knowsAsOwn(u.r) {
			request = request.with(protocol.RepeatHeader, u.repeatHeader())
		}
		if a.crowd.requests.Load() > askFirstAbove && u.r.ContentLength >= leastAskedFor {
			request = request.with("Expect", "100-continue")
		}
		answered := a.tryWrite(u, c, a.signer.lend(request))
		if answered {
			return
		}
		a.logger.Debug("repeating a write", "failed", c.address, "path", u.r.URL.Path)
	}
}

// tryWrite sends the request to one gateway. It answers the client, unless the write is to be repeated.
func (a *Agent) tryWrite(u *upload, c *conn, request request) (answered bool) {
	u.tries++
	if request.part.Number > 0 {
		a.parts.add(c.address, 1)
		defer a.parts.add(c.address, -1)
	}
	ctx, cancel := context.WithCancelCause(u.r.Context())
	defer cancel(nil)
	keepOpen := context.AfterFunc(ctx, c.close)
	isRepeat := u.tries > 1
	go a.watchWrite(ctx, c.address, cancel, func(view route.View) bool {
		if isRepeat { // if all gateways are too busy to answer probes, a write must not be moved from one to the next
			return u.hopeless(a.monitor.lastAcknowledged())
		}
		return a.buckets.leaves(u, view, c.address) && !u.unrepeatable.Load() && !u.overdue() && !u.long.Load()
	})

	earlier := u.id
	response, err := u.exchange(c, request, a.buffers)
	if err != nil {
		c.close()
		u.lostGateway = u.lostGateway || !isRepeat && !errors.Is(err, os.ErrDeadlineExceeded)
		u.allowTimeToCopy()
		if u.mayRepeat(c.address, a.monitor.view()) {
			u.failed = c.address
			return false
		}
		a.failWrite(u, c.address, explain(ctx, c.address, err))
		return true
	}
	if err := a.pool.checkKeyAccepted(ctx, c.address, request, response); err != nil {
		c.close()
		u.failed = "" // this gateway is as good as any, once the agent has a new key
		if u.mayRepeat(u.failed, a.monitor.view()) {
			return false
		}
		a.failWrite(u, u.failed, err)
		return true
	}
	a.buckets.learn(u, response)
	if a.config.EarlyParts {
		a.noteBegun(u.r, response)
	}
	if response.StatusCode/100 == 2 && u.id != earlier { // only a write through the log gets a new id, so the log works
		a.monitor.noteAcknowledged(c.address)
	}
	if response.StatusCode == http.StatusServiceUnavailable {
		a.monitor.await(c.address)
		// If the fault is not this gateway's, a repeat only adds to the load. So a 503 leads to one repeat at most.
		if !isRepeat && response.Header.Get(protocol.ElsewhereHeader) != "" {
			peekDocument(response)
			cancel(nil)
			if u.mayRepeat(c.address, a.monitor.view()) {
				u.failed = c.address
				return false
			}
		}
	} else if isRepeat && misleads(response, earlier) {
		c.close()
		a.failWrite(u, c.address, fmt.Errorf("a write was repeated, and answered with %d", response.StatusCode))
		return true
	}
	u.relay(c, response)
	if u.brokenAnswer == nil && u.sentAll() && keepOpen() {
		a.pool.put(c)
	}
	return true
}

// misleads reports whether the refusal of a repeat must be kept from the client. That is so if an earlier try may have
// taken effect, which it can only if a gateway gave it an id. It is also so if the signature may have expired since the
// request reached the agent.
func misleads(response *http.Response, earlier string) bool {
	if response.StatusCode/100 == 2 || response.Header.Get(protocol.UnmadeHeader) != "" {
		return false
	}
	return earlier != "" || response.StatusCode == http.StatusForbidden || errorCode(peekDocument(response)) == "ExpiredToken"
}

func (u *upload) relay(c *conn, response *http.Response) {
	u.unrepeatable.Store(true)
	u.arrived.Store(nil) // an answer that has begun has no deadline
	u.relayed = response.StatusCode
	u.passOnHead(response)
	u.withdrawTries(response)
	if response.StatusCode == http.StatusServiceUnavailable {
		u.refusedAsFull = true
		blamed := c.address
		if u.failed != "" && response.Header.Get(protocol.ElsewhereHeader) == "" { // this gateway only declines the repeat, as it does for a linked bucket
			blamed = u.failed
		}
		u.w.Header().Set(hostHeader, blamed)
	}
	network.ShowFailure(u.w, u.r, response.StatusCode)
	u.w.WriteHeader(response.StatusCode)
	if relayBody(u.w, promptBody{c, response.Body}) != nil {
		c.close()
		u.brokenAnswer = http.ErrAbortHandler
	}
}

// passOnHead gives the client's answer a gateway's headers.
func (u *upload) passOnHead(response *http.Response) {
	u.prepareAnswer()
	copyHeaders(u.w, response)
}

// connect returns a connection on which nothing of the request has been sent. It avoids the gateway at which the last
// try failed, if any.
func (a *Agent) connect(u *upload) (*conn, error) {
	plan := route.Search{Key: a.parts.keyOfWrite(u.r, u.request.part.Number)}
	if u.failed != "" {
		plan.Refused(u.failed, 0)
	}
	found, err := a.newSearch(u.r.Context(), plan).run(func(ctx context.Context, address string) (*answer, error) {
		c, err := a.pool.get(ctx, address)
		if err != nil {
			return nil, err
		}
		return &answer{Response: &http.Response{}, conn: c}, nil
	})
	if err != nil {
		return nil, err
	}
	return found.conn, nil
}

// watchWrite gives up on a write whose gateway has failed without closing its connections. It also gives up as soon as
// sooner reports true.
func (a *Agent) watchWrite(ctx context.Context, address string, abandon context.CancelCauseFunc, sooner func(route.View) bool) {
	ticker := time.NewTicker(lookAgain)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		a.monitor.await(address)
		if view := a.monitor.view(); view.Abandons(address) || sooner(view) {
			abandon(errAbandoned)
		}
	}
}

func (a *Agent) failWrite(u *upload, address string, err error) {
	u.prepareAnswer()
	if u.clientFailed() {
		refuse(u.w, u.r, http.StatusBadRequest, "IncompleteBody", "The request's body ended early, or stalled.")
		return
	}
	if address != "" {
		u.w.Header().Set(hostHeader, address)
	}
	a.unavailable(u.w, u.r, err)
}

// upload passes a request's body to a gateway, byte for byte. It is neither decoded
// nor hashed, so signed chunks and trailers arrive as their client made them.
type upload struct {
	w       http.ResponseWriter
	r       *http.Request
	control *http.ResponseController
	request request // for gateways

	place *stagger.Part // a part's place in the line of its multipart upload; otherwise nil

	// relayed is the status of the gateway's answer that the client has been sent, if any.
	relayed int
	// refusedAsFull says that the client has been sent a gateway's 503.
	refusedAsFull bool

	continued bool // the client has been sent 100 Continue
	// brokenAnswer, if set, is what the handler must panic with, which is net/http's way to break the connection.
	brokenAnswer error

	// These are for parts that are answered before they are durable. See early.go.
	early   *uploader.Sending // nil unless the write may be answered early
	outcome *begunAnswer      // nil until it has been; it then takes the place of w
	held    bool              // the agent has kept the request waiting, so even its first try says for how long

	begun *begunAnswer // nil unless the client has been sent a 200 ahead of the outcome
	long  atomic.Bool  // a gateway has worked on it for so long that one late probe is no reason to start again

	// These are for repeats.
	tries        int
	failed       string // the gateway of the last try
	id           string // the write's id, as a gateway last gave it when it asked whether the client still waits
	lostGateway  bool   // the first try ended because its gateway failed
	copies       bool   // a gateway has sent protocol.CopyingHeader
	unrepeatable atomic.Bool
	ownBucket    atomic.Bool // a gateway has said that the bucket is not a linked one
	began        time.Time
	arrived      atomic.Pointer[time.Time] // when the body ended

	// sending is nil until the body is being sent, and is closed when that stops. In
	// between, the fields below belong to the goroutine that sends.
	sending   chan struct{}
	ended     bool // the client's body has been read to its end
	kept      keptBody
	clientErr error
	sendErr   error
}

func newUpload(w http.ResponseWriter, r *http.Request) *upload {
	u := &upload{w: w, r: r, control: http.NewResponseController(w), ended: r.ContentLength == 0, began: time.Now()}
	u.unrepeatable.Store(r.ContentLength > mostKept)
	if u.ended {
		u.arrived.Store(new(u.began))
	}
	_ = u.control.EnableFullDuplex() // HTTP/1 always can
	return u
}

// ignoreBody has answer send the answer at once, without waiting for any body that the request has.
func ignoreBody(w http.ResponseWriter, r *http.Request, answer func()) {
	u := newUpload(w, r)
	u.prepareAnswer()
	answer()
	u.discardRest()
}

// exchange sends the request and returns the head of the final answer. That may come
// while the body is still being sent, if it is a refusal.
func (u *upload) exchange(c *conn, r request, buffers *buffers) (*http.Response, error) {
	u.sending = nil
	c.limitSilence()
	if err := c.writeRequest(r); err != nil {
		return nil, err
	}
	if expectsContinue(r.header) {
		response, err := u.nextAnswer(c)
		if err != nil || response.StatusCode != http.StatusContinue {
			return response, err
		}
		u.sendContinue()
	}
	if u.r.ContentLength != 0 {
		c.allowSilence() // the client may take any time over its body
		u.sending = make(chan struct{})
		go u.send(c, r.chunked, buffers)
	}
	response, err := u.nextAnswer(c)
	for err == nil && response.StatusCode < http.StatusOK {
		response, err = u.nextAnswer(c)
	}
	if err == nil && response.StatusCode/100 == 2 {
		u.awaitSender() // the gateway has had it all, or is about to discard the rest
	}
	return response, err
}

func expectsContinue(h http.Header) bool { return strings.EqualFold(h.Get("Expect"), "100-continue") }

func (u *upload) sendContinue() {
	if !u.continued && expectsContinue(u.r.Header) {
		u.w.WriteHeader(http.StatusContinue)
	}
	u.continued = true
}

func (u *upload) send(c *conn, chunked bool, buffers *buffers) {
	buffer, release := buffers.get(false)
	defer release()
	if chunked {
		u.sendErr = u.copyBody(httputil.NewChunkedWriter(promptWriter{c}), buffer)
		if u.sendErr == nil {
			_, u.sendErr = io.WriteString(promptWriter{c}, "0\r\n\r\n")
		}
	} else {
		u.sendErr = u.copyBody(promptWriter{c}, buffer)
	}
	cutShort := u.clientErr != nil || errors.Is(u.sendErr, os.ErrDeadlineExceeded)
	c.limitSilence()
	close(u.sending)
	if cutShort {
		c.close() // so the gateway commits nothing
	}
}

// copyBody sends what an earlier try has taken from the client, and then the rest.
func (u *upload) copyBody(to io.Writer, buffer []byte) error {
	for _, piece := range u.kept.filled {
		if _, err := to.Write(piece); err != nil {
			return err
		}
	}
	for !u.ended && u.clientErr == nil {
		piece, _ := u.kept.read(u, u.r.ContentLength, buffer) // Read notes the error
		if u.kept.incomplete {
			u.unrepeatable.Store(true)
		}
		if _, err := to.Write(piece); err != nil {
			return err
		}
	}
	return u.clientErr
}

// Read reads the client's body, within the stall limit.
func (u *upload) Read(p []byte) (int, error) {
	_ = u.control.SetReadDeadline(time.Now().Add(stallLimit)) // a dead connection fails the read
	if u.r.ContentLength < 0 {                                // net/http would wait for the end of an HTTP chunk, while the gateway saw no progress
		p = p[:min(len(p), max(network.Queued(u.client()), awaitedAtOnce))]
	}
	n, err := u.r.Body.Read(p)
	if err == io.EOF {
		u.ended = true
		u.arrived.Store(new(time.Now()))
		u.place.Arrived()
	} else {
		u.clientErr = err
	}
	return n, err
}

// awaitSender returns once no body is being sent.
func (u *upload) awaitSender() {
	if u.sending != nil {
		<-u.sending
	}
}

func (u *upload) stillSending() bool {
	if u.sending == nil {
		return false
	}
	select {
	case <-u.sending:
		return false
	default:
		return true
	}
}

func (u *upload) sentAll() bool {
	return u.r.ContentLength == 0 || u.sending != nil && !u.stillSending() && u.ended && u.sendErr == nil
}

func (u *upload) clientFailed() bool { return !u.stillSending() && u.clientErr != nil }

// prepareAnswer adds "Connection: close" if the client's body has not been read. It also does if the client is still
// waiting for 100 Continue, even with an empty body, because botocore would misread the next answer.
func (u *upload) prepareAnswer() {
	awaitsContinue := u.r.Header.Get("Expect") != "" && !u.continued
	if u.stillSending() || !u.ended || awaitsContinue {
		u.w.Header().Set("Connection", "close")
	}
}

// discardRest reads what is left of a refused body. Closing a socket with unread input
// resets it, and a client that sends all before it reads would never see the answer.
// The gateway's connection has been closed or given back, so the sender ends soon.
func (u *upload) discardRest() {
	if !u.stillSending() && u.ended {
		return
	}
	_ = u.control.Flush() // a dead connection fails the reads below
	connlimit.Dismiss(u.r)
	if u.refusedAsFull {
		sleep.For(u.r.Context(), protocol.HangUpTime) // a flood's bodies would take the cores, and most clients stop sending if we let them
	}
	u.awaitSender()
	if !u.ended && u.clientErr == nil {
		_ = u.control.SetReadDeadline(time.Now().Add(discardLimit))
		_, _ = io.Copy(io.Discard, u.r.Body) // the connection closes either way
	}
}

// allowTimeToCopy lifts the deadline for the repeat of a copy, which has to move all the bytes again, however long that
// takes. But if the first try was refused, the bucket may be gone, and the deadline stays.
func (u *upload) allowTimeToCopy() {
	if u.lostGateway && (u.copies || isCopy(u.r)) {
		u.arrived.Store(nil)
	}
}

// isCopy also knows a presigned copy, whose source may be in its URL.
func isCopy(r *http.Request) bool {
	return r.Header.Get("X-Amz-Copy-Source") != "" || strings.Contains(strings.ToLower("&"+r.URL.RawQuery), "&x-amz-copy-source=")
}

package fakes3

import (
	"encoding/xml"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/backing"
)

const (
	// A body moves in steps, and is paced and checked for a cut between them.
	minStep, maxStep = 16 << 10, 256 << 10
	unpacedStep      = 4 << 20
	cutPoll          = 10 * time.Millisecond
	maxHang          = 5 * time.Minute
)

// errDropped ends an exchange by resetting its connection.
var errDropped = errors.New("connection dropped")

// accident is the injected fault that one request meets.
type accident int

const (
	noAccident accident = iota
	serverError
	resetInBody
	hang
	lostReply
	garbledBody
	deniedSegment
	conflict
	hollowAnswer
	shortPage
)

// exchange is one request and its answer. Its wait starts once the request is in whole; it
// takes effect halfway through the wait, and is answered at the end.
type exchange struct {
	*Server
	w           http.ResponseWriter
	r           *http.Request
	query       url.Values
	bucket, key string
	source      uint32
	signature   signature

	wait     time.Duration
	received time.Time
	accident accident
	conn     pacer
	moved    int64 // body bytes so far
	answered bool
}

// ServeHTTP answers one S3 request.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	x := &exchange{Server: s, w: w, r: r, query: r.URL.Query()}
	w.Header().Set("Server", "AmazonS3") // a link is wary of any other
	w.Header().Set(backing.LabHeader, "objectserver")
	x.bucket, x.key, _ = strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if source, err := netip.ParseAddrPort(r.RemoteAddr); err == nil {
		x.source = sourceNumber(source.Addr())
	}
	spared := x.spared()
	x.wait, x.accident = s.draw()
	if spared || x.spared() { // the faults may have changed in between
		x.accident = noAccident
	}

	err := x.serve()
	if err != nil && !x.answered && !errors.Is(err, errDropped) {
		err = x.refuse(err)
	}
	if err != nil {
		x.reset()
	}
}

func (s *Server) draw() (time.Duration, accident) {
	s.diceMu.Lock()
	wait := minWait + time.Duration(s.dice.Int64N(int64(maxWait-minWait)))
	if s.rough && s.dice.Float64() < slowShare {
		wait += minSlowWait + time.Duration(s.dice.Int64N(int64(maxSlowWait-minSlowWait)))
	}
	luck := s.dice.Float64()
	s.diceMu.Unlock()

	shares := [...]*atomicFloat{&s.panel.errors, &s.panel.resets, &s.panel.hangs, &s.panel.lostReplies, &s.panel.garbles, &s.panel.deniedSegments, &s.panel.conflicts}
	for i, share := range shares {
		luck -= share.load()
		if luck < 0 {
			return wait, serverError + accident(i)
		}
	}
	switch {
	case s.rough && luck < hollowShare:
		return wait, hollowAnswer
	case s.rough && luck < hollowShare+shortPageShare:
		return wait, shortPage
	}
	return wait, noAccident
}

func (x *exchange) serve() (err error) {
	if err := x.waitOutCut(); err != nil {
		return err
	}
	x.received = time.Now()
	if x.r.ContentLength == 0 && strings.EqualFold(x.r.Header.Get("Expect"), "100-continue") {
		// net/http skips this for an empty body, and botocore then misreads the next answer on the connection.
		x.w.WriteHeader(http.StatusContinue)
	}
	op := x.route()
	x.count(op.counter)
	if x.signature, err = x.verifier.verify(x.r, x.received); err != nil {
		return err
	}
	if err := x.turnAway(); err != nil {
		return err
	}
	if x.accident == hollowAnswer {
		return x.answerHollow()
	}
	if op.limitedBy != nil {
		if err := x.admit(x.bucket, op.limitedBy, x.isWrite()); err != nil {
			return err
		}
	}
	return op.run()
}

func (x *exchange) isWrite() bool {
	return x.r.Method != http.MethodGet && x.r.Method != http.MethodHead
}

func (x *exchange) admit(bucket string, keys []string, write bool) error {
	if x.limits.admit(time.Now(), bucket, keys, write, x.panel.throttleFactor()) {
		return nil
	}
	x.panel.throttled.Add(1)
	return errSlowDown
}

func (x *exchange) hang() error {
	// net/http notices that a client has left only once the body is read.
	_, _ = io.Copy(io.Discard, x.r.Body)
	select {
	case <-x.r.Context().Done():
	case <-time.After(maxHang):
	}
	return errDropped
}

func (x *exchange) waitOutCut() error {
	for x.isCut() {
		if x.r.Context().Err() != nil {
			return errDropped
		}
		time.Sleep(cutPoll)
	}
	return nil
}

// halfway returns at the moment when the request should take effect. It does so even if the
// client has left: on S3 too, a request that has arrived cannot be taken back.
func (x *exchange) halfway() { time.Sleep(time.Until(x.received.Add(x.wait / 2))) }

// answer sends the status and headers, once the wait is over.
func (x *exchange) answer(status int) error {
	time.Sleep(time.Until(x.received.Add(x.wait)))
	if x.accident == lostReply && x.isWrite() && status < 300 {
		return errDropped
	}
	if err := x.waitOutCut(); err != nil {
		return err
	}
	x.answered = true
	x.w.WriteHeader(status)
	return nil
}

func (x *exchange) answerXML(status int, document any) error {
	body, err := xml.Marshal(document)
	if err != nil {
		return err
	}
	body = append([]byte(xml.Header), body...)
	x.w.Header().Set("Content-Type", "application/xml")
	x.w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	if err := x.answer(status); err != nil {
		return err
	}
	_, err = x.w.Write(body)
	return err
}

// refuse answers with S3's error. A client that is sending its body regardless is heard out
// first, as it would otherwise see a broken pipe in place of the error.
func (x *exchange) refuse(cause error) error {
	if x.r.Header.Get("Expect") == "" {
		_, _ = io.Copy(io.Discard, pacedBody{x})
	}
	e := asS3Error(cause)
	return x.answerXML(e.status, e)
}

func (x *exchange) reset() {
	if conn, _, err := http.NewResponseController(x.w).Hijack(); err == nil {
		if tcp, ok := conn.(*net.TCPConn); ok {
			_ = tcp.SetLinger(0) // failing that, the client sees an early end
		}
		conn.Close()
	}
}

// totalMBps is the cap that this request shares with others, or 0.
func (x *exchange) totalMBps() float64 {
	if x.panel.ownOnly.Load() && x.bucket != x.ownBucket {
		return 0
	}
	return x.panel.totalMBps.load()
}

// step is how many bytes of a body to move next.
func (x *exchange) step() int64 {
	if total := x.totalMBps(); total > 0 {
		// Half a millisecond each, so that a small request is not stuck behind many large ones.
		return min(max(int64(total*1e6/2000), minStep), maxStep)
	}
	if x.connRate == 0 {
		return unpacedStep
	}
	return min(max(x.moved, minStep), maxStep) // the first bytes must not wait for a whole step
}

// pace returns once n more bytes have had the time to cross the network.
func (x *exchange) pace(n int64) error {
	now := time.Now()
	due := now
	if x.connRate > 0 {
		due = x.conn.reserve(now, n, x.connRate*x.panel.throttleFactor())
	}
	if total := x.totalMBps(); total > 0 {
		due = later(due, x.link.reserve(now, n, total*1e6))
	}
	time.Sleep(due.Sub(now))
	x.moved += n
	return x.waitOutCut()
}

// resetDue says whether an injected reset falls within the next n bytes of a body.
func (x *exchange) resetDue(n, size int64) bool {
	return x.accident == resetInBody && x.moved+n > size/2
}

// pacedBody is the request's body as the network lets it in.
type pacedBody struct{ x *exchange }

func (b pacedBody) Read(p []byte) (int, error) {
	x := b.x
	n, err := x.r.Body.Read(p[:min(int64(len(p)), x.step())])
	if n == 0 {
		return 0, err
	}
	if x.resetDue(int64(n), x.r.ContentLength) {
		return 0, errDropped
	}
	if err := x.pace(int64(n)); err != nil {
		return 0, err
	}
	x.panel.putBytes.Add(int64(n))
	x.received = time.Now()
	return n, err
}

// send moves the next n bytes of a response body of the given size.
func (x *exchange) send(source io.Reader, n, size int64) error {
	for n > 0 {
		step := min(n, x.step())
		if x.resetDue(step, size) {
			_, _ = io.CopyN(x.w, source, size/2-x.moved)
			return errDropped
		}
		if err := x.pace(step); err != nil {
			return err
		}
		// Counted first, so that a client that has its bytes finds them in the counter.
		x.panel.getBytes.Add(step)
		if _, err := io.CopyN(x.w, source, step); err != nil {
			return err
		}
		n -= step
	}
	return nil
}

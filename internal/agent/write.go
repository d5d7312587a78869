package agent

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/agent/route"
	"mayfly/internal/cluster/network/connlimit"
)

// discardLimit is a round number that was not measured.
const (
	// discardLimit is how long the rest of a refused body is read.
	discardLimit = 30 * time.Second
)

// hostHeader is where S3 names the host that had a request. In a write's 503 it says which gateway failed.
const hostHeader = "X-Amz-Id-2"

var errAbandoned = errors.New("it has stopped answering, or has lost touch with the catalog")

// write serves a request that may change something.
//
// The agent tries gateways until it has a connection, and then sends the request once.
// It never sends it again: a gateway that dies or pauses may have applied it, and a second
// copy could then undo what another client has written since. The client gets 503. The
// first copy may still take effect, but not after a later write: see waiting.go.
func (a *Agent) write(w http.ResponseWriter, r *http.Request, request request) {
	u := newUpload(w, r)
	defer u.discardRest()
	lag := cmp.Or(u.client().lag, "0")
	u.client().lag = protocol.MaybeOnTime // unless a gateway answers
	c, err := a.connect(r)
	if err != nil {
		u.prepareAnswer()
		a.unavailable(w, r, err)
		return
	}
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	keepOpen := context.AfterFunc(ctx, c.close)
	go a.watchWrite(ctx, c.address, cancel)

	request = request.with(protocol.AskHeader, "1").with(protocol.LagHeader, lag)
	response, err := u.exchange(c, request, a.buffers)
	if err != nil {
		a.failWrite(ctx, u, c, err)
		return
	}
	u.client().lag = cmp.Or(response.Header.Get(protocol.LagHeader), lag) // a write without a date tells nothing
	u.prepareAnswer()
	copyHeaders(w, response)
	if response.StatusCode == http.StatusServiceUnavailable {
		a.monitor.await(c.address)
		w.Header().Set(hostHeader, c.address)
	}
	w.WriteHeader(response.StatusCode)
	if relayBody(w, u.withoutQuestions(c, response)) != nil {
		c.close()
		panic(http.ErrAbortHandler) // net/http's way to break the connection
	}
	if u.sentAll() && keepOpen() {
		a.pool.put(c)
	}
}

// connect returns a connection on which nothing of the request has been sent.
func (a *Agent) connect(r *http.Request) (*conn, error) {
	part, _ := strconv.ParseUint(r.URL.Query().Get("partNumber"), 10, 64) // absent is 0
	key := keyOf(r, max(part, 1)-1)                                       // a part usually becomes the block of that number
	found, err := a.newSearch(r.Context(), route.Search{Key: key}).run(func(ctx context.Context, address string) (*answer, error) {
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

// watchWrite gives up on a write whose gateway has failed without closing its connections.
func (a *Agent) watchWrite(ctx context.Context, address string, abandon context.CancelCauseFunc) {
	ticker := time.NewTicker(lookAgain)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		a.monitor.await(address)
		if a.monitor.view().Abandons(address) {
			abandon(errAbandoned)
		}
	}
}

func (a *Agent) failWrite(ctx context.Context, u *upload, c *conn, err error) {
	c.close()
	u.prepareAnswer()
	if u.clientFailed() {
		refuse(u.w, u.r, http.StatusBadRequest, "IncompleteBody", "The request's body ended early, or stalled.")
		return
	}
	u.w.Header().Set(hostHeader, c.address)
	a.unavailable(u.w, u.r, explain(ctx, c.address, err))
}

// upload passes a request's body to a gateway, byte for byte. It is neither decoded
// nor hashed, so signed chunks and trailers arrive as their client made them.
type upload struct {
	w       http.ResponseWriter
	r       *http.Request
	control *http.ResponseController

	continued bool // the client has been sent 100 Continue

	// sending is nil until the body is being sent, and is closed when that stops. In
	// between, the fields below belong to the goroutine that sends.
	sending   chan struct{}
	ended     bool // the client's body has been read to its end
	clientErr error
	sendErr   error
}

func newUpload(w http.ResponseWriter, r *http.Request) *upload {
	u := &upload{w: w, r: r, control: http.NewResponseController(w), ended: r.ContentLength == 0}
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
	if err := c.writeRequest(r); err != nil {
		return nil, err
	}
	if strings.EqualFold(u.r.Header.Get("Expect"), "100-continue") {
		response, err := u.nextAnswer(c)
		if err != nil || response.StatusCode != http.StatusContinue {
			return response, err
		}
		u.w.WriteHeader(http.StatusContinue)
		u.continued = true
	}
	if !u.ended {
		u.sending = make(chan struct{})
		go u.send(c, r.chunked, buffers)
	}
	response, err := u.nextAnswer(c)
	for err == nil && response.StatusCode < http.StatusOK {
		response, err = u.nextAnswer(c)
	}
	if err == nil && response.StatusCode/100 == 2 && u.sending != nil {
		<-u.sending // the gateway has had it all, or is about to discard the rest
	}
	return response, err
}

func (u *upload) send(c *conn, chunked bool, buffers *buffers) {
	buffer, release := buffers.get(false)
	defer release()
	if chunked {
		chunks := httputil.NewChunkedWriter(c)
		_, u.sendErr = io.CopyBuffer(chunks, u, buffer)
		if u.sendErr == nil {
			_, u.sendErr = io.WriteString(c, "0\r\n\r\n")
		}
	} else {
		_, u.sendErr = io.CopyBuffer(c, u, buffer)
	}
	cutShort := u.clientErr != nil
	close(u.sending)
	if cutShort {
		c.close() // so the gateway commits nothing
	}
}

// Read reads the client's body, within the stall limit.
func (u *upload) Read(p []byte) (int, error) {
	_ = u.control.SetReadDeadline(time.Now().Add(stallLimit)) // a dead connection fails the read
	n, err := u.r.Body.Read(p)
	if err == io.EOF {
		u.ended = true
	} else {
		u.clientErr = err
	}
	return n, err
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

func (u *upload) sentAll() bool { return !u.stillSending() && u.ended && u.sendErr == nil }

func (u *upload) clientFailed() bool { return !u.stillSending() && u.clientErr != nil }

// prepareAnswer tells a client whose body has not been read that the connection will close. So it does
// one that was not told to continue, even with an empty body: botocore would misread the next answer.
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
	if u.sending != nil {
		<-u.sending
	}
	if !u.ended && u.clientErr == nil {
		_ = u.control.SetReadDeadline(time.Now().Add(discardLimit))
		_, _ = io.Copy(io.Discard, u.r.Body) // the connection closes either way
	}
}

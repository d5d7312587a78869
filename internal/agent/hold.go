package agent

// This file keeps one version of an object readable for as long as a mount has it open.
//
// A ranged GET with If-Match would fail once the key is overwritten. So the mount sends one GET, which a gateway judges
// as any other, and asks for a hold in place of the body (protocol.HoldHeader). The agent keeps the ticket and the plan,
// and goes on renewing the lease. Each range that the mount then wants is an ordinary download of a cut of that plan.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/timing"
)

var errNotHeld = fmt.Errorf("the agent holds no such bytes: %w", object.ErrChanged)

func asksToHold(r *http.Request) bool { return r.Header.Get(protocol.HoldHeader) != "" }

// hold sends the head of a planned answer, and returns when the client hangs up or the agent stops. If the agent holds too many,
// the head has no id, and the mount then names the version in each request.
func (d *download) hold(w http.ResponseWriter, found *answer) error {
	d.leaveTable()
	copyHeaders(w, found.Response)
	w.Header().Set("Content-Length", strconv.FormatInt(d.length, 10))
	if !d.holds.TryAcquire(1) {
		w.WriteHeader(found.StatusCode)
		_ = http.NewResponseController(w).Flush()
		return errNotHeld
	}
	defer d.holds.Release(1)
	id := rand.Text()
	d.held.Store(id, d)
	defer d.held.Delete(id)
	d.crowd.requests.Add(-1) // an open file that nobody reads is no reason to stop reading ahead
	defer d.crowd.requests.Add(1)

	w.Header().Set(protocol.HeldHeader, id)
	w.WriteHeader(found.StatusCode)
	_ = http.NewResponseController(w).Flush() // a dead connection ends the context
	select {
	case <-d.ctx.Done():
	case <-d.serving.Done():
	}
	return errNotHeld
}

// openHeld begins a download of the bytes [from, to) of a held version. It renews the lease until ctx ends.
func (a *Agent) openHeld(ctx context.Context, id string, from, to int64) (*download, error) {
	value, _ := a.held.Load(id)
	whole, _ := value.(*download)
	if whole == nil || from < 0 || from >= to || to > whole.length {
		return nil, errNotHeld
	}
	d := &download{
		Agent: a, ctx: ctx, lease: whole.lease, path: whole.path, place: whole.place, disk: whole.disk, began: time.Now(),
		plan: whole.plan.Cut(from, to), asked: from, sent: from, length: to,
	}
	if to-from > protocol.UsualBlock {
		d.slack = whole.slack
	}
	d.lease.keepUntil(ctx)
	d.enterTable()
	d.topUp()
	if err := d.openFirst(); err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

// sendHeld sends a range of a held version, and times it for `mayfly report`, since it is no request of S3's.
func (d *download) sendHeld(client net.Conn) (int64, error) {
	from := d.sent
	end, err := d.sendBody(client)
	name := strings.TrimPrefix(d.path, "/")
	t := timing.Request{Kind: timing.Read, Name: timing.Cut(name), Piece: from + 1, ClientTook: d.waited}
	d.timings.add(t.Ended(d.began, http.StatusOK, end-from, 0))
	return end - from, err
}

// ReadHeld returns the bytes [from, to) of a held version to a mount in this process. They are copied from the table
// straight into the reader's buffer. If no repeat could get them, the error is object.ErrChanged.
func (a *Agent) ReadHeld(ctx context.Context, id string, from, to int64) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	d, err := a.openHeld(ctx, id, from, to)
	if err != nil {
		cancel()
		return nil, err
	}
	ours, theirs := net.Pipe()
	context.AfterFunc(ctx, func() { ours.Close() })
	go func() {
		defer cancel()
		defer d.close()
		_, _ = d.sendHeld(ours) // it logs a failure, which the reader sees as an early end
	}()
	return pipedBody{theirs, cancel}, nil
}

type pipedBody struct {
	io.Reader
	cancel context.CancelFunc
}

func (b pipedBody) Close() error {
	b.cancel()
	return nil
}

// serveHeld is ReadHeld for a mount in another process. Only the client whose GET was judged knows the id.
func (a *Agent) serveHeld(w http.ResponseWriter, r *http.Request, id string) {
	first, last, _ := parseRange(r.Header.Get("Range"))
	d, err := a.openHeld(r.Context(), id, first, last+1)
	if errors.Is(err, object.ErrChanged) {
		refuse(w, r, http.StatusGone, "Gone", "The Mayfly agent no longer holds that version.")
		return
	}
	if err != nil {
		a.unavailable(w, r, err)
		return
	}
	defer d.close()
	w.Header().Set("Content-Length", strconv.FormatInt(last+1-first, 10))
	w.WriteHeader(http.StatusPartialContent)
	if writeToSocket(w, d.sendHeld) != nil {
		panic(http.ErrAbortHandler) // net/http's way to break the connection, so that the body never looks whole
	}
}

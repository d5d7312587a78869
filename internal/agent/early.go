package agent

// How a part is answered before it is durable (--early-parts).
//
// The part goes to a gateway as any write does. The gateway judges the request and checks the body, and then asks whether
// the write is still wanted. That question has the headers of the answer (protocol.EarlyHeader). If the agent has kept the whole
// body, it gives the client that answer, and from then on takes the client's place: it wants the write, and it tries again.
// So the agent hashes nothing, and a bad signature, checksum or upload id is still refused at once.
//
// Package uploader keeps the upload's later requests in order with such parts.

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"mayfly/internal/agent/uploader"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
)

// earlyMemory is how many bytes early parts may hold. Of the half of the table that uploads can borrow, it leaves
// enough for the parts that clients send next: by default twelve of 8 MiB.
func earlyMemory(c Config) int64 { return int64(c.BlockMemory) / 2 * 5 / 8 }

const begunElsewhere = "This upload was not begun through this Mayfly agent since its start, so a part that was answered early may be missing. " +
	"Begin anew, or ask a gateway for the parts and send those that it lacks."

// errNotStored says that the client has been given a part's refusal.
var errNotStored = errors.New("the part was refused")

func beginsUpload(r *http.Request) bool {
	return r.Method == http.MethodPost && r.URL.Query().Has("uploads")
}

// answersEarly reports whether this agent may answer parts of a request's client early. Some of htslib's programs ignore a failed
// Complete, and would exit with 0 after an early part was lost.
func (a *Agent) answersEarly(r *http.Request) bool {
	return a.config.EarlyParts && !strings.Contains(r.UserAgent(), "htslib")
}

// noteBegun looks at a gateway's answer to any write.
func (a *Agent) noteBegun(r *http.Request, answer *http.Response) {
	if !beginsUpload(r) {
		return
	}
	var document struct {
		ID string `xml:"UploadId"`
	}
	if xml.Unmarshal(peekDocument(answer), &document) == nil && document.ID != "" {
		a.uploader.NoteBegun(document.ID)
	}
}

// mayLackParts reports whether an agent that is gone may have answered one of the upload's parts early. Some clients complete whatever
// ListParts shows, and would then publish a short object. So such an upload is not listed.
//
// Release 62376a93 marked no ids, so an agent that answers early doubts the unmarked ones too. A linked bucket's ids have another form.
func (a *Agent) mayLackParts(id string) bool {
	_, isOwn := object.UploadContent(id)
	return (object.TakesEarlyParts(id) || isOwn && a.config.EarlyParts) && !a.uploader.KnowsAllOf(id)
}

// serveUpload serves a request that names a multipart upload. An agent that answers no part early still waits for those of
// its predecessor.
func (a *Agent) serveUpload(w http.ResponseWriter, r *http.Request, request request) {
	var err error
	switch id := request.part.Upload; {
	case r.Method == http.MethodDelete: // the gateways refuse any parts that are left
		a.forward(w, r, request)
	case a.config.EarlyParts && r.Method == http.MethodPut && request.part.Number > 0:
		err = a.uploader.Send(r.Context(), request.part, func(ctx context.Context, sending *uploader.Sending) error {
			return a.writePart(w, r.WithContext(ctx), request, sending)
		})
	case r.Method == http.MethodGet && a.mayLackParts(id):
		ignoreBody(w, r, func() { refuse(w, r, http.StatusBadRequest, "InvalidPart", begunElsewhere) })
	default:
		err = a.uploader.Settle(r.Context(), id)
		if err == nil {
			a.forward(w, r, request)
		}
	}
	lost, isLost := errors.AsType[*uploader.LostParts](err)
	switch {
	case err == nil, err == errNotStored:
	case errors.Is(err, http.ErrAbortHandler):
		panic(http.ErrAbortHandler)
	case isLost: // SDKs do not retry this status, so the upload stops now, and not at its Complete
		message := fmt.Sprintf("The Mayfly agent answered parts of this upload early, but %v. Send each such part again, or begin anew.", lost)
		ignoreBody(w, r, func() { refuse(w, r, http.StatusBadRequest, "InvalidPart", message) })
	default:
		ignoreBody(w, r, func() {
			refuse(w, r, http.StatusServiceUnavailable, "SlowDown", "Earlier parts of this upload are still being stored. Please try again.")
		})
	}
}

// writePart is write for a part that may be answered early. It returns nil only if the part is stored.
func (a *Agent) writePart(w http.ResponseWriter, r *http.Request, request request, sending *uploader.Sending) error {
	if a.answersEarly(r) && object.TakesEarlyParts(request.part.Upload) && r.Header.Get(protocol.AwaitedHeader) == "" {
		request = request.with(protocol.EarlyHeader, "1")
	}
	u := a.beginWrite(w, r, request)
	defer u.finish()
	u.early = sending
	a.deliver(u)
	if u.outcome == nil && u.relayed != http.StatusOK {
		return cmp.Or(u.brokenAnswer, errNotStored)
	}
	if u.outcome == nil {
		return u.brokenAnswer
	}
	isFirst := true
	err := uploader.Insist(r.Context(), func() error {
		if !isFirst {
			u.beginAgain()
			a.deliver(u)
		}
		isFirst = false
		return u.judgeOutcome()
	})
	if err != nil {
		a.logger.Warn("a part that was answered early is lost", "path", r.URL.Path, "part", sending.Number, "error", err)
	}
	return err
}

// mayAnswerEarly reports whether a gateway's question holds an answer that the agent could stand by.
func (u *upload) mayAnswerEarly(question *http.Response) bool {
	return u.early != nil && u.outcome == nil && u.begun == nil && question.Header.Get("Etag") != "" && u.sentAll() && !u.unrepeatable.Load()
}

// answerEarly waits for room, but only until the gateway has more to say. It returns then.
func (u *upload) answerEarly(c *conn, question *http.Response) {
	silence, endSilence := context.WithCancel(context.Background())
	go func() {
		defer endSilence()
		_, _ = c.in.Peek(1) // the next read meets the same failure
	}()
	u.early.Release(silence, u.kept.size, func() {
		u.passOnHead(question)
		u.w.Header().Set(protocol.NotDurableHeader, "true")
		u.w.WriteHeader(http.StatusOK)
		// The client's connection now belongs to its next request.
		u.outcome = &begunAnswer{}
		u.w = u.outcome
		u.request = u.request.with(protocol.AnsweredHeader, question.Header.Get("X-Amz-Request-Id"))
	})
	<-silence.Done()
}

// judgeOutcome turns the answer that the client would have got into an error.
func (u *upload) judgeOutcome() error {
	u.awaitSender()
	status, code := u.outcome.status, errorCode(u.outcome.Bytes())
	switch {
	case status == http.StatusOK:
		return nil
	case code == "NoSuchUpload": // it has been closed, as a gateway will tell any further request
		return nil
	case status >= http.StatusInternalServerError:
		return fmt.Errorf("%w (%s)", uploader.ErrTryAgain, code)
	}
	return fmt.Errorf("it was refused with %d %s", status, code)
}

// beginAgain gives the part a new round of tries. It keeps the last try's id, so that a try which has taken effect is not
// made again over another client's part. The gateway that gave that id had already recalled those before it.
func (u *upload) beginAgain() {
	*u.outcome = begunAnswer{}
	u.tries = 0
	u.id = u.id[strings.LastIndex(u.id, " ")+1:]
	u.failed = ""
	u.held = true
	u.unrepeatable.Store(false)
	u.arrived.Store(new(time.Now()))
}

// finishEarlyParts stores the parts that have been answered early, or gives them up after drainLimit.
func (a *Agent) finishEarlyParts() {
	defer close(a.earlyPartsEnded)
	for _, part := range a.uploader.Drain(drainLimit) {
		part.Abandon()
	}
}

package agent

// This file keeps the client of a long copy waiting. As S3 does, the agent answers 200 before the outcome is
// known, and sends spaces until the result, or the error, can follow in the body.
//
// The gateway only says when (protocol.StatusWorking). If it began the answer itself, no other gateway could finish it.

import (
	"bytes"
	"encoding/xml"
	"io"
	"net/http"

	"mayfly/internal/cluster/network"
	"mayfly/internal/protocol"
)

// begunAnswer is the http.ResponseWriter of a client that has been sent a 200 already. It collects the real answer.
type begunAnswer struct {
	client http.ResponseWriter
	status int
	bytes.Buffer
}

func (*begunAnswer) Header() http.Header      { return http.Header{} } // it is too late for headers
func (a *begunAnswer) WriteHeader(status int) { a.status = status }

// showLife passes a gateway's StatusWorking on to the client.
func (u *upload) showLife(working *http.Response) error {
	if u.outcome != nil {
		return nil
	}
	if u.begun != nil {
		return u.sendFiller(" ")
	}
	u.arrived.Store(nil) // a client that hears from its server can wait for any number of repeats
	u.long.Store(true)
	if u.r.Header.Get("Expect") != "" {
		u.sendContinue()
	}
	u.prepareAnswer()
	copyHeaders(u.w, working)
	u.w.Header().Set("Content-Type", "application/xml")
	network.ShowFailure(u.w, u.r, http.StatusOK)
	u.w.WriteHeader(http.StatusOK)
	u.begun = &begunAnswer{client: u.w}
	u.w = u.begun
	return u.sendFiller(xml.Header) // no space may come before the declaration
}

func (u *upload) sendFiller(text string) error {
	if _, err := io.WriteString(u.begun.client, text); err != nil {
		return err
	}
	return u.control.Flush()
}

// conclude sends the outcome, if the answer has begun without it.
func (u *upload) conclude() {
	if a := u.begun; a != nil {
		_, _ = a.client.Write(protocol.LateDocument(a.status, a.Bytes())) // a client that has left needs no answer
	}
}

package agent

// This file replies when a gateway asks whether a write is still wanted (protocol.AskHeader).
//
// The goroutine that replies is the one that answers the client, and it reads nothing more
// from the gateway once it has given up. So no reply can follow an error to the client.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/cluster/network"
)

var errClientLeft = errors.New("the client has closed its connection")

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// nextAnswer returns the head of the gateway's next answer that is not a question.
func (u *upload) nextAnswer(c *conn) (*http.Response, error) {
	for {
		response, err := c.nextAnswer(u.r.Method)
		if err != nil || response.StatusCode != http.StatusProcessing {
			return response, err
		}
		if err := u.replyWaiting(c); err != nil {
			return nil, err
		}
	}
}

func (u *upload) replyWaiting(c *conn) error {
	if u.sending != nil {
		<-u.sending // a gateway asks only once it has had the whole body
	}
	// An agent that was paused may hold a write that its own client has given up.
	if network.HungUp(u.r.Context().Value(connKey{}).(net.Conn)) {
		return errClientLeft
	}
	_, err := c.Write([]byte{protocol.Waiting})
	return err
}

// withoutQuestions returns an answer's body. Only an answer that began before its outcome was
// known can hold questions, and that has no length. Any other may be an object's bytes.
func (u *upload) withoutQuestions(c *conn, response *http.Response) io.Reader {
	if response.ContentLength >= 0 {
		return response.Body
	}
	return questionedBody{response.Body, func() error { return u.replyWaiting(c) }}
}

// questionedBody is an answer's body without the questions in it, to which it replies.
type questionedBody struct {
	body  io.Reader
	reply func() error
}

func (b questionedBody) Read(p []byte) (int, error) {
	n, err := b.body.Read(p)
	at := bytes.IndexByte(p[:n], protocol.Waiting) // one at most: the gateway waits for the reply
	if at < 0 {
		return n, err
	}
	if err := b.reply(); err != nil {
		return 0, err
	}
	return at + copy(p[at:], p[at+1:n]), err
}

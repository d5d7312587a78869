package agent

// This file replies when a gateway asks whether a write is still wanted (protocol.AskHeader).
//
// The goroutine that replies is the one that answers the client, and it reads nothing more
// from the gateway once it has given up. So no reply can follow an error to the client.

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/cluster/network"
)

// askLimit is how long a client's TCP may take to answer. A gateway waits no longer for the agent.
const askLimit = 10 * time.Second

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
		u.id = response.Header.Get(protocol.WriteHeader)
		if u.id == "" {
			u.unrepeatable.Store(true)
		}
		if err := u.replyWaiting(c, u.sendAhead); err != nil {
			return nil, err
		}
	}
}

func (u *upload) client() *clientConn { return u.r.Context().Value(connKey{}).(*clientConn) }

func (u *upload) sendAhead() error { return u.client().headStart.SendAhead(u.r, u.client().write) }

// sendSpace is sendAhead for an answer that has begun, and whose XML has yet to come.
func (u *upload) sendSpace() error {
	if _, err := io.WriteString(u.w, " "); err != nil {
		return err
	}
	return u.control.Flush()
}

// replyWaiting passes the question on to the client's TCP, by the bytes that probe sends.
func (u *upload) replyWaiting(c *conn, probe func() error) error {
	if u.sending != nil {
		<-u.sending // a gateway asks only once it has had the whole body
	}
	// An agent that was paused may hold a write that its own client has given up.
	err := probe()
	if err == nil {
		err = network.AwaitAcknowledgement(u.client(), askLimit)
	}
	if err != nil {
		u.unrepeatable.Store(true)
		return fmt.Errorf("the client may have given up: %w", err)
	}
	_, err = c.Write([]byte{protocol.Waiting})
	return err
}

// withoutQuestions returns an answer's body. Only an answer that began before its outcome was
// known can hold questions, and that has no length. Any other may be an object's bytes.
func (u *upload) withoutQuestions(c *conn, response *http.Response) io.Reader {
	if response.ContentLength >= 0 {
		return response.Body
	}
	return &questionedBody{body: response.Body, reply: func() error { return u.replyWaiting(c, u.sendSpace) }}
}

// questionedBody is an answer's body without the questions in it, to which it replies.
type questionedBody struct {
	body  io.Reader
	reply func() error
	// asked puts the reply off until the next Read, when the client has been sent what came before
	// the question. No space may come before an XML declaration.
	asked bool
}

func (b *questionedBody) Read(p []byte) (int, error) {
	if b.asked {
		b.asked = false
		if err := b.reply(); err != nil {
			return 0, err
		}
	}
	n, err := b.body.Read(p)
	at := bytes.IndexByte(p[:n], protocol.Waiting) // one at most: the gateway waits for the reply
	if at < 0 {
		return n, err
	}
	b.asked = true
	return at + copy(p[at:], p[at+1:n]), err
}

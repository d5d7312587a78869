package agent

// This file replies when a gateway asks whether a write is still wanted (protocol.AskHeader).
//
// The goroutine that replies is the one that answers the client, and it reads nothing more
// from the gateway once it has given up. So no reply can follow an error to the client.

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"mayfly/internal/cluster/network"
	"mayfly/internal/protocol"
)

// askLimit is how long a client's TCP may take to answer. A gateway waits no longer for the agent.
const askLimit = 10 * time.Second

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// nextAnswer returns the head of the gateway's next answer that is neither a question nor a sign of life.
func (u *upload) nextAnswer(c *conn) (*http.Response, error) {
	for {
		response, err := c.nextAnswer(u.r.Method)
		if err != nil {
			return nil, err
		}
		switch response.StatusCode {
		case http.StatusProcessing:
			u.id = response.Header.Get(protocol.WriteHeader)
			if u.id == "" {
				u.unrepeatable.Store(true)
			}
			err = u.replyWaiting(c)
			if err == nil && u.mayAnswerEarly(response) {
				c.limitSilence()
				u.answerEarly(c, response)
				continue
			}
		case protocol.StatusWorking:
			err = u.showLife(response)
		case protocol.StatusRepeatable:
			u.ownBucket.Store(true)
			u.copies = u.copies || response.Header.Get(protocol.CopyingHeader) != ""
			u.allowTimeToCopy()
			continue // the body may still be on its way, for which there is no limit
		default:
			return response, nil
		}
		if err != nil {
			return nil, err
		}
		c.limitSilence()
	}
}

func (u *upload) client() *clientConn { return u.r.Context().Value(connKey{}).(*clientConn) }

// sendProbe sends something for the client's TCP to acknowledge.
func (u *upload) sendProbe() error {
	if u.begun != nil {
		return u.sendFiller(" ")
	}
	return u.client().headStart.SendAhead(u.r, u.client().write)
}

// replyWaiting says that the write is still wanted, if it is. A part that has been answered early always is.
func (u *upload) replyWaiting(c *conn) error {
	u.awaitSender() // a gateway asks only once it has had the whole body
	if u.outcome == nil {
		u.tellTries()
		if err := u.askClient(); err != nil {
			u.unrepeatable.Store(true)
			return fmt.Errorf("the client may have given up: %w", err)
		}
	}
	_, err := c.Write([]byte{protocol.Waiting})
	return err
}

// askClient passes the question on to the client's TCP. An agent that was paused may hold a write that its own client has given up.
func (u *upload) askClient() error {
	if err := u.sendProbe(); err != nil {
		return err
	}
	return network.AwaitAcknowledgement(u.client(), askLimit)
}

package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"mayfly/internal/agent/direct"
	"mayfly/internal/agent/protocol"
	"mayfly/internal/agent/route"
	"mayfly/internal/stripe"
)

// stripeLimit is how long a gateway may take over a stripe's bytes once it has begun.
const stripeLimit = 2 * time.Second

// planHedge is when a second gateway is asked for a plan. A plan takes a few milliseconds,
// unless a link that is full of uploads has dropped it, and then TCP takes 200 more.
const planHedge = 25 * time.Millisecond

// readPlan reads the body of an answer that begins a direct read.
func (a *Agent) readPlan(ctx context.Context, c *conn, found *answer) (*answer, error) {
	if found.ContentLength < 0 || found.ContentLength > protocol.MaxPlan {
		c.close()
		return nil, fmt.Errorf("gateway %s sent a plan of %d bytes", c.address, found.ContentLength)
	}
	text, err := c.readAll(ctx, found.Response, found.ContentLength)
	if err != nil {
		return nil, err
	}
	a.pool.put(c)
	if err := json.Unmarshal(text, &found.plan); err != nil {
		return nil, err
	}
	return found, nil
}

// sendDirectly gives the client as much of the body as a direct read yields. It fails only
// if the client does: whatever is left, the download resumes at a gateway.
func (d *download) sendDirectly(client *net.TCPConn, plan protocol.Plan) (err error) {
	d.dropSource()
	d.sent, err = d.direct.Send(d.ctx, plan, broker{d.Agent, d.ticket}, func(cells net.Buffers) (int64, error) {
		_ = client.SetWriteDeadline(time.Now().Add(stallLimit)) // a dead connection fails the write
		return cells.WriteTo(client)
	})
	if errors.Is(err, direct.ErrGaveUp) {
		return nil
	}
	return err
}

// broker makes a direct read's calls to gateways. All agents ask the same gateway
// about one stripe, so that it can tell them of each other.
type broker struct {
	*Agent
	ticket string
}

func (b broker) post(address, path string, offset int64) request {
	r := b.signer.own(http.MethodPost, address, path, b.ticket)
	r.header.Set(protocol.OffsetHeader, strconv.FormatInt(offset, 10))
	return r
}

func (b broker) Grant(ctx context.Context, id stripe.ID, offset int64, wish protocol.Wish) (granted protocol.Granted, err error) {
	text, _ := json.Marshal(wish) // it holds only numbers and strings
	s := b.newSearch(ctx, route.Key(id.Hash()))
	if ranked := b.monitor.view().Rank(s.plan.Key); !wish.Refer && len(ranked) > 1 {
		s.plan.Failed(ranked[0].Address, 0) // the first has been asked already, and did not help
	}
	found, err := s.run(func(ctx context.Context, address string) (*answer, error) {
		c, err := b.pool.get(ctx, address)
		if err != nil {
			return nil, err
		}
		_, body, err := c.call(ctx, b.post(address, protocol.GrantPath, offset).with(protocol.WishHeader, string(text)))
		if err != nil {
			return nil, err
		}
		b.pool.put(c)
		return &answer{Response: &http.Response{StatusCode: http.StatusOK}, whole: body}, nil
	})
	if err == nil {
		err = json.Unmarshal(found.whole, &granted)
	}
	return granted, err
}

func (b broker) Read(ctx context.Context, id stripe.ID, offset int64, take func(io.Reader) error) error {
	found, err := b.newSearch(ctx, route.Key(id.Hash())).run(func(ctx context.Context, address string) (*answer, error) {
		c, response, err := b.pool.send(ctx, address, b.post(address, protocol.StripePath, offset))
		if err != nil {
			return nil, err
		}
		return &answer{Response: response, address: address, conn: c}, nil
	})
	if err != nil {
		return err
	}
	_ = found.conn.SetReadDeadline(time.Now().Add(stripeLimit)) // a dead connection fails the read
	if found.StatusCode != http.StatusOK {
		err = refusal(found.address, found.Response, nil)
	} else {
		err = take(found.Body)
	}
	if err != nil {
		found.close()
		return err
	}
	b.pool.put(found.conn)
	return nil
}

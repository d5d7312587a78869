package agent

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/agent/route"
	"mayfly/internal/base/sleep"
)

// See journal/agent.md for leaseHolders. The rest are round numbers that were not measured.
const (
	// slowWait is how long a client may keep a block waiting. It is under the 2 s for which
	// read-ahead may be kept.
	slowWait = 1400 * time.Millisecond
	// clientCheck is how often a write to a slow client stops, so that its pace is judged.
	clientCheck = 400 * time.Millisecond
	// skimmed is how many bytes a client that skims is given as soon as they come.
	skimmed = 512 << 10

	// The first renewal must come before the collector can miss the first gateway,
	// which takes at least 1.7 s from its death. Later ones are well within a lease of 30 s.
	firstRenewal = 500 * time.Millisecond
	laterRenewal = 8 * time.Second
	// leaseHolders is how many gateways keep a download's bytes from being collected.
	leaseHolders = 2
)

var errNarrow = errors.New("the rest of the download should come as one block")

// download is one object's body on its way to a client.
//
// The problem: if a whole download came from one gateway, a large one would fill that
// gateway's link for a second while others stood idle, and so would a few readers of one file.
//
// So the gateway that is asked first only resolves the key, and answers with a ticket and a
// plan, which cuts the body into blocks. Consecutive blocks have their homes on consecutive
// gateways (route.View.Rank). Every download then loads all links alike, and all readers of
// a block meet at its home, where they share one fetch. A block is in one of three states:
//
//  1. Planned. It has not been asked for yet.
//  2. Ahead. It has been asked for, and is being read into memory as far as there is any (ahead.go).
//  3. First. The client is given what was read ahead, and then the rest as it arrives.
//
// For example, a file of 200 MB has 24 blocks. The first 12 are asked for at once, and one more
// whenever the client has had a block. If the client turns out slow, everything that is ahead
// is dropped, and the rest of the body comes as one block. A body that comes without a plan
// is one block from the start. See journal/the-peak.md.
type download struct {
	*Agent
	ctx   context.Context
	path  string
	slack time.Duration
	skims bool // the client will probably hang up early

	ticket       atomic.Pointer[string] // the latest
	began        time.Time
	length, sent int64
	waited       time.Duration // for the client, in all

	plan    protocol.Plan // the blocks that have not been asked for
	asked   int64         // the offset at which those begin
	first   *block
	ahead   []*readAhead
	planned bool          // the body comes in the plan's blocks
	since   time.Duration // waited, as it was when the first block was asked for
}

// begin takes over the first gateway's answer, and returns once bytes are on their way.
func (d *download) begin(found *answer, key route.Key) (err error) {
	d.began = time.Now()
	d.ticket.Store(new(takeTicket(found.Header)))
	d.planned = found.Header.Get(protocol.PlanHeader) != ""
	if d.planned {
		found.close()
		d.plan, err = protocol.ParsePlan(found.Header.Get(protocol.PlanHeader))
		if err != nil {
			return err
		}
		for _, length := range d.plan.Lengths {
			d.length += length
		}
		d.first = d.nextBlock()
		d.topUp()
	} else {
		d.length = found.ContentLength
		d.first = d.newBlock(key, 0, d.length)
		d.first.source = found
	}
	time.AfterFunc(firstRenewal, d.keepRenewing)
	return d.first.open()
}

// takeTicket removes the ticket from an answer's header, or it would be kept beside its successor.
// Deleting it is not enough, since net/http keeps the values of all headers in one array.
func takeTicket(header http.Header) string {
	ticket := header.Get(protocol.TicketHeader)
	clear(header.Values(protocol.TicketHeader))
	header.Del(protocol.TicketHeader)
	return ticket
}

func (d *download) newBlock(key route.Key, from, to int64) *block {
	return &block{Agent: d.Agent, ctx: d.ctx, ticket: &d.ticket, key: key, slack: d.slack, next: from, end: to}
}

// nextBlock takes a block off the plan.
func (d *download) nextBlock() *block {
	b := d.newBlock(route.KeyOf(d.path, uint64(d.plan.First)), d.asked, d.asked+d.plan.Lengths[0])
	d.asked = b.end
	d.plan = protocol.Plan{First: d.plan.First + 1, Lengths: d.plan.Lengths[1:]}
	return b
}

// topUp asks for blocks until its share of the budget is used. One block ahead is always within it,
// except in a crowd.
func (d *download) topUp() {
	allowed := d.budget.share(d.path)
	for len(d.plan.Lengths) > 0 && !d.budget.crowded() {
		full := len(d.ahead) > 0 && d.asked+d.plan.Lengths[0]-d.sent > allowed
		if full {
			return
		}
		granted := d.budget.blocks.TryAcquire(1)
		if !granted {
			return
		}
		d.ahead = append(d.ahead, d.budget.start(d.nextBlock(), d.waited))
	}
}

// close drops all blocks.
func (d *download) close() {
	if d.first != nil {
		d.first.close()
	}
	for _, a := range d.ahead {
		a.drop()
	}
	d.first = nil
	d.ahead = nil
}

// serve sends the status and the body.
func (d *download) serve(w http.ResponseWriter, status int) error {
	w.Header().Set("Content-Length", strconv.FormatInt(d.length, 10))
	w.WriteHeader(status)
	return writeToSocket(w, func(client net.Conn) (int64, error) {
		err := d.sendBlocks(client)
		if errors.Is(err, errNarrow) {
			d.close()
			d.planned = false
			d.first = d.newBlock(route.KeyOf(d.path, uint64(d.plan.First)), d.sent, d.length)
			err = d.sendFirst(client)
		}
		if err != nil && d.ctx.Err() == nil {
			d.complaints.Do(func() { d.logger.Warn("a read failed in mid-body", "sent", d.sent, "error", err) })
		}
		return d.sent, err
	})
}

func (d *download) sendBlocks(client net.Conn) error {
	for {
		if err := d.sendFirst(client); err != nil || d.sent == d.length {
			return err
		}
		if len(d.ahead) == 0 { // other downloads have the whole budget
			d.first = d.nextBlock()
			d.since = d.waited
			d.topUp()
			continue
		}
		d.topUp()
		next := d.ahead[0]
		d.since = next.waited
		var err error
		d.first, err = next.finish(func(frame []byte) error { return d.give(client, frame) })
		d.ahead = d.ahead[1:]
		if err != nil {
			return err
		}
	}
}

// sendFirst passes the rest of the first block on as it arrives.
func (d *download) sendFirst(client net.Conn) error {
	for slow := false; !d.first.done(); {
		buffer, release := d.buffers.get(slow)
		n, err := d.first.read(buffer, !d.skims || d.sent >= skimmed)
		before := d.waited
		if err == nil {
			err = d.give(client, buffer[:n])
		}
		release()
		if err != nil {
			return err
		}
		slow = d.waited-before > quietLimit
	}
	return nil
}

// give writes to the client. It returns errNarrow if the client is too slow for blocks, or if a crowd
// needs the memory of its read-ahead.
func (d *download) give(client net.Conn, bytes []byte) error {
	for progress := time.Now(); len(bytes) > 0; {
		began := time.Now()
		tooSlow := d.waited-d.since >= slowWait
		inTheWay := len(d.ahead) > 0 && d.budget.crowded()
		if d.planned && (tooSlow || inTheWay) {
			return errNarrow
		}
		_ = client.SetWriteDeadline(began.Add(clientCheck)) // a dead connection fails the write
		n, err := client.Write(bytes)
		bytes = bytes[n:]
		d.sent += int64(n)
		d.waited += time.Since(began)
		if n > 0 {
			progress = time.Now()
		}
		slow := errors.Is(err, os.ErrDeadlineExceeded) && time.Since(progress) < stallLimit
		if err != nil && !slow {
			return err
		}
	}
	return nil
}

// keepRenewing keeps the ticket good, and its bytes in the bucket. A download whose client takes nothing ends at stallLimit.
func (d *download) keepRenewing() {
	ctx, cancel := context.WithDeadline(d.ctx, d.began.Add(protocol.LongestDownload))
	defer cancel()
	key := route.AnyKey()
	for ctx.Err() == nil {
		pause := laterRenewal
		renewed := d.renew(ctx, key)
		if !renewed {
			pause = firstRenewal
		}
		sleep.For(ctx, pause)
	}
}

// renew asks the first few gateways at once, and reports whether they all agreed.
func (d *download) renew(ctx context.Context, key route.Key) bool {
	if d.renewals.Acquire(ctx, 1) != nil {
		return false
	}
	defer d.renewals.Release(1)
	ranked := d.monitor.view().Rank(key)
	ctx, cancel := context.WithTimeout(ctx, probeLimit)
	defer cancel()
	holders := ranked[:min(leaseHolders, len(ranked))]
	errs := make(chan error, len(holders))
	for _, g := range holders {
		go func() { errs <- d.renewAt(ctx, g.Address) }()
	}
	var failures error
	for range holders {
		failures = errors.Join(failures, <-errs)
	}
	return failures == nil && len(holders) > 0
}

func (d *download) renewAt(ctx context.Context, address string) error {
	r := d.signer.own(http.MethodPost, address, protocol.RenewPath, *d.ticket.Load())
	r.header.Set(protocol.ProlongHeader, "1")
	header, err := d.pool.call(ctx, address, r)
	if prolonged := header.Get(protocol.TicketHeader); err == nil && prolonged != "" {
		d.ticket.Store(&prolonged)
	}
	return err
}

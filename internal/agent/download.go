package agent

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/agent/route"
	"mayfly/internal/sleep"
)

const (
	// quietLimit is how long a gateway may send nothing before its health is looked at.
	quietLimit = 100 * time.Millisecond
	// clientCheck is how often a write to a slow client stops, so that its pace is judged.
	clientCheck = time.Second

	// The first renewal must come before the collector can miss the first gateway,
	// which takes at least 1.7 s from its death. Later ones are well within a lease of 30 s.
	firstRenewal = 500 * time.Millisecond
	laterRenewal = 8 * time.Second
	// ticketMargin is far longer than a ticket takes to arrive, or a resumption to be answered.
	ticketMargin = time.Minute
	// leaseHolders is how many gateways keep a download's bytes from being collected.
	leaseHolders = 2
)

// download is one object's body on its way to a client.
//
// The problem is that the client has been promised a length and an ETag, and then the
// gateway fails. Asking another for the key could yield a different version. So the
// first gateway also gives a ticket, which names the very bytes, and the download
// needs to remember only that and how many bytes the client has. Its source can then
// be replaced at any byte:
//
//   - If the source breaks, the download resumes elsewhere.
//   - If the source falls quiet, it is kept, and races any other that route.Search asks.
//   - If the client is too slow or too fast for the number of flows, the source is
//     dropped, and the download resumes with another number.
//
// For example, gateway A is killed after 70 of 100 MB, and the key has been deleted
// meanwhile. The agent posts the ticket to B with an offset of 70 MB. The bytes are
// still in the bucket, because the download has been renewing a lease on two gateways.
type download struct {
	*Agent
	ctx context.Context
	key route.Key

	ticket       string
	ticketEnds   time.Time // a little before gateways begin to refuse it
	length, sent int64
	source       *answer // nil when it has to be replaced
	maySplit     bool    // it holds one of Agent.splits
	slow         bool    // the client has been found slow, and not fast since
	pace         route.Pace
}

func (d *download) close() {
	d.source.close()
	d.releaseSplit()
}

func (d *download) reserveSplit() {
	d.maySplit = d.maySplit || d.splits.TryAcquire(1)
}

func (d *download) releaseSplit() {
	if d.maySplit {
		d.maySplit = false
		d.splits.Release(1)
	}
}

func (d *download) adopt(source *answer) {
	d.source = source
	if source.flows == nil || !source.flows.split() {
		d.releaseSplit()
	}
}

func (d *download) dropSource() {
	d.source.close()
	d.source = nil
}

// serve sends the status and the body of the first answer.
func (d *download) serve(w http.ResponseWriter) error {
	d.ticket = d.source.Header.Get(protocol.TicketHeader)
	plan := d.source.plan
	if plan != nil {
		d.length = plan.Length
	} else {
		d.length = d.source.flows.length
	}
	d.ticketEnds = time.Now().Add(protocol.TicketLife(d.length) - ticketMargin)
	ctx, stopRenewing := context.WithDeadline(d.ctx, d.ticketEnds)
	defer stopRenewing()
	defer time.AfterFunc(firstRenewal, func() { d.keepRenewing(ctx) }).Stop()

	w.Header().Set("Content-Length", strconv.FormatInt(d.length, 10))
	w.WriteHeader(d.source.StatusCode)
	return writeToSocket(w, func(client *net.TCPConn) (int64, error) {
		if plan != nil {
			if err := d.sendDirectly(client, *plan); err != nil {
				return d.sent, err
			}
		}
		for d.sent < d.length {
			if err := d.step(client); err != nil {
				return d.sent, err
			}
		}
		return d.sent, nil
	})
}

func (d *download) step(client *net.TCPConn) error {
	began := time.Now()
	if err := d.fill(); err != nil {
		if d.ctx.Err() == nil {
			d.complaints.Do(func() { d.log.Warn("a read failed in mid-body", "sent", d.sent, "error", err) })
		}
		return err
	}
	d.pace.Fetched(time.Since(began))
	return d.drain(client)
}

// fill returns once the source holds bytes for the client, having replaced it if need be.
func (d *download) fill() error {
	for {
		var err error
		if d.source != nil {
			err = d.source.flows.fill(time.Now().Add(quietLimit))
			if err == nil {
				return nil
			}
		}
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			d.log.Debug("resuming a read", "gateway", d.source.address, "sent", d.sent, "error", err)
			d.dropSource()
		}
		if err := d.findSource(); err != nil {
			return err
		}
	}
}

// findSource waits for the present source, if there is one, or for another to resume.
func (d *download) findSource() error {
	s := d.newSearch(d.ctx, d.key)
	if quiet := d.source; quiet != nil {
		d.source = nil // the search closes it, unless it wins
		s.start(quiet.address, func(ctx context.Context, _ string) (*answer, error) { return await(ctx, quiet) })
	}
	offset, split, slow := d.sent, d.maySplit, d.slow
	found, err := s.run(func(ctx context.Context, address string) (*answer, error) {
		return d.resume(ctx, address, offset, split, slow)
	})
	if err == nil {
		d.adopt(found)
	}
	return err
}

// await returns a source once it holds bytes.
func await(ctx context.Context, source *answer) (*answer, error) {
	stop := context.AfterFunc(ctx, source.flows.interrupt)
	err := source.flows.fill(time.Time{})
	if !stop() || err != nil {
		source.close()
		return nil, explain(ctx, source.address, err)
	}
	return source, nil
}

// resume asks a gateway for the body from an offset on. A refusal is an error and not
// an answer, because it is too late to pass it to the client.
func (d *download) resume(ctx context.Context, address string, offset int64, split, slow bool) (*answer, error) {
	r := d.signer.own(http.MethodPost, address, protocol.ResumePath, d.ticket)
	r.header.Set(protocol.OffsetHeader, strconv.FormatInt(offset, 10))
	if split {
		r.header.Set(protocol.SplitHeader, "1")
	}
	found, err := d.fetch(ctx, address, r, fetchMode{resumes: true, slow: slow})
	if err != nil {
		return nil, err
	}
	if found.flows == nil || found.flows.length != d.length-offset {
		found.close()
		return nil, refusal(address, found.Response, found.whole)
	}
	return found, nil
}

// drain gives the client what the source holds, or drops the source to change its flows.
func (d *download) drain(client *net.TCPConn) error {
	for progress := time.Now(); ; {
		began := time.Now()
		_ = client.SetWriteDeadline(began.Add(clientCheck)) // a dead connection fails the write
		n, err := d.source.flows.drain(client)
		d.sent += n
		if n > 0 {
			progress = time.Now()
		}
		slow := errors.Is(err, os.ErrDeadlineExceeded) && time.Since(progress) < stallLimit
		if err != nil && !slow {
			return err
		}
		if d.sent < d.length {
			d.change(d.pace.Gave(n, time.Since(began), d.length-d.sent))
		}
		if !slow || d.source == nil {
			return nil
		}
	}
}

func (d *download) change(c route.Change) {
	switch {
	case time.Now().After(d.ticketEnds): // the source could not be replaced
	case c == route.Narrow && d.source.flows.costly:
		d.slow = true
		d.dropSource()
		d.releaseSplit()
	case c == route.Widen && !d.source.flows.split():
		d.slow = false
		d.reserveSplit()
		if d.maySplit {
			d.dropSource()
		}
	}
}

// keepRenewing keeps the ticket's bytes in the bucket, until ctx ends.
func (d *download) keepRenewing(ctx context.Context) {
	key := route.KeyOf(d.ticket, 0)
	for {
		pause := laterRenewal
		if !d.renew(ctx, key) {
			pause = firstRenewal
		}
		if !sleep.For(ctx, pause) {
			return
		}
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
		go func() {
			errs <- d.pool.call(ctx, g.Address, d.signer.own(http.MethodPost, g.Address, protocol.RenewPath, d.ticket))
		}()
	}
	var failures error
	for range holders {
		failures = errors.Join(failures, <-errs)
	}
	return failures == nil && len(holders) > 0
}

package agent

// This file lets a download in blocks finish although its linked object is replaced, as a GET of the bucket itself would.
//
// After an overwrite the bucket has none of the old blocks, and memory may lose its own at any time. A gateway
// that sends a whole body secures it first (linked/outlast.go). Under a plan no gateway has the whole, so the
// agent does that, before its client is promised anything:
//
//   - A download that lies on the agent's disk pins its bytes there.
//   - A short download waits until all its blocks are in the table, and holds them there. That costs the bucket nothing.
//   - A long one has a gateway open a spare GET, and leaves it unread. It is finished from that if need be.
//   - One whose client turns out slow gives up either only once a gateway has secured the rest.
//
// See journal/linked-plans.md.

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"mayfly/internal/agent/blocks"
	"mayfly/internal/agent/route"
	"mayfly/internal/protocol"
	"mayfly/internal/spare"
)

const (
	// alwaysHeld is the longest download that claims all its blocks at once, however narrow its window.
	alwaysHeld = 32 << 20
	// holdTime is how long a client waits for all blocks, once the first is on its way.
	holdTime = 1500 * time.Millisecond
)

// securedByDisk reports whether the disk has the whole body, and has it keep that until the download ends.
func (d *download) securedByDisk() bool { return d.disk.pin(d.ctx, d.length) }

// secure returns once the whole body is safe from an overwrite: either the table holds all of it, or a spare GET is
// open.
func (d *download) secure() error {
	claimsAll := d.asked == d.length && d.pieces[0].claim != nil
	if !claimsAll {
		d.spare = spare.Start(d.ctx, d.length, d.openSpare)
	}
	if err := d.openFirst(); err != nil {
		return err
	}
	if claimsAll {
		if held, err := d.holdAll(); held || err != nil {
			return err
		}
		d.spare = spare.Start(d.ctx, d.length, d.openSpare)
	}
	return d.spare.Opened()
}

// holdAll waits up to holdTime for all blocks, and reports whether the table now holds them. It returns an error only
// if one of the download's own fetches fails.
func (d *download) holdAll() (held bool, _ error) {
	ctx, cancel := context.WithTimeout(d.ctx, holdTime)
	defer cancel()
	for _, p := range d.pieces {
		if p.claim == nil {
			return false, nil
		}
		err := p.claim.Hold(ctx)
		if errors.Is(err, blocks.ErrSource) && p.claim.Own {
			return false, err
		}
		if err != nil {
			return false, nil
		}
	}
	return true, nil
}

func (d *download) openSpare(ctx context.Context, at int64) (spare.GET, error) {
	b := d.newBlock(ctx, route.AnyKey(), at, d.length)
	b.secured = protocol.AsSpare
	b.spill = ""
	b.disk = diskSource{}
	b.impatient = true
	lost := func() bool { return d.monitor.awaitedHealth(b.source.address) == route.Silent }
	return spare.GET{ReadCloser: closingBlock{b}, Lost: lost}, b.Open()
}

// sendSpare sends the rest of the body from the spare GET.
func (d *download) sendSpare(client net.Conn) error {
	d.leaveTable()
	rest, err := d.spare.Rest()
	buffer, release := d.buffers.get(false)
	defer release()
	for err == nil && d.sent < d.length {
		step := buffer[:min(int64(len(buffer)), d.length-d.sent)]
		if _, err = io.ReadFull(rest, step); err == nil {
			err = d.give(client, step)
		}
	}
	return err
}

// handOver has a gateway secure the rest of the body. It fails with errGone if none can.
func handOver(rest *block) error {
	rest.secured = protocol.ByGateway
	rest.spill = ""
	defer func() { rest.secured = "" }() // if that gateway fails, whatever another still has is better than nothing
	return rest.findSource(true, nil)
}

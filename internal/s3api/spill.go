package s3api

// This file sends an agent to the bucket for a ticket's bytes, when the gateway is full. See protocol.Spill.
//
// An address grants no more than the ticket does. Its range is signed, it ends within protocol.AddressLife, and for the next
// address the agent must present the ticket again, which is then judged again. The ticket's lease keeps the segments from the collector.

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"mayfly/internal/protocol"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

// SpillOperation is the Operation in which an agent is sent to the bucket for a ticket's bytes.
const SpillOperation = "SpillRead"

// A Spiller is what a server needs in order to send agents to the store's bucket.
type Spiller interface {
	// IsFull reports whether a user's read, which has that slack, would be quicker at the bucket. It must answer from memory.
	IsFull(user string, slack time.Duration) bool
	// NotePass tells IsFull of a linked read that is being passed on.
	NotePass(bytes int64)
	// Presign is backing.PresignRange.
	Presign(ctx context.Context, key, byteRange string, life time.Duration) (string, error)
}

// maySpill reports whether an agent has offered to read so many bytes from the bucket, and they are worth that.
func (c *call) maySpill(length int64) bool {
	way := c.header(protocol.SpillHeader)
	return c.config.Agents.Spiller != nil && length >= leastShed && (way == protocol.InSegments || way == protocol.InColumns)
}

// spills reports whether a user's read of so many bytes should go to the bucket now.
func (c *call) spills(user string, length int64, slack time.Duration) bool {
	return c.maySpill(length) && c.config.Agents.Spiller.IsFull(user, slack)
}

// admitsPass reports whether to pass a linked key's first read on. Only the data path can send an agent to the bucket.
func (c *call) admitsPass(length int64) bool {
	if c.spills(c.caller.User.Name, length, 0) {
		return false
	}
	if c.maySpill(length) {
		c.config.Agents.Spiller.NotePass(length)
	}
	return true
}

// spill answers with signed addresses for the start of a range, whose offset is counted as the ticket's Offset is.
// It reports false if it cannot make any, and the gateway must then send the bytes itself.
func (c agentCall) spill(t ticket.Ticket, reading *store.Reading, offset, length int64) (spilled bool) {
	var s protocol.Spill
	var err error
	if t.Linked != "" {
		link := c.links.Find(t.Origin.Bucket)
		s = protocol.Spill{Length: length, Addresses: make([]protocol.Address, 1)}
		s.LastSource = c.header(protocol.SecuredHeader) != protocol.ByAgent && !link.Immutable(t.Origin.Key)
		s.Addresses[0], err = link.Presign(c.ctx, t.Linked, offset, length)
	} else {
		s, err = c.spillStripe(t, reading.Excerpt(offset, length), offset)
	}
	if err != nil {
		c.config.Logger.Debug("a read cannot be spilled", "request", c.served.RequestID, "error", err)
		return false
	}
	text, _ := json.Marshal(s) // strings and numbers always encode
	c.served.Operation = SpillOperation
	if len(s.Addresses) > 0 {
		c.served.BytesSpilled = s.Length
	}
	c.set("Content-Length", strconv.Itoa(len(text)))
	c.begin(protocol.StatusSpilled)
	_, _ = c.w.Write(text) // an agent that has left needs no answer
	return true
}

// spillStripe covers the wanted bytes as far as their first stripe goes. at is where they begin, counted as the ticket's Offset is.
//
// Cells can be checked only whole, and an address holds whole rows of them. Those may go beyond the ticket's bytes only if the
// agent's own key was allowed the GET, and so could have read all of the version. Otherwise the gateway sends such a row's bytes.
func (c agentCall) spillStripe(t ticket.Ticket, wanted store.Excerpt, at int64) (protocol.Spill, error) {
	blob := wanted.Blobs[0]
	s := protocol.Spill{Stripe: blob.Stripe(int(wanted.Offset / blob.Stride())), Offset: int(wanted.Offset % blob.Stride())}
	s.Length = min(wanted.Length, int64(s.Stripe.Size)-int64(s.Offset))
	if !t.OwnKey {
		rows, rowSize := s.Rows(), int64(s.Stripe.RowSize())
		start := at - int64(s.Offset-rows.Start()) // of the rows
		if start < t.Offset {
			return protocol.Spill{Length: min(s.Length, start+rowSize-at)}, nil
		}
		if start+int64(rows.Size()) > t.Offset+t.Length {
			lastRow := start + int64(rows.To-rows.From-1)*rowSize
			if lastRow <= at {
				return protocol.Spill{Length: s.Length}, nil
			}
			s.Length = lastRow - at
		}
	}
	for _, r := range rangesOf(s.Rows(), c.header(protocol.SpillHeader) == protocol.InSegments) {
		byteRange := fmt.Sprintf("bytes=%d-%d", r.offset, r.offset+r.length-1)
		url, err := c.config.Agents.Spiller.Presign(c.ctx, r.key, byteRange, protocol.AddressLife)
		if err != nil {
			return s, err
		}
		s.Addresses = append(s.Addresses, protocol.Address{URL: url, Header: map[string]string{"Range": byteRange}, Length: r.length})
	}
	return s, nil
}

// segmentRange is some bytes of one segment.
type segmentRange struct {
	key            string
	offset, length int64
}

// rangesOf lists where the bucket has some rows, in the order of their columns. With join, neighbours are one range.
func rangesOf(rows stripe.Span, join bool) (ranges []segmentRange) {
	offset, length := rows.InChunk()
	for _, segment := range rows.Stripe.Segments() {
		if join && rows == rows.Stripe.Whole() {
			ranges = append(ranges, segmentRange{segment.Key, 0, segment.Size})
			continue
		}
		for column := range segment.To - segment.From {
			ranges = append(ranges, segmentRange{segment.Key, int64(column*rows.Stripe.ChunkSize() + offset), int64(length)})
		}
	}
	return ranges
}

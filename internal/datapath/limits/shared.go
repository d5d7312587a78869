// Package limits holds what a gateway's reads and writes share, and says how much of it each may have.
//
// Shared is the buffers, the link, the cores and the scratch disk. Budgets divide the memory.
// A Shedder refuses the requests of users who send more than the gateway can serve.
package limits

import (
	"fmt"
	"sync/atomic"

	"mayfly/internal/base/buffer"
	"mayfly/internal/base/pace"
	"mayfly/internal/base/turns"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

var (
	// ErrBusy means that the gateway is full. The client should slow down.
	ErrBusy = fmt.Errorf("%w: gateway is at capacity", object.ErrBusy)
	// ErrUnavailable means that the bucket was needed and did not answer.
	ErrUnavailable = fmt.Errorf("%w: backing bucket is unavailable", object.ErrUnavailable)
)

const (
	// smallStripe is the largest stripe that is too little work to wait for the cores.
	// See journal/small-calls-first.md.
	smallStripe = 1 << 20
	// A slow client's bytes pass through a block. There may be one of full size for each memoryPerBlock of the limit.
	memoryPerBlock = 2 << 20
	// SmallBlock is the size of that block in a larger crowd.
	SmallBlock = 16 << 10
)

// Shared is what reads, writes and the placing of stripes all use.
type Shared struct {
	Buffers *buffer.Pool
	// Inbound and Outbound are the two directions of the gateway's link. See NewLinks.
	Inbound, Outbound *pace.Link
	// LinkRate is the bytes a second that the link carries each way; 0 is no limit.
	LinkRate float64
	// Cores is the line in which coding takes turns with the rest of the process's bulk work. It may be nil.
	Cores *turns.Line
	// Spool takes the bytes of slow clients.
	Spool *spool.Disk
	// MemoryLimit is for the whole process.
	MemoryLimit int64
	// Streams and Writes count the reads and the writes that are under way.
	Streams, Writes atomic.Int64
}

// NewColumns returns buffers for n columns of a span.
func (s *Shared) NewColumns(span stripe.Span, n int) [][]byte {
	_, length := span.InChunk()
	columns := make([][]byte, n)
	for i := range columns {
		columns[i] = s.Buffers.Get(length)
	}
	return columns
}

// Free gives a grid's buffers back.
func (s *Shared) Free(g stripe.Grid) {
	for _, piece := range g {
		s.Buffers.Put(piece...)
	}
}

// CoresFor returns the line in which the work on a stripe takes turns, or nil if it needs none.
func (s *Shared) CoresFor(st stripe.Stripe) *turns.Line {
	if st.Size <= smallStripe {
		return nil
	}
	return s.Cores
}

// Crowded reports whether so many transfers are under way that each must make do with small buffers.
func (s *Shared) Crowded() bool {
	return (s.Streams.Load()+s.Writes.Load())*memoryPerBlock > s.MemoryLimit
}

// BlockSize is the size of the block through which a slow client's bytes pass.
func (s *Shared) BlockSize() int {
	if s.Crowded() {
		return SmallBlock
	}
	return spool.BlockSize
}

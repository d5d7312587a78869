package agent

import (
	"sync"

	"golang.org/x/sync/semaphore"

	"mayfly/internal/protocol"
)

const (
	smallBuffer = 16 << 10
	largeBuffer = 256 << 10
	// smallTicket is the size of a ticket and its plan for about 2,000 equal parts. Only larger ones count against the
	// budget for tickets.
	smallTicket = 16 << 10
)

// These were measured with crowds of clients: see journal/agent.md and journal/strangers.md.
const (
	// programSize is resident, but is not counted by the garbage collector.
	programSize = 48 << 20
	// A client's connection takes this much while it has a request under way, small buffers included.
	perPlainConnection = 80 << 10
	perTLSConnection   = 128 << 10
)

// allowances is how an agent's memory is divided.
type allowances struct {
	buffers, tickets int64 // bytes
	// spare is for a crowd with large tickets, and for long listings. At other times it is headroom for the garbage collector.
	spare       int64
	connections int64
}

func divideMemory(limit int64, encrypted bool) allowances {
	a := allowances{buffers: limit / 16, tickets: limit / 16, spare: limit / 3}
	perConnection := int64(perPlainConnection)
	if encrypted {
		perConnection = perTLSConnection
		a.spare = limit / 5 // or the default limit would not hold 1,000 clients
	}
	a.connections = (limit - programSize - a.buffers - a.spare) / perConnection
	return a
}

// buffers shares out the memory for bytes in transit. Nobody waits for it: when slow
// clients hold it all, the others work in small buffers, at the cost of more system calls.
type buffers struct {
	budget  *semaphore.Weighted
	answers *semaphore.Weighted // a further budget for reserve alone, which has no small way to work
	large   sync.Pool           // of *[largeBuffer]byte
	small   sync.Pool           // of *[smallBuffer]byte
}

func newBuffers(budget int64) *buffers {
	return &buffers{
		budget:  semaphore.NewWeighted(budget),
		answers: semaphore.NewWeighted(budget),
		large:   sync.Pool{New: func() any { return new([largeBuffer]byte) }},
		small:   sync.Pool{New: func() any { return new([smallBuffer]byte) }},
	}
}

// get returns a large buffer if the budget has room, and otherwise a small one. A slow
// client always gets a small one.
func (b *buffers) get(slow bool) (buffer []byte, release func()) {
	if slow || !b.budget.TryAcquire(largeBuffer) {
		array := b.small.Get().(*[smallBuffer]byte)
		return array[:], func() { b.small.Put(array) }
	}
	array := b.large.Get().(*[largeBuffer]byte)
	return array[:], func() {
		b.large.Put(array)
		b.budget.Release(largeBuffer)
	}
}

// reserve makes room for a body that is to be held whole, if it can.
func (b *buffers) reserve(size int64) (release func(), ok bool) {
	if size <= protocol.SmallBody {
		return func() {}, true
	}
	if b.answers.TryAcquire(size) {
		return func() { b.answers.Release(size) }, true
	}
	return func() { b.budget.Release(size) }, b.budget.TryAcquire(size)
}

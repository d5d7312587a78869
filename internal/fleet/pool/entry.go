package pool

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// entry is what the pool knows of one stripe.
type entry struct {
	stripe stripe.Stripe
	size   int64 // what each chunk takes of an instance
	copies []chunkCopy
	tenant *tenant

	queue        queueID
	newer, older *entry
	lastUse      time.Duration
	loaded       bool          // from another zone, so one read ends its probation
	read         bool          // by any client
	lastRead     time.Duration // unlike lastUse, an eviction does not move it
	firstMiss    time.Duration // when it became a ghost, or went on probation
	missed       int           // bytes that reads have not found in memory
	pinnedUntil  time.Duration
	refillUntil  time.Duration // someone is bringing it back until then

	// fromInventory is set while the stripe is known only from inventories: it may be the
	// remains of something that an earlier owner evicted.
	fromInventory bool
	repair        repair
}

// chunkCopy is one column on one instance.
type chunkCopy struct {
	on     *instance
	since  time.Duration // when it was asked for, then when it was stored
	column uint8
	stored bool
}

func footprint(s stripe.Stripe) int64 { return wire.Footprint(s.ChunkSize()) }

func (e *entry) chunk(column uint8) stripe.Chunk {
	return stripe.Chunk{Stripe: e.stripe, Column: column}
}

// find returns the index of the copy on an instance, or -1.
func (e *entry) find(in *instance) int {
	return slices.IndexFunc(e.copies, func(c chunkCopy) bool { return c.on == in })
}

// held is the number of distinct columns that are stored or on their way.
func (e *entry) held() int { return e.countColumns(func(chunkCopy) bool { return true }) }

// stored is the number of distinct columns that are stored.
func (e *entry) stored() int { return e.countColumns(func(c chunkCopy) bool { return c.stored }) }

// onHealthyInstances is stored, without the columns whose holders are under suspicion.
func (e *entry) onHealthyInstances() int {
	return e.countColumns(func(c chunkCopy) bool { return c.stored && c.on.health == healthy })
}

func (e *entry) countColumns(counts func(chunkCopy) bool) int {
	var columns uint64
	for _, c := range e.copies {
		if counts(c) {
			columns |= 1 << c.column
		}
	}
	return bits.OnesCount64(columns)
}

// lacking lists the columns that have no copy, or only copies on retiring instances.
func (e *entry) lacking(columns int) (lacking []uint8) {
	var staying [stripe.MaxData + stripe.MaxParity]bool
	for _, c := range e.copies {
		if !c.on.retiring {
			staying[c.column] = true
		}
	}
	for column, stays := range staying[:columns] {
		if !stays {
			lacking = append(lacking, uint8(column))
		}
	}
	return lacking
}

// queueID names the list that an entry is on. The lists are in order of eviction.
type queueID uint8

const (
	removed   queueID = iota // no longer in the directory
	ghosts                   // missed once, and not in memory
	forgotten                // deleted, and kept a moment for running reads
	probation                // brought back by one read
	bodies                   // written, or read again
	heads                    // the same, but at the start of their objects; see position.go
	pins                     // not to be evicted
	queueCount
)

// ofTenant reports whether each tenant has a queue of this kind to itself.
func (q queueID) ofTenant() bool { return probation <= q && q <= heads }

func (p *Pool) queueOf(e *entry) *queue {
	if e.queue.ofTenant() {
		return &e.tenant.queues[e.queue]
	}
	return &p.queues[e.queue]
}

// queuesOf yields every queue of a kind.
func (p *Pool) queuesOf(kind queueID) iter.Seq[*queue] {
	return func(yield func(*queue) bool) {
		if !kind.ofTenant() {
			yield(&p.queues[kind])
			return
		}
		for _, t := range p.tenants {
			if !yield(&t.queues[kind]) {
				return
			}
		}
	}
}

// queue is a list of entries in order of last use.
type queue struct {
	newest, oldest *entry
	len            int
	bytes          int64 // object bytes
}

func (q *queue) insert(e, newer, older *entry) {
	e.newer = newer
	e.older = older
	if newer == nil {
		q.newest = e
	} else {
		newer.older = e
	}
	if older == nil {
		q.oldest = e
	} else {
		older.newer = e
	}
	q.len++
	q.bytes += int64(e.stripe.Size)
}

func (q *queue) remove(e *entry) {
	if e.newer == nil {
		q.newest = e.older
	} else {
		e.newer.older = e.older
	}
	if e.older == nil {
		q.oldest = e.newer
	} else {
		e.older.newer = e.newer
	}
	e.newer = nil
	e.older = nil
	q.len--
	q.bytes -= int64(e.stripe.Size)
}

// use makes e the newest entry of a queue.
func (p *Pool) use(e *entry, to queueID) {
	p.unlink(e)
	e.queue = to
	e.lastUse = p.now
	q := p.queueOf(e)
	q.insert(e, nil, q.newest)
	if to == pins {
		p.pinned += p.weight(e.stripe)
	}
}

func (p *Pool) unlink(e *entry) {
	if e.queue == pins {
		p.pinned -= p.weight(e.stripe)
	}
	if e.queue != removed {
		p.queueOf(e).remove(e)
	}
	e.queue = removed
}

// weight is the memory that a stripe takes at full redundancy.
func (p *Pool) weight(s stripe.Stripe) int64 { return footprint(s) * int64(p.cfg.columns(s)) }

// resident yields the entries that may have copies, the most valuable kinds first. The
// entry in hand may be removed.
func (p *Pool) resident(yield func(*entry) bool) {
	for kind := pins; kind > ghosts; kind-- {
		for q := range p.queuesOf(kind) {
			for e := q.newest; e != nil; {
				older := e.older
				if !yield(e) {
					return
				}
				e = older
			}
		}
	}
}

func (p *Pool) newEntry(s stripe.Stripe) *entry {
	e := &entry{stripe: s, size: footprint(s), tenant: p.tenantOf(s), firstMiss: p.now, lastRead: p.now}
	p.stripes[s.ID] = e
	return e
}

func (p *Pool) addCopy(e *entry, column uint8, in *instance, stored bool) {
	e.copies = append(e.copies, chunkCopy{on: in, since: p.now, column: column, stored: stored})
	in.used += e.size
	// A drop that has not left yet must not undo this.
	same := func(d stripe.ChunkID) bool { return d == e.chunk(column).ID() }
	in.drops = slices.DeleteFunc(in.drops, same)
	in.purges = slices.DeleteFunc(in.purges, same)
}

// dropCopies takes the copies that match out of the directory, and queues their
// removal from the instances. It reports whether there were any.
func (p *Pool) dropCopies(e *entry, match func(chunkCopy) bool) bool {
	before := len(e.copies)
	e.copies = slices.DeleteFunc(e.copies, func(c chunkCopy) bool {
		if !match(c) {
			return false
		}
		c.on.used -= e.size
		// An unfinished put may yet land, and may have lost the drops that it carried.
		c.on.needsAudit = c.on.needsAudit || !c.stored
		c.on.drops = append(c.on.drops, e.chunk(c.column).ID())
		return true
	})
	return len(e.copies) < before
}

// remove forgets a stripe altogether.
func (p *Pool) remove(e *entry) {
	p.dropCopies(e, func(chunkCopy) bool { return true })
	p.unlink(e)
	delete(p.stripes, e.stripe.ID)
}

package traffic

import (
	"context"
	"fmt"
	"time"

	"mayfly/lab/check/history"
)

const (
	kiB = 1 << 10
	miB = 1 << 20
)

// slowSizes has one for each slow reader. The larger is more than sockets and a gateway's
// 128 MiB of read-ahead hold, so its end is fetched long after it was overwritten.
func slowSizes() []int64 { return []int64{96 * miB, 160 * miB} }

// hotSizes are those of the objects that never change and are read all the time.
func hotSizes() []int64 { return []int64{200 * kiB, 300 * kiB, 700 * kiB, 3 * miB, 11 * miB} }

func hotKey(i int) string { return fmt.Sprint("hot/", i) }

func (c *client) between(low, high int64) int64 { return low + c.random.Int64N(high-low) }

// size is mostly just large enough to be striped, which keeps a million
// operations affordable.
func (c *client) size() int64 {
	switch draw := c.random.IntN(1000); {
	case draw < 50:
		return c.between(16, 4*kiB)
	case draw < 100:
		return c.between(4*kiB, 128*kiB)
	case draw < 965, c.config.Small:
		return c.between(128*kiB+1, 320*kiB)
	case draw < 993:
		return c.between(1*miB, 6*miB)
	}
	return c.between(10*miB+1, 22*miB)
}

// race takes one turn at keys that other clients use at the same time.
func (c *client) race(ctx context.Context, keys *keyspace) history.Op {
	g, last := keys.turn(c.random)
	if last && c.random.IntN(4) > 0 {
		return c.clear(ctx, g)
	}
	k := g.any(c.random)
	op := history.Op{Key: k.name}
	if k.guess() == 0 && c.random.IntN(4) == 0 {
		op.IfAbsent = c.random.IntN(2) == 0
		return k.note(c.put(ctx, op, c.size()))
	}
	switch draw := c.random.IntN(1000); {
	case draw < 500:
		return k.note(c.get(ctx, op, span{}, nil))
	case draw < 700:
		return k.note(c.get(ctx, op, c.spanOf(k.guess().Size()), nil))
	case draw < 720:
		return c.get(ctx, history.Op{Key: keys.cold(c.random).any(c.random).name}, span{}, nil)
	case draw < 780:
		return k.note(c.head(ctx, k.name))
	case draw < 810:
		return c.list(ctx, g)
	case draw < 890:
		return k.note(c.put(ctx, op, c.size()))
	case draw < 920:
		return k.note(c.put(ctx, c.withCondition(op, k), c.size()))
	case draw < 926:
		return k.note(c.upload(ctx, op, c.uploadSize()))
	case draw < 930:
		return k.note(c.upload(ctx, c.withCondition(op, k), c.uploadSize()))
	case draw < 975:
		return c.copyInto(ctx, g, k)
	case draw < 985:
		op.IfMatch = k.guess()
	}
	return k.note(c.delete(ctx, op))
}

func (c *client) uploadSize() int64 {
	if c.random.IntN(8) == 0 {
		return c.between(partSize+1, 12*miB)
	}
	return c.size()
}

func (c *client) withCondition(op history.Op, k *key) history.Op {
	op.IfMatch = k.guess()
	if op.IfMatch == 0 || c.random.IntN(5) == 0 {
		op.IfMatch = 0
		op.IfAbsent = true
	}
	return op
}

func (c *client) spanOf(size int64) span {
	offset, length := c.random.Int64N(size+1), 1+c.random.Int64N(size+1)
	return []span{{offset, length}, {offset, length}, {offset, 0}, {-length, 0}}[c.random.IntN(4)]
}

// copyInto copies a neighbour, and now and then deletes it at once, as a rename does.
func (c *client) copyInto(ctx context.Context, g *group, k *key) history.Op {
	source := g.any(c.random)
	content := source.guess()
	if source == k || content == 0 || !c.canCopy(k.name, content) {
		return k.note(c.head(ctx, k.name))
	}
	op := k.note(c.copy(ctx, source.name, k.name, content))
	if op.Outcome == history.Done && c.random.IntN(4) == 0 {
		return source.note(c.delete(ctx, history.Op{Key: source.name}))
	}
	return op
}

// clear empties a retired group. The others keep their objects for the audit.
func (c *client) clear(ctx context.Context, g *group) (last history.Op) {
	for i := range g.keys {
		last = c.delete(ctx, history.Op{Key: g.keys[i].name})
	}
	return last
}

// keepHot reads every hot object in turn.
func (c *client) keepHot(ctx context.Context) (last history.Op) {
	for i := range hotSizes() {
		last = c.get(ctx, history.Op{Key: hotKey(i), Hot: true}, span{}, nil)
		sleep(c.running, 100*time.Millisecond)
	}
	return last
}

// readSlowly starts on a large object, has it replaced or deleted, and takes
// long enough over the rest for garbage collection to have had its chance. It starts once the object has the given age.
func (c *client) readSlowly(ctx context.Context, rival *client, size int64, age time.Duration) history.Op {
	op := history.Op{Key: fmt.Sprint("slow/", c.id)}
	if put := c.put(ctx, op, size); put.Outcome != history.Done {
		sleep(c.running, 2*time.Second)
		return put
	}
	sleep(c.running, age)
	var until time.Time
	return c.get(ctx, op, span{}, func() {
		if until.IsZero() {
			until = time.Now().Add(c.config.Dawdle)
			if c.random.IntN(2) == 0 {
				rival.put(ctx, op, rival.size())
			} else {
				rival.delete(ctx, op)
			}
		}
		if time.Now().Before(until) {
			sleep(c.running, 250*time.Millisecond)
		}
	})
}

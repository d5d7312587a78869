package traffic

// This file has the loads that aim at a moment of some milliseconds, which racing clients meet only by luck.

import (
	"context"
	"fmt"
	"sync"
	"time"

	"mayfly/lab/check/history"
)

const (
	justStriped = 130 * kiB
	// tinySize is kept in the catalog, so its write is never staged.
	tinySize = 100

	outrunners = 16
)

// Chase adds a writer for each gateway, whose key is read there without a break until just after each answer. So
// whatever that gateway remembers of a key is fresh when a write overtakes it. Chase returns their end.
func (t *Traffic) Chase(ctx context.Context) (stop func()) {
	return t.swarm(ctx, len(t.gateways), func(c *client, i int) history.Op {
		writer := t.newClient(i + 1)
		op := history.Op{Key: fmt.Sprint("chased/", writer.id)}
		c.chase(ctx, writer, op, justStriped)
		defer sleep(ctx, 200*time.Millisecond)
		return c.get(ctx, op, span{}, nil)
	})
}

// chase asks for a key without a break, until the writer's PUT of it has been answered.
func (c *client) chase(ctx context.Context, writer *client, op history.Op, size int64) {
	writing, answered := context.WithCancel(ctx)
	go func() {
		defer answered()
		writer.put(ctx, op, size)
	}()
	for ; writing.Err() == nil; sleep(writing, 20*time.Millisecond) {
		c.head(ctx, op.Key)
	}
}

// Hush has clients start nothing for a while. It returns half way, when they have had time to end their turns.
func (t *Traffic) Hush(ctx context.Context) {
	const length = 2 * time.Second
	go t.Lull(ctx, length)
	sleep(ctx, length/2)
}

// ThinkAgain has a client of each gateway give up a write, and at once send another of that key, which is left to the audit.
func (t *Traffic) ThinkAgain(ctx context.Context) {
	const patience = 200 * time.Millisecond
	var writers sync.WaitGroup
	for i := range t.gateways {
		c := t.newClient(i)
		writers.Go(func() {
			op := history.Op{Key: fmt.Sprint("second-thoughts/", c.id), Try: 1}
			first, cancel := context.WithTimeoutCause(ctx, patience, errGaveUp)
			defer cancel()
			op.Instead = c.put(first, op, tinySize).Outcome != history.Done
			c.put(ctx, op, tinySize)
		})
	}
	writers.Wait()
}

// WriteOnce makes an object that nobody replaces, so that no later write can hide its loss from the audit.
func (t *Traffic) WriteOnce(ctx context.Context, inParts bool) {
	c := t.newClient(0)
	op := history.Op{Key: fmt.Sprint("once/", c.id)}
	if inParts {
		c.upload(ctx, op, justStriped)
	} else {
		c.put(ctx, op, justStriped)
	}
}

// OutrunExpiry sets the rule of the chores, and adds writers that replace each object that it selects by one that it
// must spare. Some of those are always on their way to the log when a scan begins. It returns their end.
func (t *Traffic) OutrunExpiry(ctx context.Context) (stop func()) {
	rule := lifecycle()
	t.newClient(0).writeSetting(ctx, rule, history.Op{Kind: history.Put, Key: rule.key, Version: history.Version{Write: t.contents.serial.Add(1)}})
	return t.swarm(ctx, outrunners, func(c *client, _ int) history.Op {
		key := fmt.Sprint(expiringPrefix, "outrun/", c.id)
		c.put(ctx, history.Op{Key: key, Expires: true}, expiringAbove+1)
		c.put(ctx, history.Op{Key: key}, tinySize)
		sleep(ctx, time.Duration(c.between(200, 400))*time.Millisecond) // for a wrong delete to take effect
		return c.get(ctx, history.Op{Key: key}, span{}, nil)
	})
}

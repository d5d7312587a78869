package traffic

import (
	"context"
	"fmt"
	"time"

	"mayfly/lab/check/history"
)

const (
	// leastRelaying agents are needed, since a home sends a block to its first two readers itself.
	leastRelaying = 3
	// relayedSize is two blocks, the second of which ends within a frame.
	relayedSize = 12*miB + 77
	// The readers begin together on each beat, since without a cache an agent keeps a block only while it is read.
	// They go by the clock, so that none waits for another whose agent is paused.
	relayBeat = 500 * time.Millisecond
	// relayedKeyLife keeps each key's history short enough to judge.
	relayedKeyLife = 20 * time.Second
)

// startRelayed starts the clients of Config.Relays: a reader on every agent, and a writer on a gateway.
func (t *Traffic) startRelayed(ctx context.Context) error {
	if t.agents < leastRelaying {
		return fmt.Errorf("--relays needs %d agents or more, as in --up=--agents=5", leastRelaying)
	}
	onNext := func(beat time.Duration) history.Op {
		sleep(t.running, beat-t.recorder.Now()%beat)
		return history.Op{Key: fmt.Sprint("relayed/", int(t.recorder.Now()/relayedKeyLife))}
	}
	writer := t.newClient(t.agents)
	t.repeat(func() history.Op { return writer.put(ctx, onNext(4*relayBeat), relayedSize) })
	for i := range t.agents {
		c := t.newClient(i)
		t.repeat(func() history.Op { return c.get(ctx, onNext(relayBeat), span{}, nil) })
	}
	return nil
}

package traffic

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mayfly/lab/check/history"
)

const (
	spilledKeys, spilledReaders = 5, 10
	// spilledSize is two stripes, whose last cells are padded.
	spilledSize = 12*miB + 77
	spillBeat   = time.Second
)

// startSpilled starts the clients of Config.Spills. Every other read is of a range that begins and ends within cells.
func (t *Traffic) startSpilled(ctx context.Context) error {
	if t.agents == 0 {
		return errors.New("--spills needs an agent, as in --up=--agents=2")
	}
	on := func(key int) history.Op { return history.Op{Key: fmt.Sprint("spilled/", key)} }
	writer, written := t.newClient(0), 0
	t.repeat(func() history.Op {
		written++
		sleep(t.running, 3*spillBeat/2) // writes cannot spill, and a gateway that they filled would rightly refuse some
		return writer.put(ctx, on(written%spilledKeys), spilledSize)
	})
	for i := range spilledReaders {
		key, c := i%spilledKeys, t.newClient(i%t.agents)
		t.repeat(func() history.Op {
			sleep(t.running, time.Duration(c.random.Int64N(int64(spillBeat))))
			var part span
			if c.random.IntN(2) == 0 {
				part = span{c.random.Int64N(spilledSize / 2), spilledSize / 2}
			}
			return c.get(ctx, on(key), part, nil)
		})
	}
	return nil
}

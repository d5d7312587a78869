package simulation

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	stored "mayfly/internal/metadata/commitlog/history"
)

// A gateway of the old epoch finishes a checkpoint and truncates the log just
// after a rebuilder has found that there is none. Random faults are too unlikely to do this.
func TestACheckpointOvertakesARebuild(t *testing.T) {
	for _, forged := range []bool{false, true} {
		h, err := inBubble(t, func() (*history, error) { return overtake(forged) })
		if err != nil {
			t.Fatalf("violation when a checkpoint overtakes a rebuild (forged=%v): %v\n%v", forged, err, h)
		}
	}
}

func overtake(forged bool) (*history, error) {
	h := newHistory(newWorld(1, settings{}))
	defer h.close()
	h.do(0, request{put, 0, 1})
	old, err := h.snapshot()
	if err != nil {
		return h, err
	}
	first := fmt.Sprintf("log/%020d", 1)
	truncate := sync.OnceFunc(func() {
		stored.WriteCheckpoint(h.ctx, h.bucket, old.Head.Position, old.Records)
		h.bucket.Delete(h.ctx, first, fmt.Sprintf("log/%020d", 2), fmt.Sprintf("log-copies/%020d", 1), fmt.Sprintf("log-copies/%020d", 2))
		if forged { // a paused appender wakes, and wins the freed number
			h.bucket.Create(h.ctx, first, (&catalog.Entry{Number: 1}).Seal())
		}
	})
	var looked atomic.Bool // The PUT's appender goes on reading the log after the answer, and must not truncate it early.
	h.bucket.SetHook(func(c backingtest.Call) backingtest.Fault {
		switch {
		case c.Op == "list" && c.Key == "checkpoints/":
			looked.Store(true)
		case c.Op == "get" && strings.HasPrefix(c.Key, "log") && looked.Load():
			truncate()
		}
		return backingtest.None
	})
	kv, epoch := h.emptyCatalog()
	h.startRebuilder("rebuilder", kv, epoch)
	time.Sleep(time.Second)
	return h, h.finish()
}

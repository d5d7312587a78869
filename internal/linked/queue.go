package linked

// This file deals with the other keys that wait while versitygw saves a large version (snapshot.go).
//
// The server has 256 queues, for the keys of all its buckets. A PUT or a Complete holds its key's while it saves the old
// file, and those behind it go on when their gateways have hung up. A later PUT queues behind them. A delete or a change of tags does
// not, and they would undo it. So those are refused while such a copy may have been running for as long as a lock lasts.
// See journal/bugs/linked-large-version-holds-up-other-keys.md.

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"mayfly/internal/object"
)

const (
	// coveredTime is well within keylock.Silence. Until a copy is that old, whatever waits behind it still has its own key locked.
	coveredTime = 20 * time.Second
	// drainTime is for the writes that have waited to land. It was not measured.
	drainTime = 3 * time.Second
)

var errQueued = Refusal{http.StatusServiceUnavailable, "SlowDown", "The linked bucket may be saving a large version of another key, and holding up a write of this one."}

// queued is a snapshot in the note of its queue, which is a JSON list. The times are by the bucket's clock.
type queued struct {
	ID    string    `json:"id"`
	Since time.Time `json:"since"`
	Until time.Time `json:"until"`
}

func queueNote(key string) string { return fmt.Sprint("queue\x00", sha256.Sum256([]byte(key))[0]) }

// queue leaves out the snapshots that must be over.
func (b *Bucket) queue(ctx context.Context, name string) (text string, running []queued, err error) {
	text, err = b.set.config.Note(ctx, name)
	_ = json.Unmarshal([]byte(text), &running) // it fails only if there is none
	return text, slices.DeleteFunc(running, func(q queued) bool { return !b.clock.now().Before(q.Until) }), err
}

// checkQueue comes under the key's lock.
func (c *change) checkQueue(ctx context.Context) error {
	if c.request.makesVersion() {
		return nil
	}
	_, running, err := c.queue(ctx, queueNote(c.request.Key))
	if slices.ContainsFunc(running, func(q queued) bool { return c.clock.now().Sub(q.Since) > coveredTime }) {
		return errQueued
	}
	return err
}

func (b *Bucket) enqueue(ctx context.Context, s snapshot) error {
	return b.editQueue(ctx, s.Queue, func(running []queued) []queued {
		return append(running, queued{ID: s.ID, Since: s.Since, Until: s.Until})
	})
}

func (b *Bucket) dequeue(ctx context.Context, s snapshot) error {
	return b.editQueue(ctx, s.Queue, func(running []queued) []queued {
		return slices.DeleteFunc(running, func(q queued) bool { return q.ID == s.ID })
	})
}

// editQueue does nothing for the snapshot of a delete, which has no queue.
func (b *Bucket) editQueue(ctx context.Context, name string, edit func([]queued) []queued) error {
	if name == "" {
		return nil
	}
	for {
		old, running, err := b.queue(ctx, name)
		if err != nil {
			return err
		}
		running = edit(running)
		var text []byte
		if len(running) > 0 {
			text, _ = json.Marshal(running) // strings and such dates always encode
		}
		err = b.set.config.ReplaceNote(ctx, name, old, string(text))
		if lostRace := errors.Is(err, object.ErrPreconditionFailed); !lostRace {
			return err
		}
	}
}

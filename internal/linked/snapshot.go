package linked

// This file deals with how versitygw keeps versions. After it has judged a change's condition it copies the key's
// old file, in silence, and then it makes the change, whatever the key holds by then. For a large file that outlasts the lock.
//
// So the catalog has a note of such a change until its outcome is known. While the note is there, the key's other changes
// are refused, until the key is seen to have changed in that way or any copy must be over. See journal/bugs/linked-large-version-outlasts-its-lock.md.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

// These are round numbers that were not measured.
const (
	// A disk copies slowRate bytes a second while it is in trouble, which may last for troubleTime, and otherwise usualRate.
	slowRate    = 2e6
	usualRate   = 50e6
	troubleTime = 10 * time.Minute
	// largeFile is what a disk in trouble copies in the 30 s for which a lock outlasts its last byte.
	largeFile = 30 * slowRate
	// unnoteTime must fit between changeTime and 30 s.
	unnoteTime = 2 * time.Second
)

var errSnapshot = Refusal{http.StatusServiceUnavailable, "SlowDown", "The linked bucket may still be saving this key's last version, for an earlier change."}

// snapshot is stored as JSON.
type snapshot struct {
	ID    string    `json:"id"`
	Held  marks     `json:"held"`  // by the key, before the change
	Since time.Time `json:"since"` // by the bucket's clock
	Until time.Time `json:"until"`
	Queue string    `json:"queue,omitempty"` // the name of its note (queue.go). A delete has none
}

// hasLanded does not take a direct writer's PUT for the end of a delete, nor the reverse. A PUT that follows a PUT waits for it.
func (s snapshot) hasLanded(held marks) bool {
	isDelete, isAbsent := s.Queue == "", held == marks{}
	return held != s.Held && held.Size != hidden && isDelete == isAbsent
}

func parseSnapshot(text string) (s snapshot) {
	_ = json.Unmarshal([]byte(text), &s) // noteSnapshot has written it
	return s
}

func (b *Bucket) snapshotNote(key string) string {
	return "snapshot\x00" + b.keyName(Request{Key: key})
}

// snapshotTime includes a minute for the change to get to the bucket.
func snapshotTime(size int64) time.Duration {
	seconds := min(size/slowRate, int64(troubleTime/time.Second)+size/usualRate)
	return time.Minute + time.Duration(seconds)*time.Second
}

// noteSnapshot comes under the lock, before the last byte of each try. pinned says that c.replacedSize can be trusted.
func (c *change) noteSnapshot(ctx context.Context, pinned bool) error {
	if !c.keepsFiles.Load() || !c.request.replaces() {
		return nil
	}
	if known := pinned || c.before != (marks{}); known && max(c.replacedSize, c.before.Size) < largeFile {
		return nil
	}
	held, err := c.look(ctx)
	size := max(held.Size, c.replacedSize)
	if err != nil || size < largeFile {
		return err
	}
	if versioned, err := c.mayBeVersioned(ctx, held); !versioned {
		return err
	}
	note := snapshot{ID: rand.Text(), Held: held, Since: c.clock.now(), Until: c.clock.now().Add(snapshotTime(size))}
	if c.request.makesVersion() {
		note.Queue = queueNote(c.request.Key)
	}
	if c.request.completes() {
		note.Until = note.Until.Add(joinStall)
	}
	text, _ := json.Marshal(note) // strings, numbers and such a date always encode
	c.notedSnapshot = string(text)
	if err := c.replaceSnapshot(ctx, "", c.notedSnapshot); err != nil {
		return err
	}
	return c.enqueue(ctx, note)
}

// mayBeVersioned has to ask about a file that is older than the bucket's versioning, since that has no id.
func (c *change) mayBeVersioned(ctx context.Context, held marks) (bool, error) {
	if held.VersionID != "" || held == (marks{}) { // the file is under a delete marker
		return true, nil
	}
	var versioning struct{ Status string }
	err := c.askXML(ctx, Request{Method: http.MethodGet, Query: url.Values{"versioning": {""}}}, &versioning)
	if status := statusOf(err); status != 0 {
		return status == http.StatusForbidden, nil
	}
	return versioning.Status != "", err
}

// forgetSnapshot is for a try that can do no more. If it fails, checkSnapshot removes the note.
func (c *change) forgetSnapshot(ctx context.Context) {
	if c.notedSnapshot == "" {
		return
	}
	ctx = context.WithoutCancel(ctx)
	if c.request.completes() { // no other change is answered after a lock's time
		c.awaitDrain(ctx, parseSnapshot(c.notedSnapshot))
	}
	ctx, cancel := context.WithTimeout(ctx, unnoteTime)
	defer cancel()
	_ = c.removeSnapshot(ctx, c.notedSnapshot)
	c.notedSnapshot = ""
}

// checkSnapshot comes under the lock, and fails while an earlier change of the key may be at work.
func (c *change) checkSnapshot(ctx context.Context) error {
	text, err := c.set.config.Note(ctx, c.snapshotNote(c.request.Key))
	if err != nil || text == "" {
		return err
	}
	noted := parseSnapshot(text)
	held, err := c.look(ctx)
	if err != nil {
		return err
	}
	if c.clock.now().Before(noted.Until) {
		if !noted.hasLanded(held) {
			return errSnapshot
		}
		c.awaitDrain(ctx, noted)
	}
	return c.removeSnapshot(ctx, text)
}

// awaitDrain comes when a snapshot has ended.
func (c *change) awaitDrain(ctx context.Context, s snapshot) {
	if s.Queue != "" && c.clock.now().Sub(s.Since) > coveredTime {
		sleep.For(ctx, drainTime)
	}
}

func (c *change) removeSnapshot(ctx context.Context, text string) error {
	if err := c.dequeue(ctx, parseSnapshot(text)); err != nil {
		return err
	}
	return c.replaceSnapshot(ctx, text, "")
}

func (c *change) replaceSnapshot(ctx context.Context, old, text string) error {
	err := c.set.config.ReplaceNote(ctx, c.snapshotNote(c.request.Key), old, text)
	if errors.Is(err, object.ErrPreconditionFailed) {
		return errSnapshot
	}
	return err
}

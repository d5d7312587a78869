// Package rightsfile follows an operator's file of rights, which is a JSON list of entries.
//
// Whatever state the file is in, a right that is taken out of it ends, and only a sound file grants one:
//   - a sound file is in force from its first reading;
//   - a broken one leaves of the last sound one only what it still says beyond doubt (broken.go);
//   - one that is missing, unreadable or hanging leaves nothing after five minutes.
package rightsfile

import (
	"bytes"
	"context"
	"os"
	"sync/atomic"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/base/strictjson"
)

const (
	// checkInterval is how often the file is read. Reading it, and not asking to be told of
	// changes, also works for a file on a network disk or behind a link that is swapped.
	checkInterval = 2 * time.Second
	// settleTime is how long a file may be broken before it revokes. One that is being written looks broken too.
	settleTime = 3 * time.Second
	// unreadLimit is how long rights last while the file cannot be read at all. It leaves an
	// operator time to answer the alert, and bounds the life of a right that was removed meanwhile.
	unreadLimit = 5 * time.Minute
)

// Entry is one member of a file's list.
type Entry[E any] interface {
	// ID returns the field that tells the entry from all others: its name in the file, and its value.
	ID() (field, value string)
	// Within returns the entry with only those rights that a later version of it gives too, and whether there are any.
	Within(later E) (E, bool)
}

// Rights is how a Follower puts a file into force.
type Rights[E any] struct {
	// Replace takes the entries of a new version. If it fails it must change nothing, and the version counts as broken.
	Replace func(context.Context, []E) error
	// Restrict takes what is left of the entries that were last accepted. It must not wait for anything.
	Restrict func([]E)
	// Suspend ends all rights, since nobody knows what the file says.
	Suspend func()
}

// Follower keeps rights in step with a file. Only Err may be called concurrently.
type Follower[E Entry[E]] struct {
	rights Rights[E]
	reads  Reads
	err    atomic.Pointer[error]

	sound       []E       // the entries that were last accepted
	inForce     *version  // nil at the start, and while the rights are suspended
	brokenSince time.Time // since when the file has been broken in another way than inForce, or zero
	lastRead    time.Time
}

type version struct {
	text  []byte
	sound bool
}

// NewFollower returns one for a file whose entries have just been read, and are in force.
func NewFollower[E Entry[E]](entries []E, rights Rights[E]) *Follower[E] {
	f := &Follower[E]{rights: rights, sound: entries, lastRead: time.Now()}
	f.err.Store(new(error))
	return f
}

// Watch follows the file until ctx ends, and calls then after each reading.
func (f *Follower[E]) Watch(ctx context.Context, path string, then func()) {
	for more := true; more; more = sleep.For(ctx, checkInterval) {
		text, err := InTime(&f.reads, func() ([]byte, error) { return os.ReadFile(path) })
		f.Update(ctx, text, err, time.Now())
		then()
	}
}

// Update takes in one reading of the file.
func (f *Follower[E]) Update(ctx context.Context, text []byte, readErr error, now time.Time) {
	fault := readErr
	if readErr == nil {
		f.lastRead = now
		fault = f.take(ctx, text, now)
	} else if now.Sub(f.lastRead) >= unreadLimit {
		f.rights.Suspend()
		f.inForce = nil
	}
	f.err.Store(&fault)
}

// take returns what is wrong with a text. A broken one is tried at each reading, since its fault may lie outside it.
func (f *Follower[E]) take(ctx context.Context, text []byte, now time.Time) error {
	known := f.inForce != nil && bytes.Equal(text, f.inForce.text)
	var fault error
	if !known || !f.inForce.sound {
		fault = f.replace(ctx, text)
	}
	switch {
	case fault == nil, known:
		f.brokenSince = time.Time{}
	case f.brokenSince.IsZero():
		f.brokenSince = now
	case now.Sub(f.brokenSince) >= settleTime:
		f.rights.Restrict(stillGranted(f.sound, text))
		f.inForce = &version{text: text}
		f.brokenSince = time.Time{}
	}
	return fault
}

func (f *Follower[E]) replace(ctx context.Context, text []byte) error {
	var entries []E
	if err := strictjson.Unmarshal(text, &entries); err != nil {
		return err
	}
	if err := f.rights.Replace(ctx, entries); err != nil {
		return strictjson.WithLine(text, err)
	}
	f.sound = entries
	f.inForce = &version{text: text, sound: true}
	return nil
}

// Err says why the file could not be used when it was last read, or is nil.
func (f *Follower[E]) Err() error { return *f.err.Load() }

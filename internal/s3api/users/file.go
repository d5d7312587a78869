package users

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/base/strictjson"
	"mayfly/internal/stripe"
)

// checkInterval is how often the users file is read. Reading it, and not asking to be told of
// changes, also works for a file on a network disk or behind a link that is swapped.
const checkInterval = 2 * time.Second

const (
	readTimeout  = 5 * time.Second
	maxHungReads = 1000
	// settleTime is how long a file may be broken before it revokes. One that is being written looks broken too.
	settleTime = 3 * time.Second
	// unreadLimit is how long keys are accepted while the file cannot be read at all. It leaves
	// an operator time to answer the alert, and bounds the life of a key that was removed meanwhile.
	unreadLimit = 5 * time.Minute
)

var (
	errNoUsers   = errors.New("no users: there is no default access key")
	errReadHangs = errors.New("reading it hangs")
)

// Load reads the users that a gateway starts with.
func Load(path string) ([]User, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the users file: %w", err)
	}
	users, _, err := parseUsers(text)
	if err == nil && len(users) == 0 {
		err = errNoUsers
	}
	if err != nil {
		return nil, fmt.Errorf("users file %s: %w", path, err)
	}
	return users, nil
}

// parseUsers reads a JSON list of users.
func parseUsers(text []byte) (users []User, _ *Keyring, _ error) {
	if err := strictjson.Unmarshal(text, &users); err != nil {
		return nil, nil, err
	}
	keys, err := newKeyring(users)
	return users, keys, err
}

// File holds the keys that are in force, as the users file changes.
type File struct {
	logger  *slog.Logger
	keyring atomic.Pointer[Keyring]
	err     atomic.Pointer[error]

	// Only Update touches these.
	valid       []User    // of the last version without a fault
	inForce     []byte    // the text of that version, or nil if the keyring has been narrowed since
	faultySince time.Time // zero while the file is valid
	lastRead    time.Time
}

// NewFile returns a File that starts with the given users.
func NewFile(users []User, logger *slog.Logger) (*File, error) {
	if len(users) == 0 {
		return nil, errNoUsers
	}
	keys, err := newKeyring(users)
	if err != nil {
		return nil, err
	}
	f := &File{logger: logger, valid: users, lastRead: time.Now()}
	f.keyring.Store(keys)
	f.err.Store(new(error))
	return f, nil
}

// Keyring returns the keys that are in force now.
func (f *File) Keyring() *Keyring { return f.keyring.Load() }

// Watch follows the users file until ctx ends. An empty list revokes all keys.
func (f *File) Watch(ctx context.Context, path string) error {
	reads := make(chan struct{}, maxHungReads)
	for {
		text, err := readInTime(path, reads)
		f.Update(text, err, time.Now())
		if !sleep.For(ctx, checkInterval) {
			return nil
		}
	}
}

// Update takes in one reading of the file. Calls must not overlap.
func (f *File) Update(text []byte, readErr error, now time.Time) {
	fault := readErr
	if readErr == nil {
		f.lastRead = now
		fault = f.replace(text)
	}
	f.err.Store(&fault)
	switch {
	case fault == nil:
		f.faultySince = time.Time{}
	case f.faultySince.IsZero():
		f.faultySince = now
	case readErr == nil && now.Sub(f.faultySince) >= settleTime:
		keys, _ := newKeyring(stillListed(f.valid, text)) // a subset of a valid list is valid
		f.keyring.Store(keys)
		f.inForce = nil
	case now.Sub(f.lastRead) >= unreadLimit:
		f.keyring.Store(&Keyring{unknown: true})
		f.inForce = nil
	}
}

func (f *File) replace(text []byte) error {
	if f.inForce != nil && bytes.Equal(text, f.inForce) {
		return nil
	}
	users, keys, err := parseUsers(text)
	if err != nil {
		return err
	}
	f.keyring.Store(keys)
	f.valid = users
	f.inForce = text
	f.logger.Info("read the users file", "keys", len(users))
	return nil
}

// readInTime gives up on a read that hangs, as one does on a dead network disk. Such a read cannot
// be ended, and keeps a thread and its place in reads.
func readInTime(path string, reads chan struct{}) ([]byte, error) {
	select {
	case reads <- struct{}{}:
	default:
		return nil, errReadHangs
	}
	var text []byte
	done := make(chan error, 1)
	go func() {
		var err error
		text, err = os.ReadFile(path)
		<-reads
		done <- err
	}()
	select {
	case err := <-done:
		return text, err
	case <-time.After(readTimeout):
		return nil, errReadHangs
	}
}

// Err says why the users file could not be used when it was last read, or is nil.
func (f *File) Err() error { return *f.err.Load() }

// HasAccount reports whether the users file has an account of that name.
func (f *File) HasAccount(name string) bool { return f.Keyring().HasAccount(name) }

// Weight returns the weight of an account in the users file, or 0 if the file has no such account.
func (f *File) Weight(t stripe.Tenant) float64 {
	keys := f.Keyring()
	return keys.Weight(keys.tenants[t])
}

package users

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"mayfly/internal/base/rightsfile"
	"mayfly/internal/base/strictjson"
	"mayfly/internal/stripe"
)

var errNoUsers = errors.New("no users: there is no default access key")

// Load reads the users that a gateway starts with.
func Load(path string) ([]User, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the users file: %w", err)
	}
	var users []User
	err = strictjson.Unmarshal(text, &users)
	if err == nil {
		_, err = firstKeyring(users)
	}
	if err != nil {
		return nil, fmt.Errorf("users file %s: %w", path, strictjson.WithLine(text, err))
	}
	return users, nil
}

// firstKeyring is newKeyring for a gateway that starts, which needs a key.
func firstKeyring(users []User) (*Keyring, error) {
	if len(users) == 0 {
		return nil, errNoUsers
	}
	return newKeyring(users)
}

// File holds the keys that are in force, as the users file changes.
type File struct {
	Revocations *Revocations

	logger   *slog.Logger
	keyring  atomic.Pointer[Keyring]
	follower *rightsfile.Follower[User]
}

// NewFile returns a File that starts with the given users. The secret is the one that seals expiring keys.
func NewFile(users []User, secret string, logger *slog.Logger) (*File, error) {
	keys, err := firstKeyring(users)
	if err != nil {
		return nil, err
	}
	f := &File{Revocations: newRevocations(secret), logger: logger}
	f.Revocations.follow(keys, time.Now())
	f.keyring.Store(keys)
	f.follower = rightsfile.NewFollower(users, rightsfile.Rights[User]{Replace: f.replace, Restrict: f.restrict, Suspend: f.suspend})
	return f, nil
}

// Keyring returns the keys that are in force now.
func (f *File) Keyring() *Keyring { return f.keyring.Load() }

// Watch follows the users file until ctx ends. An empty list revokes all keys.
func (f *File) Watch(ctx context.Context, path string) error {
	f.follower.Watch(ctx, path, func() {})
	return nil
}

// Update takes in one reading of the file. Calls must not overlap.
func (f *File) Update(text []byte, readErr error, now time.Time) {
	f.follower.Update(context.Background(), text, readErr, now)
}

func (f *File) replace(_ context.Context, users []User) error {
	keys, err := newKeyring(users)
	if err != nil {
		return err
	}
	f.Revocations.follow(keys, time.Now())
	f.keyring.Store(keys)
	f.logger.Info("read the users file", "keys", len(users))
	return nil
}

func (f *File) restrict(users []User) {
	keys, _ := newKeyring(users) // a part of a valid list is valid
	f.keyring.Store(keys)
}

func (f *File) suspend() { f.keyring.Store(&Keyring{unknown: true}) }

// Err says why the users file could not be used when it was last read, or is nil.
func (f *File) Err() error { return f.follower.Err() }

// HasAccount reports whether the users file has an account of that name.
func (f *File) HasAccount(name string) bool { return f.Keyring().HasAccount(name) }

// Weight returns the weight of an account in the users file, or 0 if the file has no such account.
func (f *File) Weight(t stripe.Tenant) float64 {
	keys := f.Keyring()
	return keys.Weight(keys.tenants[t])
}

package s3api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"mayfly/internal/base/sleep"
	"mayfly/internal/base/strictjson"
	"mayfly/internal/stripe"
)

// usersCheck is how often the users file is read. Reading it, and not asking to be told of
// changes, also works for a file on a network disk or behind a link that is swapped.
const usersCheck = 2 * time.Second

const (
	usersReadLimit = 5 * time.Second
	maxHungReads   = 1000
	// usersSettle is how long a file may be broken before it revokes. One that is being written looks broken too.
	usersSettle = 3 * time.Second
	// usersUnreadLimit is how long keys are accepted while the file cannot be read at all. It leaves
	// an operator time to answer the alert, and bounds the life of a key that was removed meanwhile.
	usersUnreadLimit = 5 * time.Minute
)

var (
	errNoUsers   = errors.New("no users: there is no default access key")
	errReadHangs = errors.New("reading it hangs")
)

// User is one access key.
type User struct {
	// Name is the account. Keys with the same name own the same buckets.
	Name      string `json:"name"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	// Buckets, if given, are the only buckets that the key reaches. It reaches
	// them whoever owns them.
	Buckets []string `json:"buckets,omitempty"`
	// ReadOnly gains a key that can do no harm to data. It is off because most keys are for pipelines, which write. Turn it on for a key that only
	// reads. Nothing was measured. See journal/fifth-review.md.
	ReadOnly bool `json:"read_only,omitempty"`
	// Roles, if given, are the only ones for which expiring keys are issued from this key.
	// With an empty list, none are.
	Roles []Role `json:"roles,omitempty"`
	// Weight is the account's share of whatever is scarce, relative to the other accounts that want it. It is 1 if no key of the account gives one.
	Weight *float64 `json:"weight,omitempty"`
}

// Role is a named part of a key's rights, for which expiring keys can be issued.
type Role struct {
	// Name ends the role's ARN, and is unique in the users file.
	Name string `json:"name"`
	// Policy is an IAM policy. Without one, the role has all the rights of its key.
	Policy jsontext.Value `json:"policy,omitempty"`
	// MaxSeconds, if given, shortens any key that is asked for with a longer life.
	MaxSeconds int64 `json:"max_seconds,omitempty"`
	// With these three, an OpenID Connect token is enough to assume the role. Subject may have wildcards.
	Issuer   string `json:"issuer,omitempty"`
	Audience string `json:"audience,omitempty"`
	Subject  string `json:"subject,omitempty"`
}

// LoadUsers reads the users that a gateway starts with.
func LoadUsers(path string) ([]User, error) {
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
func parseUsers(text []byte) (users []User, _ *keyring, _ error) {
	if err := strictjson.Unmarshal(text, &users); err != nil {
		return nil, nil, err
	}
	keys, err := newKeyring(users)
	return users, keys, err
}

// usersFile is what following the file has shown so far. Only WatchUsers touches it.
type usersFile struct {
	sound       []User    // of the last version without a fault
	inForce     []byte    // the text of that version, or nil if the keyring has been narrowed since
	faultySince time.Time // zero while the file is sound
	lastRead    time.Time
}

// WatchUsers follows the users file until ctx ends. An empty list revokes all keys.
func (s *Server) WatchUsers(ctx context.Context, path string) error {
	reads := make(chan struct{}, maxHungReads)
	for {
		text, err := readInTime(path, reads)
		s.followUsers(text, err, time.Now())
		if !sleep.For(ctx, usersCheck) {
			return nil
		}
	}
}

// followUsers takes in one reading of the file.
func (s *Server) followUsers(text []byte, readErr error, now time.Time) {
	f := &s.usersFile
	fault := readErr
	if readErr == nil {
		f.lastRead = now
		fault = s.replaceUsers(text)
	}
	s.usersError.Store(&fault)
	switch {
	case fault == nil:
		f.faultySince = time.Time{}
	case f.faultySince.IsZero():
		f.faultySince = now
	case readErr == nil && now.Sub(f.faultySince) >= usersSettle:
		keys, _ := newKeyring(stillListed(f.sound, text)) // a subset of a valid list is valid
		s.keyring.Store(keys)
		f.inForce = nil
	case now.Sub(f.lastRead) >= usersUnreadLimit:
		s.keyring.Store(&keyring{unknown: true})
		f.inForce = nil
	}
}

func (s *Server) replaceUsers(text []byte) error {
	if s.usersFile.inForce != nil && bytes.Equal(text, s.usersFile.inForce) {
		return nil
	}
	users, keys, err := parseUsers(text)
	if err != nil {
		return err
	}
	s.keyring.Store(keys)
	s.usersFile.sound = users
	s.usersFile.inForce = text
	s.config.Logger.Info("read the users file", "keys", len(users))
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
	case <-time.After(usersReadLimit):
		return nil, errReadHangs
	}
}

// UsersError says why the users file could not be used when it was last read, or is nil.
func (s *Server) UsersError() error { return *s.usersError.Load() }

// UsersUnknown reports whether the users file has been unreadable for so long that no key is accepted.
func (s *Server) UsersUnknown() bool { return s.keyring.Load().unknown }

// HasUser reports whether the users file has an account of that name.
func (s *Server) HasUser(name string) bool {
	_, found := s.keyring.Load().weights[name]
	return found
}

// Weight returns the weight of an account in the users file, or 0 if the file has no such account.
func (s *Server) Weight(t stripe.Tenant) float64 {
	keys := s.keyring.Load()
	return keys.weights[keys.tenants[t]]
}

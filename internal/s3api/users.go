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
)

// usersCheck is how often the users file is read. Reading it, and not asking to be told of
// changes, also works for a file on a network disk or behind a link that is swapped.
// It is a round number that was not measured.
const usersCheck = 2 * time.Second

// These are round numbers that were not measured.
const (
	usersReadLimit = 5 * time.Second
	maxHungReads   = 1000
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

// WatchUsers follows the users file until ctx ends. While the file is missing or broken, as it is
// when half written, the users stay as they were. An empty list revokes them all.
func (s *Server) WatchUsers(ctx context.Context, path string) error {
	var loaded []byte
	reads := make(chan struct{}, maxHungReads)
	for {
		text, err := readInTime(path, reads)
		if err == nil && (loaded == nil || !bytes.Equal(text, loaded)) {
			err = s.replaceUsers(text)
		}
		if err == nil {
			loaded = text
		}
		s.usersError.Store(&err)
		if !sleep.For(ctx, usersCheck) {
			return nil
		}
	}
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

func (s *Server) replaceUsers(text []byte) error {
	users, keys, err := parseUsers(text)
	if err != nil {
		return err
	}
	s.keyring.Store(keys)
	s.config.Logger.Info("read the users file", "keys", len(users))
	return nil
}

package s3api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mayfly/internal/base/sleep"
)

// usersCheck is how often the users file is read. Reading it, and not asking to be told of
// changes, also works for a file on a network disk or behind a link that is swapped.
// It is a round number that was not measured.
const usersCheck = 2 * time.Second

var errNoUsers = errors.New("no users: there is no default access key")

// User is one access key.
type User struct {
	// Name is the account. Keys with the same name own the same buckets.
	Name      string `json:"name"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	// Buckets, if given, are the only buckets that the key reaches. It reaches
	// them whoever owns them.
	Buckets  []string `json:"buckets,omitempty"`
	ReadOnly bool     `json:"read_only,omitempty"`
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

// parseUsers reads a JSON list of users. A field that it does not know, or that is given
// twice, is an error, since a limit would otherwise be dropped in silence.
func parseUsers(text []byte) (users []User, _ *keyring, _ error) {
	if err := json.Unmarshal(text, &users, json.RejectUnknownMembers(true)); err != nil {
		return nil, nil, err
	}
	if users == nil {
		return nil, nil, errors.New("it must hold a list")
	}
	keys, err := newKeyring(users)
	return users, keys, err
}

// WatchUsers follows the users file until ctx ends. While the file is missing or broken, as it is
// when half written, the users stay as they were. An empty list revokes them all.
func (s *Server) WatchUsers(ctx context.Context, path string) error {
	var loaded []byte
	for {
		text, err := os.ReadFile(path)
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

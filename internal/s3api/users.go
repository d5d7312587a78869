package s3api

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
)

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
}

// fingerprint names an access key together with its secret, so it changes when either does.
type fingerprint = [sha256.Size]byte

func (u User) fingerprint() fingerprint {
	return sha256.Sum256([]byte(u.AccessKey + ":" + u.SecretKey))
}

// LoadUsers reads a JSON list of users. A field that it does not know is an
// error, since a misspelt limit would otherwise be no limit.
func LoadUsers(path string) ([]User, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the users file: %w", err)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	var users []User
	err = decoder.Decode(&users)
	if err == nil {
		err = checkUsers(users)
	}
	if err != nil {
		return nil, fmt.Errorf("users file %s: %w", path, err)
	}
	return users, nil
}

func checkUsers(users []User) error {
	if len(users) == 0 {
		return errors.New("no users: there is no default access key")
	}
	taken := map[string]bool{}
	for i, u := range users {
		switch {
		case u.Name == "" || u.AccessKey == "" || u.SecretKey == "":
			return fmt.Errorf("user %d needs a name, an access_key and a secret_key", i+1)
		case strings.ContainsAny(u.AccessKey, "/:,= "):
			return fmt.Errorf("user %q: an access key cannot hold a space or any of / : , =", u.Name)
		case taken[u.AccessKey]:
			return fmt.Errorf("user %q: the access key is already taken", u.Name)
		case u.Buckets != nil && len(u.Buckets) == 0:
			return fmt.Errorf("user %q: an empty list of buckets would reach nothing; leave it out for no limit", u.Name)
		}
		taken[u.AccessKey] = true
	}
	return nil
}

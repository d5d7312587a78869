package backing_test

import (
	"errors"
	"io"
	"net/http"
	"path"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing"
	"mayfly/internal/object"
)

func TestARequiredEncryptionIsAskedForAndMustBeConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		required := object.Encryption{Algorithm: "aws:kms", KeyID: "one"}
		for _, applied := range []object.Encryption{required, {Algorithm: "aws:kms", KeyID: "two"}, {Algorithm: "AES256"}, {}} {
			var asked object.Encryption
			bucket := backing.WithRetry(backing.WithHedging(serve(t, func(w http.ResponseWriter, r *http.Request) {
				io.Copy(io.Discard, r.Body)
				asked = object.Encryption{Algorithm: r.Header.Get(object.EncryptionHeader), KeyID: r.Header.Get(object.EncryptionKeyHeader)}
				w.Header().Set(object.EncryptionHeader, applied.Algorithm)
				w.Header().Set(object.EncryptionKeyHeader, applied.KeyID)
			})))
			if got, err := backing.DefaultEncryption(t.Context(), bucket); got != applied || err != nil || asked != (object.Encryption{}) {
				t.Errorf("the default is %v, but %v was found by asking for %v: %v", applied, got, asked, err)
			}
			err := bucket.Put(t.Context(), "key", required, []byte("bytes"))
			if asked != required || (err == nil) != (applied == required) || err != nil && !errors.Is(err, backing.ErrNotEncrypted) {
				t.Errorf("a write asked for %v and got %v: %v", asked, applied, err)
			}
		}
	})
}

func TestAnObjectThatLacksARequiredEncryptionCountsAsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if path.Base(r.URL.Path) == "encrypted" {
				w.Header().Set(object.EncryptionHeader, "AES256")
			}
		})
		for key, want := range map[string]error{"encrypted": nil, "plain": backing.ErrNotFound} {
			_, err := bucket.Head(t.Context(), key, object.Encryption{Algorithm: "AES256"})
			if !errors.Is(err, want) {
				t.Errorf("%s: %v", key, err)
			}
		}
	})
}

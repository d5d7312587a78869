package backing_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"testing"
	"testing/synctest"

	"mayfly/internal/backing"
	"mayfly/internal/object"
)

func TestOnlyARefusalOfTheKeyIsTakenForOne(t *testing.T) {
	for _, c := range []struct {
		status        int
		code, message string
		refused       bool
	}{
		{400, "KMS.DisabledException", "", true},
		{400, "KMS.KMSInvalidStateException", "It is pending deletion.", true},
		{403, "AccessDenied", "The user is not authorized to perform: kms:Decrypt", true},
		{403, "AccessDenied", "Access Denied", false},
		{400, "KMS.ThrottlingException", "", false},
		{500, "InternalError", "", false},
	} {
		for _, keys := range [][]string{nil, {"sound", "other"}} {
			synctest.Test(t, func(t *testing.T) {
				bucket := serve(t, func(w http.ResponseWriter, r *http.Request) {
					io.Copy(io.Discard, r.Body)
					if r.Method == http.MethodGet && path.Base(r.URL.Path) != "sound" {
						w.WriteHeader(c.status)
						fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s</Message></Error>", c.code, c.message)
					}
				})
				err := backing.TryRead(t.Context(), backing.WithRetry(bucket), keys...)
				if err == nil || errors.Is(err, object.ErrKeyRefused) != c.refused || backing.SawKMS(bucket) != c.refused {
					t.Errorf("%+v, for %v: %v", c, keys, err)
				}
			})
		}
	}
}

func TestABucketsDefaultShowsThatKMSIsInUse(t *testing.T) {
	for algorithm, want := range map[string]bool{"": false, "AES256": false, "aws:kms": true, "aws:kms:dsse": true} {
		synctest.Test(t, func(t *testing.T) {
			bucket := serve(t, func(w http.ResponseWriter, r *http.Request) {
				io.Copy(io.Discard, r.Body)
				w.Header().Set(object.EncryptionHeader, algorithm)
			})
			if err := bucket.Put(t.Context(), "key", backing.AnyEncryption, []byte("bytes")); err != nil || backing.SawKMS(bucket) != want {
				t.Errorf("%q counts as KMS: %v, %v", algorithm, !want, err)
			}
		})
	}
}

func TestARefusedKeyOfTheStoresRecordIsNotTakenForAnObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bare := serve(t, func(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) })
		bucket := backing.WithGuard(bare, func(context.Context, int, backing.Bucket) error { return object.ErrKeyRefused })
		if err := backing.TryRead(t.Context(), bucket); err == nil || errors.Is(err, object.ErrKeyRefused) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAReadTellsItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := serve(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(object.EncryptionKeyHeader, "old") })
		if key, err := backing.KMSKeyOf(t.Context(), backing.WithRetry(bucket), "segment"); key != "old" || err != nil {
			t.Errorf("got %q, %v", key, err)
		}
	})
}

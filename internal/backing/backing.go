// Package backing is the durable bucket behind the store.
//
// A write that returns nil is durable and whole. One that returns ErrExists or
// ErrThrottled did not happen. After any other error its fate is unknown: it
// may have landed, and may still land later. Nothing here sends a request
// twice unless the bucket is wrapped by WithRetry, WithRejectionsRepeated or WithHedging.
package backing

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"mayfly/internal/object"
)

var (
	// ErrNotFound means that the key does not exist.
	ErrNotFound = errors.New("no such key in the backing bucket")
	// ErrExists means that Create found its key taken, and wrote nothing.
	ErrExists = errors.New("key already exists in the backing bucket")
	// ErrThrottled means that the bucket turned the request away unperformed.
	ErrThrottled = errors.New("backing bucket asks to slow down")
	// ErrRejected means that the bucket objects to the request itself
	// (credentials, a missing bucket, a bad range), so repeating it seldom helps.
	ErrRejected = errors.New("backing bucket rejected the request")
	// ErrPlugged means that a rebuild has cancelled a segment's write, by creating an empty object (a plug) under its
	// key. It wraps ErrRejected. See metadata/recovery/rebuild/intents.go.
	ErrPlugged = fmt.Errorf("%w: the segment's write has been cancelled", ErrRejected)
	// ErrPastEnd is the ErrRejected of a range that begins beyond its object's last byte.
	ErrPastEnd = fmt.Errorf("%w: the object ends before the range", ErrRejected)
	// ErrStalled means that a request was abandoned for making no progress.
	ErrStalled = errors.New("backing bucket stopped answering")
	// ErrUnreachable is the ErrStalled of a write when the bucket has answered
	// nothing else either, so that it is not worth repeating.
	ErrUnreachable = fmt.Errorf("%w altogether", ErrStalled)
)

// MayBeDamage reports whether a read may have failed because its object is damaged, rather than because the whole
// bucket is in trouble.
func MayBeDamage(ctx context.Context, err error) bool {
	return ctx.Err() == nil && !errors.Is(err, ErrThrottled) && !errors.Is(err, ErrUnreachable)
}

// MaxKeys is the most keys that one request lists or deletes.
const MaxKeys = 1000

// Bucket is the part of S3 that the store relies on.
type Bucket interface {
	// Put stores the concatenation of body. The buffers are not copied, and
	// are not touched after Put returns. It never replaces a segment, and
	// fails with ErrPlugged if the one that it finds has another size.
	// It fails with ErrNotEncrypted unless the bucket applies the required encryption.
	Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error
	// Create is Put, except that it fails with ErrExists if the key exists.
	Create(ctx context.Context, key string, body ...[]byte) error
	// Get returns a whole object.
	Get(ctx context.Context, key string) ([]byte, error)
	// GetRange streams length > 0 bytes from offset, or fewer if the object
	// ends first. A broken stream gives an error, never a clean EOF.
	GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error)
	// Head returns an object's size. Its answer has no body, so it does not queue behind uploads at a slow bucket.
	// An object that lacks the required encryption counts as missing.
	Head(ctx context.Context, key string, required object.Encryption) (size int64, _ error)
	// List returns, in byte order, a page of the keys under prefix that are
	// greater than after. A page may end after any key, so callers use the functions of listing.go.
	List(ctx context.Context, prefix, after string) (Page, error)
	// Delete removes any number of keys. A missing key is not an error.
	Delete(ctx context.Context, keys ...string) error
	// Presign returns a URL that lets its holder GET any range of one key.
	Presign(ctx context.Context, key string, ttl time.Duration) (string, error)
}

// Entry describes one stored object.
type Entry struct {
	Key      string
	Size     int64
	Modified time.Time
	// ETag changes with the bytes. Equal bytes need not have the same, and a server may list none.
	ETag string
	// Misplaced means that it is on another of several servers than the one that is asked for it.
	Misplaced bool
}

// Page is one piece of a listing. If More is set, it has a key: list again after its last.
type Page struct {
	Entries []Entry
	More    bool
}

// FateUnknown reports whether a write that returned err may have taken effect.
func FateUnknown(err error) bool {
	return err != nil && !errors.Is(err, ErrExists) && !errors.Is(err, ErrThrottled) && !errors.Is(err, ErrRejected)
}

func totalSize(body [][]byte) (size int64) {
	for _, part := range body {
		size += int64(len(part))
	}
	return size
}

// Package backingtest has an in-memory bucket that fails on demand, and the
// conformance suite that every backing.Bucket must pass.
package backingtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/object"
)

// ErrInjected is what a failed call, or one whose reply is lost, returns.
var ErrInjected = errors.New("injected bucket fault")

// Call is one request, as a hook sees it.
type Call struct {
	N   int    // counts from 1 since the hook was set
	Op  string // "put", "create", "get", "head", "list" or "delete"
	Key string // the key, a listing's prefix, or a deletion's first key
}

// Fault is a hook's verdict on a call.
type Fault int

// The faults that a hook can inject.
const (
	None      Fault = iota
	Fail            // nothing happens; ErrInjected
	LoseReply       // the call takes effect; ErrInjected
	Throttle        // nothing happens; backing.ErrThrottled
	Hang            // nothing happens until the context ends
	RefuseKey       // nothing happens; object.ErrKeyRefused
)

// Fake is a backing.Bucket in memory.
type Fake struct {
	mu      sync.Mutex
	objects map[string]stored
	hook    func(Call) Fault
	calls   int
	url     string
	page    int
}

type stored struct {
	data     []byte
	modified time.Time
	etag     string
}

func newStored(body [][]byte) stored {
	data := slices.Concat(body...)
	return stored{data, time.Now(), fmt.Sprint(crc32.ChecksumIEEE(data))}
}

// New returns an empty bucket.
func New() *Fake { return &Fake{objects: map[string]stored{}, page: backing.MaxKeys} }

// SetHook has hook judge every later call; nil removes it. The hook runs
// without locks held, so it may block, and must be safe for concurrent use.
func (f *Fake) SetHook(hook func(Call) Fault) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hook = hook
	f.calls = 0
}

// ShortenPages ends each page of a listing after so many keys, as S3 may.
func (f *Fake) ShortenPages(keys int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.page = keys
}

// Nth returns a hook that injects fault into the nth call only.
func Nth(n int, fault Fault) func(Call) Fault {
	return func(c Call) Fault {
		if c.N == n {
			return fault
		}
		return None
	}
}

// Calls counts the calls since the hook was last set.
func (f *Fake) Calls() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.calls
}

// Keys returns every key, in order, unseen by the hook.
func (f *Fake) Keys() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Sorted(maps.Keys(f.objects))
}

// Snapshot returns a function that puts the bucket back to its present state.
func (f *Fake) Snapshot() (putBack func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	objects := maps.Clone(f.objects)
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.objects = maps.Clone(objects)
	}
}

func (f *Fake) call(ctx context.Context, op, key string, perform func() error) error {
	f.mu.Lock()
	f.calls++
	hook := f.hook
	call := Call{f.calls, op, key}
	f.mu.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	fault := None
	if hook != nil {
		fault = hook(call)
	}
	switch fault {
	case Fail:
		return ErrInjected
	case Throttle:
		return backing.ErrThrottled
	case RefuseKey:
		return errors.Join(backing.ErrRejected, object.ErrKeyRefused)
	case Hang:
		<-ctx.Done()
		return ctx.Err()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := perform(); fault != LoseReply {
		return err
	}
	return ErrInjected
}

// Put implements backing.Bucket. A Fake has whatever encryption is required of it.
func (f *Fake) Put(ctx context.Context, key string, _ object.Encryption, body ...[]byte) error {
	return f.call(ctx, "put", key, func() error {
		if old, taken := f.objects[key]; taken && len(old.data) == 0 && len(body) > 0 && strings.IndexByte(key, '/') == 2 {
			return backing.ErrPlugged
		}
		f.objects[key] = newStored(body)
		return nil
	})
}

// zeros is shared by the objects of PutZeros, and never written to.
var zeros = sync.OnceValue(func() []byte { return make([]byte, 16<<20) })

// PutZeros stores an object of up to 16 MiB, unseen by the hook. It takes no memory of its own.
func (f *Fake) PutZeros(key string, size int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.objects[key] = stored{data: zeros()[:size], modified: time.Now()}
}

// Create implements backing.Bucket.
func (f *Fake) Create(ctx context.Context, key string, body ...[]byte) error {
	return f.call(ctx, "create", key, func() error {
		if _, taken := f.objects[key]; taken {
			return backing.ErrExists
		}
		f.objects[key] = newStored(body)
		return nil
	})
}

func (f *Fake) read(ctx context.Context, op, key string) ([]byte, error) {
	var object stored
	err := f.call(ctx, op, key, func() error {
		var found bool
		object, found = f.objects[key]
		if !found {
			return backing.ErrNotFound
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return object.data, nil
}

// Get implements backing.Bucket.
func (f *Fake) Get(ctx context.Context, key string) ([]byte, error) {
	data, err := f.read(ctx, "get", key)
	return slices.Clone(data), err
}

// Head implements backing.Bucket.
func (f *Fake) Head(ctx context.Context, key string, _ object.Encryption) (int64, error) {
	data, err := f.read(ctx, "head", key)
	return int64(len(data)), err
}

// GetRange implements backing.Bucket.
func (f *Fake) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	data, err := f.read(ctx, "get", key)
	if err != nil {
		return nil, err
	}
	if offset < 0 || length <= 0 {
		return nil, backing.ErrRejected
	}
	if offset >= int64(len(data)) {
		return nil, backing.ErrPastEnd
	}
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(data), offset, length)), nil
}

// List implements backing.Bucket.
func (f *Fake) List(ctx context.Context, prefix, after string) (backing.Page, error) {
	var found []backing.Entry
	var most int
	err := f.call(ctx, "list", prefix, func() error {
		most = f.page
		for key, object := range f.objects {
			if key > after && strings.HasPrefix(key, prefix) {
				found = append(found, backing.Entry{Key: key, Size: int64(len(object.data)), Modified: object.modified, ETag: object.etag})
			}
		}
		return nil
	})
	if err != nil {
		return backing.Page{}, err
	}
	slices.SortFunc(found, func(a, b backing.Entry) int { return strings.Compare(a.Key, b.Key) })
	return backing.Page{Entries: found[:min(len(found), most)], More: len(found) > most}, nil
}

// Delete implements backing.Bucket.
func (f *Fake) Delete(ctx context.Context, keys ...string) error {
	if len(keys) == 0 {
		return nil
	}
	return f.call(ctx, "delete", keys[0], func() error {
		for _, key := range keys {
			delete(f.objects, key)
		}
		return nil
	})
}

// Serve makes presigned URLs work until the test ends. They never expire.
func (f *Fake) Serve(t testing.TB) *Fake {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch data, err := f.read(r.Context(), "get", r.FormValue("key")); {
		case errors.Is(err, backing.ErrNotFound):
			http.NotFound(w, r)
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
		}
	}))
	t.Cleanup(server.Close)
	f.url = server.URL
	return f
}

// Presign implements backing.Bucket. Its URLs lead nowhere without Serve.
func (f *Fake) Presign(_ context.Context, key string, _ time.Duration) (string, error) {
	return f.url + "/?key=" + url.QueryEscape(key), nil
}

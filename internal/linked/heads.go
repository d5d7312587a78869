package linked

// This file lets a crowd of readers of one key share their HEADs.
//
// 400 machines that read a file in ten ranges would send 4,000 at once, and S3 would refuse most of them.
// A reader may use only a HEAD that was sent after it arrived, or it could miss a write that had ended before.
// So the first reader's goes at once, and whoever comes within headGap of that waits for the next.
// A reader takes the first success of its own HEAD or any later one, which spares a crowd the bucket's slowest answers.

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"mayfly/internal/object"
)

// headGap keeps 24 gateways under the 5,500 reads a second that S3 allows a prefix.
const headGap = 5 * time.Millisecond

// heads has, for each key, the HEADs that readers are waiting for, oldest first. The zero value is ready.
type heads struct {
	mu    sync.Mutex
	byKey map[string][]*sharedHead
}

type sharedHead struct {
	due  time.Time
	sent bool

	done  chan struct{} // closed once these two are set
	found *Object
	err   error
}

// LookAfresh returns what the bucket held under a key at some moment during the call.
func (b *Bucket) LookAfresh(ctx context.Context, key string) (*Object, error) {
	h := b.heads.join(key, func() (*Object, error) { return b.sendHead(context.WithoutCancel(ctx), key) })
	select {
	case <-h.done:
		return h.found, h.err
	case <-ctx.Done():
		return nil, errors.Join(object.ErrUnavailable, context.Cause(ctx))
	}
}

// LookSoon has a key looked up in the background, unless that is under way.
func (b *Bucket) LookSoon(key string) {
	b.heads.mu.Lock()
	underWay := len(b.heads.byKey[key]) > 0
	b.heads.mu.Unlock()
	if !underWay {
		b.heads.join(key, func() (*Object, error) { return b.sendHead(context.Background(), key) })
	}
}

func (b *Bucket) sendHead(ctx context.Context, key string) (*Object, error) {
	answer, err := b.Ask(ctx, Request{Method: http.MethodHead, Key: key, Header: http.Header{"X-Amz-Checksum-Mode": {"ENABLED"}}})
	if statusOf(err) == http.StatusNotFound {
		b.NoteAbsent(key)
		return nil, object.ErrNoSuchKey
	}
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	if answer.ContentLength < 0 {
		return nil, b.unavailable(errors.New("it gives no size"))
	}
	found := b.describe(key, answer.Header, answer.ContentLength)
	b.noteSighting(key, found)
	return found, nil
}

// join returns a HEAD that has not been sent yet.
func (hs *heads) join(key string, send func() (*Object, error)) *sharedHead {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h := &sharedHead{due: time.Now(), done: make(chan struct{})}
	if earlier := hs.byKey[key]; len(earlier) > 0 {
		last := earlier[len(earlier)-1]
		if !last.sent {
			return last
		}
		h.due = h.due.Add(max(0, headGap-time.Since(last.due)))
	}
	if hs.byKey == nil {
		hs.byKey = map[string][]*sharedHead{}
	}
	hs.byKey[key] = append(hs.byKey[key], h)
	go func() {
		time.Sleep(time.Until(h.due))
		hs.mu.Lock()
		h.sent = true
		hs.mu.Unlock()
		found, err := send()
		hs.finish(key, h, found, err)
	}()
	return h
}

// finish answers a HEAD's readers and, if it succeeded, those of all earlier ones.
func (hs *heads) finish(key string, h *sharedHead, found *Object, err error) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	waiting := hs.byKey[key]
	end := slices.Index(waiting, h) + 1
	if end == 0 {
		return // a later one has answered for it
	}
	first := 0
	if err != nil {
		first = end - 1
	}
	for _, answered := range waiting[first:end] {
		answered.found, answered.err = found, err
		close(answered.done)
	}
	hs.byKey[key] = slices.Delete(waiting, first, end)
	if len(hs.byKey[key]) == 0 {
		delete(hs.byKey, key)
	}
}

package linked

// This file streams an object from one GET, which has one version whatever happens to its key.

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"mayfly/internal/base/owntime"
	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

// ReadAtOnce streams some of an object's bytes from one GET, however young it is.
// It fails with object.ErrChanged if that may not be the version that was found.
func (b *Bucket) ReadAtOnce(ctx context.Context, found *Object, first, length int64) (io.ReadCloser, error) {
	answer, err := b.readRange(ctx, found.origin, Request{}, first, length)
	if err != nil {
		return nil, err
	}
	if err := b.CheckUnchanged(ctx, found); err != nil {
		answer.Body.Close()
		return nil, err
	}
	return b.resuming(ctx, found.origin, answer.Body, first, length), nil
}

// OpenPresent is Lookup and ReadAtOnce in one GET, between which no write can come. A length of 0 means the whole object.
// With any other, the Object has no checksum, since S3 sends none with a range.
// It returns nothing if the bucket refuses, gives no size or other bytes, or is not known to send each version under its own headers.
func (b *Bucket) OpenPresent(ctx context.Context, key string, first, length int64) (*Object, io.ReadCloser, error) {
	if !b.onS3 {
		return nil, nil, nil
	}
	r := Request{Method: http.MethodGet, Key: key, Header: http.Header{"X-Amz-Checksum-Mode": {"ENABLED"}}}
	if length > 0 {
		r.Header = http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", first, first+length-1)}}
	}
	answer, err := b.Ask(ctx, r)
	if statusOf(err) != 0 {
		return nil, nil, nil
	}
	if err != nil {
		return nil, nil, err
	}
	if answer.ContentLength < 0 { // as from a proxy
		return nil, nil, answer.Body.Close()
	}
	found, begins, err := b.Adopt(ctx, key, answer)
	if length > 0 && (begins != first || answer.ContentLength != length || found.Version.Size < first+length) {
		return nil, nil, answer.Body.Close()
	}
	return found, answer.Body, err
}

// CheckUnchanged fails with object.ErrChanged unless the key still holds the version that was found, with the same attributes.
func (b *Bucket) CheckUnchanged(ctx context.Context, found *Object) error {
	now, err := b.LookAfresh(ctx, found.Version.Key)
	if errors.Is(err, object.ErrNoSuchKey) {
		return object.ErrChanged
	}
	if err == nil && (!now.origin.isLike(found.origin) || !maps.EqualFunc(attributesIn(now.Header), attributesIn(found.Header), slices.Equal)) {
		return object.ErrChanged
	}
	return err
}

// AskOfOneVersion is Ask for a question about an object whose answer does not say which version it is of. It returns that
// version too, or fails with object.ErrChanged.
func (b *Bucket) AskOfOneVersion(ctx context.Context, r Request) (*Object, *http.Response, error) {
	found, err := b.LookAfresh(ctx, r.Key)
	if err != nil {
		return nil, nil, err
	}
	if found.origin.ETag != "" {
		r.Header.Set("If-Match", found.origin.ETag)
	}
	answer, err := b.Ask(ctx, r)
	if statusOf(err) == http.StatusPreconditionFailed {
		err = object.ErrChanged
	}
	if err != nil {
		return nil, nil, err
	}
	if err := b.CheckUnchanged(ctx, found); err != nil { // not every server honours If-Match
		answer.Body.Close()
		return nil, nil, err
	}
	return found, answer, nil
}

func attributesIn(h http.Header) http.Header {
	h = h.Clone()
	maps.DeleteFunc(h, func(name string, _ []string) bool {
		return !slices.ContainsFunc([]string{"Content-", "Cache-", "Expires", "X-Amz-Meta-", TagCount}, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	})
	return h
}

// Adopt takes the answer to a client's own GET or HEAD of a key. It returns the version that this is of, and where its
// bytes begin. From then on the answer's body outlives its connection. It fails if not even a first byte comes.
func (b *Bucket) Adopt(ctx context.Context, key string, answer *http.Response) (found *Object, first int64, err error) {
	size := answer.ContentLength
	if answer.StatusCode == http.StatusPartialContent {
		if _, err := fmt.Sscanf(answer.Header.Get("Content-Range"), "bytes %d-%d/%d", &first, new(int64), &size); err != nil {
			size = -1
		}
	}
	found = b.describe(key, answer.Header, size)
	if answer.StatusCode == http.StatusOK && size >= 0 && answer.Request.Header.Get("X-Amz-Checksum-Mode") == "ENABLED" {
		b.noteSighting(key, found)
	}
	if size <= 0 || answer.ContentLength <= 0 || answer.Request.Method == http.MethodHead {
		return found, 0, nil
	}
	body := b.resuming(ctx, found.origin, answer.Body, first, answer.ContentLength)
	buffered := bufio.NewReaderSize(body, 1)
	answer.Body = struct {
		io.Reader
		io.Closer
	}{buffered, body}
	_, err = buffered.Peek(1)
	return found, first, err
}

// resumingBody asks for the rest of its version when its connection breaks or stalls.
type resumingBody struct {
	io.ReadCloser
	open      func(first int64) (io.ReadCloser, error)
	next, end int64
	resumedAt int64 // it gives up if it gets no further than that
}

func (b *Bucket) resuming(ctx context.Context, o origin, body io.ReadCloser, first, length int64) *resumingBody {
	end := first + length
	open := func(first int64) (io.ReadCloser, error) { return b.readVersion(ctx, o, first, end-first) }
	return &resumingBody{ReadCloser: body, open: open, next: first, end: end, resumedAt: -1}
}

func (r *resumingBody) Read(p []byte) (int, error) {
	n, err := r.ReadCloser.Read(p)
	r.next += int64(n)
	if err == nil || err == io.EOF || r.next == r.resumedAt || r.next == r.end {
		return n, err
	}
	r.resumedAt = r.next
	rest, err := r.open(r.next)
	if err != nil {
		return n, err
	}
	r.ReadCloser.Close()
	r.ReadCloser = rest
	return n, nil
}

// refusedForAtMost is how long a download that has begun waits for a bucket that answers, but fails its GETs.
const refusedForAtMost = 20 * time.Second

// LastResort opens the rest of a download that would otherwise break off. It does not wait for a bucket that is silent.
func (b *Bucket) LastResort(ctx context.Context, found *Object, first, length int64) (io.ReadCloser, error) {
	if !b.set.spares.TryAcquire(1) {
		return nil, object.ErrBusy
	}
	context.AfterFunc(ctx, func() { b.set.spares.Release(1) })
	body := &resumingBody{next: first, end: first + length, resumedAt: -1}
	body.open = func(first int64) (rest io.ReadCloser, err error) {
		err = object.ErrUnavailable
		for began := time.Now(); time.Since(began) < refusedForAtMost && b.answersNow(ctx); sleep.For(ctx, settleGap) {
			rest, err = b.readVersion(ctx, found.origin, first, body.end-first)
			if !errors.Is(err, object.ErrUnavailable) && !errors.Is(err, object.ErrBusy) {
				break
			}
		}
		return rest, err
	}
	var err error
	if body.ReadCloser, err = body.open(first); err != nil {
		return nil, err
	}
	return body, nil
}

// answersNow counts any answer, even a failure.
func (b *Bucket) answersNow(ctx context.Context) bool {
	if b.silence() >= time.Second {
		asking, cancel := owntime.WithTimeout(ctx, time.Second)
		defer cancel()
		b.probe(asking)
	}
	return ctx.Err() == nil && b.silence() < time.Second
}

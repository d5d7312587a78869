package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/mount/ahead"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
)

// Open is one version of a key, which stays readable until Close. It is safe for concurrent use.
//
// A short object is in memory. The agent holds a longer one (agent/hold.go). If it declines, as when it holds too
// many, or for a linked object that has only just been written, each range is asked for by the version's ETag.
type Open struct {
	Version
	whole  []byte
	ranges *ahead.Reader // nil if the object is short
	hold   io.Closer     // nil unless the agent holds it
}

// Open opens a key's latest version. If the key is absent, so is the result's Version.
func (b *Bucket) Open(ctx context.Context, key string) (*Open, error) {
	open, err := insist(ctx, func() (*Open, error) { return b.OpenAtOnce(ctx, key) })
	if errors.Is(err, syscall.ENOENT) {
		return &Open{}, nil
	}
	return open, err
}

// OpenAtOnce is one try of Open. It fails if the key is absent.
func (b *Bucket) OpenAtOnce(ctx context.Context, key string) (*Open, error) {
	o, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: &key}, telling(protocol.HoldHeader, "1"))
	if err != nil {
		return nil, err
	}
	header := headerOf(o.ResultMetadata)
	open := &Open{Version: versionOf(key, header, o.Metadata, aws.ToInt64(o.ContentLength), aws.ToTime(o.LastModified))}
	if id := header.Get(protocol.HeldHeader); id != "" {
		open.hold = o.Body
		open.ranges = ahead.New(ctx, open.Size, b.heldSource(id))
		return open, nil
	}
	defer o.Body.Close()
	if open.Size < protocol.LeastPlanned {
		open.whole = make([]byte, open.Size)
		_, err := io.ReadFull(o.Body, open.whole)
		return open, err
	}
	open.ranges = ahead.New(ctx, open.Size, b.ranges.counting(func(ctx context.Context, from, to int64) (io.ReadCloser, error) {
		o, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: &key, IfMatch: &open.ETag, Range: new(rangeOf(from, to))})
		if err != nil {
			return nil, err
		}
		return o.Body, nil
	}))
	return open, nil
}

func (b *Bucket) heldSource(id string) ahead.Source {
	if b.ReadHeld != nil {
		return func(ctx context.Context, from, to int64) (io.ReadCloser, error) { return b.ReadHeld(ctx, id, from, to) }
	}
	return b.ranges.counting(func(ctx context.Context, from, to int64) (io.ReadCloser, error) { return b.askHeld(ctx, id, from, to) })
}

func (b *Bucket) askHeld(ctx context.Context, id string, from, to int64) (io.ReadCloser, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, b.endpoint, nil)
	if err != nil {
		return nil, err
	}
	r.Header.Set(protocol.HeldHeader, id)
	r.Header.Set("Range", rangeOf(from, to))
	answer, err := b.http.Do(r)
	if err != nil {
		return nil, err
	}
	if answer.StatusCode == http.StatusPartialContent {
		return answer.Body, nil
	}
	answer.Body.Close()
	if answer.StatusCode == http.StatusGone {
		return nil, object.ErrChanged
	}
	return nil, fmt.Errorf("the agent answered %s", answer.Status)
}

// Read is ahead.Reader.Read. After each failure but the first, which may be that of one range alone, it gives up if
// superseded reports that the caller has another Open of these bytes.
func (o *Open) Read(ctx context.Context, p []byte, offset int64, superseded func() bool) (ahead.Bytes, error) {
	if offset+int64(len(p)) > o.Size { // it is the version of a truncation that seemed to fail
		return ahead.Bytes{}, syscall.ESTALE
	}
	if o.ranges == nil {
		return ahead.Bytes{Data: o.whole[offset:][:len(p)]}, nil
	}
	tries := 0
	got, err := insist(ctx, func() (ahead.Bytes, error) {
		if tries++; tries > 2 && superseded() {
			return ahead.Bytes{}, object.ErrChanged
		}
		return o.ranges.Read(p, offset)
	})
	return got, staleIfAbsent(err)
}

// Close lets the version go.
func (o *Open) Close() {
	if o.ranges != nil {
		o.ranges.Close()
	}
	if o.hold != nil {
		o.hold.Close()
	}
}

package linked

// This file checks that an answer about a key which is being written describes one version.
//
// versitygw reads a key's ETag before it opens the file. If the key is replaced in between, the new bytes come under the
// old ETag, and a download in ranges would join them to the old ones. No second request can rule that out, since the key
// may have got its old bytes back by then. Only two things do. Either the answer was asked for when its date's second
// was over (dates.go), or the whole object has been held to its ETag. See journal/bugs/linked-etag-of-another-version.md.

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

// None of these was measured.
const (
	// smallObject fits in what a request that is passed on may hold. It is hashed before that is known to be needed.
	smallObject = 256 << 10
	// maxHashed is the most that goes to the scratch disk for the sake of one read.
	maxHashed = 64 << 20
	// An object is asked for up to labelTries times, within labelTime.
	labelTries = 6
	labelTime  = 500 * time.Millisecond
)

var errRestless = fmt.Errorf("%w: the key is written too often to tell which version was read", object.ErrBusy)

// The ETags that versitygw makes: an MD5, one of parts, or with --data-integrity-etag, a checksum.
var (
	md5ETag      = regexp.MustCompile(`^"[0-9a-f]{32}(-[0-9]+)?"$`)
	checksumETag = regexp.MustCompile(`^"[A-Z][A-Z0-9]+-[^"]+"$`)
)

// doubtsLabel is false for an answer that versitygw would not give. Other servers' ETags need not be hashes.
func (b *Bucket) doubtsLabel(h http.Header) bool {
	etag := h.Get("ETag")
	return b.keepsFiles.Load() && h.Get("X-Amz-Server-Side-Encryption") == "" && (md5ETag.MatchString(etag) || checksumETag.MatchString(etag))
}

// checkLabel returns the answer to r, or a later one, and whether its ETag is proven. It takes no object of more than limit bytes.
// It may return a whole object where r asks for a range. It closes every answer that it does not return.
func (b *Bucket) checkLabel(ctx context.Context, r Request, answer *http.Response, limit int64) (_ *http.Response, proven bool, err error) {
	if !b.doubtsLabel(answer.Header) || r.Query.Has("attributes") {
		return answer, true, nil
	}
	whole := r
	whole.Method = http.MethodGet
	whole.Header = http.Header{}
	maps.Copy(whole.Header, r.Header)
	whole.Header.Del("Range")
	askForProof(whole.Header, answer.Header.Get("ETag"))
	for try, began := 1, time.Now(); ; try++ {
		size := sizeOf(answer)
		isPart := r.Query.Has("partNumber") && answer.ContentLength != size
		if size < 0 || size > limit || isPart || try > labelTries || try > 2 && time.Since(began) > labelTime {
			return answer, false, nil
		}
		if answer.Request.Method == http.MethodGet && answer.ContentLength == size && b.matchesETag(ctx, r.Key, answer) {
			if r.Method == http.MethodHead {
				answer.Body.Close()
				answer.Body = http.NoBody
				answer.Request.Method = http.MethodHead
			}
			return answer, true, nil
		}
		answer.Body.Close()
		answer, err = b.Ask(ctx, whole)
		if err != nil {
			return nil, false, err
		}
	}
}

// askForBytes is Ask, but asks once more, a moment later, if a small object does not match its ETag though its date is old. With
// --sidecar, versitygw shows the next version's ETag just before its file. The second answer stands, since a file that was
// rewritten in place never matches. See journal/bugs/linked-sidecar-etag-before-bytes.md.
func (b *Bucket) askForBytes(ctx context.Context, r Request) (*http.Response, error) {
	answer, err := b.Ask(ctx, r)
	if err != nil || r.Method != http.MethodGet || r.Query.Has("attributes") {
		return answer, err
	}
	isSmallAndWhole := answer.ContentLength >= 0 && answer.ContentLength <= smallObject && answer.ContentLength == sizeOf(answer)
	hasMD5 := b.doubtsLabel(answer.Header) && md5ETag.MatchString(answer.Header.Get("ETag"))
	if !isSmallAndWhole || !hasMD5 || b.Unsealed(r.Key, answer.Header) || b.matchesETag(ctx, r.Key, answer) {
		return answer, nil
	}
	answer.Body.Close()
	sleep.For(ctx, publishTime)
	return b.Ask(ctx, r)
}

// askForProof adds to a GET what matchesETag needs for such an ETag.
func askForProof(h http.Header, etag string) {
	if checksumETag.MatchString(etag) {
		h.Set("X-Amz-Checksum-Mode", "ENABLED")
	}
}

// matchesETag takes the answer with a whole object. If it returns true, the body can still be read.
func (b *Bucket) matchesETag(ctx context.Context, key string, answer *http.Response) bool {
	etag := strings.Trim(answer.Header.Get("ETag"), `"`)
	if sum := checksumOf(answer.Header); etag == sum.Algorithm+"-"+sum.Value { // the server takes that from the open file
		return true
	}
	var kept io.ReadWriter = bytes.NewBuffer(make([]byte, 0, min(answer.ContentLength, smallObject)))
	body := io.NopCloser(kept)
	if answer.ContentLength > smallObject {
		onDisk := b.set.config.Spool.NewBuffer()
		kept = onDisk
		body = pageBody{onDisk, onDisk}
	}
	got, err := b.etagOf(ctx, key, io.TeeReader(answer.Body, kept), answer.ContentLength, etag)
	answer.Body.Close()
	answer.Body = body
	return err == nil && got == etag
}

// etagOf computes an ETag of the same form as another. It takes all parts but the last to be as long as the key's first is now.
func (b *Bucket) etagOf(ctx context.Context, key string, body io.Reader, size int64, like string) (string, error) {
	_, parts, inParts := strings.Cut(like, "-")
	partSize := size
	if inParts && parts != "1" {
		first, err := b.ask(ctx, Request{Method: http.MethodHead, Key: key, Query: url.Values{"partNumber": {"1"}}})
		if err != nil {
			return "", err
		}
		first.Body.Close()
		partSize = max(first.ContentLength, size/object.MaxParts+1)
	}
	var sums []byte
	for left := size; left > 0 || sums == nil; left -= partSize {
		sum := md5.New()
		if _, err := io.CopyN(sum, body, min(left, partSize)); err != nil {
			return "", err
		}
		sums = sum.Sum(sums)
	}
	if !inParts {
		return fmt.Sprintf("%x", sums), nil
	}
	return fmt.Sprintf("%x-%d", md5.Sum(sums), len(sums)/md5.Size), nil
}

// hashable is the size of the largest object that can be kept while it is hashed.
func (b *Bucket) hashable() int64 {
	if b.set.config.Spool.HasRoom() {
		return maxHashed
	}
	return smallObject
}

// readLabelled is readRange for a version that may be young. It waits for its second to end unless it can hash the object instead.
func (b *Bucket) readLabelled(ctx context.Context, found *Object, first, length int64) (io.ReadCloser, error) {
	o := found.origin
	doubts := b.doubtsLabel(found.Header) && b.Unsealed(o.Key, found.Header)
	if doubts && (o.Size <= smallObject || length == o.Size && o.Size <= b.hashable()) {
		answer, err := b.readRange(ctx, o, nil, 0, o.Size)
		if err != nil {
			return nil, err
		}
		if b.matchesETag(ctx, o.Key, answer) {
			_, _ = io.CopyN(io.Discard, answer.Body, first) // it is in memory
			return struct {
				io.Reader
				io.Closer
			}{io.LimitReader(answer.Body, length), answer.Body}, nil
		}
		answer.Body.Close()
	}
	if doubts {
		sleep.For(ctx, b.restOfSecond(found.Header))
	}
	answer, err := b.readRange(ctx, o, nil, first, length)
	if err != nil {
		return nil, err
	}
	return answer.Body, nil
}

// sizeOf is that of the whole object which an answer is about, or -1.
func sizeOf(answer *http.Response) int64 {
	size := answer.ContentLength
	if answer.StatusCode == http.StatusPartialContent {
		if _, err := fmt.Sscanf(answer.Header.Get("Content-Range"), "bytes %d-%d/%d", new(int64), new(int64), &size); err != nil {
			return -1
		}
	}
	return size
}

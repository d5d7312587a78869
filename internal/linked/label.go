package linked

// This file checks that an answer about a key which is being written describes one version.
//
// versitygw reads a key's ETag before it opens the file. If the key is replaced in between, the new bytes come under the
// old ETag, and a download in ranges would join them to the old ones. A small object is therefore taken whole and held to
// its MD5. Any other answer counts if a HEAD that follows it agrees. See journal/bug-linked-etag-of-another-version.md.

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"net/http"

	"mayfly/internal/object"
)

const (
	// maxHashed fits in what a request that is passed on may hold.
	maxHashed = 256 << 10
	// hashTries is when ETags that match no bytes are taken for the server's way. Neither number was measured.
	hashTries  = 3
	labelTries = 10
)

var errRestless = fmt.Errorf("%w: the key is written too often to tell which version was read", object.ErrBusy)

// checkLabel returns the answer to r, or a later one, and whether its ETag has been found to be that of its version.
// That may be a whole object where r asks for a range. It closes every answer that it does not return.
func (b *Bucket) checkLabel(ctx context.Context, r Request, answer *http.Response) (_ *http.Response, sound bool, err error) {
	if !b.keepsFiles.Load() || answer.Header.Get("ETag") == "" || r.Query.Has("attributes") {
		return answer, true, nil
	}
	for try := 1; ; try++ {
		size := sizeOf(answer)
		small := size >= 0 && size <= maxHashed && len(answer.Header.Get("ETag")) == len(`""`)+2*md5.Size
		hashes := small && try <= hashTries && r.Method == http.MethodGet && !r.Query.Has("partNumber")
		switch {
		case !hashes:
			sound, err = b.headAgrees(ctx, r, answer)
		case answer.ContentLength == size:
			sound = matchesMD5(answer)
		default:
			r.Header = r.Header.Clone()
			r.Header.Del("Range")
		}
		if err == nil && (sound || try == labelTries) {
			return answer, sound, nil
		}
		answer.Body.Close()
		if err == nil {
			answer, err = b.Ask(ctx, r)
		}
		if err != nil {
			return nil, false, err
		}
	}
}

// matchesMD5 leaves the body in memory.
func matchesMD5(answer *http.Response) bool {
	data := make([]byte, answer.ContentLength)
	_, err := io.ReadFull(answer.Body, data)
	answer.Body.Close()
	answer.Body = io.NopCloser(bytes.NewReader(data))
	return err == nil && answer.Header.Get("ETag") == fmt.Sprintf(`"%x"`, md5.Sum(data))
}

func (b *Bucket) headAgrees(ctx context.Context, r Request, answer *http.Response) (bool, error) {
	if r.Method != http.MethodHead {
		r = Request{Method: http.MethodHead, Key: r.Key}
	}
	now, err := b.ask(ctx, r)
	if statusOf(err) != 0 {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer now.Body.Close()
	return marksOf(now.Header, sizeOf(now)) == marksOf(answer.Header, sizeOf(answer)), nil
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

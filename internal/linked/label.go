package linked

// This file checks that an answer about a key which is being written describes one version.
//
// versitygw reads a key's ETag before it opens the file. If the key is replaced in between, the new bytes come under the
// old ETag, and a download in ranges would join them to the old ones. A small object is therefore taken whole and held to
// its MD5. Any other answer counts if a HEAD that follows it agrees. That misses a key which is put back
// at once, so it is not enough for a GET that asks for that very ETag. See journal/bug-linked-etag-of-another-version.md.

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"strings"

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

// proof is how well an answer's ETag is known to be that of its version.
type proof int

const (
	unproven proof = iota
	seconded       // by a HEAD
	proven
)

// judge returns nil if the answer to r may be served, though the key has since been written, and has the later ETag.
func (p proof) judge(r Request, etag, later string) error {
	names := func(condition, etag string) bool { return strings.Contains(condition, strings.Trim(etag, `"`)) }
	joins := r.Method == http.MethodGet && names(r.IfMatch+r.IfRange, etag)
	switch {
	case p == proven, p == seconded && !joins:
		return nil
	case names(r.IfMatch, etag) && !names(r.IfMatch, later):
		return Refusal{http.StatusPreconditionFailed, "PreconditionFailed", "The object has been replaced."}
	}
	return errRestless
}

// checkLabel returns the answer to r, or a later one, and what is known of its ETag.
// That may be a whole object where r asks for a range. It closes every answer that it does not return.
func (b *Bucket) checkLabel(ctx context.Context, r Request, answer *http.Response) (_ *http.Response, _ proof, err error) {
	if !b.keepsFiles.Load() || answer.Header.Get("ETag") == "" || r.Query.Has("attributes") {
		return answer, proven, nil
	}
	for try := 1; ; try++ {
		size := sizeOf(answer)
		small := size >= 0 && size <= maxHashed && len(answer.Header.Get("ETag")) == len(`""`)+2*md5.Size
		hashes := small && try <= hashTries && r.Method == http.MethodGet && !r.Query.Has("partNumber")
		sound, found := false, proven
		switch {
		case !hashes:
			found = seconded
			sound, err = b.headAgrees(ctx, r, answer)
		case answer.ContentLength == size:
			sound = matchesMD5(answer)
		default:
			r.Header = r.Header.Clone()
			r.Header.Del("Range")
		}
		if sound {
			return answer, found, nil
		}
		if err == nil && try == labelTries {
			return answer, unproven, nil
		}
		answer.Body.Close()
		if err == nil {
			answer, err = b.Ask(ctx, r)
		}
		if err != nil {
			return nil, unproven, err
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

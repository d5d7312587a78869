package linked

// This file deals with objects that have only just been written.
//
// Dates come in whole seconds. So while an object's second lasts, another version may appear under all the same
// marks: on S3 one with the same MD5, and on a server that keeps files, any file that is still being written. Until the second
// has passed, by the bucket's own clock, no range counts as part of that version. A read takes its bytes from one GET,
// and nothing keeps them. Only S3 is spared that under an immutable prefix, since it shows an object whole or not at all.
//
// An upload in parts is dated by its start, so for two of one second no wait is long enough. See rivals.go.
//
// Another server's files may be dated by another clock, an NFS server's for one, which may be behind. But
// whatever a clock says, a file's second has passed once this gateway has known of its date for that long.

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

const (
	// settleTime is the object's own second, and one more for a file that is dated before it is published.
	settleTime = 2 * time.Second
	// settleGap is how often a range of a young object is asked for again.
	settleGap = 250 * time.Millisecond
	// publishTime is how long a server that keeps files may take to show one that it has dated.
	publishTime = 200 * time.Millisecond
	// recentFiles is how many dates of files a gateway remembers. One that it has forgotten is waited for again.
	recentFiles = 8192
)

// TagCount is the header that an object with tags has.
const TagCount = "X-Amz-Tagging-Count"

// isYoung reports whether other bytes might yet get the marks that an answer has. A file that was put
// in the server's folder by other means has no ETag, and its date alone is too little.
func (b *Bucket) isYoung(key string, h http.Header) bool {
	return h.Get("ETag") == "" || h.Get(doubtHeader) != "" || b.justWritten(key, h)
}

// justWritten reports whether a later version might yet get the date that an answer has. The clock of a server's
// disk may be ahead of the server's, but a date far in the future was chosen by somebody, and was not stamped.
func (b *Bucket) justWritten(key string, h http.Header) bool {
	now, err := http.ParseTime(h.Get("Date"))
	if err != nil {
		now = time.Now()
	}
	modified := dateOf(h) // without one, waiting would not help
	return now.Sub(modified) < settleTime && modified.Sub(now) < maxSkew && !(b.onS3 && b.lasting(key))
}

// settlesAt is until when a file might be young, if it was dated by a clock that is up to maxSkew behind. It is zero if there is no such doubt.
func (b *Bucket) settlesAt(o origin) time.Time {
	modified, _ := http.ParseTime(o.Modified)
	if b.onS3 || b.clock.now().Sub(modified) > maxSkew {
		return time.Time{}
	}
	known, found, _ := b.knownSince.PeekOrAdd(o.Modified+o.Key, time.Now())
	if !found {
		known = time.Now()
	}
	return known.Add(time.Second + publishTime)
}

// readSettled is readRange for bytes that will be kept, or joined to others. It waits while the object is young.
func (b *Bucket) readSettled(ctx context.Context, o origin, query url.Values, first, length int64) (io.ReadCloser, error) {
	if err := b.checkRivals(ctx, o); err != nil {
		return nil, err
	}
	if query == nil {
		sleep.For(ctx, time.Until(b.settlesAt(o)))
	}
	for deadline := time.Now().Add(2 * settleTime); o.ETag != "" && time.Now().Before(deadline); sleep.For(ctx, settleGap) {
		answer, err := b.readRange(ctx, o, Request{Query: query}, first, length)
		if err != nil {
			return nil, err
		}
		if query != nil || !b.isYoung(o.Key, answer.Header) { // a version that is named has an id of its own
			return answer.Body, nil
		}
		answer.Body.Close()
	}
	return nil, object.ErrChanged
}

// CheckUntagged fails with object.ErrChanged if a young version that was found without tags soon gets some, since versitygw
// sets them after it has shown the file. If the key is deleted, or a later version has tags, this one may have had some unseen.
func (b *Bucket) CheckUntagged(ctx context.Context, found *Object) error {
	watches := !b.onS3 && found.Header.Get(TagCount) == "" && b.justWritten(found.Version.Key, found.Header)
	for gap := publishTime / 64; watches && gap < publishTime; gap *= 2 {
		sleep.For(ctx, gap)
		now, err := b.Lookup(ctx, found.Version.Key)
		if errors.Is(err, object.ErrNoSuchKey) || err == nil && now.Header.Get(TagCount) != "" {
			return object.ErrChanged
		}
		if err != nil {
			return err
		}
	}
	return nil
}

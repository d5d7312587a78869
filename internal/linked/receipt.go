package linked

// This file tells the repeat of a Complete that has succeeded from the Complete of an upload that was aborted.
//
// If the key has the very same parts, versitygw answers both alike. So a Complete whose upload still exists leaves a
// receipt in the catalog before it is sent, which says what the key held then. A Complete that does not
// find its upload succeeds only with that receipt, and only if the key has been written since.
//
// Receipts share a fixed number of places. To lose one is safe: the repeat then gets NoSuchUpload, as S3
// may answer for any upload that has ended. See journal/bugs/linked-complete-that-made-nothing.md.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

// receiptPlaces is part of the format. With all of them taken, the catalog holds about 2 MB more.
const receiptPlaces = 1 << 14

// receipt is one upload's place, and how its text begins. The rest of that is a hash of marks.
type receipt struct{ place, upload string }

func (c *change) receipt() receipt {
	sum := sha256.Sum256([]byte(c.ending(c.request, "")))
	place := binary.BigEndian.Uint16(sum[16:]) % receiptPlaces
	return receipt{place: fmt.Sprint("receipt\x00", place), upload: fmt.Sprintf("%x/", sum[:16])}
}

func (r receipt) text(held marks) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %d", held.ETag, held.Modified, held.VersionID, held.Size))
	return fmt.Sprintf("%s%x", r.upload, sum[:16])
}

func (c *change) hasSameParts(held marks) bool { return strings.Trim(held.ETag, `"`) == c.joinedETag() }

// leaveReceipt comes after judgePresence has looked at the key.
func (c *change) leaveReceipt(ctx context.Context) (err error) {
	c.foundParts, err = c.hasOwnParts(ctx)
	if !c.foundParts {
		return err
	}
	if c.hasSameParts(c.before) || checksumETag.MatchString(c.before.ETag) { // only its date may tell the new object from this one
		sleep.For(ctx, c.doubtTime(origin{Key: c.request.Key, marks: c.before}))
	}
	r := c.receipt()
	err = c.replaceNote(ctx, r.place, r.text(c.before))
	if errors.Is(err, object.ErrPreconditionFailed) { // another upload has just taken the place
		return nil
	}
	return err
}

// madeByUpload reports whether the key has been given its present object by this Complete's upload.
func (c *change) madeByUpload(ctx context.Context, now marks) (bool, error) {
	r := c.receipt()
	text, err := c.set.config.Note(ctx, r.place)
	if err != nil || !strings.HasPrefix(text, r.upload) || text == r.text(now) {
		return false, err
	}
	if checksumETag.MatchString(now.ETag) {
		return c.hasSameChecksum(ctx, now)
	}
	return c.hasSameParts(now), nil
}

// hasSameChecksum is hasSameParts for versitygw's --data-integrity-etag. A CRC of the whole depends on each part's size.
func (c *change) hasSameChecksum(ctx context.Context, held marks) (bool, error) {
	sizes := make([]int64, len(c.listedParts()))
	err := inParallel(ctx, len(sizes), func(ctx context.Context, i int) error {
		query := url.Values{"partNumber": {strconv.Itoa(i + 1)}}
		answer, err := c.ask(ctx, Request{Method: http.MethodHead, Key: c.request.Key, Query: query})
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if answer.Header.Get("X-Amz-Mp-Parts-Count") != strconv.Itoa(len(sizes)) { // a PUT of the same bytes may have the same ETag
			return object.ErrChanged
		}
		sizes[i] = answer.ContentLength
		return nil
	})
	if statusOf(err) != 0 || errors.Is(err, object.ErrChanged) {
		return false, nil
	}
	return err == nil && c.body.Makes(held.ETag, sizes), err
}

// voidReceipt is for an upload that is known to have made nothing. If it fails, the receipt still shows whether the key has been written.
func (c *change) voidReceipt(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, forgetTime)
	defer cancel()
	r := c.receipt()
	if text, _ := c.set.config.Note(ctx, r.place); strings.HasPrefix(text, r.upload) {
		_ = c.set.config.ReplaceNote(ctx, r.place, text, "")
	}
}

// replaceNote fails with object.ErrPreconditionFailed if another text gets there first.
func (b *Bucket) replaceNote(ctx context.Context, name, text string) error {
	old, err := b.set.config.Note(ctx, name)
	if err != nil || old == text {
		return err
	}
	return b.set.config.ReplaceNote(ctx, name, old, text)
}

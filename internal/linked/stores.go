package linked

// This file keeps a link's users from changing a bucket that holds a backup, or another store.
// They could delete its segments, and nobody would know until those were needed.
//
// Such a bucket is known by its records. A backup may begin at any time, so a change of a key that is named like
// a store's data waits for a new look. Other changes go by the last one, and do not depend on listings.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"regexp"
	"strings"
	"time"

	"mayfly/internal/base/owntime"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	// storeLookGap is how often a link that is being written to is looked at in the background.
	storeLookGap = time.Minute
	// freshLook is for how long a look serves for the keys of a store's data, so that a batch needs only one.
	freshLook = time.Second
	// openingLook is how long a link that opens waits for its first look.
	openingLook = time.Second

	labelPrefix = "probe/server-"
)

// See docs/design/format.md for these names.
var (
	// recordKey matches the record of an epoch, that of a backup's run, and the label of a server of segments.
	recordKey      = regexp.MustCompile(`^(epochs/429\d{7}(\.opened)?|backups/\d{20}|probe/server-\w{16,}-\d+)$`)
	recordPrefixes = []string{"epochs/429", "backups/0000000000", labelPrefix}
	// catalogKey matches the log, its marks, and the checkpoints.
	catalogKey = regexp.MustCompile(`^((log|log-copies|checkpoints|-applied|epoch-starts)/\d{20}(\.copy|\.\d+)?|marks/\d{20}(-[\w-]*)?|` +
		`(checkpoint|salvage)-parts/\d{20}/.*|whole/end(\.copy)?|servers/count-\d+)$`)
)

var (
	errHoldsStore  = Refusal{http.StatusForbidden, "AccessDenied", "This linked bucket holds a store or a backup of Mayfly's, so it cannot be changed through a link."}
	errStoreRecord = Refusal{http.StatusForbidden, "AccessDenied", "This object would make the linked bucket pass for a store or a backup of Mayfly's. Give it another key."}
)

// checkNoStore is for a change of a link that is open.
func (b *Bucket) checkNoStore(ctx context.Context, key string) error {
	_, isSegment := stripe.ParseSegmentKey(key)
	if isSegment || catalogKey.MatchString(key) || recordKey.MatchString(key) {
		if err := b.lookForStore(ctx, freshLook, outageTime); err != nil {
			return err
		}
	} else if !b.hasLookedWithin(storeLookGap) {
		b.noteFailure()
	}
	if b.holdsStore.Load() {
		return errHoldsStore
	}
	return nil
}

func (b *Bucket) hasLookedWithin(age time.Duration) bool {
	last := b.storeLookedAt.Load()
	return last != nil && time.Since(*last) < age
}

// lookForStore does nothing if a look has succeeded within maxAge. The look goes on if it takes longer than wait.
func (b *Bucket) lookForStore(ctx context.Context, maxAge, wait time.Duration) error {
	if !b.onS3 || b.Anonymous || b.hasLookedWithin(maxAge) { // the first two are never written to
		return nil
	}
	look := b.storeLooks.DoChan("", func() (any, error) {
		found, err := b.findRecord(context.WithoutCancel(ctx))
		if err == nil {
			b.holdsStore.Store(found)
			b.storeLookedAt.Store(new(time.Now()))
		}
		return nil, err
	})
	waiting, stop := owntime.WithTimeout(ctx, wait)
	defer stop()
	select {
	case result := <-look:
		return result.Err
	case <-waiting.Done():
		if ctx.Err() != nil {
			return errors.Join(object.ErrUnavailable, context.Cause(ctx))
		}
		return errSlow
	}
}

// findRecord takes credentials that may not list such keys not to reach a store's data.
func (b *Bucket) findRecord(ctx context.Context) (bool, error) {
	for _, prefix := range recordPrefixes {
		keys, _, err := b.listKeys(ctx, object.Query{Prefix: prefix, Limit: 10}, b.ask)
		if err != nil && statusOf(err) == 0 {
			return false, err
		}
		for _, key := range keys {
			if found, err := b.holdsRecord(ctx, key); found || err != nil {
				return found, err
			}
		}
	}
	return false, nil
}

// holdsRecord goes by the name alone if it may not read the key.
func (b *Bucket) holdsRecord(ctx context.Context, key string) (bool, error) {
	if !recordKey.MatchString(key) {
		return false, nil
	}
	answer, err := b.ask(ctx, Request{Method: http.MethodGet, Key: key})
	if status := statusOf(err); status != 0 {
		return status == http.StatusForbidden, nil
	}
	if err != nil {
		return false, err
	}
	defer answer.Body.Close()
	if answer.ContentLength > maxRecord || strings.Contains(answer.Header.Get("ETag"), "-") { // no record is uploaded in parts
		return false, nil
	}
	text, err := io.ReadAll(io.LimitReader(answer.Body, maxRecord))
	return isRecord(key, text), err
}

// isRecord is for a key that matches recordKey. The bytes of a label mean nothing.
func isRecord(key string, text []byte) bool {
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(text, &fields) // other text has no fields
	return fields["founders"] != nil || fields["of"] != nil || strings.HasPrefix(key, labelPrefix)
}

// unlessRecord returns a body that is not vouched for if it would be taken for a record. Otherwise one user could end the writes of all.
func (body Body) unlessRecord(r Request) Body {
	if r.Method != http.MethodPut || !r.replaces() || body.Size > maxRecord || !recordKey.MatchString(r.Key) {
		return body
	}
	var seen bytes.Buffer
	vouch := body.Vouch
	body.Reader = io.TeeReader(body.Reader, &seen)
	body.Vouch = func() (string, error) {
		if isRecord(r.Key, seen.Bytes()) {
			return "", errStoreRecord
		}
		return vouch()
	}
	return body
}

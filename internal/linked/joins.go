package linked

// This file keeps a Complete of unknown fate from undoing a later change of its key.
//
// S3 may join the parts for minutes, which is longer than the lock of a dead gateway lasts. Only the Complete's
// condition is then left, and a later change may leave that true: a delete, if the key was to be absent.
//
// So each Complete is noted in the catalog before it is sent, until its outcome is known. A change that has left the
// condition of a noted one true is acknowledged only once that upload is aborted, and the key is still as the change left it.
// The abort comes last because only the bucket knows whether it will take a change. One that it refuses, like one that
// breaks the condition, leaves the upload for its client to complete.
//
// But a condition that has been broken guards the change that broke it, which may have been acknowledged. So a change
// that could make it true again aborts first: it may land, and its gateway never get to the abort.
// Such a change is rehearsed before that (rehearse.go).
// See journal/bugs/linked-complete-revives-a-key.md and malformed-change-aborts-an-upload.md.

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// maxJoins bounds a key's note. One more Complete aborts the upload of the oldest.
const maxJoins = 16

var errUndone = fmt.Errorf("%w: an earlier Complete of this key took effect just after this change", object.ErrBusy)

// join is a Complete that the bucket may be at work on. A key's note is a list of them, as JSON.
type join struct {
	Key    string `json:"key"` // a note, like a lock, is shared by the spellings of one path
	Upload string `json:"upload"`
	// Match is its If-Match. Without one, the key must be absent.
	Match string `json:"match"`
	// Try is random, so that the late removal of one try leaves the next.
	Try string `json:"try"`
}

func (b *Bucket) joinsNote(key string) string {
	return catalog.JoinsNote + b.keyName(Request{Key: key})
}

// readJoins returns a key's list, and the text of its note.
func (b *Bucket) readJoins(ctx context.Context, key string) (joins []join, text string, err error) {
	text, err = b.set.config.Note(ctx, b.joinsNote(key))
	_ = json.Unmarshal([]byte(text), &joins) // it fails only if there is none
	return joins, text, err
}

// editJoins replaces the key's list with what edit makes of it. It writes nothing if that is the same.
func (c *change) editJoins(ctx context.Context, edit func([]join) ([]join, error)) error {
	joins, old, err := c.readJoins(ctx, c.request.Key)
	if err != nil {
		return err
	}
	if joins, err = edit(joins); err != nil {
		return err
	}
	var text []byte
	if len(joins) > 0 {
		text, _ = json.Marshal(joins) // strings always encode
	}
	if string(text) == old {
		return nil
	}
	err = c.set.config.ReplaceNote(ctx, c.joinsNote(c.request.Key), old, string(text))
	if errors.Is(err, object.ErrPreconditionFailed) {
		return fmt.Errorf("%w: another change of this key is under way", object.ErrBusy)
	}
	return err
}

// noteJoin puts a Complete with those conditions on the key's list.
func (c *change) noteJoin(ctx context.Context, conditions http.Header) error {
	own := join{Key: c.request.Key, Upload: c.request.Query.Get("uploadId"), Match: strings.Join(conditions.Values("If-Match"), ","), Try: rand.Text()}
	return c.editJoins(ctx, func(joins []join) ([]join, error) {
		isEarlierTry := func(j join) bool { return j.Key == own.Key && j.Upload == own.Upload && j.Match == own.Match }
		if !slices.ContainsFunc(joins, func(j join) bool { return isEarlierTry(j) && !slices.Contains(c.joins, j) }) {
			c.joins = append(c.joins, own) // otherwise it stands for that try too, and must outlast a refusal of this one
		}
		joins = append(slices.DeleteFunc(joins, isEarlierTry), own)
		if len(joins) <= maxJoins {
			return joins, nil
		}
		_, err := c.abort(ctx, joins[0])
		return joins[1:], err
	})
}

// forgetJoins takes a Complete whose outcome is known off the list. If it has succeeded, no earlier try of it can.
func (c *change) forgetJoins(ctx context.Context, outcome error) {
	if outcome != nil && c.joins == nil {
		return
	}
	c.dropJoins(ctx, func(j join) bool {
		return slices.Contains(c.joins, j) || outcome == nil && j.Upload == c.request.Query.Get("uploadId")
	})
}

func (c *change) dropJoins(ctx context.Context, ended func(join) bool) {
	ctx, cancel := context.WithTimeout(ctx, forgetTime)
	defer cancel()
	_ = c.editJoins(ctx, func(joins []join) ([]join, error) { // one that stays is taken for one of unknown fate
		return slices.DeleteFunc(joins, ended), nil
	})
}

// threat is a join that might undo a change.
type threat struct {
	join
	// open means that the bucket listed its upload before the change was sent. If that has ended by the time
	// of the abort, it may have replaced the change's object by one with the same ETag.
	open bool
}

// findThreats comes under the key's lock, before a change is sent.
func (c *change) findThreats(ctx context.Context) error {
	joins, _, err := c.readJoins(ctx, c.request.Key)
	joins = slices.DeleteFunc(joins, func(j join) bool { return !c.mayBeUndoneBy(j) })
	if err != nil || len(joins) == 0 {
		return err
	}
	for _, j := range joins {
		open, err := c.settleIfEnded(ctx, j)
		if err != nil && statusOf(err) == 0 {
			return err
		}
		mayBeOpen := err != nil && !c.request.completes() // any other change can be repeated after a false alarm
		c.threats = append(c.threats, threat{j, open || mayBeOpen})
	}
	if !c.request.replaces() {
		c.tagged, err = c.presentETag(ctx)
		return err
	}
	return c.stopOvertaken(ctx)
}

// stopOvertaken aborts the uploads of the threats whose condition the change would make true again, unless it would be refused.
func (c *change) stopOvertaken(ctx context.Context) error {
	r := c.request
	present, err := c.presentHead(ctx)
	if err != nil {
		return err
	}
	overtaken := func(t threat) bool { return !t.holdsFor(bareETag(present)) }
	if !slices.ContainsFunc(c.threats, overtaken) {
		return nil
	}
	if r.completes() {
		chosen, err := c.body.Chosen()
		if err != nil {
			return err
		}
		etag, _ := object.ETagOfParts(chosen)
		overtaken = func(t threat) bool { return !t.holdsFor(bareETag(present)) && strings.Contains(t.Match, etag) }
		if !slices.ContainsFunc(c.threats, overtaken) {
			return nil
		}
		if err := c.checkChosen(ctx, chosen); IsNoSuchUpload(err) { // it may be the repeat of one that has succeeded, so the bucket must answer it
			return nil
		} else if err != nil {
			return err
		}
	}
	// Either refusal is given here, since the bucket might take the change by the time it is sent.
	if err := r.checkCondition(present); err != nil {
		return err
	}
	if err := c.rehearse(ctx, present); err != nil {
		return err
	}
	for i, t := range c.threats {
		if !overtaken(t) {
			continue
		}
		if _, err := c.abort(ctx, t.join); err != nil {
			return err
		}
		c.threats[i].open = false
	}
	return nil
}

// holdsFor reports whether a join's condition is true of a key with that ETag, which is empty if it is absent.
func (j join) holdsFor(etag string) bool {
	return (etag == "") == (j.Match == "") && strings.Contains(j.Match, etag)
}

// settleIfEnded reports whether the bucket lists a join's upload. If not, no client can use it any more. S3 might still be
// joining it, so it is aborted all the same. A Refusal means that the bucket will not tell.
func (b *Bucket) settleIfEnded(ctx context.Context, j join) (open bool, _ error) {
	_, err := b.describeUpload(ctx, j.Key, j.Upload)
	if IsNoSuchUpload(err) {
		_, err := b.abort(ctx, j)
		return false, err
	}
	return err == nil, err
}

// stopThreats comes under the key's lock, once the bucket has made a change. Unless it succeeds, that must not be acknowledged.
func (c *change) stopThreats(ctx context.Context, answer *http.Response) error {
	if c.threats == nil {
		return nil
	}
	left := c.etagLeft(answer)
	var stopped []join
	undone := false
	for _, t := range c.threats {
		if !strings.Contains(t.Match, left) {
			continue
		}
		existed, err := c.abort(ctx, t.join)
		if err != nil {
			return err
		}
		undone = undone || t.open && !existed && madeOfParts(left)
		stopped = append(stopped, t.join)
	}
	if stopped == nil {
		return nil
	}
	now, err := c.presentETag(ctx)
	if err != nil {
		return err
	}
	undone = undone || now != left && madeOfParts(now) // anything else is a direct writer's
	if !undone || !c.request.completes() {             // the bucket may answer the repeat of a Complete without doing anything
		c.dropJoins(ctx, func(j join) bool { return slices.Contains(stopped, j) })
	}
	if undone {
		return errUndone
	}
	return nil
}

// etagLeft is the ETag, without quotes, that a change with that answer has left its key with. It is empty after a delete.
func (c *change) etagLeft(answer *http.Response) string {
	made := struct{ ETag string }{answer.Header.Get("ETag")}
	switch {
	case !c.request.replaces():
		return c.tagged
	case c.request.Method == http.MethodDelete:
		return ""
	case c.request.completes():
		document, _ := io.ReadAll(answer.Body) // it is in memory
		answer.Body = io.NopCloser(bytes.NewReader(document))
		_ = xml.Unmarshal(document, &made) // without an ETag, every threat is stopped
	}
	return strings.Trim(made.ETag, `"`)
}

func (c *change) presentETag(ctx context.Context) (string, error) {
	present, err := c.presentHead(ctx)
	return bareETag(present), err
}

// bareETag is without quotes, and empty if there is no answer.
func bareETag(head *http.Response) string {
	if head == nil {
		return ""
	}
	return strings.Trim(head.Header.Get("ETag"), `"`)
}

// presentHead is nil if the key is absent. An error is no Refusal, which would say that nothing was changed.
func (c *change) presentHead(ctx context.Context) (*http.Response, error) {
	answer, err := c.head(ctx, Request{Method: http.MethodHead, Key: c.request.Key, forChange: true})
	if statusOf(err) == http.StatusNotFound {
		return nil, nil
	}
	if err != nil {
		return nil, c.unavailable(err)
	}
	return answer, answer.Body.Close()
}

// mayBeUndoneBy reports whether a join's condition might hold after this change.
func (c *change) mayBeUndoneBy(j join) bool {
	r := c.request
	switch {
	case j.Key != r.Key:
		return false
	case r.completes():
		return j.Upload != r.Query.Get("uploadId") && madeOfParts(j.Match)
	case !r.replaces(): // tags leave the ETag as it is
		return j.Match != ""
	case r.Method == http.MethodDelete:
		return j.Match == ""
	}
	return j.Match != "" && strings.Contains(j.Match, c.body.Digest())
}

// madeOfParts goes by the number of parts, which ends the ETag that a Complete makes.
func madeOfParts(etag string) bool { return strings.Contains(etag, "-") }

// abort succeeds once the bucket has no such upload, and reports whether it had.
func (b *Bucket) abort(ctx context.Context, j join) (existed bool, _ error) {
	answer, err := b.ask(ctx, Request{Method: http.MethodDelete, Key: j.Key, Query: url.Values{"uploadId": {j.Upload}}, forChange: true})
	if err == nil {
		return true, answer.Body.Close()
	}
	if statusOf(err) == http.StatusNotFound {
		return false, nil
	}
	return false, b.unavailable(fmt.Errorf("aborting an upload whose Complete has an unknown fate: %w", err))
}

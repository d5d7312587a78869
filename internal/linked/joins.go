package linked

// This file keeps a Complete of unknown fate from undoing a later change of its key.
//
// S3 may join the parts for minutes, which is longer than the lock of a dead gateway lasts. Only the Complete's
// condition is then left, and a later change may leave that true: a delete, if the key was to be absent.
//
// So each Complete is noted in the catalog before it is sent, until its outcome is known. A change that might leave
// the condition of a noted one true first aborts its upload. Any other change leaves the upload for its client to complete.
// See journal/bugs/linked-complete-revives-a-key.md.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// maxJoins bounds a key's note. One more Complete aborts the upload of the oldest.
const maxJoins = 16

// join is a Complete that the bucket may be at work on. A key's note is a list of them, as JSON.
type join struct {
	Key    string `json:"key"` // a note, like a lock, is shared by the spellings of one path
	Upload string `json:"upload"`
	// Match is its If-Match. Without one, the key must be absent.
	Match string `json:"match"`
	// Try is random, so that the late removal of one try leaves the next.
	Try string `json:"try"`
}

func (c *change) joinsNote() string { return catalog.JoinsNote + c.keyName(c.request) }

// editJoins replaces the key's list with what edit makes of it. It writes nothing if that is the same.
func (c *change) editJoins(ctx context.Context, edit func([]join) ([]join, error)) error {
	old, err := c.set.config.Note(ctx, c.joinsNote())
	if err != nil {
		return err
	}
	var joins []join
	_ = json.Unmarshal([]byte(old), &joins) // it fails only if there is none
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
	err = c.set.config.ReplaceNote(ctx, c.joinsNote(), old, string(text))
	if errors.Is(err, object.ErrPreconditionFailed) {
		return fmt.Errorf("%w: another change of this key is under way", object.ErrBusy)
	}
	return err
}

// noteJoin comes under the key's lock, before a change is sent with those conditions.
func (c *change) noteJoin(ctx context.Context, conditions http.Header) error {
	if !c.request.completes() {
		return nil
	}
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
		return joins[1:], c.abort(ctx, joins[0])
	})
}

// forgetJoins takes a Complete whose outcome is known off the list. If it has succeeded, no earlier try of it can.
func (c *change) forgetJoins(ctx context.Context, outcome error) {
	if !c.request.completes() || c.inDoubt || outcome != nil && c.joins == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, forgetTime)
	defer cancel()
	_ = c.editJoins(ctx, func(joins []join) ([]join, error) { // one that stays is taken for one of unknown fate
		return slices.DeleteFunc(joins, func(j join) bool {
			return slices.Contains(c.joins, j) || outcome == nil && j.Upload == c.request.Query.Get("uploadId")
		}), nil
	})
}

// stopJoins comes under the key's lock, before a change is sent.
func (c *change) stopJoins(ctx context.Context) error {
	return c.editJoins(ctx, func(joins []join) (left []join, _ error) {
		if !slices.ContainsFunc(joins, c.mayBeUndoneBy) {
			return joins, nil
		}
		if may, err := c.mayTakeEffect(ctx); !may {
			return joins, err
		}
		for _, j := range joins {
			if !c.mayBeUndoneBy(j) {
				left = append(left, j)
			} else if err := c.abort(ctx, j); err != nil {
				return nil, err
			}
		}
		return left, nil
	})
}

// mayTakeEffect spares others' uploads a change that the bucket would refuse. One whose condition
// fails is refused here, since that might hold by the time the bucket judges it.
func (c *change) mayTakeEffect(ctx context.Context) (bool, error) {
	r := c.request
	if r.completes() {
		_, err := c.UploadAlgorithm(ctx, r.Key, r.Query.Get("uploadId"))
		if IsNoSuchUpload(err) { // it may be the repeat of one that has succeeded, so the bucket must answer it
			return false, nil
		}
		if err != nil {
			return false, err
		}
	}
	err := c.checkCondition(ctx)
	return err == nil, err
}

// checkCondition refuses only what is certain to fail. The bucket judges the rest.
func (c *change) checkCondition(ctx context.Context) error {
	r := c.request
	match := strings.Join(r.Header.Values("If-Match"), ",")
	answer, err := c.headBeforeChange(ctx, Request{Method: http.MethodHead, Key: r.Key, forChange: true})
	needsObject := !r.replaces() || match != "" && r.Method != http.MethodDelete
	switch {
	case statusOf(err) == http.StatusNotFound && needsObject:
		return errNoSuchKey
	case statusOf(err) != 0:
		return nil
	case err != nil:
		return err
	}
	defer answer.Body.Close()
	matches := match == "" || match == object.Any || strings.Contains(match, strings.Trim(answer.Header.Get("ETag"), `"`))
	if r.replaces() && (!matches || r.Header.Get("If-None-Match") == object.Any || differs(r.Header, answer)) {
		return Refusal{http.StatusPreconditionFailed, "PreconditionFailed", "At least one of the pre-conditions you specified did not hold"}
	}
	return nil
}

// mayBeUndoneBy reports whether a join's condition might hold after this change.
func (c *change) mayBeUndoneBy(j join) bool {
	r := c.request
	switch {
	case j.Key != r.Key:
		return false
	case r.completes(): // the ETag that it makes ends in its number of parts
		return j.Upload != r.Query.Get("uploadId") && strings.Contains(j.Match, "-")
	case !r.replaces(): // tags leave the ETag as it is
		return j.Match != ""
	case r.Method == http.MethodDelete:
		return j.Match == ""
	}
	return j.Match != "" && strings.Contains(j.Match, c.body.Digest())
}

// abort returns nil once the bucket has no such upload.
func (c *change) abort(ctx context.Context, j join) error {
	answer, err := c.ask(ctx, Request{Method: http.MethodDelete, Key: j.Key, Query: url.Values{"uploadId": {j.Upload}}, forChange: true})
	if err == nil {
		return answer.Body.Close()
	}
	if statusOf(err) == http.StatusNotFound {
		return nil
	}
	return c.unavailable(fmt.Errorf("aborting an upload whose Complete has an unknown fate: %w", err))
}

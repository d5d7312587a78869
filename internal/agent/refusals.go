package agent

// This file keeps from clients the refusals that they did not earn. No SDK repeats a 400 or a 403, so a task would
// fail for good because the agent's key was being replaced, or because the agent sent its request a second time.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/base/owntime"
)

var (
	errKeyRefused = errors.New("the agent's own key may be what it refused")
	errLapsed     = errors.New("the request's signature expired while the agent held it")
)

// deniesAccess reports whether an answer has a status with which keys and signatures are refused.
func deniesAccess(answer *http.Response) bool {
	return answer.StatusCode == http.StatusBadRequest || answer.StatusCode == http.StatusForbidden
}

// checkKeyAccepted fails if a gateway has refused a request that the agent signed, and now refuses a greeting with the
// same key too. The refusal itself cannot tell: that of a HEAD has no body.
func (p *pool) checkKeyAccepted(ctx context.Context, address string, sent request, answer *http.Response) error {
	if sent.lent == nil || !deniesAccess(answer) {
		return nil
	}
	ctx, cancel := owntime.WithTimeout(ctx, probeLimit)
	defer cancel()
	c, _, err := p.probeWith(ctx, address, *sent.lent, 0)
	if err != nil {
		p.discard(address) // a new connection is handed out only once a key has been accepted on it
		return fmt.Errorf("%w: %w", errKeyRefused, err)
	}
	p.put(c)
	return nil
}

// hasLapsed reports whether a request that another gateway had first was refused only for coming too late. Gateways
// judge a signature when the request arrives.
func (r request) hasLapsed(answer *http.Response, document []byte) bool {
	if !deniesAccess(answer) {
		return false
	}
	// The second allows for a gateway whose clock differs.
	end := endOfURL(r.target)
	endedMeanwhile := end.After(r.arrived.Add(-time.Second)) && end.Before(time.Now().Add(time.Second))
	return endedMeanwhile || errorCode(document) == "ExpiredToken"
}

// endOfURL returns when a presigned URL expires. For any other, that is long ago.
func endOfURL(target string) time.Time {
	_, text, _ := strings.Cut(target, "?")
	query, _ := url.ParseQuery(text) // the gateway refuses what is malformed, here and below
	if signed, err := time.Parse("20060102T150405Z", query.Get("X-Amz-Date")); err == nil {
		life, _ := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 32)
		return signed.Add(time.Duration(life) * time.Second)
	}
	end, _ := strconv.ParseInt(query.Get("Expires"), 10, 64)
	return time.Unix(end, 0)
}

// peekDocument returns an error's body, which can then be read again without the connection.
func peekDocument(answer *http.Response) []byte {
	document, _ := io.ReadAll(io.LimitReader(answer.Body, mostCallBytes)) // the status is what matters
	answer.Body = io.NopCloser(bytes.NewReader(document))
	return document
}

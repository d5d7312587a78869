package validate

import (
	"fmt"
	"net/http"
	"time"

	"mayfly/lab/check/history"
)

const (
	// clockSlack allows for a gateway on another machine, since a key expires by its clock.
	clockSlack = 100 * time.Millisecond
	// A revoked key ends "within seconds", and within a minute on a gateway that was paused or down meanwhile.
	revocationLimit       = 10 * time.Second
	victimRevocationLimit = time.Minute
)

// ExpiringKeys counts the keys that were issued, the requests that they were good for, and those that had to be refused.
type ExpiringKeys struct{ Issued, Accepted, Expired, Revoked, OutOfScope int }

func (k ExpiringKeys) String() string {
	return fmt.Sprintf("%d expiring keys issued, and accepted for %d requests; refused: %d expired, %d revoked, %d out of scope",
		k.Issued, k.Accepted, k.Expired, k.Revoked, k.OutOfScope)
}

// checkGrants judges every answer to a request with an expiring key. One that was under way when its key ended may go either way.
func (v *Verdict) checkGrants(h *history.History) {
	faults := newActiveFaults(h)
	for i := range h.Ops {
		op := &h.Ops[i]
		if op.Kind == history.AssumeRole && op.Outcome == history.Done {
			v.ExpiringKeys.Issued++
		}
		if op.Grant == nil || op.Outcome == history.Failed || op.Outcome == history.Unsent {
			continue
		}
		g, limit := op.Grant, revocationLimit
		if faults.victim[op.Endpoint()].touch(op) {
			limit = victimRevocationLimit
		}
		switch {
		case op.Call > g.Expires+clockSlack:
			v.wantDenied(op, &v.ExpiringKeys.Expired, "expired")
		case g.Revoked != 0 && op.Call > g.Revoked+limit:
			v.wantDenied(op, &v.ExpiringKeys.Revoked, "revoked")
		case g.OutOfScope:
			v.wantDenied(op, &v.ExpiringKeys.OutOfScope, "out of scope")
		case op.Outcome != history.Denied:
			v.ExpiringKeys.Accepted++
		case op.Return < g.Expires-clockSlack && g.Revoked == 0 && !faults.deniedByAWrongClock(op):
			v.breach(RuleKeysAccepted, op, op.Code)
		}
	}
}

// deniedByAWrongClock reports whether a valid key had expired by the clock of the gateway that judged it.
// The 403 of a HEAD has no code, and may also be for the date of its signature.
func (w *activeFaults) deniedByAWrongClock(op *history.Op) bool {
	skewed := w.skewed.touch(op) && (op.Agent || w.struck[op.Endpoint()].touch(op))
	if op.Kind == history.Head && op.Status == http.StatusForbidden {
		return skewed || w.misled(op)
	}
	saysExpired := op.Code == "ExpiredToken" || op.Kind == history.Head
	return skewed && saysExpired && op.Return+w.mostAhead >= op.Grant.Expires
}

func (v *Verdict) wantDenied(op *history.Op, count *int, why string) {
	if op.Outcome == history.Denied {
		*count++
	} else {
		v.breach(RuleKeysRefused, op, why)
	}
}

// endedWithItsKey reports whether a request may have been under way when its gateway learned that its key
// was revoked. A write then gets 503, and a download through an agent loses its ticket.
func endedWithItsKey(op *history.Op) bool {
	if op.Grant == nil || op.Grant.Revoked == 0 || op.Call > op.Grant.Revoked+revocationLimit {
		return false
	}
	return op.Outcome == history.Broken || !op.Kind.Reads() && refused(op)
}

// outlivedItsKey reports whether a write got 503 because its key expired while it was under way.
func outlivedItsKey(op *history.Op) bool {
	return op.Grant != nil && !op.Kind.Reads() && op.Code == "ServiceUnavailable" && op.Call <= op.Grant.Expires && op.Grant.Expires <= op.Return
}

package validate

import (
	"fmt"
	"slices"

	"mayfly/lab/check/history"
)

// spreadSize is more than an agent's block of a linked object.
const spreadSize = 11 << 20

// Linked counts what the clients of the linked bucket got done.
type Linked struct{ Requests, Fresh, Plain, Large, Raced, BrokenOff int }

func (l Linked) String() string {
	return fmt.Sprintf("%d requests for the linked bucket; %d reads through Mayfly of direct writes, and %d the other way round; "+
		"%d large reads, %d of them across a write; %d reads broke off", l.Requests, l.Fresh, l.Plain, l.Large, l.Raced, l.BrokenOff)
}

func countLinked(ops []history.Op) (l Linked) {
	writes, bypassed := linkedWrites(ops), map[history.Version]bool{}
	for i := range ops {
		if op := &ops[i]; op.Bypass && !op.Kind.Reads() {
			bypassed[op.Version] = true
		}
	}
	for i := range ops {
		op := &ops[i]
		if !op.Linked() {
			continue
		}
		l.Requests++
		if op.Kind != history.Get || !op.Version.Exists() {
			continue
		}
		if op.Bypass && !bypassed[op.Version] {
			l.Plain++
		}
		if op.Bypass {
			continue
		}
		if bypassed[op.Version] {
			l.Fresh++
		}
		if op.Outcome == history.Broken {
			l.BrokenOff++
		}
		if op.Version.Content.Size() > spreadSize {
			l.Large++
			if writes[op.Key].touch(op) {
				l.Raced++
			}
		}
	}
	return l
}

// linkedWrites returns when each linked key may have changed. A write that failed may still
// be on its way, for as long as no later one has been acknowledged. It is taken to land within hangLimit.
func linkedWrites(ops []history.Op) map[string]spans {
	writes := map[string]spans{}
	for i := range ops {
		op := &ops[i]
		changes := op.Kind == history.Put || op.Kind == history.Copy || op.Kind == history.Complete || op.Kind == history.Delete
		switch {
		case !changes || !op.Linked():
		case op.Outcome == history.Done:
			writes[op.Key] = writes[op.Key].with(op.Call, op.Return)
		case op.Outcome == history.Failed:
			writes[op.Key] = writes[op.Key].with(op.Call, op.Return+hangLimit)
		}
	}
	return writes
}

// replacedUnder reports whether a linked read through an agent broke off after its object may have been replaced,
// and a gateway had failed too. Only that gateway may still have had the old bytes. An overwrite alone is no excuse.
func (t table) replacedUnder(op *history.Op) bool {
	return op.Outcome == history.Broken && op.Agent && t.linkedWrites[op.Key].touch(op) && t.faults.gatewayFault.touch(op)
}

// lockedKeys returns when each linked key may be held for a change whose fate its gateway did not learn,
// or could not tell. A change that was itself refused for that prolongs nothing.
//
// Both can end with SlowDown, and only the time tells them apart. A change that was sent is given changeTime,
// and one that waits for its key is refused sooner.
func (w *activeFaults) lockedKeys(ops []history.Op) map[string]spans {
	locked := map[string]spans{}
	for i := range ops {
		op := &ops[i]
		if !op.Linked() || op.Bypass || op.Kind.Reads() {
			continue
		}
		struck := w.struck[op.Endpoint()].touch(op) || w.struck[op.Via].touch(op)
		unknown := op.Outcome == history.Failed || struck
		if op.Code == "SlowDown" {
			unknown = op.Return-op.Sent() >= changeTime && (w.bucketFault.touch(op) || struck)
		}
		if unknown {
			locked[op.Key] = locked[op.Key].with(op.Call, op.Return+lockLimit)
		}
	}
	return locked
}

// metLock reports whether a linked change got the SlowDown that such a change allows, or a rebuild of the catalog.
func (t table) metLock(op *history.Op) bool {
	_, rebuilt := t.faults.rebuild.first(op.Call-lockLimit, op.Return)
	return op.Linked() && !op.Kind.Reads() && slowedDown(op) && (rebuilt || t.locked[op.Key].touch(op))
}

// metConflict reports whether a linked write with a condition of its client's got the 409 that its bucket may give to such a write.
func (t table) metConflict(op *history.Op) bool {
	conditional := op.IfAbsent || op.IfMatch != 0 && op.Kind != history.Copy
	return op.Linked() && conditional && op.Code == "ConditionalRequestConflict" && t.faults.conflicts.touch(op)
}

// metFailure reports whether a linked change got 503 while its bucket failed a change of that very key. Its fate
// is then unknown, so its gateway may not send it again.
func (t table) metFailure(op *history.Op) bool {
	meanwhile := func(at history.Time) bool { return op.Call <= at && at <= op.Return }
	return op.Linked() && !op.Kind.Reads() && refused(op) && slices.ContainsFunc(t.failedChanges[op.Key], meanwhile)
}

// checkLinkedRead holds that a linked read asks its bucket, even if memory has the object.
func (t table) checkLinkedRead(op *history.Op, row Row) {
	outage, found := t.faults.noLinked.first(op.Call, op.Answer)
	if !op.Linked() || !found {
		return
	}
	answered := op.Outcome.Succeeded() || op.Outcome == history.Broken
	if answered && outage.from <= op.Call && op.Answer <= outage.to {
		t.breach(RuleLinkedAsks, op, "it cannot have asked the bucket")
	}
	if waited := min(op.Answer, outage.to) - max(op.Call, outage.from); row == NoBucket && waited > refusalLimit {
		t.breach(RuleLinkedAsks, op, "")
	}
}

package validate

import (
	"fmt"
	"net/http"
	"sort"

	"mayfly/lab/check/history"
)

// table holds each request against "What holds, and how soon".
type table struct {
	*Verdict
	faults *activeFaults
	// hotReads has, for each hot key, the whole reads of it in order of their ends.
	hotReads map[string][]span
	// linkedWrites has, for each linked key, when a write may have replaced it.
	linkedWrites map[string]spans
	// locked has, for each linked key, when its changes may get SlowDown.
	locked map[string]spans
	// failedChanges is that of the history.
	failedChanges map[string][]history.Time
	// spared has the Completes that were rightly kept from undoing a change.
	spared map[*history.Op]bool
	// bereft has the requests whose upload lost an early part with its agent.
	bereft map[*history.Op]bool
}

func (v *Verdict) checkTable(h *history.History) {
	t := table{Verdict: v, faults: newActiveFaults(h), hotReads: map[string][]span{}, linkedWrites: linkedWrites(h.Ops)}
	t.locked = t.faults.lockedKeys(h.Ops)
	t.failedChanges = h.FailedChanges
	t.spared = overtakenCopies(h.Ops)
	t.bereft = diedWithTheirAgent(h)
	for _, op := range undoingCopies(h.Ops) {
		v.breach(RuleLinearizable, &op, "a copy onto itself undid a write that came after its upload began")
	}
	for i := range h.Ops {
		if op := &h.Ops[i]; op.Hot && op.Outcome == history.Done {
			t.hotReads[op.Key] = append(t.hotReads[op.Key], span{op.Call, op.Return})
		}
	}
	for _, reads := range t.hotReads {
		sort.Slice(reads, func(i, j int) bool { return reads[i].to < reads[j].to })
	}
	for i := range h.Ops {
		op := &h.Ops[i]
		if op.Bypass {
			continue // Mayfly had no part in it
		}
		row := t.faults.row(op)
		v.ByRow[row] = v.ByRow[row].with(op)
		t.checkAnswer(op, row)
		t.checkWait(op, row)
		t.checkRefusal(op, row)
	}
	for _, phase := range h.Phases {
		t.checkPhase(h, phase)
	}
	v.checkPassedBy(h)
}

func (t table) checkAnswer(op *history.Op, row Row) {
	inMemory := row == NoBucket && op.Hot && t.inMemory(op)
	if inMemory && t.faults.noBucket.cover(op) {
		t.MemoryOnlyReads++
	}
	// A client that gave up has had no answer to judge. The others show how long it would have waited.
	if op.Outcome.Succeeded() || op.GaveUp {
		return
	}
	switch {
	case inMemory:
		t.breach(RuleMemoryServes, op, "")
	case op.Kind == history.AssumeRole && !op.Agent && row != Victim:
		t.breach(RuleReadsSucceed, op, "issuing needs neither the catalog nor the bucket")
	case t.replacedUnder(op), t.metLock(op), t.metConflict(op), t.metFailure(op), endedWithItsKey(op), outlivedItsKey(op), t.spared[op], t.bereft[op]:
	case op.Status == http.StatusForbidden && t.faults.skewed.touch(op), t.faults.misled(op):
	case row == Victim:
		if !unavailable(op) {
			t.breach(RuleExcuse, op, "")
		}
	case row == NoMajority, row == NoBucket, row == NoGateway:
		// Once a body has begun, breaking off may be the only way to refuse.
		brokeOff := op.Outcome == history.Broken || keptAlive(op) && op.Code == ""
		if !refused(op) && !brokeOff {
			t.breach(RuleRefusal, op, string(row))
		}
	case t.faults.excusesWrite(op), t.faults.metGap(op):
	case row == SlowBucket && !op.Kind.Reads():
		if !slowedDown(op) {
			t.breach(RuleSlowDown, op, "")
		}
	case op.Kind.Reads():
		t.breach(RuleReadsSucceed, op, string(row))
	default:
		t.breach(RuleWritesSucceed, op, string(row))
	}
}

// unavailable reports whether a request got 503, or lost its connection before the end of any answer.
func unavailable(op *history.Op) bool {
	cutShort := op.Status == 0 || op.Status < http.StatusMultipleChoices && op.Code == ""
	return cutShort || refused(op)
}

// keptAlive reports whether a call may have been answered 200 before its outcome was known, as S3 does.
// That is for copies and a linked Complete, and only once they have taken keepAliveTime.
func keptAlive(op *history.Op) bool {
	mayBeLong := op.Kind == history.Copy || op.Kind == history.CopyPart || op.Kind == history.Complete && op.Linked()
	return mayBeLong && op.Status == http.StatusOK && op.Return-op.Call >= keepAliveTime
}

// refused reports whether a request got 503, or one of its two errors in the body of an answer that was kept alive.
func refused(op *history.Op) bool {
	return op.Status == http.StatusServiceUnavailable || keptAlive(op) && (op.Code == "SlowDown" || op.Code == "ServiceUnavailable")
}

func slowedDown(op *history.Op) bool { return refused(op) && op.Code == "SlowDown" }

// inMemory reports whether a hot object had been read, with nothing going
// wrong since, for long enough before the bucket failed to be in memory.
func (t table) inMemory(op *history.Op) bool {
	outage, _ := t.faults.bucketOutage.first(op.Call, op.Return)
	reads := t.hotReads[op.Key]
	i := sort.Search(len(reads), func(i int) bool { return reads[i].to > outage.from-rewarmLimit })
	if i == 0 {
		return false
	}
	_, disturbed := t.faults.disturbed.first(reads[i-1].from, op.Return)
	_, starved := t.faults.bucketOutage.first(reads[i-1].from+recoveryLimit, outage.from-1)
	return !disturbed && !starved
}

func (t table) checkWait(op *history.Op, row Row) {
	if op.Stall >= hangLimit && !t.faults.paused[op.Endpoint()].touch(op) {
		t.breach(RuleNoHang, op, string(row))
	}
	excused := row == BehindAgent && t.faults.excusesWrite(op)
	if excused && t.faults.refusedLate(op) {
		t.breach(RuleAgentGivesUp, op, fmt.Sprintf("after %.2f s", op.Stall.Seconds()))
	}
	oneNode := row == OneNode || row == BehindAgent && !excused
	if oneNode && !op.Crowd && op.Stall > stallLimit {
		t.breach(RuleStall, op, fmt.Sprintf("stalled %.2f s", op.Stall.Seconds()))
	}
	if row == SlowClients && !op.Crowd && op.Stall > stallLimit {
		t.breach(RuleSlowClients, op, fmt.Sprintf("stalled %.2f s", op.Stall.Seconds()))
	}
}

// checkRefusal is for what must not succeed.
func (t table) checkRefusal(op *history.Op, row Row) {
	if op.Kind == history.AssumeRole || op.Outcome == history.Denied {
		return // keys are issued and judged without the catalog and the bucket
	}
	if op.Outcome.Succeeded() && t.faults.noMajority.cover(op) && !op.Linked() {
		t.breach(RuleNoMajority, op, "")
	}
	if op.Kind.Reads() {
		t.checkLinkedRead(op, row)
		return
	}
	if op.Outcome == history.Done && t.faults.noBucketFor(op).cover(op) && !t.faults.earlyInTime(op) {
		t.breach(RuleNoBucket, op, "")
	}
	outage, found := t.faults.noBucketFor(op).first(op.Call, op.Return)
	if waited := min(op.Return, outage.to) - max(op.Sent(), outage.from); found && row == NoBucket && waited > refusalLimit {
		t.breach(RuleQuickRefusal, op, "")
	}
}

func (t table) checkPhase(h *history.History, phase history.Phase) {
	length := phase.To - phase.From
	switch phase.Kind {
	case history.Recovery:
		if length > t.SlowestRecovery.To-t.SlowestRecovery.From {
			t.SlowestRecovery = phase
		}
		if length > recoveryLimit {
			t.add(RuleRecovery, phase.From, fmt.Sprintf("%.1f s after %s", length.Seconds(), phase.Episode))
		}
	case history.Days:
		t.checkDays(h, phase)
	case history.Backlog:
		var acknowledged int64
		for i := range h.Ops {
			op := &h.Ops[i]
			within := op.Call >= phase.From && op.Return <= phase.To
			if within && op.Outcome == history.Done && !op.Kind.Reads() && !op.Linked() {
				acknowledged += op.Bytes
			}
		}
		share := float64(acknowledged) / (phase.Bandwidth * length.Seconds())
		t.BacklogShares = append(t.BacklogShares, share)
		if share < 0.7 {
			t.add(RuleGoodput, phase.From, fmt.Sprintf("%.0f %%", 100*share))
		}
	}
}

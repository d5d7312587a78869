// Package validate holds a history against the store's promises. It is a pure
// function of the history, so a saved one can be judged again.
package validate

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/check/model"
)

// Rule is one thing that must hold. docs/design/promises.md says where each comes from.
type Rule string

// Safety: these hold whatever the faults.
const (
	RuleLinearizable Rule = "every key is linearizable: nothing stale, lost or revived"
	RuleNotUndone    Rule = "a write that was given up never undoes a later call"
	RuleRightBytes   Rule = "every byte and header belongs to one written version"
	RuleDurable      Rule = "every key can be read at the end"
	RuleBucketsClock Rule = "Last-Modified is by the bucket's clock"
	RuleKeysRefused  Rule = "an expired, revoked or out-of-scope key never succeeds"
	RuleKeysAccepted Rule = "every gateway accepts a valid expiring key"
)

// The table "What holds, and how soon".
const (
	RuleReadsSucceed  Rule = "reads succeed"
	RuleWritesSucceed Rule = "writes succeed"
	RuleStall         Rule = "one node's fault stalls a request 3 s at most"
	RulePassedBy      Rule = "through agents, after 10 s, nobody waits for a slow node"
	RuleSlowClients   Rule = "slow clients stall another client's request 3 s at most"
	RuleRefusal       Rule = "an outage is answered with 503"
	RuleExcuse        Rule = "a faulty gateway fails only with 503 or a broken connection"
	RuleAgentGivesUp  Rule = "an agent refuses a faulty gateway's write within 4 s, or 10 s if that has lost only the bucket"
	RuleNoMajority    Rule = "nothing is answered without a catalog majority"
	RuleNoBucket      Rule = "no write is acknowledged without the bucket"
	RuleQuickRefusal  Rule = "without the bucket, writes are refused within 10 s"
	RuleLinkedAsks    Rule = "without a linked bucket, its reads are refused within 10 s"
	RuleMemoryServes  Rule = "hot data is in memory, and is served without the bucket"
	RuleSlowDown      Rule = "a slow bucket refuses writes only with SlowDown"
	RuleGoodput       Rule = "70 % of a slow bucket's bandwidth becomes acknowledged writes"
	RuleRecovery      Rule = "every gateway serves within 20 s of the undoing"
	RuleNoHang        Rule = "no request hangs for 30 s"
	RuleMemoryLimit   Rule = "a gateway stays within its memory limit"
	RuleAgentMemory   Rule = "an agent stays under 256 MB"
	RuleNoCrash       Rule = "no node crashes by itself"
	RuleLogged        Rule = "the access log has a line for each answer, with its status"
	RuleDaysPass      Rule = "what lasts a day is gone within two, and not before"
)

// RuleEvidence fails a run that proves too little.
const RuleEvidence Rule = "the run has teeth"

// NoAudit is the detail with which a run that broke off violates RuleDurable.
const NoAudit = "the run ended before its audit"

// Demands are what a run must show, besides safety.
type Demands struct {
	// SafetyOnly is for faults that the history does not know.
	SafetyOnly bool
	// Outside is for a cluster without the lab's API.
	Outside bool
	// Faults names those that must have been injected, as history.Fault does.
	Faults               []string
	MinFaults, MinOps    int
	GatewayMemory        int64
	NeedsMemory, NeedsGC bool
	// Quits names the kinds of write that must have been given up.
	Quits []string
	// Soak is for a run that has had time for every long episode.
	Soak bool
	// These are for a run with those clients. Revocations is for one that can change the users file.
	Chores, Transfers, Stream, Relays, Spills, Retries, Late, Parts, EarlyParts, Linked, ExpiringKeys, Revocations bool
	// Crowd is the size of each crowd of slow clients.
	Crowd int
	// Dates is for a run with skewed clocks.
	Dates bool
}

// Violation is one breach of a rule.
type Violation struct {
	Rule   Rule
	At     history.Time
	Detail string
}

// Tally counts requests.
type Tally struct {
	Reads, FailedReads, Writes, FailedWrites int
	LongestStall                             time.Duration
}

func (t Tally) with(op *history.Op) Tally {
	all, failed := &t.Writes, &t.FailedWrites
	if op.Kind.Reads() {
		all = &t.Reads
		failed = &t.FailedReads
	}
	*all++
	if !op.Outcome.Succeeded() {
		*failed++
	}
	t.LongestStall = max(t.LongestStall, op.Stall)
	return t
}

// Succeeded counts the whole and definite answers.
func (t Tally) Succeeded() int { return t.Reads + t.Writes - t.FailedReads - t.FailedWrites }

// Verdict is what a history shows. The run passes if there are no Violations.
type Verdict struct {
	Violations []Violation
	Anomalies  []model.Anomaly

	Total Tally
	ByRow map[Row]Tally
	Keys  int
	// StripedReads are finished GETs of objects above 128 KiB.
	StripedReads, SlowReads, MemoryOnlyReads int
	BytesChecked, GatewayMemory, AgentMemory int64
	SlowestRecovery                          history.Phase
	BacklogShares                            []float64
	Chores                                   Chores
	Transfers                                Transfers
	Dates                                    Dates
	Retries                                  Retries
	Quits                                    Quits
	Linked                                   Linked
	ExpiringKeys                             ExpiringKeys
	// StruckDownloads counts the long reads that a gateway's fault met half way, and Logged the requests found in an access log.
	StruckDownloads, Logged int
	// UploadsAtOnce counts the completed uploads whose parts were sent at the same time.
	UploadsAtOnce int
	// EarlyParts counts the parts that were answered before they were durable.
	EarlyParts int
}

// Judge checks everything.
func Judge(h *history.History, demands Demands) *Verdict {
	v := &Verdict{ByRow: map[Row]Tally{}}
	v.checkAnswers(h)
	v.checkOrder(h)
	v.checkCalls(h)
	v.checkDates(h)
	v.checkGrants(h)
	v.checkAudit(h)
	if !demands.SafetyOnly {
		v.checkTable(h)
		v.checkAccessLog(h)
		v.checkNodes(h, demands)
	}
	v.checkEvidence(h, demands)
	return v
}

func (v *Verdict) add(rule Rule, at history.Time, detail string) {
	v.Violations = append(v.Violations, Violation{rule, at, detail})
}

func (v *Verdict) breach(rule Rule, op *history.Op, note string) {
	if note != "" {
		note = " [" + note + "]"
	}
	v.add(rule, op.Return, op.String()+note)
}

func (v *Verdict) checkAnswers(h *history.History) {
	for i := range h.Ops {
		op := &h.Ops[i]
		v.Total = v.Total.with(op)
		if op.Lie != "" {
			v.breach(RuleRightBytes, op, op.Lie)
		}
		if op.Kind == history.Complete && op.Outcome == history.Done && strings.Contains(op.Key, history.AtOnce) {
			v.UploadsAtOnce++
		}
		if op.Early {
			v.EarlyParts++
		}
		if op.Kind != history.Get || op.Outcome != history.Done {
			continue
		}
		v.BytesChecked += op.Bytes
		if op.Version.Content.Striped() {
			v.StripedReads++
		}
		if op.Slow {
			v.SlowReads++
		}
	}
}

func (v *Verdict) checkOrder(h *history.History) {
	v.Anomalies, v.Keys = model.Check(h.Ops)
	for _, anomaly := range v.Anomalies {
		note := "cannot be placed in the history of " + anomaly.Key
		if anomaly.GaveUp {
			note = "the search of " + anomaly.Key + " ran out of time"
		}
		v.breach(RuleLinearizable, anomaly.Stuck, note)
	}
}

// checkAudit wants a whole answer for every key that was written. Whether it
// was the right one is a matter of linearizability.
func (v *Verdict) checkAudit(h *history.History) {
	at := slices.IndexFunc(h.Phases, func(p history.Phase) bool { return p.Kind == history.Audit })
	if at < 0 {
		v.add(RuleDurable, 0, NoAudit)
		return
	}
	latest, read := map[string]*history.Op{}, map[string]bool{}
	for i := range h.Ops {
		op := &h.Ops[i]
		audits := op.Kind == history.Get && op.Call >= h.Phases[at].From
		if audits || !op.Kind.Reads() {
			latest[op.Key] = op
		}
		if op.Upload != "" {
			latest[op.Upload] = op
		}
		if audits && op.Outcome.Succeeded() {
			read[op.Key] = true
		}
	}
	for key, op := range latest {
		if !read[key] {
			v.breach(RuleDurable, op, "")
		}
	}
	for _, op := range unfinishedUploads(h.Ops, h.Phases[at].From) {
		v.breach(RuleDurable, op, "its parts are listed or were acknowledged, but make no object")
	}
}

// unfinishedUploads returns the last Complete of each upload that the audit tried in vain to finish.
// A part cannot be read, so that is how a client learns of its loss.
func unfinishedUploads(ops []history.Op, audit history.Time) map[string]*history.Op {
	unfinished := map[string]*history.Op{}
	for i := range ops {
		switch op := &ops[i]; {
		case op.Call < audit:
		case op.Kind == history.Complete && !op.Outcome.Succeeded():
			unfinished[op.Upload] = op
		case op.Kind == history.Complete:
			delete(unfinished, op.Upload)
		case op.Outcome == history.Absent: // a listing shows that the failed Complete took effect
			delete(unfinished, op.Key)
		}
	}
	return unfinished
}

func (v *Verdict) checkNodes(h *history.History, demands Demands) {
	var crashes int64
	for _, sample := range h.Samples {
		if sample.GatewayMemory > max(v.GatewayMemory, demands.GatewayMemory) {
			v.add(RuleMemoryLimit, sample.At, fmt.Sprintf("%d MB resident", sample.GatewayMemory/1e6))
		}
		v.GatewayMemory = max(v.GatewayMemory, sample.GatewayMemory)
		if sample.AgentMemory > max(v.AgentMemory, agentMemory) {
			v.add(RuleAgentMemory, sample.At, fmt.Sprintf("%d MB resident", sample.AgentMemory/1e6))
		}
		v.AgentMemory = max(v.AgentMemory, sample.AgentMemory)
		if sample.Stats.Nodes.Crashes > crashes {
			crashes = sample.Stats.Nodes.Crashes
			v.add(RuleNoCrash, sample.At, "see up.log")
		}
	}
}

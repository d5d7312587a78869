package validate

import (
	"fmt"
	"slices"
	"strings"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

// checkEvidence rejects a pass that nothing could have failed.
func (v *Verdict) checkEvidence(h *history.History, demands Demands) {
	need := func(holds bool, format string, args ...any) {
		if !holds {
			v.add(RuleEvidence, 0, fmt.Sprintf(format, args...))
		}
	}
	extra := extraListings(h)
	succeeded, reads := v.Total.Succeeded()-extra, v.Total.Reads-v.Total.FailedReads-auditsOfQuitters(h)-extra
	need(succeeded >= demands.MinOps, "%d operations succeeded, of the %d needed", succeeded, demands.MinOps)
	need(2*v.StripedReads >= reads, "only %d of %d answered reads were of striped objects", v.StripedReads, reads)
	if demands.Chores {
		c := countChores(h.Ops)
		need(min(c.Batches, c.CopiedParts, c.PartLists, c.UploadLists, c.Expiries, c.LaterPages) > 0, "a chore was never done: %v", c)
		v.Chores = c
	}
	if demands.Transfers {
		v.Transfers = countTransfers(h)
		need(min(v.Transfers.AfterFinale, v.Transfers.Ranges) > 0, "a kind of transfer was never done: %v", v.Transfers)
	}
	if demands.Retries {
		hasAgents := slices.ContainsFunc(h.Ops, func(op history.Op) bool { return op.Agent })
		need(min(v.Retries.Direct, v.Retries.Instead) > 0 && (v.Retries.ThroughAgents > 0 || !hasAgents), "retries were not put to the test: %v", v.Retries)
	}
	v.Quits = countQuits(h.Ops)
	for _, kind := range demands.Quits {
		need(v.Quits[kind] > 0, "no write of the kind %s was given up", kind)
	}
	need(!demands.Late || v.Retries.Late > 0, "no write was delivered late")
	need(!demands.Parts || v.UploadsAtOnce > 0, "no upload had its parts sent at the same time")
	need(!demands.EarlyParts || v.EarlyParts > 0, "no part was answered early")
	if demands.Linked {
		l := countLinked(h.Ops)
		need(min(l.Fresh, l.Plain, l.Large, l.Raced) > 0, "the linked bucket was not put to the test: %v", l)
		v.Linked = l
	}
	if k := v.ExpiringKeys; demands.ExpiringKeys {
		need(min(k.Issued, k.Accepted, k.Expired, k.OutOfScope) > 0 && (k.Revoked > 0 || !demands.Revocations), "expiring keys were not put to the test: %v", k)
	}
	if d := v.Dates; demands.Dates {
		need(min(d.NotModified, d.SameSecond, d.Skewed, d.Passed, d.Refused) > 0, "dates were not put to the test: %v", d)
	}
	if demands.SafetyOnly {
		return
	}
	during, count := map[string]spans{}, 0
	for _, f := range h.Faults {
		if f.Role == history.RoleClient {
			need(10*f.Count >= 9*demands.Crowd, "only %d of %d clients got as far as being slow in %s", f.Count, demands.Crowd, f.Episode)
		}
		if f.Episode != history.Finale {
			during[f.Name()] = during[f.Name()].with(f.Asked, f.Undone)
			count++
		}
	}
	need(count >= demands.MinFaults, "%d faults were injected, of the %d needed", count, demands.MinFaults)
	for _, name := range demands.Faults {
		need(during[name] != nil, "%s was never injected", name)
	}
	for _, name := range unfelt(h, demands.Faults) {
		need(false, "no request that needed the victim failed, or waited for the end of a %s", name)
	}
	if denied := during["backing denies_segments"]; denied != nil {
		need(listedAfterFailedPart(h, denied), "no upload was listed after a part of it had failed for a denied segment")
	}
	v.StruckDownloads = struckDownloads(h)
	need(!demands.Stream || v.StruckDownloads > 0, "no gateway failed in the middle of a long download")
	if demands.Soak {
		need(v.SlowReads > 0, "no slow read outlasted an overwrite")
		need(v.MemoryOnlyReads > 0, "no read was owed from memory without the bucket")
		need(len(v.BacklogShares) > 0, "the bucket was never slower than the writers")
	}
	if demands.Outside {
		return // there are no counters
	}
	need(!demands.Relays || h.Referrals > 0, "no agent was sent to another for a block")
	need(!demands.Spills || h.Spills > 0, "no agent was sent to the bucket for a block")
	var stats labapi.Stats
	if len(h.Samples) > 0 {
		stats = h.Samples[len(h.Samples)-1].Stats
	}
	need(during["instance kill"] == nil || stats.Instances.Killed > 0, "no instance died")
	need(during["instance duplicate"] == nil || stats.Instances.ZombieCalls > 0, "no zombie answered")
	need(during["instance corrupt"] == nil || stats.Instances.CorruptedBuffers > 0, "no corrupt byte was sent")
	need(during["instance forget"] == nil || stats.Instances.ForgottenFlows > 0, "no forgotten flow was used")
	need(during["gateway refused"] == nil && during["catalog refused"] == nil || stats.Backing.Refusals > 0, "the bucket refused no request")
	need(during["backing conflicts"] == nil || stats.Backing.Conflicts > 0, "no write met a conflict")
	need(during["backing garbles"] == nil || stats.Backing.Garbled > 0, "no body was garbled")
	metLimit := stats.Backing.Throttled > 0 || !slices.ContainsFunc(h.Phases, func(p history.Phase) bool { return p.Kind == history.RateLimit })
	need(metLimit, "the bucket never reached its rate limit")
	need(!demands.NeedsMemory || stats.Instances.BytesOut >= v.BytesChecked/10, "under a tenth of the bytes read came from instances")
	need(!demands.NeedsGC || stats.Backing.DeleteRequests > 0, "no garbage was collected")
}

// extraListings counts the answered listings of uploads, of parts and of later pages. Their clients are not paced, so
// how many there are says how fast the machine is. The run must have teeth without them.
func extraListings(h *history.History) (count int) {
	for i := range h.Ops {
		op := &h.Ops[i]
		listsParts := op.Kind == history.Get && strings.Contains(op.Key, history.UploadMark) && !strings.Contains(op.Key, history.Quitting)
		if op.Outcome.Succeeded() && (listsParts || op.Kind == history.ListUploads || op.After != "") {
			count++
		}
	}
	return count
}

// auditsOfQuitters counts the last readings of their keys. Those are many and small, and say nothing of the read path.
func auditsOfQuitters(h *history.History) (count int) {
	for i := range h.Ops {
		op := &h.Ops[i]
		if op.Kind == history.Get && op.Outcome.Succeeded() && strings.Contains(op.Key, history.Quitting) && !op.Version.Content.Striped() {
			count++
		}
	}
	return count
}

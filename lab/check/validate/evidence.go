package validate

import (
	"fmt"
	"slices"
	"strings"
	"time"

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
	succeeded, reads := v.Total.Succeeded(), v.Total.Reads-v.Total.FailedReads
	need(succeeded >= demands.MinOps, "%d operations succeeded, of the %d needed", succeeded, demands.MinOps)
	need(2*v.StripedReads >= reads, "only %d of %d answered reads were of striped objects", v.StripedReads, reads)
	if demands.Chores {
		c := countChores(h.Ops)
		need(min(c.Batches, c.CopiedParts, c.PartLists, c.UploadLists, c.Expiries) > 0, "a chore was never done: %v", c)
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
	need(!demands.Late || v.Retries.Late > 0, "no write was delivered late")
	need(!demands.Parts || v.UploadsAtOnce > 0, "no upload had its parts sent at the same time")
	if demands.Linked {
		l := countLinked(h.Ops)
		need(min(l.Fresh, l.Plain, l.Large, l.Raced) > 0, "the linked bucket was not put to the test: %v", l)
		v.Linked = l
	}
	if k := v.ExpiringKeys; demands.ExpiringKeys {
		need(min(k.Issued, k.Accepted, k.Expired, k.OutOfScope) > 0 && (k.Revoked > 0 || !demands.Revocations), "expiring keys were not put to the test: %v", k)
	}
	if d := v.Dates; demands.Dates {
		need(min(d.NotModified, d.SameSecond, d.Skewed) > 0, "dates were not put to the test: %v", d)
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
			during[f.Name()], count = during[f.Name()].with(f.Asked, f.Undone), count+1
		}
	}
	need(count >= demands.MinFaults, "%d faults were injected, of the %d needed", count, demands.MinFaults)
	for _, name := range demands.Faults {
		need(during[name] != nil, "%s was never injected", name)
	}
	for _, name := range []string{"gateway kill", "backing cut"} {
		bit := slices.ContainsFunc(h.Ops, func(op history.Op) bool { return failed(&op) && during[name].touch(&op) })
		need(during[name] == nil || bit, "no request failed during a %s", name)
	}
	for _, name := range demands.Faults {
		need(during[name] == nil || !stopsRequests(name) || felt(h, during[name]), "no request failed or stalled during a %s", name)
	}
	if denied := during["backing denies_segments"]; denied != nil {
		need(listedAfterFailedPart(h, denied), "no upload was listed after a part of it had failed for a denied segment")
	}
	if demands.Soak {
		need(v.SlowReads > 0, "no slow read outlasted an overwrite")
		need(v.MemoryOnlyReads > 0, "no read was owed from memory without the bucket")
		need(len(v.BacklogShares) > 0, "the bucket was never slower than the writers")
	}
	for _, name := range []string{"agent kill", "agent pause"} {
		need(during[name] == nil || felt(h, during[name]), "no request failed or stalled during an %s", name)
	}
	if demands.Outside {
		return // there are no counters
	}
	var stats labapi.Stats
	if len(h.Samples) > 0 {
		stats = h.Samples[len(h.Samples)-1].Stats
	}
	need(during["instance kill"] == nil || stats.Instances.Killed > 0, "no instance died")
	need(during["instance duplicate"] == nil || stats.Instances.ZombieCalls > 0, "no zombie answered")
	need(during["instance corrupt"] == nil || stats.Instances.CorruptedBuffers > 0, "no corrupt byte was sent")
	need(during["instance forget"] == nil || stats.Instances.ForgottenFlows > 0, "no forgotten flow was used")
	need(!demands.NeedsMemory || stats.Instances.BytesOut >= v.BytesChecked/10, "under a tenth of the bytes read came from instances")
	need(!demands.NeedsGC || stats.Backing.DeleteRequests > 0, "no garbage was collected")
}

// stopsRequests reports whether clients must feel a fault: at the victim, or once it takes a majority.
func stopsRequests(fault string) bool {
	if fault == "catalog wrong_bucket" { // of one member only
		return false
	}
	return strings.HasPrefix(fault, "gateway ") || strings.HasPrefix(fault, "catalog ") ||
		fault == "backing kill" || fault == "backing pause"
}

// failed leaves out the requests that a client gave up, which it also does while nothing is at fault,
// and those for the linked bucket, where a read may break off because its object was replaced.
func failed(op *history.Op) bool { return !op.Outcome.Succeeded() && !op.GaveUp && !op.Linked() }

func felt(h *history.History, during spans) bool {
	return slices.ContainsFunc(h.Ops, func(op history.Op) bool {
		return (failed(&op) || op.Stall >= time.Second) && during.touch(&op)
	})
}

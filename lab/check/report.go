package check

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/check/validate"
)

// largestOrdinary leaves out the few requests that write the objects of the dawdling readers.
const largestOrdinary = 64 << 20

func report(w io.Writer, h *history.History, v *validate.Verdict) {
	fmt.Fprintf(w, "\nseed %d, started %s\n", h.Seed, h.Start)
	fmt.Fprintf(w, "%d operations on %d keys, %d of which succeeded; %d faults\n", len(h.Ops), v.Keys, v.Total.Succeeded(), len(h.Faults))
	fmt.Fprintf(w, "%d reads, %d of striped objects, %d slow across an overwrite, %d owed from memory with no bucket; %.1f GB checked\n",
		v.Total.Reads, v.StripedReads, v.SlowReads, v.MemoryOnlyReads, float64(v.BytesChecked)/1e9)
	if v.Chores != (validate.Chores{}) {
		fmt.Fprintln(w, v.Chores)
	}
	if v.Transfers != (validate.Transfers{}) {
		fmt.Fprintln(w, v.Transfers)
	}
	if v.Retries != (validate.Retries{}) {
		fmt.Fprintln(w, v.Retries)
	}
	if v.StruckDownloads > 0 {
		fmt.Fprintln(w, v.StruckDownloads, "long downloads met a gateway's fault half way")
	}
	if len(v.Quits) > 0 {
		fmt.Fprintln(w, "given up and overruled:", v.Quits)
	}
	if v.Dates != (validate.Dates{}) {
		fmt.Fprintln(w, v.Dates)
	}
	if v.UploadsAtOnce > 0 {
		fmt.Fprintln(w, v.UploadsAtOnce, "uploads had their parts sent at the same time")
	}
	if v.EarlyParts > 0 {
		fmt.Fprintln(w, v.EarlyParts, "parts were answered early")
	}
	if v.Linked != (validate.Linked{}) {
		fmt.Fprintln(w, v.Linked)
	}
	if v.ExpiringKeys != (validate.ExpiringKeys{}) {
		fmt.Fprintln(w, v.ExpiringKeys)
	}
	if len(h.Samples) > 0 {
		reportLab(w, h, v)
	}
	if len(v.ByRow) > 0 {
		reportRows(w, v)
	}
	for _, phase := range h.Phases {
		if phase.Kind == history.Calm || phase.Kind == history.Storm {
			reportWaits(w, h, phase)
		}
	}
	for _, fault := range h.Faults {
		if fault.Role == history.RoleClient {
			reportCrowd(w, h, fault)
		}
	}
	reportViolations(w, h, v.Violations)
}

// reportCrowd gives the worst that other clients met during one visit of slow clients.
func reportCrowd(w io.Writer, h *history.History, visit history.Fault) {
	var requests, failed int
	var stall, longest time.Duration
	for i := range h.Ops {
		op := &h.Ops[i]
		if op.Crowd || op.Slow || op.Bytes > largestOrdinary || op.Call < visit.Asked || op.Call > visit.Undone {
			continue
		}
		requests++
		if !op.Outcome.Succeeded() {
			failed++
		}
		stall = max(stall, op.Stall)
		longest = max(longest, op.Return-op.Call)
	}
	fmt.Fprintf(w, "%s, %d clients: %d of %d other requests failed; longest stall %.2f s, longest request %.2f s\n",
		visit.Episode, visit.Count, failed, requests, stall.Seconds(), longest.Seconds())
}

func reportLab(w io.Writer, h *history.History, v *validate.Verdict) {
	stats := h.Samples[len(h.Samples)-1].Stats
	busiest := slices.MaxFunc(h.Samples, func(a, b history.Sample) int { return cmp.Compare(a.Load, b.Load) })
	fmt.Fprintf(w, "%d instances killed, %d zombies answered, %d buffers corrupted; %.1f GB sent by instances, %.1f GB by the bucket; %d deletions there\n",
		stats.Instances.Killed, stats.Instances.ZombieCalls, stats.Instances.CorruptedBuffers,
		float64(stats.Instances.BytesOut)/1e9, float64(stats.Backing.GetBytes)/1e9, stats.Backing.DeleteRequests)
	fmt.Fprintf(w, "largest gateway %d MB; highest load average %.0f\n", v.GatewayMemory/1e6, busiest.Load)
	fmt.Fprintln(w, v.Logged, "answers were found in the access logs")
	if h.Spills > 0 {
		fmt.Fprintln(w, h.Spills, "times an agent was sent to the bucket for a block")
	}
	if h.Referrals > 0 {
		fmt.Fprintln(w, h.Referrals, "times an agent was sent to another for a block")
	}
	if v.AgentMemory > 0 {
		fmt.Fprintf(w, "largest agent %d MB\n", v.AgentMemory/1e6)
	}
	if slowest := v.SlowestRecovery; slowest.Episode != "" {
		fmt.Fprintf(w, "slowest return to service %.1f s, after %s\n", (slowest.To - slowest.From).Seconds(), slowest.Episode)
	}
	for _, share := range v.BacklogShares {
		fmt.Fprintf(w, "%.0f %% of a slow bucket's bandwidth became acknowledged writes\n", 100*share)
	}
}

func reportRows(w io.Writer, v *validate.Verdict) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nweakest row that applied\treads\tfailed\twrites\tfailed\tlongest stall")
	for _, row := range validate.Rows() {
		t := v.ByRow[row]
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%.2f s\n", row, t.Reads, t.FailedReads, t.Writes, t.FailedWrites, t.LongestStall.Seconds())
	}
	table.Flush()
}

// reportWaits gives the wait for the last byte of striped objects.
func reportWaits(w io.Writer, h *history.History, phase history.Phase) {
	var waits []time.Duration
	for i := range h.Ops {
		op := &h.Ops[i]
		if op.Kind == history.Get && !op.Slow && op.Version.Content.Striped() && phase.From <= op.Call && op.Call < phase.To {
			waits = append(waits, op.Return-op.Call)
		}
	}
	slices.Sort(waits)
	if len(waits) > 0 {
		at := func(share float64) float64 { return waits[int(share*float64(len(waits)-1))].Seconds() * 1000 }
		fmt.Fprintf(w, "%s: read p50 %.1f ms, p99 %.1f ms, max %.1f ms, of %d\n", phase.Kind, at(0.5), at(0.99), at(1), len(waits))
	}
}

// reportViolations gives, for each rule and episode, a count and the first example.
func reportViolations(w io.Writer, h *history.History, violations []validate.Violation) {
	type kind struct {
		rule    validate.Rule
		episode string
	}
	slices.SortStableFunc(violations, func(a, b validate.Violation) int { return cmp.Compare(a.At, b.At) })
	kindOf := func(v validate.Violation) kind {
		if v.Rule == validate.RuleEvidence {
			return kind{v.Rule, v.Detail}
		}
		return kind{v.Rule, episodeAt(h, v.At)}
	}
	counts := map[kind]int{}
	for _, violation := range violations {
		counts[kindOf(violation)]++
	}
	for _, violation := range violations {
		k := kindOf(violation)
		if k.rule == validate.RuleEvidence {
			fmt.Fprintf(w, "VIOLATED: %s: %s\n", k.rule, k.episode)
		} else if counts[k] > 0 {
			fmt.Fprintf(w, "VIOLATED %d times: %s\n    at %.1f s, in or after %s, load average %.0f\n    %s\n",
				counts[k], k.rule, violation.At.Seconds(), k.episode, loadAt(h, violation.At), violation.Detail)
		}
		delete(counts, k)
	}
}

func episodeAt(h *history.History, at history.Time) string {
	episode := "the start"
	for _, f := range h.Faults {
		if f.Asked <= at {
			episode = f.Episode
		}
	}
	return episode
}

func loadAt(h *history.History, at history.Time) (load float64) {
	for _, s := range h.Samples {
		if s.At <= at {
			load = s.Load
		}
	}
	return load
}

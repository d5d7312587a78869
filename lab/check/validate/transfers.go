package validate

import (
	"fmt"
	"strings"

	"mayfly/lab/check/history"
)

// Transfers counts what the clients of that name got done.
type Transfers struct{ Uploads, AfterFinale, Ranges int }

func (t Transfers) String() string {
	return fmt.Sprintf("%d uploads finished by another client, %d of them after the cluster was destroyed; %d ranges of downloads",
		t.Uploads, t.AfterFinale, t.Ranges)
}

func countTransfers(h *history.History) (t Transfers) {
	audit := history.Time(-1)
	for _, phase := range h.Phases {
		if phase.Kind == history.Audit {
			audit = phase.From
		}
	}
	for i := range h.Ops {
		op := &h.Ops[i]
		switch {
		case op.Outcome != history.Done:
		case op.Kind == history.Complete && strings.HasPrefix(op.Key, "handed/"):
			t.Uploads++
			if audit >= 0 && op.Call >= audit {
				t.AfterFinale++
			}
		case op.Range != "" && strings.HasPrefix(op.Key, "download/"):
			t.Ranges++
		}
	}
	return t
}

// listedAfterFailedPart reports whether a client was told of an upload's parts after one that has segments failed in those times.
func listedAfterFailedPart(h *history.History, during spans) bool {
	const largestInline = 128 << 10
	failedAt := map[string]history.Time{}
	for i := range h.Ops {
		op := &h.Ops[i]
		if op.Kind == history.Part && op.Outcome == history.Failed && op.Bytes > largestInline && during.touch(op) {
			failedAt[op.Upload] = op.Return
		}
		at, hasFailed := failedAt[op.Key]
		if hasFailed && op.Kind == history.Get && op.Outcome == history.Done && op.Call > at {
			return true
		}
	}
	return false
}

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

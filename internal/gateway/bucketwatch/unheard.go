package bucketwatch

// An early warning for agents.
//
// Check takes about 3 s to be sure of a loss, because its verdict takes the gateway out of DNS. But an
// agent's write must be answered within 3 s, and it loses little by moving too soon. So agents are told
// after about a second, on less evidence: the bucket has answered nothing here, and has answered another gateway.

import (
	"context"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
)

// Listen keeps Unheard up to date, until ctx ends. It sends nothing unless a request is late.
func (w *Watch) Listen(ctx context.Context) {
	for before := w.Evidence(); sleep.For(ctx, backing.LateAfter); before = w.Evidence() {
		silent := before.Open > 0 && w.Evidence().Answers == before.Answers
		if silent && w.Loss() == nil && !w.Unheard() && w.answersOnlyOthers(ctx, before.Answers) {
			w.unheardAt.Store(new(before.Answers))
		}
	}
}

// answersOnlyOthers probes first, since the late requests may just be large.
func (w *Watch) answersOnlyOthers(ctx context.Context, answers uint64) bool {
	limited, cancel := context.WithTimeout(ctx, backing.LateAfter)
	defer cancel()
	_ = backing.ProbeRead(limited, w.Bucket) // an answer shows in the evidence
	return w.Evidence().Answers == answers && w.OthersCan(ctx, ProbeRequest{})
}

// Unheard reports whether the bucket has fallen silent for this gateway alone. Its next answer ends that,
// and so does the verdict that no other gateway has it either.
func (w *Watch) Unheard() bool {
	if loss := w.Loss(); loss != nil && !loss.Alone {
		return false
	}
	at := w.unheardAt.Load()
	return at != nil && *at == w.Evidence().Answers
}

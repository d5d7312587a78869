package bucketwatch

// An early warning for agents.
//
// Check takes about 3 s to be sure of a loss, because its verdict takes the gateway out of DNS. But an
// agent's write must be answered within 3 s, and it loses little by moving too soon. So agents are told
// within a second, on less evidence: the bucket has answered nothing here, and has answered another gateway.

import (
	"context"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
)

// looksPerSilence is how many looks in a row must find no answer. With fewer, a silence is noticed long after it has begun.
const looksPerSilence = 4

// Listen keeps Unheard up to date, until ctx ends. It sends nothing unless a request is late.
func (w *Watch) Listen(ctx context.Context) {
	silentLooks := 0
	for before := w.Evidence(); sleep.For(ctx, backing.LateAfter/looksPerSilence); {
		now := w.Evidence()
		silentLooks++
		if before.Open == 0 || now.Answers != before.Answers {
			silentLooks = 0
		}
		before = now
		if silentLooks < looksPerSilence {
			continue
		}
		silentLooks = 0
		if w.Loss() == nil && !w.Unheard() && w.answersOnlyOthers(ctx, now.Answers) {
			w.unheardAt.Store(new(now.Answers))
		}
	}
}

// answersOnlyOthers probes first, since the late requests may just be large. The others' probes cost more, and take
// several trips. So they begin when this one is half way to its limit, unless it has been answered.
func (w *Watch) answersOnlyOthers(ctx context.Context, answers uint64) bool {
	othersCan := make(chan bool, 1)
	ask := time.AfterFunc(backing.LateAfter/2, func() { othersCan <- w.OthersCan(ctx, ProbeRequest{}) })
	defer ask.Stop()
	limited, cancel := context.WithTimeout(ctx, backing.LateAfter)
	defer cancel()
	_ = backing.ProbeRead(limited, w.Bucket) // an answer shows in the evidence
	return w.Evidence().Answers == answers && <-othersCan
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

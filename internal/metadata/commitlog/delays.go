package commitlog

import (
	"context"
	"crypto/rand"

	"mayfly/internal/metadata/catalog"
)

// noteDelays queues a catalog.NoteDelay for each version that has just taken effect long after its date.
// Its gateway sends one too, but only if it is still waiting, and the longest delays outlast its patience.
func (a *appender) noteDelays(ctx context.Context, entries []catalog.Entry, applied catalog.Applied) {
	if a.now == nil {
		return
	}
	var notes []catalog.Command
	for _, op := range applied.Delays(entries, a.now()) {
		note := catalog.Command{ID: catalog.CommandID{Seen: applied.Head.Number}, Op: op}
		rand.Read(note.ID.Nonce[:])
		if logged, err := note.AsLogged(); err == nil {
			notes = append(notes, logged)
		}
	}
	if len(notes) > 0 {
		a.add(requestsFor(ctx, notes, 0)) // unless the queue is full
		signal(a.wake)
	}
}

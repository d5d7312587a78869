package member

import (
	"context"
	"time"

	"mayfly/internal/base/sleep"
)

// While a member's process stands still, the leader's heartbeats pile up in its sockets: one for each
// round of lookups, so thousands. If it has also missed an entry, raft's leader replies to the answer to
// every one of them with up to 1 MiB of the same entries. The member then takes seconds to catch up, and
// meanwhile the catalog cannot spare another. So a member that has stood still throws that pile away.
//
// Raft allows for lost messages, and sends what is missing once. See journal/bugs/resumed-member-is-flooded.md.

const (
	// longStandstill is long enough for the gateways to have left the member, and for the others to have another leader.
	longStandstill = 2 * time.Second
	// discardFor is too short to cause an election.
	discardFor = 4 * tickMillis * time.Millisecond
)

// discardAfterStandstills runs until ctx ends.
func (s *server) discardAfterStandstills(ctx context.Context) {
	for awake := time.Now(); sleep.For(ctx, pollEvery); awake = time.Now() {
		if time.Since(awake) > longStandstill {
			s.etcd.PauseSending() // which drops what arrives, too
			sleep.For(ctx, discardFor)
			s.etcd.ResumeSending()
		}
	}
}

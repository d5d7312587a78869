package member

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"mayfly/internal/base/patience"
	"mayfly/internal/base/sleep"
)

const (
	// lookEvery is how often a follower looks whether its leader has gone.
	lookEvery = 20 * time.Millisecond
	// earlyCampaigns, which are one to two ticks apart, last about as long as raft's own timeout.
	earlyCampaigns = 10
)

// campaignEarly starts an election as soon as the leader's process has ended, or is far later with its answer to a poll
// than it has lately been. Left alone, raft would wait for 600 to 1,200 ms, and so would every request.
//
// This is the event that raft's own timeout makes, which is safe at any time. It also cannot unseat a leader that
// the third member still follows, since that refuses the pre-vote. See journal/silent-machines.md.
func (s *server) campaignEarly(ctx context.Context) {
	var leader *membership.Member // the last that was known, since a campaign forgets it
	misses := 0                   // looks in a row
	for due := time.Now(); sleep.For(ctx, time.Until(due)); {
		for _, address := range s.member.cfg.Members {
			s.member.silenceOf(address).Note(time.Now(), time.Since(due)) // a member that is late itself must be more patient
		}
		due = time.Now().Add(lookEvery)
		if now := s.etcd.Cluster().Member(s.etcd.Leader()); now != nil && (leader == nil || now.ID != leader.ID) {
			leader = now
			misses = 0
		}
		misses++
		if leader == nil || !s.member.hasEnded(leader.Name) && !s.member.isOverdue(leader.Name) {
			misses = 0
		}
		// One look is not enough: after a pause of this process, the answer may be waiting to be read.
		if misses < 2 || misses >= 2+earlyCampaigns {
			continue
		}
		// raft takes this message only from a sender that stands for the node itself. If it fails, the timeout follows.
		_ = s.etcd.Process(ctx, &raftpb.Message{Type: raftpb.MsgHup.Enum(), From: new(raft.LocalAppendThread), To: new(uint64(s.etcd.MemberID()))})
		const tick = tickMillis * time.Millisecond
		due = time.Now().Add(tick + rand.N(tick)) // or the two followers could split the vote again and again
	}
}

func (m *Member) isOverdue(name string) bool {
	return m.silenceOf(m.cfg.Members[name]).IsOverdue(time.Now())
}

func (m *Member) silenceOf(address string) *patience.Silence {
	silence, known := m.silences.Load(address)
	if !known {
		silence, _ = m.silences.LoadOrStore(address, &patience.Silence{})
	}
	return silence.(*patience.Silence)
}

// hasEnded reports whether the last poll was turned away at another member's port, or found a process that does not vote.
func (m *Member) hasEnded(name string) bool {
	failure, _ := m.pollErrors.Load(name)
	if err, failed := failure.(error); failed {
		return !os.IsTimeout(err) // silence is for isOverdue to judge
	}
	return slices.ContainsFunc(*m.polled.Load(), func(other Status) bool { return other.Name == name && !other.Voter })
}

package member

import (
	"context"
	"os"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"mayfly/internal/base/sleep"
)

// earlyCampaigns, which are pollEvery apart, last as long as raft's shortest timeout.
const earlyCampaigns = 6

// campaignEarly starts an election as soon as the leader's process is seen to have ended. Left alone, raft would
// wait for 600 to 1,200 ms, and so would every request.
//
// This is the event that raft's own timeout makes, which is safe at any time. It also cannot unseat a leader that
// the third member still follows, since that refuses the pre-vote. See journal/runs/catalog-at-size.md.
func (s *server) campaignEarly(ctx context.Context) {
	var leader *membership.Member // the last that was known, since a campaign forgets it
	campaigns := 0
	for sleep.For(ctx, pollEvery) {
		if now := s.etcd.Cluster().Member(s.etcd.Leader()); now != nil && (leader == nil || now.ID != leader.ID) {
			leader = now
			campaigns = 0
		}
		if leader == nil || !s.member.hasEnded(leader.Name) {
			campaigns = 0
			continue
		}
		if campaigns == earlyCampaigns {
			continue
		}
		campaigns++
		// raft takes this message only from a sender that stands for the node itself. If it fails, the timeout follows.
		_ = s.etcd.Process(ctx, &raftpb.Message{Type: raftpb.MsgHup.Enum(), From: new(raft.LocalAppendThread), To: new(uint64(s.etcd.MemberID()))})
	}
}

// hasEnded reports whether the last poll was turned away at another member's port, or found a process that does not vote.
func (m *Member) hasEnded(name string) bool {
	failure, _ := m.pollErrors.Load(name)
	if err, failed := failure.(error); failed {
		return !os.IsTimeout(err) // silence is for raft to judge
	}
	return slices.ContainsFunc(*m.polled.Load(), func(other Status) bool { return other.Name == name && !other.Voter })
}

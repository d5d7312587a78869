package member

// Raft's heartbeats and its entries travel apart. If a leader's links lose only large packets, as with a wrong MTU,
// the followers go on hearing it, nobody campaigns, and nothing is ever committed. It cannot hand the leadership on
// either, since a successor must first get its entries. So such a leader falls silent until the others have elected one.
//
// Raft allows for any silence. See journal/bugs/leader-that-loses-large-packets-stays.md.

import (
	"context"
	"expvar"
	"time"

	"go.etcd.io/raft/v3"

	"mayfly/internal/base/sleep"
)

const (
	// leastStuck is how long nothing may commit. It doubles with each silence, in case that has not helped, until mostStuck has passed without one.
	leastStuck = 1500 * time.Millisecond
	mostStuck  = 5 * time.Minute
	// silentFor outlasts raft's longest timeout, and an election.
	silentFor = 2*electionTicks*tickMillis*time.Millisecond + 500*time.Millisecond
)

// yieldWhileStuck runs until ctx ends.
func (l *incarnation) yieldWhileStuck(ctx context.Context, s *server) {
	var w stuckWatch
	for sleep.For(ctx, pollEvery) {
		if !s.leads() || !w.isStuck(raftStatus(), time.Now()) {
			continue
		}
		l.logger.Warn("the other members hear this leader but do not get its entries, so it lets them elect another: check its MTU")
		s.etcd.PauseSending()
		sleep.For(ctx, silentFor)
		s.etcd.ResumeSending()
	}
}

// raftStatus is that of the process's last etcd, which publishes it in no other way.
func raftStatus() raft.Status {
	status, _ := expvar.Get("raft.status").(expvar.Func).Value().(raft.Status)
	return status
}

// stuckWatch judges a leader's status, once every pollEvery. It counts looks, since a process that was paused has learnt nothing meanwhile.
type stuckWatch struct {
	term, commit uint64
	waited       time.Duration
	patience     time.Duration
	yielded      time.Time
}

func (w *stuckWatch) isStuck(s raft.Status, now time.Time) bool {
	w.waited += pollEvery
	if waiting := s.Progress[s.ID].Match > s.GetCommit(); !waiting || s.GetTerm() != w.term || s.GetCommit() != w.commit {
		w.term = s.GetTerm()
		w.commit = s.GetCommit()
		w.waited = 0
	}
	if now.Sub(w.yielded) > mostStuck {
		w.patience = leastStuck
	}
	if w.waited < w.patience || !othersCanElect(s) {
		return false
	}
	w.waited = 0
	w.patience *= 2
	w.yielded = now
	return true
}

// othersCanElect reports whether the voters that answer the leader's heartbeats are a majority without it.
func othersCanElect(s raft.Status) bool {
	voters, heard := s.Config.Voters.IDs(), 0
	for id := range voters {
		if id != s.ID && s.Progress[id].RecentActive {
			heard++
		}
	}
	return heard >= quorum(len(voters))
}

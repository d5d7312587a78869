package member

// Members compact in their own ways, so their tables come to differ although their records do not. A
// checkpoint is cheapest from the member that saved the last one, or from one that has copied its tables.
// So whichever member a gateway asks passes the request to that one. The choice is for cost only.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/catalog/replica"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

const (
	savePoll = 400 * time.Millisecond
	// A save ends if nobody has asked about it for abandonAfter.
	abandonAfter = 10 * time.Second
	// A member is passed over once so many of its saves in a row have failed.
	saveTries = 2
)

const saveCall rpc.Method[saveRequest, remotekv.Progress] = "SaveTables"

type saveRequest struct {
	Cluster uint64 // as in copyRequest
	Request checkpoint.Request
}

// checkpointBucket is not the watched one: a table that takes long says nothing about who should lead.
func (m *Member) checkpointBucket() backing.Bucket {
	return backing.WithRetry(backing.WithRejectionsRepeated(m.cfg.Servers))
}

// withTables returns the members of this epoch that have tables, the best to save or copy from first.
// Of equals, that is not the leader, whose cores every commit needs.
func (l *incarnation) withTables(members []Status) []Status {
	members = slices.DeleteFunc(slices.Clone(members), func(s Status) bool { return s.Epoch != l.epoch || s.Space == nil })
	last := func(behind bool) int {
		if behind {
			return 1
		}
		return 0
	}
	slices.SortFunc(members, func(a, b Status) int {
		return cmp.Or(
			last(a.BucketTrouble != "")-last(b.BucketTrouble != ""),
			cmp.Compare(a.Space.FailedSaves/saveTries, b.Space.FailedSaves/saveTries),
			cmp.Compare(b.Space.Saved, a.Space.Saved),
			last(a.Space.Leads)-last(b.Space.Leads),
			cmp.Compare(a.Name, b.Name))
	})
	return members
}

// saver adds checkpoints to a member's records.
type saver struct {
	*replica.Replica
	alive       context.Context
	incarnation *incarnation
	server      *server

	saved    atomic.Int64 // as in Space
	failures atomic.Int64

	mu   sync.Mutex
	last *save
}

// save is the work for one request. A member does one at a time.
type save struct {
	token     string
	abandoned *time.Timer
	done      chan struct{}
	result    remotekv.Progress
}

// PollSave implements remotekv.SavePoller.
func (s *saver) PollSave(ctx context.Context, request checkpoint.Request) (remotekv.Progress, error) {
	m := s.incarnation.member
	best := s.incarnation.withTables(append([]Status{m.Status()}, *m.polled.Load()...))
	if len(best) == 0 || best[0].Name == m.cfg.Name {
		return s.pollHere(ctx, request), nil
	}
	progress, err := saveCall.Call(ctx, m.calls, m.cfg.Members[best[0].Name], &saveRequest{uint64(s.server.etcd.Cluster().ID()), request})
	if err != nil {
		return remotekv.Progress{}, err
	}
	return *progress, nil
}

func (m *Member) saveForPeer(ctx context.Context, request *saveRequest) (*remotekv.Progress, error) {
	s, err := m.serverOf(request.Cluster)
	if err != nil {
		return nil, err
	}
	return new(s.saver.pollHere(ctx, request.Request)), nil
}

func (s *saver) pollHere(ctx context.Context, request checkpoint.Request) remotekv.Progress {
	ctx, cancel := context.WithTimeout(ctx, savePoll)
	defer cancel()
	work := s.begin(request)
	select {
	case <-work.done:
		if work.token == request.Token {
			return work.result
		}
	case <-ctx.Done():
	}
	return remotekv.Progress{}
}

// begin returns the save for request, or else another that must end first.
func (s *saver) begin(request checkpoint.Request) *save {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last != nil && s.last.token == request.Token {
		s.last.abandoned.Reset(abandonAfter)
		return s.last
	}
	if s.last != nil {
		select {
		case <-s.last.done:
		default:
			return s.last
		}
	}
	ctx, cancel := context.WithCancel(s.alive)
	work := &save{token: request.Token, abandoned: time.AfterFunc(abandonAfter, cancel), done: make(chan struct{})}
	s.last = work
	s.saved.Store(s.server.etcd.KV().Rev())
	go func() {
		defer close(work.done)
		defer cancel()
		work.result = s.run(ctx, request)
	}()
	return work
}

func (s *saver) run(ctx context.Context, request checkpoint.Request) remotekv.Progress {
	member := s.incarnation.member
	m, err := s.Upload(ctx, request)
	if err == nil {
		downloads := func(other Status) bool { return other.Space != nil && other.Space.Missing > 0 }
		m.KeepOlder = s.Missing() > 0 || slices.ContainsFunc(*member.polled.Load(), downloads)
		err = m.WriteDraft(ctx, member.checkpointBucket())
	}
	if err != nil {
		s.failures.Add(1)
		return remotekv.Progress{Failure: "member " + member.cfg.Name + ": " + err.Error()}
	}
	s.failures.Store(0)
	return remotekv.Progress{Folder: m.Folder}
}

// wait returns once the incarnation's end has ended the last save.
func (s *saver) wait() {
	<-s.alive.Done()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last != nil {
		<-s.last.done
	}
}

// serverOf returns the member's server, if that belongs to an etcd cluster.
func (m *Member) serverOf(cluster uint64) (*server, error) {
	s := m.incarnation.Load().running()
	if s == nil || uint64(s.etcd.Cluster().ID()) != cluster {
		return nil, errors.New("this member is in another epoch")
	}
	return s, nil
}

package member

// This file is a member's part in keeping the catalog's records, which package replica holds:
// it finds a member to copy them from, keeps clients and the leadership away while it has
// none, and measures the room for them.

import (
	"context"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/cluster/storeid"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/replica"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/member/memberclient"
)

const (
	measureEvery = 200 * time.Millisecond
	// mostReserve, or half of a smaller disk, is left free for etcd, and for what gateways admit before they next ask for the room.
	mostReserve = 1 << 30
)

const copyCall rpc.Stream[copyRequest] = "CopyTables"

type copyRequest struct {
	// Cluster is etcd's id. The batches of one cluster mean nothing to the tables of another, even in an epoch of the same number.
	Cluster uint64
	Round   tables.Request
}

func (l *incarnation) newReplica(ctx context.Context, s *server) *replica.Replica {
	var copies atomic.Int32 // that were begun; if one fails, the next is from another member
	return replica.New(ctx, replica.Config{
		Etcd: s.etcd, Dir: s.etcd.Cfg.DataDir + ".tables", Space: l.member.leastRoom, Logger: l.logger,
		Bucket: l.member.checkpointBucket(), See: l.see,
		Secure: func(ctx context.Context, head catalog.Head) error { return l.secure(ctx, s, head) },
		Source: func(whole bool) (func(context.Context, tables.Request) (io.ReadCloser, error), bool) {
			others := slices.DeleteFunc(l.withTables(*l.member.polled.Load()), func(o Status) bool { return whole && o.Space.Missing > 0 })
			if len(others) == 0 {
				return nil, false
			}
			address := l.member.cfg.Members[others[int(copies.Load())%len(others)].Name]
			return func(ctx context.Context, round tables.Request) (io.ReadCloser, error) {
				if round.Origin == "" {
					copies.Add(1)
				}
				return copyCall.Open(ctx, l.member.calls, address, &copyRequest{Cluster: uint64(s.etcd.Cluster().ID()), Round: round})
			}, true
		},
	})
}

func (m *Member) sendTables(request *copyRequest, to io.Writer) error {
	s, err := m.serverOf(request.Cluster)
	if err != nil {
		return err
	}
	return s.records.Send(request.Round, to)
}

// probeRecords makes a client's probe, which reads the store's name, wait as a lookup would.
// So gateways leave a member whose tables lag or are gone, as they do one whose etcd lags.
func (s *server) probeRecords(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if read, isRead := request.(*pb.RangeRequest); isRead && string(read.Key) == storeid.CatalogKey {
		if err := s.records.Sync(ctx); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		if s.leads() {
			memberclient.SayLeads(ctx)
		}
		if take := s.member.cfg.TakeBill; take != nil {
			memberclient.HandOverBill(ctx, take)
		}
		if s.member.slow.Load() {
			memberclient.SaySlow(ctx, s.member.cfg.Name)
		}
	}
	return handler(ctx, request)
}

// yieldWithoutTables hands the leadership on while this member copies, since the leader judges every commit.
func (l *incarnation) yieldWithoutTables(ctx context.Context, s *server) {
	c := council{l.member, s}
	for sleep.For(ctx, pollEvery) {
		if voters := c.Voters(); s.leads() && !s.records.HasTables() && len(voters) > 0 {
			_ = c.HandOver(ctx, voters[rand.IntN(len(voters))]) // or else in the next round
		}
	}
}

// Space is what a member's tables take, and the most that they may, in bytes.
type Space struct {
	Used  int64 `json:"used"`
	Limit int64 `json:"limit"`
	// Missing is what the member has yet to download of the checkpoint that it began with. Used includes it.
	Missing int64 `json:"missing,omitempty"`

	// These choose who saves the next checkpoint. Saved is etcd's revision when the member last began to.
	Saved       int64 `json:"saved,omitempty"`
	FailedSaves int64 `json:"failed_saves,omitempty"`
	Leads       bool  `json:"leads,omitempty"`
}

// measure keeps s.space fresh, and nil while the member has no tables.
func (l *incarnation) measure(ctx context.Context, s *server) {
	spare := ballast{path: filepath.Join(s.etcd.Cfg.DataDir, "ballast")}
	for ; ctx.Err() == nil; sleep.For(ctx, measureEvery) {
		free, reserve := l.member.disk()
		spare.adjust(free, reserve)
		if !s.records.HasTables() {
			s.space.Store(nil)
			continue
		}
		used := s.records.Size()
		missing := s.records.Missing()
		limit := used + max(0, free-reserve-missing)
		if l.member.cfg.DiskLimit > 0 {
			limit = min(limit, l.member.cfg.DiskLimit)
		}
		s.space.Store(&Space{Used: used, Limit: limit, Missing: missing, Saved: s.saver.saved.Load(), FailedSaves: s.saver.failures.Load(), Leads: s.leads()})
	}
}

// disk returns the bytes that are free under the member's directory, and how many of them should stay so.
func (m *Member) disk() (free, reserve int64) {
	usage, err := vfs.Default.GetDiskUsage(m.cfg.Dir)
	if err != nil {
		return 0, mostReserve
	}
	return int64(usage.AvailBytes), min(mostReserve, int64(usage.TotalBytes/2))
}

// leastRoom returns the space of the fullest member that answers, since every write goes to all of them.
func (m *Member) leastRoom() (used, limit int64) {
	for _, member := range append([]Status{m.Status()}, *m.polled.Load()...) {
		if s := member.Space; s != nil && catalog.Fullness(s.Used, s.Limit) >= catalog.Fullness(used, limit) {
			used = s.Used
			limit = s.Limit
		}
	}
	return used, limit
}

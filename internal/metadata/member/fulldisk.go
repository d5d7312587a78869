package member

// etcd ends the process if it cannot write its log. But no process ever reads that log: raft has its entries in
// memory, and an identity dies with its process. So a member goes on without the log once the disk has refused it.
// See journal/bugs/members-crash-on-full-disks.md.

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"

	"mayfly/internal/base/sleep"
)

// optionalLog writes until the first failure. So a disk that hangs still stops raft, and the others elect another leader.
type optionalLog struct {
	storage.Storage
	failed atomic.Bool
}

// makeLogOptional comes before etcd starts. etcd has no setting that leads to its storage. If a new one has moved that, no member starts.
func makeLogOptional(etcd *etcdserver.EtcdServer) {
	field := reflect.ValueOf(etcd).Elem().FieldByName("r").FieldByName("storage")
	log := reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*storage.Storage)
	*log = &optionalLog{Storage: *log}
}

func (l *optionalLog) try(write func() error) error {
	if !l.failed.Load() && write() != nil {
		l.failed.Store(true)
	}
	return nil
}

func (l *optionalLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	return l.try(func() error { return l.Storage.Save(state, entries) })
}

func (l *optionalLog) SaveSnap(snapshot *raftpb.Snapshot) error {
	return l.try(func() error { return l.Storage.SaveSnap(snapshot) })
}

func (l *optionalLog) Sync() error { return l.try(l.Storage.Sync) }

// bootstrap is etcdserver.NewServer, which panics if the room for its log has been taken since awaitRoom.
func bootstrap(cfg config.ServerConfig) (_ *etcdserver.EtcdServer, err error) {
	const noLog = "failed to create WAL"
	defer func() {
		if cause := recover(); cause == noLog {
			err = errors.New("etcd has " + noLog)
		} else if cause != nil {
			panic(cause)
		}
	}()
	return etcdserver.NewServer(cfg)
}

// awaitRoom returns once etcd can create its log. Meanwhile the member gives no status, or its peers would wait for its vote.
func (m *Member) awaitRoom(ctx context.Context, logger *slog.Logger) error {
	defer m.lacksRoom.Store(false)
	needed := uint64(wal.SegmentSizeBytes) + 1<<20
	for {
		disk, err := vfs.Default.GetDiskUsage(m.cfg.Dir)
		if err != nil || disk.AvailBytes >= needed {
			return nil
		}
		if !m.lacksRoom.Swap(true) {
			logger.Error("this member waits for room on its disk", "dir", m.cfg.Dir, "free", disk.AvailBytes, "needed", needed)
		}
		if !sleep.For(ctx, measureEvery) {
			return ctx.Err()
		}
	}
}

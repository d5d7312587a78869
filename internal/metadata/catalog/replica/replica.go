// Package replica is the catalog.KV of one member: its own tables, kept in step through etcd.
//
// etcd holds two keys for it, and no record:
//
//   - To write, a member publishes the batch. One transaction compares the head, swaps it, and
//     puts the batch under batchKey. So that key's history is all batches, in one order.
//   - Every member watches that key, and applies each batch to its tables (follow.go).
//   - To read, a member reads the head linearizably, waits until it has applied the batch that put
//     it, and reads its tables. They then hold all that was published before the call, and nothing
//     that is unpublished, so the read is linearizable. No clock takes part.
//
// etcd keeps that history for seconds only. A member that has missed a batch for good, or whose
// tables have failed, throws them away and copies another member's. It answers nothing meanwhile.
//
// A rebuild publishes one batch that names a checkpoint, and every member then opens that by itself (checkpoints.go).
package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/object"
)

const (
	headKey  = "mayfly/catalog/head"
	batchKey = "mayfly/catalog/batch"
)

const (
	// callTimeout outlasts an election.
	callTimeout = 5 * time.Second
	retryPause  = 100 * time.Millisecond
)

var (
	errNoTables    = errors.New("this member is copying the catalog from another")
	errEtcdDamaged = errors.New("the head in this member's etcd is not the one that its batches made")
)

// Config is what a Replica needs.
type Config struct {
	Etcd *etcdserver.EtcdServer
	// Dir is a new directory for the tables.
	Dir string
	// Source returns a way to call Send on another member of the same etcd cluster, if one has tables.
	// With whole, only one counts that has nothing left to download.
	Source func(whole bool) (ask func(context.Context, tables.Request) (io.ReadCloser, error), found bool)
	// Bucket holds the checkpoints.
	Bucket backing.Bucket
	// Space is the room that the catalog has, for Usage.
	Space func() (used, quota int64)
	// See is told of each head before a read shows it, or the Write that has published it returns. Heads may come out of order.
	See func(catalog.Head)
	// Secure is told of a head that Write has published, after See. Write returns only once it has, and fails with it.
	Secure func(context.Context, catalog.Head) error
	Logger *slog.Logger
}

// Replica implements catalog.KV while Run runs.
type Replica struct {
	cfg   Config
	state atomic.Pointer[state]
	// alive ends when the replica is given up, for the reason that is its cause.
	alive  context.Context
	giveUp context.CancelCauseFunc
	// calls is held for reading by each call to etcd, which must not stop under one.
	calls sync.RWMutex
	// published is the revision of the last batch that Write has published.
	published atomic.Int64
}

// state is what the replica has applied. Only Run replaces it.
type state struct {
	tables *tables.Tables // nil while there are none
	tables.Position
	head     []byte
	replaced chan struct{}
}

// New returns a Replica that has no tables yet. It lasts until ctx ends at most.
func New(ctx context.Context, cfg Config) *Replica {
	r := &Replica{cfg: cfg}
	r.alive, r.giveUp = context.WithCancelCause(ctx)
	r.state.Store(&state{replaced: make(chan struct{})})
	return r
}

// announce shows readers how far t has got. It may be nil.
func (r *Replica) announce(t *tables.Tables) {
	next := &state{tables: t, replaced: make(chan struct{})}
	if t != nil {
		next.Position, next.head = t.Latest()
		r.see(next.head)
	}
	close(r.state.Swap(next).replaced)
}

func (r *Replica) see(record []byte) catalog.Head {
	head, err := catalog.ParseHead(record)
	if err != nil { // so nobody can read it
		return catalog.Head{}
	}
	r.cfg.See(head)
	return head
}

// HasTables is false while the member copies them.
func (r *Replica) HasTables() bool { return r.state.Load().tables != nil }

// Size returns the bytes that the tables take.
func (r *Replica) Size() int64 {
	if t := r.state.Load().tables; t != nil {
		return t.Size()
	}
	return 0
}

// Send answers one round of another member's copy.
func (r *Replica) Send(request tables.Request, to io.Writer) error {
	t := r.state.Load().tables
	if t == nil {
		return errNoTables
	}
	return t.Send(request, to)
}

// call bounds work that uses etcd, and keeps Run from returning under it.
func (r *Replica) call(ctx context.Context, work func(context.Context) error) error {
	r.calls.RLock()
	defer r.calls.RUnlock()
	if err := context.Cause(r.alive); err != nil {
		return unavailable(err)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	defer context.AfterFunc(r.alive, cancel)()
	return unavailable(work(ctx))
}

func unavailable(err error) error {
	if err == nil || errors.Is(err, catalog.ErrConflict) || errors.Is(err, object.ErrUnavailable) {
		return err
	}
	return fmt.Errorf("%w: %w", object.ErrUnavailable, err)
}

// Sync returns once the member has applied all that was published before the call.
func (r *Replica) Sync(ctx context.Context) error {
	_, err := r.current(ctx)
	return err
}

// current returns tables that hold all that was published before the call. etcd lets
// all reads that have not left yet share one round of heartbeats.
func (r *Replica) current(ctx context.Context) (t *tables.Tables, err error) {
	err = r.call(ctx, func(ctx context.Context) error {
		reply, err := r.cfg.Etcd.Range(ctx, &pb.RangeRequest{Key: []byte(headKey)})
		if err != nil {
			return err
		}
		var revision int64
		var head []byte
		for _, found := range reply.Kvs {
			revision = found.ModRevision
			head = found.Value
		}
		s, err := r.reach(ctx, revision)
		if err != nil {
			return err
		}
		// etcd checks nothing that it reads from its own file. With a damaged head it would refuse
		// every batch that the other members take, and this one would stand still unawares.
		if s.Revision == revision && !bytes.Equal(s.head, head) {
			r.giveUp(errEtcdDamaged)
			return errEtcdDamaged
		}
		t = s.tables
		return nil
	})
	return t, err
}

// reach waits until the batch of a revision has been applied.
func (r *Replica) reach(ctx context.Context, revision int64) (*state, error) {
	for {
		s := r.state.Load()
		if s.tables == nil {
			return nil, errNoTables
		}
		if s.Revision >= revision {
			return s, s.tables.Err()
		}
		select {
		case <-s.replaced:
		case <-ctx.Done():
			return nil, fmt.Errorf("this member's tables are behind: %w", ctx.Err())
		}
	}
}

// Get implements catalog.KV.
func (r *Replica) Get(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	t, err := r.current(ctx)
	if err != nil {
		return nil, 0, err
	}
	values, revision, err := t.Get(keys...)
	return values, revision, unavailable(err)
}

// Peek implements catalog.KV.
func (r *Replica) Peek(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	t, err := r.holding(ctx, r.published.Load())
	if err != nil {
		return nil, 0, err
	}
	values, revision, err := t.Get(keys...)
	return values, revision, unavailable(err)
}

// Scan implements catalog.KV.
func (r *Replica) Scan(ctx context.Context, q catalog.Query) ([]catalog.Pair, bool, error) {
	t, err := r.holding(ctx, q.Revision)
	if err != nil {
		return nil, false, err
	}
	pairs, more, err := t.Scan(q)
	return pairs, more, unavailable(err)
}

// Sift implements catalog.Sifter.
func (r *Replica) Sift(ctx context.Context, q catalog.Query, f catalog.Filter) (catalog.Sifted, error) {
	t, err := r.holding(ctx, q.Revision)
	if err != nil {
		return catalog.Sifted{}, err
	}
	sifted, err := t.Sift(q, f)
	return sifted, unavailable(err)
}

// holding needs no head for a given revision, since the state at one never changes.
func (r *Replica) holding(ctx context.Context, revision int64) (t *tables.Tables, err error) {
	if revision == 0 {
		return r.current(ctx)
	}
	err = r.call(ctx, func(ctx context.Context) error {
		s, err := r.reach(ctx, revision)
		if err == nil {
			t = s.tables
		}
		return err
	})
	return t, err
}

// Write implements catalog.KV, for a batch whose condition is the head.
func (r *Replica) Write(ctx context.Context, b catalog.Batch) error {
	if b.If.Key != catalog.HeadKey {
		return fmt.Errorf("the condition of a batch is %q, and not the head", b.If.Key)
	}
	txn, wanted := publication(b)
	return r.call(ctx, func(ctx context.Context) error {
		for {
			reply, err := r.cfg.Etcd.Txn(ctx, txn)
			if err == nil && reply.Succeeded != wanted {
				return catalog.ErrConflict
			}
			if err == nil {
				r.published.Store(reply.Header.Revision)
				return r.cfg.Secure(ctx, r.see(headAfter(b)))
			}
			// All that fills etcd is history, which its member drops within a moment.
			if !errors.Is(err, etcderrors.ErrNoSpace) || !sleep.For(ctx, retryPause) {
				return err
			}
		}
	})
}

// Secure implements catalog.Securer.
func (r *Replica) Secure(ctx context.Context, head catalog.Head) error {
	return r.call(ctx, func(ctx context.Context) error { return r.cfg.Secure(ctx, head) })
}

// publication returns the transaction, and the outcome of its comparison with which it publishes the batch.
// It puts the head even if that stays the same, so that the head's revision is always the last batch's.
func publication(b catalog.Batch) (txn *pb.TxnRequest, wanted bool) {
	puts := []*pb.RequestOp{put(headKey, headAfter(b)), put(batchKey, remotekv.EncodeBatch(b))}
	compare := &pb.Compare{Key: []byte(headKey), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: b.If.Value}}
	if b.If.Value == nil {
		// No head is an absent key or an empty one, and every comparison with an absent key's value fails.
		compare.Result = pb.Compare_GREATER
		return &pb.TxnRequest{Compare: []*pb.Compare{compare}, Failure: puts}, false
	}
	return &pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: puts}, true
}

func headAfter(b catalog.Batch) []byte {
	if i := slices.IndexFunc(b.Writes, func(p catalog.Pair) bool { return p.Key == catalog.HeadKey }); i >= 0 {
		return b.Writes[i].Value
	}
	return b.If.Value
}

func put(key string, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}

// Usage implements catalog.KV.
func (r *Replica) Usage(context.Context) (used, quota int64, err error) {
	used, quota = r.cfg.Space()
	return used, quota, nil
}

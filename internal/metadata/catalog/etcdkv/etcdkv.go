// Package etcdkv keeps a catalog in etcd, within the request limits of an etcd
// with default settings. Every call but a patient scan ends within seconds; one that
// etcd did not answer fails with object.ErrUnavailable.
package etcdkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"mayfly/internal/cluster/etcdclient"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// DefaultPrefix starts every key of the catalog. It is short because each of
// millions of keys pays for it.
const DefaultPrefix = "mf/"

// callTimeout, tryLimit, slowestBytes, retryPause, patientScan, parallelGets and maxScanBytes are round numbers that
// were not measured.
const (
	// callTimeout outlasts an election.
	callTimeout = 5 * time.Second
	// A proposal that went to a leader who has just stopped is lost without a
	// word, and etcd would wait 7 s for it. A try gets this long, and more if it is large.
	tryLimit     = 700 * time.Millisecond
	slowestBytes = 128 << 10 // a second
	retryPause   = 25 * time.Millisecond
	// etcd keeps deleted keys in its index for minutes, and a scan passes over all that lie in its way.
	patientScan = time.Minute

	// etcd allows 128 operations in a transaction and its parents together.
	nestedWidth  = 64
	parallelGets = 8
	maxScanBytes = 16 << 20
)

// KV implements catalog.KV.
type KV struct {
	client *clientv3.Client
	prefix string
	shared sharer
}

// New returns the KV under prefix. The client must come from package
// etcdclient, which chooses a member that works.
func New(client *clientv3.Client, prefix string) *KV {
	kv := &KV{client: client, prefix: prefix}
	kv.shared.get = kv.get
	return kv
}

// timeFor is how much longer a call may take for moving so many bytes.
func timeFor(size int) time.Duration { return time.Duration(size) * time.Second / slowestBytes }

// persist repeats a call that is safe to repeat, until etcd answers. Each try gets extra time.
func persist(ctx context.Context, extra time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout+2*extra)
	defer cancel()
	for {
		try, cancel := context.WithTimeout(ctx, tryLimit+extra)
		err := call(try)
		cancel()
		switch {
		case err == nil, errors.Is(err, catalog.ErrConflict):
			return err
		case ctx.Err() != nil, hopeless(err):
			return fmt.Errorf("%w: etcd: %w", object.ErrUnavailable, err)
		}
		time.Sleep(retryPause)
	}
}

func hopeless(err error) bool {
	return slices.Contains([]error{
		rpctypes.ErrCompacted, rpctypes.ErrFutureRev, rpctypes.ErrNoSpace,
		rpctypes.ErrTooManyOps, rpctypes.ErrRequestTooLarge, rpctypes.ErrPermissionDenied,
	}, rpctypes.Error(err))
}

// Get implements catalog.KV. Nested reads would go through raft's log, so many
// keys, or long ones, take several flat transactions.
func (kv *KV) Get(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	if fitting(keys) == len(keys) {
		return kv.shared.read(ctx, keys)
	}
	values := make([][]byte, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelGets)
	for done := 0; done < len(keys); {
		some := keys[done : done+fitting(keys[done:])]
		into := values[done:]
		group.Go(func() error {
			_, err := kv.get(ctx, some, into)
			return err
		})
		done += len(some)
	}
	return values, 0, group.Wait()
}

// fitting counts the leading keys that one transaction can ask for. It always takes the first.
func fitting(keys []string) int {
	size := 0
	for i, key := range keys {
		size += len(key)
		if i == catalog.AtomicGet || i > 0 && size > catalog.AtomicGetBytes {
			return i
		}
	}
	return len(keys)
}

func length(keys []string) (size int) {
	for _, key := range keys {
		size += len(key)
	}
	return size
}

func (kv *KV) get(ctx context.Context, keys []string, values [][]byte) (revision int64, err error) {
	gets := make([]clientv3.Op, len(keys))
	for i, key := range keys {
		gets[i] = clientv3.OpGet(kv.prefix + key)
	}
	err = persist(ctx, timeFor(max(len(keys)<<8, length(keys))), func(ctx context.Context) error {
		reply, err := kv.client.Txn(ctx).Then(gets...).Commit()
		if err != nil {
			return err
		}
		for i, r := range reply.Responses {
			if found := r.GetResponseRange().Kvs; len(found) > 0 {
				values[i] = found[0].Value
			}
		}
		revision = reply.Header.Revision
		return nil
	})
	return revision, err
}

// Scan implements catalog.KV.
func (kv *KV) Scan(ctx context.Context, q catalog.Query) (pairs []catalog.Pair, more bool, err error) {
	if q.Bulk {
		ctx = etcdclient.Aside(ctx)
	}
	extra := timeFor(q.Limit << 4)
	if q.Patient {
		extra = patientScan
	}
	var found []*mvccpb.KeyValue
	err = persist(ctx, extra, func(ctx context.Context) (err error) {
		found, more, err = kv.stream(ctx, q)
		return err
	})
	if err != nil {
		return nil, false, err
	}
	pairs = make([]catalog.Pair, len(found))
	for i, f := range found {
		pairs[i] = catalog.Pair{Key: string(f.Key[len(kv.prefix):]), Value: f.Value}
	}
	return pairs, more, nil
}

// stream asks for the whole range and hangs up when it has enough. Given a
// limit, etcd counts every key beyond it, and that may be ten million.
func (kv *KV) stream(ctx context.Context, q catalog.Query) (found []*mvccpb.KeyValue, more bool, err error) {
	ctx, hangUp := context.WithCancel(ctx)
	chunks, err := kv.client.GetStream(ctx, kv.prefix+q.From, clientv3.WithRange(kv.prefix+q.To), clientv3.WithRev(q.Revision))
	if err != nil {
		hangUp()
		return nil, false, err
	}
	defer func() {
		hangUp()
		for range chunks { // or the client's goroutine would never end
		}
	}()
	size := 0
	for chunk := range chunks {
		if err := chunk.Err(); err != nil {
			return nil, false, err
		}
		for _, f := range chunk.Kvs {
			if len(found) == q.Limit || size > maxScanBytes {
				return found, true, nil
			}
			found = append(found, f)
			size += len(f.Value)
		}
		if last(chunk.RangeResponse) {
			return found, false, nil
		}
	}
	return nil, false, errors.New("range ended early")
}

func last(chunk *pb.RangeResponse) bool { return chunk.Header.GetRevision() != 0 }

// Write implements catalog.KV.
func (kv *KV) Write(ctx context.Context, b catalog.Batch) error {
	guard := clientv3.Compare(clientv3.Version(kv.prefix+b.If.Key), "=", 0)
	if b.If.Value != nil {
		guard = clientv3.Compare(clientv3.Value(kv.prefix+b.If.Key), "=", string(b.If.Value))
	}
	ops, size := kv.operations(b)
	unanswered := false
	return persist(ctx, timeFor(size), func(ctx context.Context) error {
		reply, err := kv.client.Txn(ctx).If(guard).Then(ops...).Else(clientv3.OpGet(kv.prefix + b.If.Key)).Commit()
		if err != nil {
			unanswered = true
			return err
		}
		// On a busy member, a try that ran out of time often takes effect. Its repeat then finds its own write.
		if reply.Succeeded || unanswered && holdsWriteOf(b, reply.Responses[0].GetResponseRange().Kvs) {
			return nil
		}
		return catalog.ErrConflict
	})
}

// holdsWriteOf reports whether what was found under a batch's guard is what the batch writes there.
func holdsWriteOf(b catalog.Batch, found []*mvccpb.KeyValue) bool {
	return len(found) > 0 && slices.ContainsFunc(b.Writes, func(p catalog.Pair) bool {
		return p.Key == b.If.Key && bytes.Equal(p.Value, found[0].Value)
	})
}

func (kv *KV) operations(b catalog.Batch) (ops []clientv3.Op, size int) {
	for _, r := range b.Clears {
		ops = append(ops, clientv3.OpDelete(kv.prefix+r.From, clientv3.WithRange(kv.prefix+r.To)))
	}
	for _, p := range b.Writes {
		size += len(p.Key) + len(p.Value)
		if p.Value == nil {
			ops = append(ops, clientv3.OpDelete(kv.prefix+p.Key))
		} else {
			ops = append(ops, clientv3.OpPut(kv.prefix+p.Key, string(p.Value)))
		}
	}
	if len(ops) <= 2*nestedWidth {
		return ops, size
	}
	var nested []clientv3.Op
	for some := range slices.Chunk(ops, nestedWidth) {
		nested = append(nested, clientv3.OpTxn(nil, some, nil))
	}
	return nested, size
}

// Usage implements catalog.KV, by the member that the client is talking to.
func (kv *KV) Usage(ctx context.Context) (used, quota int64, err error) {
	reply, err := kv.client.Status(ctx, "")
	if err != nil {
		return 0, 0, err
	}
	return reply.DbSizeInUse, reply.DbSizeQuota, nil
}

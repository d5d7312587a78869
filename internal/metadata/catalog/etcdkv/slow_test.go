package etcdkv_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/etcdkv"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
)

// emptiedEtcd takes 20 s to pass over the deleted keys of a range, and finds no others.
type emptiedEtcd struct{ clientv3.KV }

func (emptiedEtcd) GetStream(ctx context.Context, _ string, _ ...clientv3.OpOption) (clientv3.GetStreamChan, error) {
	if !sleep.For(ctx, 20*time.Second) {
		return nil, ctx.Err()
	}
	chunks := make(chan clientv3.RangeStreamResponse, 1)
	chunks <- clientv3.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: 1}}}
	close(chunks)
	return chunks, nil
}

// slowScans is a KV in memory whose scans go to an emptiedEtcd.
type slowScans struct{ *memkv.KV }

func (slowScans) Scan(ctx context.Context, q catalog.Query) ([]catalog.Pair, bool, error) {
	return etcdkv.New(&clientv3.Client{KV: emptiedEtcd{}}, etcdkv.DefaultPrefix).Scan(ctx, q)
}

func emptiedBucket(t *testing.T) (*storetest.Rig, object.BucketRef) {
	r := storetest.New(t)
	_, err := r.CommitLog.Commit(t.Context(), catalog.CreateBucket{Bucket: object.Bucket{BucketRef: object.BucketRef{Name: "b"}}})
	must(t, err)
	b, err := r.Bucket(t.Context(), "b")
	must(t, err)
	return r, b.BucketRef
}

func TestAnEntryIsAppliedThoughItsScanIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, b := emptiedBucket(t)
		must(t, r.DeleteBucket(t.Context(), b))
		must(t, commitlog.Recover(t.Context(), catalog.New(slowScans{memkv.New()}), r.Backing, 1))
	})
}

func TestADeleteBucketWhoseScanWouldBeSlowStaysOutOfTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, b := emptiedBucket(t)
		s := store.New(store.Config{Catalog: catalog.New(slowScans{r.KV}), CommitLog: r.CommitLog})
		err := s.DeleteBucket(t.Context(), b)
		if head, _ := r.Catalog.Head(t.Context()); err == nil || head.Number != 1 {
			t.Fatalf("it ended in %v, and the log at entry %d", err, head.Number)
		}
	})
}

// lateReply performs its first transaction, and reports that it ran out of time.
type lateReply struct {
	pb.KVClient
	once sync.Once
}

func (l *lateReply) Txn(ctx context.Context, request *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
	reply, err := l.KVClient.Txn(ctx, request, options...)
	l.once.Do(func() { err = context.DeadlineExceeded })
	return reply, err
}

func TestAWriteWhoseFirstTryTookEffectIsNoConflict(t *testing.T) {
	direct, err := clientv3.New(clientv3.Config{Endpoints: []string{startEtcd(t).Clients[0].Addr().String()}})
	must(t, err)
	defer direct.Close()
	late := clientv3.NewKVFromKVClient(&lateReply{KVClient: pb.NewKVClient(direct.ActiveConnection())}, direct)
	kv := etcdkv.New(&clientv3.Client{KV: late}, etcdkv.DefaultPrefix)
	must(t, catalog.New(kv).Move(t.Context(), catalog.Head{}, catalog.Head{Epoch: 1}))
}

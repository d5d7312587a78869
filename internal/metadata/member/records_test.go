//go:build linux

package member_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/member/memberclient"
	"mayfly/internal/object"
)

// recordLoad is load for the records. Its counter is the head, and each increment also
// writes one of a few records, so a member that had missed a batch would show that.
type recordLoad struct {
	*load
	all catalog.KV
	// swapping is held from a writer's read of the head to its write. On busy cores a large batch would
	// otherwise lose every race with the increments.
	swapping *sync.Mutex
}

const countedRecords = 64

func (c *cluster) startRecordLoad() recordLoad {
	client := c.client(0, 1, 2)
	l := recordLoad{&load{c: c, acked: time.Now()}, remotekv.New(client), new(sync.Mutex)}
	steps := []func(context.Context){func(ctx context.Context) { l.increment(ctx, client) }}
	for i := range c.nodes {
		one := c.client(i)
		steps = append(steps, func(ctx context.Context) { l.read(ctx, one) })
	}
	var running sync.WaitGroup
	for _, step := range steps {
		running.Go(func() {
			for ; c.t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
				step(c.t.Context())
			}
		})
	}
	c.t.Cleanup(running.Wait)
	c.await("a record is written", func() bool { return l.latest().count > 0 })
	return l
}

func (l recordLoad) read(ctx context.Context, client *memberclient.Client) (head []byte, p point, ok bool) {
	floor := l.latest()
	kv := remotekv.New(client)
	values, revision, err := kv.Get(ctx, catalog.HeadKey)
	if err != nil {
		return nil, p, false
	}
	if revision == 0 { // nothing is published, in this epoch or in an earlier one
		p.epoch, err = client.Epoch(ctx)
		if err == nil && p.before(floor) {
			l.c.t.Errorf("read no record in epoch %d after %+v had been seen", p.epoch, floor)
		}
		return nil, p, err == nil
	}
	p.epoch = uint64(revision) >> 40
	p.count, _ = strconv.ParseUint(string(values[0]), 10, 64)
	if p.before(floor) {
		l.c.t.Errorf("read the head %+v after %+v had been seen", p, floor)
	}
	l.saw(p)
	records, _, err := kv.Scan(ctx, catalog.Query{Range: catalog.Range{From: "n", To: "o"}, Revision: revision, Limit: countedRecords})
	for _, r := range records {
		if n, _ := strconv.ParseUint(string(r.Value), 10, 64); n > p.count || n+countedRecords <= p.count {
			l.c.t.Errorf("at the head %+v, the record %s holds %d", p, r.Key, n)
		}
	}
	if err == nil && uint64(len(records)) != min(p.count, countedRecords) {
		l.c.t.Errorf("at the head %+v there are %d records", p, len(records))
	}
	return values[0], p, true
}

func (l recordLoad) increment(ctx context.Context, client *memberclient.Client) {
	l.swapping.Lock()
	defer l.swapping.Unlock()
	if head, p, ok := l.read(ctx, client); ok {
		next := fmt.Append(nil, p.count+1)
		writes := []catalog.Pair{{Key: catalog.HeadKey, Value: next}, {Key: fmt.Sprint("n", p.count%countedRecords), Value: next}}
		_ = l.all.Write(ctx, catalog.Batch{If: catalog.Pair{Key: catalog.HeadKey, Value: head}, Writes: writes}) // the next read tells
	}
}

// awaitAll returns once each member has answered a read that began after the call.
func (l recordLoad) awaitAll() {
	for i := range l.c.nodes {
		one := l.c.client(i)
		l.c.await("each member answers", func() bool { _, _, ok := l.read(l.c.t.Context(), one); return ok })
	}
}

// store writes so many batches of 256 KiB, whatever the head, and returns a key of each.
func (l recordLoad) store(batches int) (keys []string, value []byte) {
	value = make([]byte, 4<<10)
	rand.Read(value)
	for i := range batches {
		var b catalog.Batch
		for j := range 64 {
			b.Writes = append(b.Writes, catalog.Pair{Key: fmt.Sprint("large/", i, "/", j), Value: value})
		}
		keys = append(keys, b.Writes[0].Key)
		l.c.await("a large batch is written", func() bool {
			l.swapping.Lock()
			defer l.swapping.Unlock()
			head, _, err := l.all.Get(l.c.t.Context(), catalog.HeadKey)
			if err == nil {
				b.If = catalog.Pair{Key: catalog.HeadKey, Value: head[0]}
				err = l.all.Write(l.c.t.Context(), b)
			}
			return err == nil
		})
	}
	return keys, value
}

// expectRecords waits until a member answers for the keys. No answer may be wrong.
func (c *cluster) expectRecords(member int, keys []string, value []byte) {
	c.t.Helper()
	kv := remotekv.New(c.client(member))
	for _, key := range keys {
		c.await("the member answers", func() bool {
			got, _, err := kv.Get(c.t.Context(), key)
			if err == nil && !bytes.Equal(got[0], value) {
				c.t.Fatalf("member %d has %d wrong bytes under %s", member, len(got[0]), key)
			}
			return err == nil
		})
	}
}

func (c *cluster) logged(text string) int {
	log, err := os.ReadFile(c.log.Name())
	c.must(err)
	return strings.Count(string(log), text)
}

func smallQuota(s *settings) { s.Quota = 8 << 20 }

// awaitDroppedBatch returns once neither raft's log nor etcd's history has the first batch. Until then a new member rightly needs no copy.
func (c *cluster) awaitDroppedBatch() {
	const key = "mayfly/catalog/batch"
	ctx, client := c.t.Context(), c.client(0, 1, 2)
	for range 1200 { // raft keeps twice 500 entries at most
		c.await("raft's log grows", func() bool {
			_, err := client.Delete(ctx, "nothing")
			return err == nil
		})
	}
	var second int64
	c.await("etcd has dropped the first batch", func() bool {
		if second == 0 {
			if last, err := client.Get(ctx, key); err == nil {
				second = last.Kvs[0].CreateRevision + 1
			}
			return false
		}
		_, err := client.Get(ctx, key, clientv3.WithRev(second))
		return errors.Is(err, rpctypes.ErrCompacted)
	})
}

// The bucket is down in these tests, so a rebuild could not hide a failure.
func TestAMemberThatJoinsCopiesTheRecordsBeforeItVotes(t *testing.T) {
	c := startCluster(t, smallQuota)
	l := c.startRecordLoad()
	c.stopBucket()
	keys, value := l.store(40)
	c.awaitDroppedBatch()
	for i := range c.nodes { // in the end, no member has a byte that it was sent as a batch
		c.kill(i)
		c.start(i)
		c.settle()
		if c.logged(fmt.Sprintf(`msg="copied the catalog" member=m%d`, i)) == 0 {
			t.Errorf("member %d votes, and has not copied", i)
		}
	}
	l.awaitAll()
	for i := range c.nodes {
		c.expectRecords(i, keys, value)
	}
}

func TestAMemberThatHasMissedABatchForGoodCopies(t *testing.T) {
	c := startCluster(t, smallQuota)
	l := c.startRecordLoad()
	c.stopBucket()
	_, follower, _ := c.roles()
	c.pause(follower)
	keys, value := l.store(40)
	client := c.client(0, 1, 2)
	var puts sync.WaitGroup
	for range 20 { // more entries than raft keeps
		puts.Go(func() {
			for range 100 {
				client.Put(t.Context(), "other", "")
			}
		})
	}
	puts.Wait()
	c.resume(follower)
	c.expectRecords(follower, keys, value)
	if c.logged("has missed") == 0 {
		t.Error("the member missed nothing, which tests too little")
	}
}

// damageTables flips bits throughout the member's tables, of which it must have some on the disk.
func (c *cluster) damageTables(member int) {
	files, _ := filepath.Glob(filepath.Join(c.nodes[member].Dir, "etcd", "*.tables", "*.sst"))
	if len(files) == 0 {
		c.t.Fatal("there are no tables to damage")
	}
	for _, name := range files {
		data, err := os.ReadFile(name)
		c.must(err)
		file, err := os.OpenFile(name, os.O_WRONLY, 0)
		c.must(err)
		for at := 1000; at < len(data); at += 3000 {
			data[at] ^= 1
		}
		_, err = file.Write(data)
		c.must(err)
		c.must(file.Close())
	}
}

func TestALeaderWithFlippedBitsCopiesAndNeverGivesAWrongRecord(t *testing.T) {
	c := startCluster(t)
	l := c.startRecordLoad()
	c.stopBucket()
	keys, value := l.store(200) // more than stays in memory
	leader, _, _ := c.roles()
	c.awaitTables(leader)
	c.damageTables(leader)
	c.expectRecords(leader, keys, value)
	l.awaitAll()
	if c.logged("checksum mismatch") == 0 || c.logged("giving up this identity") > 0 {
		t.Error("the member should have found the damage, and have stayed a voter")
	}
}

func (c *cluster) awaitTables(member int) {
	c.await("the member has written a table", func() bool {
		files, _ := filepath.Glob(filepath.Join(c.nodes[member].Dir, "etcd", "*.tables", "*.sst"))
		var size int64
		for _, name := range files {
			if info, err := os.Stat(name); err == nil {
				size += info.Size()
			}
		}
		return size > 16<<20
	})
}

func TestTheCatalogIsRebuiltIfNoMemberHasSoundTables(t *testing.T) {
	c := startCluster(t)
	l := c.startRecordLoad()
	before := c.settle()
	keys, _ := l.store(200)
	for i := range c.nodes {
		c.awaitTables(i)
		c.damageTables(i)
	}
	var kvs []catalog.KV
	for i := range c.nodes {
		kvs = append(kvs, remotekv.New(c.client(i)))
	}
	c.await("a new epoch has records", func() bool {
		for _, kv := range kvs {
			soon, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			kv.Get(soon, keys[0], keys[20], keys[40])
			cancel()
		}
		return l.latest().epoch > before
	})
}

func TestFlippedBitsInEtcdsFilesCostNothing(t *testing.T) {
	c := startCluster(t, smallQuota)
	l := c.startRecordLoad()
	c.stopBucket()
	_, follower, _ := c.roles()
	l.store(5)
	files, _ := filepath.Glob(filepath.Join(c.nodes[follower].Dir, "etcd", "*", "member", "*", "*"))
	if len(files) == 0 {
		t.Fatal("there are no files to damage")
	}
	for _, name := range files {
		if file, err := os.OpenFile(name, os.O_WRONLY, 0); err == nil { // etcd may have just deleted it
			_, err = file.Write(bytes.Repeat([]byte{0xa5}, 2<<20))
			c.must(errors.Join(err, file.Close()))
		}
	}
	keys, value := l.store(20)
	c.expectRecords(follower, keys, value)
}

func (f folder) Head(context.Context, string, object.Encryption) (int64, error) {
	return 0, backing.ErrNotFound
}

func TestEveryMemberPassesASaveOnAndNoneWritesToAnotherBucket(t *testing.T) {
	c := startCluster(t)
	for i := range c.nodes {
		c.await("the member has tables", func() bool { return c.status(i).Space != nil })
	}
	time.Sleep(500 * time.Millisecond) // until they know that of each other, each would save by itself
	for i := range c.nodes {
		_, err := remotekv.New(c.client(i)).Save(t.Context(), checkpoint.Request{Token: checkpoint.NewToken()})
		if err == nil || !strings.Contains(err.Error(), "does not find") {
			t.Errorf("through member %d: %v", i, err)
		}
	}
}

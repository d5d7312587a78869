package s3api_test

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/datapath/spool"
	"mayfly/internal/s3api"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

func TestOnlyAFewListingsAreMadeAtOnce(t *testing.T) {
	const listings, allowed = 60, 8
	synctest.Test(t, func(t *testing.T) {
		s, c := withBucket(t)
		c.do("PUT /bkt/key", "x").is("200")
		var scanning atomic.Int64
		var tooMany atomic.Bool
		s.kv.beforeScan.Store(new(func() {
			defer scanning.Add(-1)
			if scanning.Add(1) > allowed {
				tooMany.Store(true)
			}
			time.Sleep(50 * time.Millisecond)
		}))
		var crowd sync.WaitGroup
		for i := range listings {
			crowd.Go(func() {
				c.do(fmt.Sprint("GET /bkt?prefix=", i, []string{"", "&list-type=2", "&versions", "&uploads"}[i%4]), "").is("200")
			})
		}
		crowd.Wait()
		if tooMany.Load() {
			t.Errorf("more than %d read the catalog at once", allowed)
		}
	})
}

func TestAPromptDocumentNeedsNoScratchDisk(t *testing.T) {
	document := "<Delete><Object><Key>k</Key></Object></Delete>" + strings.Repeat(" ", 200_000)
	for _, disk := range []*spool.Disk{{Dir: filepath.Join(t.TempDir(), "gone"), Limit: 1 << 30}, {Dir: t.TempDir()}} {
		_, c := withBucket(t, func(c *s3api.Config) { c.Spool = disk })
		c.do("POST /bkt?delete", document).is("200")
	}
}

func TestStalledUploadsHoldLittleOfASmallGatewaysMemory(t *testing.T) {
	const senders, sent = 200, 300 << 10
	s, c := withBucket(t, func(c *s3api.Config) { c.MemoryLimit = 128 << 20 })
	var stalled sync.WaitGroup
	stalled.Add(senders)
	s.tier.Tier = discardingTier{s.tier.Tier, sent, &stalled}
	body := strings.Repeat("x", 2*sent)
	request := c.request("PUT /bkt/k", body)
	before := liveHeap()
	for range senders {
		conn := c.dial()
		defer conn.Close()
		sendHead(t, conn, request)
		_, err := io.WriteString(conn, body[:sent])
		must(t, err)
	}
	stalled.Wait()
	if each := (liveHeap() - before) / senders; each > 128<<10 {
		t.Errorf("each holds %d KiB", each>>10)
	}
}

// The buckets are more than the catalog keeps decoded.
func TestStalledRequestsHoldNoneOfTheirBucketsManyRules(t *testing.T) {
	const buckets = 40
	s, c := withBucket(t)
	var stalls atomic.Bool
	var stalled, requests sync.WaitGroup
	ended := make(chan struct{})
	s.tier.Tier = stallingTier{s.tier.Tier, &stalls, &stalled, ended} // now, since a GET still uses the tier after its answer
	rules := "<LifecycleConfiguration>"
	for i := range 1000 {
		rules += fmt.Sprintf("<Rule><ID>%0100d</ID><Status>Enabled</Status><Prefix/><Expiration><Days>%d</Days></Expiration></Rule>", i, 1000-i)
	}
	body, soonest := strings.Repeat("x", 5000), fmt.Sprintf(`rule-id="%0100d"`, 999)
	for i := range buckets {
		c.do(fmt.Sprint("PUT /bkt", i), "").is("200")
		c.do(fmt.Sprint("PUT /bkt", i, "?lifecycle"), rules+"</LifecycleConfiguration>").is("200")
		for _, answer := range []answer{c.do(fmt.Sprint("PUT /bkt", i, "/k"), body), c.do(fmt.Sprint("GET /bkt", i, "/k"), "")} {
			if got := answer.header.Get("x-amz-expiration"); !strings.HasSuffix(got, soonest) {
				t.Fatalf("the expiration is %q", got)
			}
		}
	}
	c.do("GET /bkt0?lifecycle", "").is("200")

	stalls.Store(true)
	before := liveHeap()
	for i := range 2 * buckets {
		stalled.Add(2)
		requests.Go(func() { c.do(fmt.Sprint("PUT /bkt", i%buckets, "/other"), body).is("200") })
		requests.Go(func() { c.do(fmt.Sprint("GET /bkt", i%buckets, "/k"), "").is("200") })
		stalled.Wait()
	}
	if each := (liveHeap() - before) / (4 * buckets); each > 100<<10 {
		t.Errorf("each holds %d KiB", each>>10)
	}
	close(ended)
	requests.Wait()
}

// stallingTier holds every write and read until the end.
type stallingTier struct {
	store.Tier
	stalls  *atomic.Bool
	stalled *sync.WaitGroup
	ended   chan struct{}
}

func (s stallingTier) stall() {
	if s.stalls.Load() {
		s.stalled.Done()
		<-s.ended
	}
}

func (s stallingTier) Write(ctx context.Context, blob stripe.Blob, by store.Writer, body io.Reader) error {
	s.stall()
	return s.Tier.Write(ctx, blob, by, body)
}

func (s stallingTier) Open(ctx context.Context, blobs []stripe.Blob, offset, length int64, intent store.Intent) (store.Stream, error) {
	s.stall()
	return s.Tier.Open(ctx, blobs, offset, length, intent)
}

// discardingTier says when it has had so many bytes of a write, and keeps none.
type discardingTier struct {
	store.Tier
	after int64
	had   *sync.WaitGroup
}

func (d discardingTier) Write(_ context.Context, _ stripe.Blob, _ store.Writer, body io.Reader) error {
	_, _ = io.CopyN(io.Discard, body, d.after) // the next read fails too
	d.had.Done()
	_, err := io.Copy(io.Discard, body)
	return err
}

func liveHeap() int64 {
	var before, after runtime.MemStats
	runtime.GC() // only the second empties the pools
	for range 20 {
		runtime.ReadMemStats(&before)
		runtime.GC()
		runtime.ReadMemStats(&after)
		if after.TotalAlloc-before.TotalAlloc < 256<<10 { // a collection frees nothing that is allocated while it runs
			break
		}
	}
	return int64(after.HeapAlloc)
}

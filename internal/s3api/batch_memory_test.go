package s3api_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/datapath/ledger"
	"mayfly/internal/s3api"
)

// fullBatch has 1,000 keys, and is still a small document.
var fullBatch = "<Delete><Quiet>true</Quiet>" + strings.Repeat("<Object><Key>k</Key></Object>", 1000) + "</Delete>"

// The log queues 20,000 keys, and refuses more. A batch that it refuses has been decoded, and has taken its memory.
func TestASmallGatewayWorksOnFewBatchesAtOnce(t *testing.T) {
	const batches = 50
	synctest.Test(t, func(t *testing.T) {
		var refused atomic.Int64
		s, c := withBucket(t, func(c *s3api.Config) {
			c.MemoryLimit = 256 << 20
			c.StallLimit = 3 * time.Minute
			c.Observe = func(served s3api.Served) {
				if served.Code == "SlowDown" {
					refused.Add(1)
				}
			}
		})
		for range 17 { // more than there is room for, unless each gives it back
			c.do("POST /bkt?delete", fullBatch).is("200")
		}
		ended := make(chan struct{})
		defer close(ended)
		s.bucket.SetHook(func(backingtest.Call) backingtest.Fault {
			<-ended
			return backingtest.None
		})
		for i := range batches {
			conn := c.dial()
			defer conn.Close()
			must(t, c.request("POST /bkt?delete", strings.ReplaceAll(fullBatch, ">k<", fmt.Sprintf(">%d<", i))).Write(conn))
		}
		time.Sleep(2 * time.Second)
		if n := refused.Load(); n > 0 {
			t.Errorf("%d batches overflowed the log's queue", n)
		}
	})
}

// idleHolder only notes its allowance.
type idleHolder struct{ allowance atomic.Int64 }

func (*idleHolder) LeastMemory() int64        { return 0 }
func (*idleHolder) HeldMemory() int64         { return 0 }
func (h *idleHolder) AllowMemory(bytes int64) { h.allowance.Store(bytes) }

func TestSmallDocumentsCountAgainstTheMemoryLimit(t *testing.T) {
	const senders, each, ledgersStep = 100, 110 << 10, 1 << 20 // a request and its connection count for 76 KiB
	var holder idleHolder
	memory := ledger.New(2e9, &holder)
	memory.CountConnections(5000 * 20 << 10) // more than are paid for in advance
	_, c := withBucket(t, func(c *s3api.Config) { c.Memory = memory })
	whole := holder.allowance.Load()
	await := func(what string, holds func(counted int64) bool) {
		for end := time.Now().Add(20 * time.Second); !holds(whole - holder.allowance.Load()); time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("%d KiB are counted %s", (whole-holder.allowance.Load())>>10, what)
			}
		}
	}
	request := c.request("POST /bkt?delete", fullBatch)
	func() {
		for range senders {
			conn := c.dial()
			defer conn.Close()
			sendHead(t, conn, request)
			_, err := io.WriteString(conn, fullBatch[:len(fullBatch)-1])
			must(t, err)
		}
		await("while they stall", func(counted int64) bool { return counted > senders*each })
	}()
	await("after they have left", func(counted int64) bool { return counted < 2*ledgersStep })
}

func TestInAnOutageABatchThatHasWaitedForRoomIsRefusedInTime(t *testing.T) {
	const batches, promised = 24, 10 * time.Second // there is room for 16
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		c := s.gateway(func(c *s3api.Config) { c.MemoryLimit = 256 << 20 })
		c.do("PUT /bkt", "").is("200")
		s.bucket.SetHook(func(backingtest.Call) backingtest.Fault { return backingtest.Hang })
		began, took := time.Now(), make([]time.Duration, batches)
		var clients sync.WaitGroup
		for i := range batches {
			clients.Go(func() {
				c.do("POST /bkt?delete", strings.ReplaceAll(fullBatch, ">k<", fmt.Sprintf(">%d<", i))).is("503 ServiceUnavailable")
				took[i] = time.Since(began)
			})
		}
		clients.Wait()
		if last := slices.Max(took); last > promised {
			t.Errorf("the first batch was refused after %v, and the last after %v", slices.Min(took), last)
		}
	})
}

func TestAKeyOfABatchTakesOnlyOneShortETag(t *testing.T) {
	t.Parallel()
	_, c := withBucket(t)
	c.do("PUT /bkt/k", "bytes").is("200")
	batch := func(etag string) answer {
		return c.do("POST /bkt?delete", "<Delete><Object><Key>k</Key><ETag>"+etag+"</ETag></Object></Delete>").is("200")
	}
	batch(strings.Repeat("x", 1000)).says("Code: InvalidArgument")
	batch(etagOf("bytes") + ",,,").says("Code: InvalidArgument")
	c.do("HEAD /bkt/k", "").is("200")
	batch(etagOf("bytes")).says("Code: ")
	c.do("HEAD /bkt/k", "").is("404")
}

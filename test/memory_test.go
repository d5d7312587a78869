package test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/lab/cluster/labtest"
)

// The cache is full when readers and writers come, and then a crowd that asks and never reads.
// It runs alone, because it takes every core that it can get.
func TestTheSmallestGatewayKeepsToItsMemoryLimit(t *testing.T) {
	const limit, objects, busy, stalled = 256 << 20, 8, 12, 1000
	c := labtest.Start(t, "--gateways=1", fmt.Sprint("--gateway-flag=--memory-limit=", limit))
	g, data := gateway(c, 0), randomBytes(30*mb)
	g.makeBucket(t)
	input := func(i int) *s3.GetObjectInput {
		return &s3.GetObjectInput{Bucket: new(bucket), Key: new(fmt.Sprint(i % objects))}
	}
	for i := range objects {
		must(t, g.put(t.Context(), *input(i).Key, data))
	}

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var load sync.WaitGroup
	for i := range busy { // a full gateway may refuse any of these
		load.Go(func() {
			for ctx.Err() == nil {
				_ = g.put(ctx, fmt.Sprint("new", i), data)
			}
		})
		load.Go(func() {
			for n := i; ctx.Err() == nil; n++ {
				if answer, err := g.GetObject(ctx, input(n)); err == nil {
					_, _ = io.Copy(io.Discard, answer.Body)
					answer.Body.Close()
				}
			}
		})
	}
	time.Sleep(3 * time.Second)
	for i := range stalled {
		signed, err := s3.NewPresignClient(g.Client).PresignGetObject(ctx, input(i))
		must(t, err)
		target, err := url.Parse(signed.URL)
		must(t, err)
		conn, err := net.Dial("tcp", target.Host)
		must(t, err)
		context.AfterFunc(ctx, func() { conn.Close() })
		_, err = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", target.RequestURI(), target.Host)
		must(t, err)
	}
	time.Sleep(3 * time.Second)
	stop()
	load.Wait()

	g.eventuallyHolds(t, "0", data)
	peak := gatewayPeak(t, c)
	if t.Logf("the peak was %d MB", peak/mb); peak > limit {
		t.Errorf("the limit is %d MB", limit/mb)
	}
}

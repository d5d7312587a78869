package fullcatalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/lab/cluster/labapi"
)

const (
	warmUp      = time.Second
	listRate    = 10
	maxInFlight = 2000 // of one stream; beyond it, requests start late and are timed as late
)

// clients has one S3 client for each gateway.
type clients []*s3.Client

func newClients(c labapi.Cluster) (all clients) {
	for _, endpoint := range c.S3 {
		all = append(all, s3.New(s3.Options{
			BaseEndpoint: &endpoint, Region: c.Region, UsePathStyle: true, Retryer: aws.NopRetryer{},
			Credentials: credentials.NewStaticCredentialsProvider(c.AccessKey, c.SecretKey, ""),
			HTTPClient:  &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4 * maxInFlight}},
		}))
	}
	return all
}

func (c clients) createBucket(ctx context.Context) error {
	_, err := c[0].CreateBucket(ctx, &s3.CreateBucketInput{Bucket: aws.String(bucketName)})
	if errors.As(err, new(*types.BucketAlreadyOwnedByYou)) {
		return nil
	}
	return err
}

func (c clients) head(ctx context.Context, gateway int, key string) error {
	_, err := c[gateway].HeadObject(ctx, &s3.HeadObjectInput{Bucket: aws.String(bucketName), Key: &key})
	return err
}

func (c clients) put(ctx context.Context, gateway int, key string) error {
	_, err := c[gateway].PutObject(ctx, &s3.PutObjectInput{Bucket: aws.String(bucketName), Key: &key, Body: strings.NewReader("0\n")})
	return err
}

// list has no prefix, so that all the bucket's later keys lie in its range.
func (c clients) list(ctx context.Context, gateway int, after string, keys int32) error {
	page, err := c[gateway].ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: aws.String(bucketName), StartAfter: &after, MaxKeys: &keys})
	if err == nil && len(page.Contents) != int(keys) {
		err = fmt.Errorf("a page of %d keys", len(page.Contents))
	}
	return err
}

// streams are lookups, commits and listings, spread over the catalog's keys. The
// commits overwrite a few thousand keys, so that the empty catalog stays nearly so.
func (s *site) streams(ctx context.Context) []*stream {
	c, objects := s.clients, s.Objects
	return []*stream{
		{name: "HEAD", rate: s.Lookups, do: func(gateway int) error { return c.head(ctx, gateway, keyOf(rand.IntN(objects))) }},
		{name: "commit", rate: s.Commits, do: func(gateway int) error { return c.put(ctx, gateway, keyOf(rand.IntN(few)*(objects/few))+".exitcode") }},
		{name: "LIST of 1,000", rate: listRate, do: func(gateway int) error { return c.list(ctx, gateway, keyOf(rand.IntN(objects-1001)), 1000) }},
	}
}

// taskStreams are the catalog's share of Nextflow's tasks. Each writes 12 new files in a folder with a random name, looks up 19 keys, and lists once.
func (s *site) taskStreams(ctx context.Context) []*stream {
	c, objects := s.clients, s.Objects
	var files atomic.Uint64
	seed := maphash.MakeSeed()
	newKey := func() string {
		n := files.Add(1)
		return fmt.Sprintf("work/%016x/.command.%d", maphash.Comparable(seed, n/12), n%12)
	}
	return []*stream{
		{name: "HEAD", rate: 19 * s.Tasks, do: func(gateway int) error { return c.head(ctx, gateway, keyOf(rand.IntN(objects))) }},
		{name: "commit", rate: 12 * s.Tasks, do: func(gateway int) error { return c.put(ctx, gateway, newKey()) }},
		{name: "LIST of 100", rate: s.Tasks, do: func(gateway int) error { return c.list(ctx, gateway, keyOf(rand.IntN(objects-101)), 100) }},
	}
}

func (s *site) playTasks(ctx context.Context) {
	streams := s.taskStreams(ctx)
	runTogether(ctx, streams, len(s.clients), time.Duration(s.Rounds)*s.Duration/2)
	fmt.Printf("%d tasks a second\n", s.Tasks)
	for _, st := range streams {
		fmt.Printf("  %-13s %v\n", st.name, st)
	}
}

func runTogether(ctx context.Context, streams []*stream, gateways int, duration time.Duration) {
	var running sync.WaitGroup
	for _, st := range streams {
		running.Go(func() { st.run(ctx, gateways, duration) })
	}
	running.Wait()
}

// stream is an open loop of one kind of request. Each is timed from when it was due.
type stream struct {
	name string
	rate int
	do   func(gateway int) error

	mu      sync.Mutex
	waits   []time.Duration
	failed  int
	lastErr error
}

func (s *stream) run(ctx context.Context, gateways int, duration time.Duration) {
	var running sync.WaitGroup
	slots, start := make(chan struct{}, maxInFlight), time.Now()
	for i := 0; ctx.Err() == nil; i++ {
		offset := time.Duration(i) * time.Second / time.Duration(s.rate)
		if offset >= warmUp+duration {
			break
		}
		time.Sleep(time.Until(start.Add(offset)))
		slots <- struct{}{}
		running.Go(func() {
			err := s.do(i % gateways)
			<-slots
			if offset >= warmUp {
				s.record(time.Since(start)-offset, err)
			}
		})
	}
	running.Wait()
	slices.Sort(s.waits)
}

func (s *stream) record(wait time.Duration, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waits = append(s.waits, wait)
	if err != nil {
		s.failed++
		s.lastErr = err
	}
}

func (s *stream) add(others ...*stream) {
	for _, other := range others {
		s.waits = append(s.waits, other.waits...)
		s.failed += other.failed
		s.lastErr = cmp.Or(other.lastErr, s.lastErr)
	}
	slices.Sort(s.waits)
}

func (s *stream) quantile(q float64) time.Duration {
	if len(s.waits) == 0 {
		return 0
	}
	return s.waits[int(q*float64(len(s.waits)-1))].Round(10 * time.Microsecond)
}

func (s *stream) String() string {
	text := fmt.Sprintf("p50 %v  p99 %v  max %v  %d of %d failed", s.quantile(.5), s.quantile(.99), s.quantile(1), s.failed, len(s.waits))
	if s.lastErr != nil {
		text += fmt.Sprintf(" (%v)", s.lastErr)
	}
	return text
}

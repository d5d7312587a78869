package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"

	"mayfly/lab/cluster/harness"
)

const (
	partSize     = 8 << 20
	partsAtOnce  = 10
	refusedPause = 200 * time.Millisecond
)

// crowd is writers of one user, each of which writes one object after another.
type crowd struct {
	writers   int
	size      int
	multipart bool
	other     bool // as the second user

	mu      sync.Mutex
	acks    []time.Time
	answers map[string]int // by error code
	longest time.Duration  // that a request went without progress
}

// start sets the writers going on all gateways. Stop lets their requests end.
func (w *crowd) start(t testing.TB, c *harness.Cluster) (stop func()) {
	w.answers = map[string]int{}
	access, secret, name := c.AccessKey, c.SecretKey, bucket
	if w.other {
		access, secret, name = c.AltAccessKey, c.AltSecretKey, "other"
	}
	var gateways []endpoint
	for _, url := range c.S3 {
		gateways = append(gateways, dial(url, c.Region, access, secret))
	}
	if _, err := gateways[0].CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &name}); httpStatus(err) != 409 {
		must(t, err)
	}
	data := randomBytes(w.size)
	var stopped atomic.Bool
	var writers sync.WaitGroup
	for i := range w.writers {
		writers.Go(func() {
			for !stopped.Load() && t.Context().Err() == nil {
				w.record(w.write(t.Context(), gateways[i%len(gateways)], name, fmt.Sprint("crowd-", i%8), data))
			}
		})
	}
	return func() {
		stopped.Store(true)
		writers.Wait()
	}
}

func (w *crowd) record(err error) {
	w.mu.Lock()
	w.answers[errorCode(err)]++
	if err == nil {
		w.acks = append(w.acks, time.Now())
	}
	w.mu.Unlock()
	if err != nil {
		time.Sleep(refusedPause)
	}
}

func errorCode(err error) string {
	if api, ok := errors.AsType[smithy.APIError](err); ok {
		return api.ErrorCode()
	} else if err != nil {
		return err.Error()
	}
	return "OK"
}

// acknowledged is the bytes of whole objects that were, between two moments.
func (w *crowd) acknowledged(from, to time.Time) (bytes float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, at := range w.acks {
		if at.After(from) && !at.After(to) {
			bytes += float64(w.size)
		}
	}
	return bytes
}

// unsigned spares the clients a pass over every body, most of which are refused.
func unsigned(o *s3.Options) {
	o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	o.APIOptions = append(o.APIOptions, v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
}

// write sends an object once. One refused part loses the whole upload.
func (w *crowd) write(ctx context.Context, e endpoint, bucket, key string, data []byte) error {
	if !w.multipart {
		body := w.watch(data)
		defer body.progress()
		_, err := e.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: body}, unsigned)
		return err
	}
	upload, err := e.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &bucket, Key: &key})
	if err != nil {
		return err
	}
	parts := make([]types.CompletedPart, (len(data)+partSize-1)/partSize)
	g, together := errgroup.WithContext(ctx)
	g.SetLimit(partsAtOnce)
	for i := range parts {
		g.Go(func() error {
			body, number := w.watch(data[i*partSize:min((i+1)*partSize, len(data))]), int32(i+1)
			defer body.progress()
			part, err := e.UploadPart(together, &s3.UploadPartInput{Bucket: &bucket, Key: &key, UploadId: upload.UploadId, PartNumber: &number, Body: body}, unsigned)
			if err == nil {
				parts[i] = types.CompletedPart{PartNumber: &number, ETag: part.ETag}
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	_, err = e.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &bucket, Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	return err
}

// watchedBody counts each read by the transport as progress.
type watchedBody struct {
	data  *bytes.Reader
	crowd *crowd
	last  time.Time
}

func (w *crowd) watch(data []byte) *watchedBody {
	return &watchedBody{data: bytes.NewReader(data), crowd: w, last: time.Now()}
}

func (b *watchedBody) progress() {
	b.crowd.mu.Lock()
	defer b.crowd.mu.Unlock()
	b.crowd.longest, b.last = max(b.crowd.longest, time.Since(b.last)), time.Now()
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.progress()
	return b.data.Read(p)
}

func (b *watchedBody) Seek(offset int64, whence int) (int64, error) {
	return b.data.Seek(offset, whence)
}

// gatewayPeak is the most memory that any gateway has had, as the kernel counts it.
func gatewayPeak(t testing.TB, c *harness.Cluster) (peak int) {
	for i := range c.S3 {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pids(t, c)[fmt.Sprint("gateway-", i)]))
		must(t, err)
		kib, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
		must(t, err)
		peak = max(peak, kib<<10)
	}
	return peak
}

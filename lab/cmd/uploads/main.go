// Uploads times uploads in parts, on the bare bucket ("direct") and with each variant in turn.
//
//	uploads 60s direct serial verify new newE newS1 newS3 newS5
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	mr "math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"mayfly/lab/harness"
	"mayfly/lab/labapi"
)

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx := context.Background()
	dir, _ := os.MkdirTemp("", "wb")
	defer os.RemoveAll(dir)
	c, err := harness.Start(ctx, dir, strings.Fields("--profile=aws --gateways=4 --gateway-cache=0 --max-instances=200 --instance-memory=256MiB "+os.Getenv("UP"))...)
	must(err)
	defer c.Stop()
	tr := &http.Transport{MaxIdleConnsPerHost: 200, ExpectContinueTimeout: time.Second}
	mk := func(e, a, s string) *s3.Client {
		return s3.New(s3.Options{BaseEndpoint: &e, UsePathStyle: true, Region: c.Region, Credentials: credentials.NewStaticCredentialsProvider(a, s, ""),
			HTTPClient: &http.Client{Transport: tr}, Retryer: aws.NopRetryer{}, RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired}, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
	}
	direct := mk(c.Backing.Endpoint, c.Backing.AccessKey, c.Backing.SecretKey)
	var gws []*s3.Client
	for _, e := range c.S3 {
		gws = append(gws, mk(e, c.AccessKey, c.SecretKey))
	}
	b := aws.String("wbb")
	direct.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: b})
	gws[0].CreateBucket(ctx, &s3.CreateBucketInput{Bucket: b})
	data := make([]byte, 128<<20)
	rand.Read(data)
	dur, _ := time.ParseDuration(os.Args[1])
	variants := os.Args[2:]
	var mu sync.Mutex
	res := map[string][]float64{}
	note := func(k string, t time.Time) {
		mu.Lock()
		res[k] = append(res[k], time.Since(t).Seconds()*1e3)
		mu.Unlock()
	}
	up := func(v, kind string, size, ps, par int) {
		cl := gws[mr.IntN(len(gws))]
		if v == "direct" {
			cl = direct
		}
		key := aws.String(fmt.Sprintf("%d/%s", mr.Uint32(), v))
		t0 := time.Now()
		u, err := cl.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: b, Key: key})
		must(err)
		note(v+"create", t0)
		parts := make([]types.CompletedPart, (size-1)/ps+1)
		var g errgroup.Group
		g.SetLimit(par)
		for i := range parts {
			g.Go(func() error {
				t := time.Now()
				p, err := cl.UploadPart(ctx, &s3.UploadPartInput{Bucket: b, Key: key, UploadId: u.UploadId, PartNumber: aws.Int32(int32(i + 1)), Body: bytes.NewReader(data[i*ps : min(size, (i+1)*ps)])})
				must(err)
				note(v+kind+"part", t)
				parts[i] = types.CompletedPart{PartNumber: aws.Int32(int32(i + 1)), ETag: p.ETag}
				return nil
			})
		}
		g.Wait()
		t := time.Now()
		_, err = cl.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: b, Key: key, UploadId: u.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}})
		must(err)
		note(v+"complete", t)
		note(v+kind, t0)
		go cl.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b, Key: key})
	}
	end := time.Now().Add(dur)
	var wg sync.WaitGroup
	for _, k := range []struct {
		kind          string
		size, ps, par int
	}{{"c16", 16 << 20, 8 << 20, 10}, {"c40", 40 << 20, 8 << 20, 10}, {"c100", 100e6, 8 << 20, 10}, {"h", 21e6, 5250e3, 1}, {"h", 21e6, 5250e3, 1}} {
		wg.Go(func() {
			for time.Now().Before(end) {
				for _, i := range mr.Perm(len(variants)) {
					up(variants[i], k.kind, k.size, k.ps, k.par)
					if k.kind == "c100" {
						time.Sleep(300 * time.Millisecond)
					}
				}
			}
		})
	}
	wg.Wait()
	stats, err := labapi.Client{URL: c.Lab}.Stats(ctx)
	must(err)
	fmt.Println("PUTs", stats.Backing.PutRequests, "GB", stats.Backing.PutBytes/1e9)
	cols := []string{"create", "complete", "c40part", "hpart", "c16", "c40", "c100", "h"}
	fmt.Println("p50/p90", cols)
	for _, v := range variants {
		fmt.Printf("%-14s", v)
		for _, k := range cols {
			s := res[v+k]
			slices.Sort(s)
			fmt.Printf(" %.0f/%.0f", s[len(s)/2], s[len(s)*9/10])
		}
		fmt.Println(" n", len(res[v+"c40"]))
	}
}

package main

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"

	"mayfly/internal/agent"
	"mayfly/internal/protocol"
)

const (
	// warmPasses lets a full cache refuse an object once, take it at its second read, and show that at its third.
	warmPasses = 3
	warmAtOnce = 4
)

// machineResidency is what one pass over a prefix has found.
type machineResidency struct {
	Objects int   `json:"objects"`
	Bytes   int64 `json:"bytes"`
	OnDisk  int64 `json:"bytes_on_disk"`
	// TooSmall counts the bytes of objects that an agent never keeps, since one trip to a gateway brings them anyway.
	TooSmall int64 `json:"bytes_too_small"`
}

func (r machineResidency) lacking() int64 { return r.Bytes - r.OnDisk - r.TooSmall }

// warmAgent reads the objects through an agent until one pass finds them all on its disk. That pass also makes them
// count as read again, so that files which are read once do not push them out.
func (c *warmCommand) warmAgent(ctx context.Context, out io.Writer) error {
	store, err := endpointFlags{Endpoint: c.Agent}.s3Client(ctx)
	if err != nil {
		return err
	}
	var r machineResidency
	for pass := 0; pass == 0 || pass < warmPasses && r.lacking() > 0; pass++ {
		if r, err = readAllOf(ctx, store, c.Target); err != nil {
			return err
		}
	}
	if r.Objects == 0 {
		return fmt.Errorf("no object under %s", c.Target)
	}
	err = c.print(out, r, func(w io.Writer) {
		fmt.Fprintf(w, "Objects\t%d, %v\nOn the agent's disk\t%v\nToo small to keep\t%v\n", r.Objects, size(r.Bytes), size(r.OnDisk), size(r.TooSmall))
	})
	if err == nil && r.lacking() > 0 {
		err = fmt.Errorf("%v did not stay on the disk: check the agent's --cache-dir, --cache-size, --cache-kms and log", size(r.lacking()))
	}
	return err
}

func readAllOf(ctx context.Context, store *s3.Client, target string) (r machineResidency, _ error) {
	bucket, prefix, err := splitTarget(target)
	if err != nil {
		return r, err
	}
	var onDisk atomic.Int64
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(warmAtOnce)
	pages := s3.NewListObjectsV2Paginator(store, &s3.ListObjectsV2Input{Bucket: &bucket, Prefix: &prefix})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			reads.Go(func() error { return fmt.Errorf("listing %s: %w", target, err) })
			break
		}
		for _, listed := range page.Contents {
			r.Objects++
			r.Bytes += *listed.Size
			if *listed.Size <= protocol.SmallBody {
				r.TooSmall += *listed.Size
				continue
			}
			reads.Go(func() error {
				found, err := readThrough(ctx, store, bucket, *listed.Key)
				if found {
					onDisk.Add(*listed.Size)
				}
				return err
			})
		}
	}
	err = reads.Wait()
	r.OnDisk = onDisk.Load()
	return r, err
}

// readThrough reads an object, and reports whether the agent's disk had all of it.
func readThrough(ctx context.Context, store *s3.Client, bucket, key string) (onDisk bool, _ error) {
	object, err := store.GetObject(ctx, &s3.GetObjectInput{Bucket: &bucket, Key: &key}, func(o *s3.Options) {
		o.DisableLogOutputChecksumValidationSkipped = true
	})
	if err == nil {
		defer object.Body.Close()
		_, err = io.Copy(io.Discard, object.Body)
	}
	if err != nil {
		return false, fmt.Errorf("reading %q: %w", key, err)
	}
	return middleware.GetRawResponse(object.ResultMetadata).(*smithyhttp.Response).Header.Get(agent.CacheHeader) == agent.CacheHit, nil
}

package backing

// This file is what backup and export need to take bytes to another bucket.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/internal/base/awsendpoint"
)

// ErrCopyUnverified is the ErrRejected of a copy that was made, but for which the server gave another checksum, or none.
var ErrCopyUnverified = fmt.Errorf("%w: it does not give the copy the checksum of a sound segment", ErrRejected)

// CopySegment has a server copy a segment, whose CRC-32C must be sum, between two of its buckets, which are as Flags.Open returned them.
// It fails with ErrExists if the target has the key, given that its servers have passed CheckCopies.
// It fails with ErrRejected if they keep that key on different servers, if the server cannot copy, or if the target's credentials may not read it.
func CopySegment(ctx context.Context, from, to Bucket, key string, sum uint32) error {
	source, _ := Servers(from)[PlaceOf(from, key)].(*S3)
	target, _ := Servers(to)[PlaceOf(to, key)].(*S3)
	if source == nil || target == nil || source.config.Endpoint != target.config.Endpoint {
		return fmt.Errorf("copy %s: %w: the buckets are on different servers", key, ErrRejected)
	}
	out, err := target.createFrom(ctx, key, source, key)
	if err == nil && (out.CopyObjectResult == nil || aws.ToString(out.CopyObjectResult.ChecksumCRC32C) != encodeChecksum(sum)) {
		return fmt.Errorf("copy %s: %w", key, ErrCopyUnverified)
	}
	return err
}

// createFrom is Create for the bytes of another object. They are checked only afterwards, so they must replace nothing.
func (b *S3) createFrom(ctx context.Context, key string, source *S3, sourceKey string) (*s3.CopyObjectOutput, error) {
	in := &s3.CopyObjectInput{
		Bucket: b.bucket, Key: &key, IfNoneMatch: aws.String("*"),
		CopySource: aws.String(source.config.Bucket + "/" + sourceKey), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32c,
	}
	if source.config.Owner != "" {
		in.ExpectedSourceBucketOwner = &source.config.Owner
	}
	out, err := b.client.CopyObject(ctx, in)
	if status := statusOf(err); status == http.StatusBadRequest || status == http.StatusMethodNotAllowed {
		return nil, fmt.Errorf("copy %s: %w: %d %s", key, ErrRejected, status, codeOf(err))
	}
	return out, Classify("copy", key, err)
}

// CheckCopies fails with ErrRejected unless each server of a bucket, as Flags.Open returned it, shows that a copy obeys If-None-Match.
func CheckCopies(ctx context.Context, bare Bucket) error {
	for _, server := range servers(bare) {
		if server.config.Endpoint == "" { // S3 itself
			continue
		}
		if err := RetryLong(ctx, func() error { return server.copyOverAProbe(ctx) }); !errors.Is(err, ErrExists) {
			return fmt.Errorf("%w: %v", ErrRejected, cmp.Or(err, errors.New("it lets a copy replace an object in spite of If-None-Match")))
		}
	}
	return nil
}

func (b *S3) copyOverAProbe(ctx context.Context) error {
	from, to := "probe/"+rand.Text(), "probe/"+rand.Text()
	defer b.Delete(ctx, from, to) // at worst two small objects stay behind
	for _, key := range []string{from, to} {
		if err := b.Put(ctx, key, AnyEncryption, []byte(key)); err != nil {
			return err
		}
	}
	_, err := b.createFrom(ctx, to, b, from)
	return err
}

// HashesCopies reports whether a bucket, as Flags.Open returned it, is on S3 itself, which hashes the bytes that it copies. Another
// server may answer with the checksum that it once stored for the source. No probe can show that, since no request makes bytes rot.
func HashesCopies(bare Bucket) bool {
	return !slices.ContainsFunc(servers(bare), func(s *S3) bool { return !s.config.LabOnly && awsendpoint.CheckS3(s.config.Endpoint) != nil })
}

// ReplaceSegment stores a segment in one step over whatever has its key, which Put never does. It takes a bucket as
// Flags.Open returned it. Only a backup's may be given, since a store's plugs must stay.
func ReplaceSegment(ctx context.Context, bare Bucket, key string, data []byte) error {
	return servers(bare)[PlaceOf(bare, key)].put(ctx, key, AnyEncryption, false, ChecksumOf(data), lend([][]byte{data}))
}

// HasSum reports whether a server says that it stored a segment with that CRC-32C. Not every server tells.
func HasSum(ctx context.Context, bare Bucket, key string, sum uint32) bool {
	server, ok := Servers(bare)[PlaceOf(bare, key)].(*S3)
	if !ok {
		return false
	}
	out, err := server.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: server.bucket, Key: &key, ChecksumMode: types.ChecksumModeEnabled})
	return err == nil && aws.ToString(out.ChecksumCRC32C) == encodeChecksum(sum)
}

// ClientOf returns the SDK's client for the first server of a bucket, as Flags.Open returned it. It sends each call once.
func ClientOf(bare Bucket) *s3.Client { return servers(bare)[0].client }

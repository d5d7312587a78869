// Package target holds the stores that the benchmark measures: any S3 service, all through one
// client, and the yardsticks that it runs itself: nginx, a bare relay and a server in RAM.
package target

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"

	"mayfly/lab/bench/load"
	"mayfly/lab/cluster/flowcap"
)

// Service says where an S3 service is, and how to sign for it.
type Service struct {
	Endpoints                    []string
	Region, AccessKey, SecretKey string
	// App, if set, is named in the User-Agent.
	App string
	// TLS says whom to trust for HTTPS endpoints; nil trusts the system's authorities.
	TLS *tls.Config
	// FlowGbit, if set, caps what the client sends on each connection, in gigabits a second.
	FlowGbit float64
	// RetrySlowDown repeats a request that got 503 SlowDown, after 25 to 75 ms each time.
	RetrySlowDown bool
}

// S3 is a load.Store: the AWS SDK with unsigned payloads, no checksums and, unless the Service asks for them, no retries.
type S3 struct {
	bucket    *string
	clients   []*s3.Client
	transport *http.Transport
}

// OpenS3 creates the bucket, unless it exists.
func OpenS3(ctx context.Context, service Service, bucket string) (*S3, error) {
	s := &S3{bucket: &bucket, transport: &http.Transport{
		MaxIdleConnsPerHost: 2000, IdleConnTimeout: 20 * time.Second,
		ExpectContinueTimeout: time.Second, DisableCompression: true, TLSClientConfig: service.TLS,
	}}
	if service.FlowGbit > 0 {
		s.transport.DialContext = (&net.Dialer{Control: service.pace}).DialContext
	}
	for _, endpoint := range service.Endpoints {
		s.clients = append(s.clients, s3.New(s3.Options{
			BaseEndpoint: &endpoint, UsePathStyle: true, Region: service.Region, AppID: service.App,
			Credentials: credentials.NewStaticCredentialsProvider(service.AccessKey, service.SecretKey, ""),
			HTTPClient:  &http.Client{Transport: s.transport}, Retryer: service.retryer(),

			RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
			ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		}, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)))
	}
	exists := func() bool {
		_, err := s.clients[0].HeadBucket(ctx, &s3.HeadBucketInput{Bucket: s.bucket})
		return err == nil
	}
	if exists() {
		return s, nil
	}
	if _, err := s.clients[0].CreateBucket(ctx, &s3.CreateBucketInput{Bucket: s.bucket}); err != nil && !exists() {
		return nil, err
	}
	return s, nil
}

func (s Service) retryer() aws.Retryer {
	if !s.RetrySlowDown {
		return aws.NopRetryer{}
	}
	return retry.NewStandard(func(o *retry.StandardOptions) {
		o.MaxAttempts = 1000
		o.RateLimiter = ratelimit.None
		o.Retryables = []retry.IsErrorRetryable{retry.RetryableErrorCode{Codes: map[string]struct{}{"SlowDown": {}}}}
		o.Backoff = retry.BackoffDelayerFunc(func(int, error) (time.Duration, error) {
			return 25*time.Millisecond + rand.N(50*time.Millisecond), nil
		})
	})
}

func (s Service) pace(_, _ string, conn syscall.RawConn) error {
	var paceErr error
	err := conn.Control(func(socket uintptr) { paceErr = flowcap.Pace(int(socket), s.FlowGbit) })
	return errors.Join(err, paceErr)
}

// Close hangs up.
func (s *S3) Close() { s.transport.CloseIdleConnections() }

// Endpoints implements load.Store.
func (s *S3) Endpoints() int { return len(s.clients) }

// Put implements load.Store.
func (s *S3) Put(ctx context.Context, endpoint int, key string, body *io.SectionReader, partSize int64) error {
	if partSize > 0 && body.Size() > partSize {
		return s.PutParts(ctx, endpoint, key, body, partSize, load.CLIPartsAtOnce)
	}
	_, err := s.clients[endpoint].PutObject(ctx, &s3.PutObjectInput{Bucket: s.bucket, Key: &key, Body: body})
	return markRefusal(err)
}

// PutParts implements pipeline.Store.
func (s *S3) PutParts(ctx context.Context, endpoint int, key string, body *io.SectionReader, partSize int64, atOnce int) error {
	return markRefusal(s.putParts(ctx, s.clients[endpoint], &key, body, partSize, atOnce))
}

// markRefusal wraps the errors that package load has names for.
func markRefusal(err error) error {
	if response, ok := errors.AsType[*awshttp.ResponseError](err); ok && response.HTTPStatusCode() == http.StatusNotFound {
		return fmt.Errorf("%w: %w", load.ErrNoSuchKey, err)
	}
	if refusal, ok := errors.AsType[smithy.APIError](err); ok && refusal.ErrorCode() == "SlowDown" {
		return fmt.Errorf("%w: %w", load.ErrSlowDown, err)
	}
	return err
}

func (s *S3) putParts(ctx context.Context, client *s3.Client, key *string, body *io.SectionReader, partSize int64, atOnce int) error {
	return s.upload(ctx, client, key, body.Size(), partSize, atOnce, func(ctx context.Context, id *string, number *int32, offset, length int64) (*string, error) {
		part, err := client.UploadPart(ctx, &s3.UploadPartInput{Bucket: s.bucket, Key: key, UploadId: id, PartNumber: number, Body: io.NewSectionReader(body, offset, length)})
		if err != nil {
			return nil, err
		}
		return part.ETag, nil
	})
}

// Copy copies an object of that size into the bucket, as the AWS CLI does. source is BUCKET/KEY. With named, each part names its ETag, as recent clients do.
func (s *S3) Copy(ctx context.Context, endpoint int, key, source string, size int64, named bool) error {
	client := s.clients[endpoint]
	if size < load.CLIPart {
		_, err := client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: s.bucket, Key: &key, CopySource: &source})
		return err
	}
	fromBucket, fromKey, _ := strings.Cut(source, "/")
	found, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &fromBucket, Key: &fromKey})
	if err != nil {
		return err
	}
	if !named {
		found.ETag = nil
	}
	return s.upload(ctx, client, &key, size, load.CLIPart, load.CLIPartsAtOnce, func(ctx context.Context, id *string, number *int32, offset, length int64) (*string, error) {
		part, err := client.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
			Bucket: s.bucket, Key: &key, UploadId: id, PartNumber: number, CopySource: &source, CopySourceIfMatch: found.ETag,
			CopySourceRange: new(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)),
		})
		if err != nil {
			return nil, err
		}
		return part.CopyPartResult.ETag, nil
	})
}

type partSender func(ctx context.Context, uploadID *string, number *int32, offset, length int64) (etag *string, _ error)

func (s *S3) upload(ctx context.Context, client *s3.Client, key *string, size, partSize int64, atOnce int, send partSender) error {
	upload, err := client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: s.bucket, Key: key})
	if err != nil {
		return err
	}
	parts := make([]types.CompletedPart, (size-1)/partSize+1)
	senders, sending := errgroup.WithContext(ctx)
	senders.SetLimit(atOnce)
	for i := range parts {
		senders.Go(func() (err error) {
			offset := int64(i) * partSize
			parts[i].PartNumber = aws.Int32(int32(i + 1))
			parts[i].ETag, err = send(sending, upload.UploadId, parts[i].PartNumber, offset, min(partSize, size-offset))
			return err
		})
	}
	if err := senders.Wait(); err != nil {
		_, abortErr := client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: s.bucket, Key: key, UploadId: upload.UploadId})
		return errors.Join(err, abortErr)
	}
	_, err = client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: s.bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	return err
}

// Get implements load.Store.
func (s *S3) Get(ctx context.Context, endpoint int, key, byteRange string) (io.ReadCloser, int64, error) {
	request := &s3.GetObjectInput{Bucket: s.bucket, Key: &key}
	if byteRange != "" {
		request.Range = &byteRange
	}
	object, err := s.clients[endpoint].GetObject(ctx, request)
	if err != nil {
		return nil, 0, markRefusal(err)
	}
	id, _ := awsmiddleware.GetRequestIDMetadata(object.ResultMetadata)
	return identifiedBody{object.Body, id}, aws.ToInt64(object.ContentLength), nil
}

type identifiedBody struct {
	io.ReadCloser
	id string
}

// RequestID returns the response's x-amz-request-id.
func (b identifiedBody) RequestID() string { return b.id }

// Head implements load.Store.
func (s *S3) Head(ctx context.Context, endpoint int, key string) (int64, error) {
	object, err := s.clients[endpoint].HeadObject(ctx, &s3.HeadObjectInput{Bucket: s.bucket, Key: &key})
	if err != nil {
		return 0, markRefusal(err)
	}
	return aws.ToInt64(object.ContentLength), nil
}

// List implements writes.Store.
func (s *S3) List(ctx context.Context, endpoint int, folder string) (keys []string, _ error) {
	page, err := s.clients[endpoint].ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: s.bucket, Prefix: &folder, Delimiter: aws.String("/")})
	if err != nil {
		return nil, err
	}
	for _, object := range page.Contents {
		keys = append(keys, aws.ToString(object.Key))
	}
	return keys, nil
}

// Delete implements load.Store.
func (s *S3) Delete(ctx context.Context, endpoint int, key string) error {
	_, err := s.clients[endpoint].DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s.bucket, Key: &key})
	return err
}

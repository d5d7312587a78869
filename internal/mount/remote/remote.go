// Package remote is a mount's client of its agent. It speaks S3, and keeps files' attributes in objects' metadata.
//
// It guarantees that:
//   - a call is repeated for a while if it fails in a way that may pass, and a change still takes effect only once (once.go);
//   - every write names the version that it replaces, and fails with ESTALE if the key has another;
//   - all the bytes of an Open are of one version;
//   - every error wraps the errno that a program should get.
package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/cenkalti/backoff/v5"

	"mayfly/internal/base/awsconfig"
	"mayfly/internal/base/sleep"
	"mayfly/internal/mount/scratch"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
)

const (
	// patience is how long a call is repeated after its first failure. It outlasts an election and an agent's restart.
	patience = 30 * time.Second
	// lockPatience takes its place for a change that gets SlowDown. It outlasts a dead gateway's lock on a linked key.
	lockPatience = 75 * time.Second
	// answerLimit is longer than an agent ever takes to begin an answer.
	answerLimit = 2 * time.Minute
	mostIdle    = 128
)

// HeldReader returns the bytes [from, to) of a version that the agent holds. It is agent.Agent.ReadHeld.
type HeldReader func(ctx context.Context, id string, from, to int64) (io.ReadCloser, error)

// Bucket is one bucket, as seen through an agent. It is safe for concurrent use.
type Bucket struct {
	// ReadHeld is nil unless the agent is in this process. It is then not asked over HTTP.
	ReadHeld HeldReader

	name     string
	endpoint string
	direct   bool
	http     *http.Client
	client   *s3.Client
	ranges   *openRanges
}

// New returns the bucket of that name at the agent that config has as its endpoint. direct says that no proxy lies in
// between, so that whatever the agent's TCP has had acknowledged has reached this process.
func New(config aws.Config, name string, direct bool) *Bucket {
	b := &Bucket{name: name, endpoint: *config.BaseEndpoint, direct: direct, ranges: newOpenRanges()}
	b.http = &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: mostIdle, IdleConnTimeout: time.Minute, ResponseHeaderTimeout: answerLimit, WriteBufferSize: 64 << 10,
	}}
	b.client = s3.New(s3.Options{
		BaseEndpoint: config.BaseEndpoint, Region: config.Region, Credentials: config.Credentials, UsePathStyle: true,
		HTTPClient: b.http, HTTPSignerV4: &awsconfig.Signer{}, Retryer: aws.NopRetryer{}, Logger: logging.Nop{},
		ContinueHeaderThresholdBytes: -1,
		APIOptions:                   []func(*middleware.Stack) error{smithyhttp.SetHeaderValue(protocol.AskVersionHeader, "1")},
		// A CRC guards each body that is sent, at a tenth of the cost of signing it. Gateways check all that they send.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	})
	return b
}

type option = func(*s3.Options)

func unsignedBody(o *s3.Options) {
	o.APIOptions = append(o.APIOptions, v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
}

// telling sets one of the agent's own headers, once a request has been signed.
func telling(header, value string) option {
	return func(o *s3.Options) {
		client := o.HTTPClient
		o.HTTPClient = smithyhttp.ClientDoFunc(func(r *http.Request) (*http.Response, error) {
			r.Header.Set(header, value)
			return client.Do(r)
		})
	}
}

// sending sets headers that the signature covers.
func sending(header http.Header) option {
	return func(o *s3.Options) {
		for name := range header {
			o.APIOptions = append(o.APIOptions, smithyhttp.SetHeaderValue(name, header.Get(name)))
		}
	}
}

func headerOf(answer middleware.Metadata) http.Header {
	return awsmiddleware.GetRawResponse(answer).(*smithyhttp.Response).Header
}

// Entry is a key or a common prefix of a listing.
type Entry struct {
	Key  string
	Size int64
}

// Entries returns the keys and the folders that are directly under a prefix: all of them, or the first few if that is above 0.
// S3 may end a page after any key, so it follows pages until it has that many.
func (b *Bucket) Entries(ctx context.Context, prefix string, few int32) (entries []Entry, _ error) {
	input := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &prefix, Delimiter: new("/"), EncodingType: types.EncodingTypeUrl}
	if few > 0 {
		input.MaxKeys = &few
	}
	for pages := s3.NewListObjectsV2Paginator(b.client, input); pages.HasMorePages() && (few == 0 || len(entries) < int(few)); {
		page, err := insist(ctx, func() (*s3.ListObjectsV2Output, error) { return pages.NextPage(ctx) })
		if err != nil {
			return nil, err
		}
		listed := make([]Entry, 0, len(page.Contents)+len(page.CommonPrefixes))
		for _, o := range page.Contents {
			listed = append(listed, Entry{aws.ToString(o.Key), aws.ToInt64(o.Size)})
		}
		for _, p := range page.CommonPrefixes {
			listed = append(listed, Entry{Key: aws.ToString(p.Prefix)})
		}
		for _, e := range listed {
			if page.EncodingType == types.EncodingTypeUrl { // not every linked server encodes
				e.Key, err = url.QueryUnescape(e.Key)
			}
			if err != nil || !strings.HasPrefix(e.Key, prefix) {
				return nil, fmt.Errorf("%w: the listing of %q has a key that cannot be read", syscall.EIO, prefix)
			}
			entries = append(entries, e)
		}
	}
	return entries, nil
}

// insist calls try until it succeeds, fails for good, or patience ends.
func insist[T any](ctx context.Context, try func() (T, error)) (T, error) {
	return insistFor(ctx, func(error) time.Duration { return patience }, try)
}

// insistFor is insist with a patience that depends on the latest failure.
func insistFor[T any](ctx context.Context, patience func(error) time.Duration, try func() (T, error)) (T, error) {
	pauses := &backoff.ExponentialBackOff{InitialInterval: 50 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 2, MaxInterval: 2 * time.Second}
	result, err := try()
	for failed := time.Now(); err != nil; result, err = try() {
		errno, mayPass := judge(err)
		pause := pauses.NextBackOff()
		if !mayPass || time.Since(failed)+pause > patience(err) || !sleep.For(ctx, pause) {
			return result, fmt.Errorf("%w: %w", errno, err)
		}
	}
	return result, nil
}

// IsOutage reports whether a call has failed only after all its patience.
func IsOutage(err error) bool {
	_, mayPass := judge(err)
	return mayPass
}

// judge returns the errno of a failure, and whether it may pass.
func judge(err error) (_ syscall.Errno, mayPass bool) {
	refusal, refused := errors.AsType[smithy.APIError](err)
	switch {
	case err == nil:
		return 0, false
	case errors.Is(err, object.ErrChanged):
		return syscall.ESTALE, false
	case errors.Is(err, errInDoubt), errors.Is(err, scratch.ErrDamaged):
		return syscall.EIO, false
	case !refused:
		return syscall.EIO, !errors.Is(err, context.Canceled)
	}
	switch refusal.ErrorCode() {
	case "NoSuchKey", "NotFound":
		return syscall.ENOENT, false
	case "PreconditionFailed":
		return syscall.ESTALE, false
	case "QuotaExceeded":
		return syscall.EDQUOT, false
	case "MetadataTooLarge":
		return syscall.ENOSPC, false
	case "NotImplemented":
		return syscall.EOPNOTSUPP, false
	case "BadDigest": // the file has been written to while a part was being sent early
		return syscall.EIO, true
	case "ConditionalRequestConflict", "RequestTimeout", "IncompleteBody":
		return syscall.EIO, statusOf(err) != http.StatusPreconditionFailed
	}
	if statusOf(err) == http.StatusForbidden {
		return syscall.EACCES, false
	}
	return syscall.EIO, statusOf(err) >= http.StatusInternalServerError
}

// PartsLost reports whether an upload has failed for want of parts that it had taken. An agent that answers early can
// lose some, and a lifecycle rule can abort it.
func PartsLost(err error) bool {
	return codeOf(err) == "InvalidPart" || codeOf(err) == "NoSuchUpload"
}

func codeOf(err error) string {
	if refusal, refused := errors.AsType[smithy.APIError](err); refused {
		return refusal.ErrorCode()
	}
	return ""
}

func statusOf(err error) int {
	var response interface{ HTTPStatusCode() int }
	if errors.As(err, &response) {
		return response.HTTPStatusCode()
	}
	return 0
}

// staleIfAbsent is for a call that names a version. If the key is gone, so is that version.
func staleIfAbsent(err error) error {
	if errors.Is(err, syscall.ENOENT) {
		return fmt.Errorf("%w: %v", syscall.ESTALE, err)
	}
	return err
}

package backing

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"mayfly/internal/base/awsconfig"
	"mayfly/internal/object"
)

// Config says how to reach a bucket.
type Config struct {
	Endpoint    string // empty means AWS itself
	Region      string
	Bucket      string
	Owner       string // if set, the account that must own the bucket
	Credentials aws.CredentialsProvider
	// LabOnly has the guard refuse any server but the lab's.
	LabOnly bool
	// Dial is optional.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Stall is how long a request may go without progress; 4 s if zero.
	Stall time.Duration
}

// S3 is a Bucket reached through the S3 API. Each call is sent once.
type S3 struct {
	*endpoint
	sender s3.HTTPClient // the endpoint's transport, with or without a check of its connections
}

// endpoint is what all clients of one server share.
type endpoint struct {
	config    Config
	transport *transport
	bucket    *string
	client    *s3.Client
	presigner *s3.PresignClient
	versioned atomic.Bool // the latest write got a version id
	sawKMS    atomic.Bool
	lifecycle lifecycleEvidence

	// See signed.go.
	location func() (location, error)
	signer   awsconfig.Signer
}

// NewS3 returns a client for the bucket, without contacting it.
func NewS3(c Config) *S3 {
	b := &S3{endpoint: &endpoint{config: c, bucket: &c.Bucket}}
	b.location = sync.OnceValues(func() (location, error) { return locate(c) })
	b.transport = newTransport(c, b.probe)
	b.sender = b.transport
	options := s3.Options{
		Region:                     c.Region,
		Credentials:                c.Credentials,
		HTTPClient:                 b.transport,
		HTTPSignerV4:               new(awsconfig.Signer),
		Retryer:                    aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if c.Endpoint != "" {
		options.BaseEndpoint = &c.Endpoint
		options.UsePathStyle = true
	}
	// A signed URL's holder sends no headers. It can only read, and checks what it gets.
	b.presigner = s3.NewPresignClient(s3.New(options), func(o *s3.PresignOptions) { o.Presigner = new(awsconfig.Signer) })
	if c.Owner != "" {
		options.APIOptions = append(options.APIOptions, smithyhttp.SetHeaderValue(ownerHeader, c.Owner))
	}
	b.client = s3.New(options)
	return b
}

// checking returns a client of the same server that uses a connection only once check has passed.
func (b *S3) checking(check connectionCheck) Bucket {
	return &S3{b.endpoint, checkedTransport{b.transport, check}}
}

// viaSender is the SDK's option for every request that a method of Bucket sends.
func (b *S3) viaSender(o *s3.Options) { o.HTTPClient = b.sender }

// probe asks for a sign of life. Any answer is one, and the transport notes it.
func (b *S3) probe() {
	_, _ = b.client.HeadObject(context.Background(), &s3.HeadObjectInput{Bucket: b.bucket, Key: aws.String("probe/pulse")})
}

// Put implements Bucket.
func (b *S3) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) error {
	if !isSegment(key) || key == mockSegmentKey { // probes of any size share that key
		return b.put(ctx, key, required, false, ChecksumOf(body...), lend(body))
	}
	return b.putSegment(ctx, key, required, ChecksumOf(body...), lend(body))
}

func (b *S3) putSegment(ctx context.Context, key string, required object.Encryption, checksum string, body *loan) error {
	if err := b.put(ctx, key, required, true, checksum, body); !errors.Is(err, ErrExists) {
		return err
	}
	size, err := b.Head(ctx, key, required) // an earlier try has the same size, and a plug has none
	if err != nil {
		return fmt.Errorf("put %s: the key is taken, but then: %v", key, err)
	}
	if size != body.size {
		return fmt.Errorf("put %s: %w", key, ErrPlugged)
	}
	return nil
}

// Create implements Bucket.
func (b *S3) Create(ctx context.Context, key string, body ...[]byte) error {
	return b.put(ctx, key, AnyEncryption, true, ChecksumOf(body...), lend(body))
}

// put is conditional if onlyNew is set.
func (b *S3) put(ctx context.Context, key string, required object.Encryption, onlyNew bool, checksum string, body *loan) error {
	defer body.end()
	header := http.Header{"X-Amz-Checksum-Crc32c": {checksum}, "Content-Type": {"application/octet-stream"}}
	if onlyNew {
		header.Set("If-None-Match", "*")
	}
	require(header, required)
	answer, err := b.request(ctx, http.MethodPut, key, header, body)
	if err != nil {
		return b.noteRefusal(Classify("put", key, err))
	}
	answer.Body.Close()
	b.lifecycle.puts.Add(1)
	b.lifecycle.note(key, answer.Header.Get(expirationHeader))
	version := answer.Header.Get("X-Amz-Version-Id")
	b.versioned.Store(version != "" && version != "null")
	applied := encryptionOf(answer.Header)
	noteEncryption(ctx, applied)
	b.noteKMS(applied)
	if !meets(applied, required) {
		return fmt.Errorf("put %s: %w", key, ErrNotEncrypted)
	}
	return nil
}

// Get implements Bucket.
func (b *S3) Get(ctx context.Context, key string) ([]byte, error) {
	data, _, err := b.get(ctx, key, http.Header{})
	return data, err
}

func (b *S3) get(ctx context.Context, key string, conditions http.Header) (data []byte, etag string, _ error) {
	answer, err := b.request(ctx, http.MethodGet, key, conditions, nil)
	if err != nil {
		return nil, "", b.noteRefusal(Classify("get", key, err))
	}
	defer answer.Body.Close()
	b.lifecycle.note(key, answer.Header.Get(expirationHeader))
	data, err = io.ReadAll(answer.Body)
	if err != nil {
		return nil, "", Classify("get", key, err)
	}
	return data, answer.Header.Get("Etag"), nil
}

// GetRange implements Bucket.
func (b *S3) GetRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	if offset < 0 || length <= 0 {
		return nil, fmt.Errorf("get %s: %w: range %d+%d", key, ErrRejected, offset, length)
	}
	span := fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)
	answer, err := b.request(ctx, http.MethodGet, key, http.Header{"Range": {span}}, nil)
	if err != nil {
		return nil, b.noteRefusal(Classify("get", key, err))
	}
	stored := encryptionOf(answer.Header)
	noteEncryption(ctx, stored)
	b.noteKMS(stored)
	return answer.Body, nil
}

// Head implements Bucket.
func (b *S3) Head(ctx context.Context, key string, required object.Encryption) (int64, error) {
	answer, err := b.request(ctx, http.MethodHead, key, http.Header{}, nil)
	switch status := statusOf(err); { // the answer has no body, and so no error's code
	case status == http.StatusNotFound:
		return 0, b.explainMissing(ctx, key)
	case status == http.StatusServiceUnavailable:
		return 0, fmt.Errorf("head %s: %w", key, ErrThrottled)
	case err != nil:
		return 0, Classify("head", key, err)
	}
	answer.Body.Close()
	if !meets(encryptionOf(answer.Header), required) {
		return 0, fmt.Errorf("head %s: %w", key, errStoredOtherwise)
	}
	return max(0, answer.ContentLength), nil
}

// explainMissing follows a HEAD's 404, which may be a proxy's own. Only the code in a GET's answer shows that the key is missing.
func (b *S3) explainMissing(ctx context.Context, key string) error {
	body, err := b.GetRange(ctx, key, 0, 1)
	if err == nil {
		body.Close()
	} else if !errors.Is(err, ErrPastEnd) {
		return err
	}
	return fmt.Errorf("head %s: it got 404, but a GET finds the key", key)
}

// List implements Bucket.
func (b *S3) List(ctx context.Context, prefix, after string) (Page, error) {
	in := &s3.ListObjectsV2Input{Bucket: b.bucket, Prefix: &prefix}
	if after != "" {
		in.StartAfter = &after
	}
	out, err := b.firstKeys(ctx, in)
	if err != nil {
		return Page{}, Classify("list", prefix, err)
	}
	page := Page{More: aws.ToBool(out.IsTruncated)}
	for _, o := range out.Contents {
		key := aws.ToString(o.Key)
		if key <= after { // callers go on from a page's last key, and would miss others
			return Page{}, fmt.Errorf("list %s: %w: it gave %q after %q, and must list in order, as a directory bucket does not", prefix, ErrRejected, key, after)
		}
		after = key
		page.Entries = append(page.Entries, Entry{Key: key, Size: aws.ToInt64(o.Size), Modified: aws.ToTime(o.LastModified), ETag: aws.ToString(o.ETag)})
	}
	return page, nil
}

// firstKeys returns the first page that has a key, or is the last. Among many delete markers
// S3 sends pages without any, and only its token leads past those.
func (b *S3) firstKeys(ctx context.Context, in *s3.ListObjectsV2Input) (*s3.ListObjectsV2Output, error) {
	for {
		out, err := b.client.ListObjectsV2(ctx, in, b.viaSender)
		if err == nil && out.IsTruncated == nil {
			return nil, errors.New("a page does not say whether it is the last")
		}
		if err != nil || len(out.Contents) > 0 || !aws.ToBool(out.IsTruncated) {
			return out, err
		}
		next := aws.ToString(out.NextContinuationToken)
		if next == "" || next == aws.ToString(in.ContinuationToken) {
			return nil, errors.New("an empty page does not say where to go on")
		}
		in.ContinuationToken = &next
	}
}

// Delete implements Bucket.
func (b *S3) Delete(ctx context.Context, keys ...string) error {
	for batch := range slices.Chunk(keys, MaxKeys) {
		request := types.Delete{Quiet: aws.Bool(true)}
		for _, key := range batch {
			request.Objects = append(request.Objects, types.ObjectIdentifier{Key: &key})
		}
		out, err := b.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: b.bucket, Delete: &request}, b.viaSender)
		if err != nil {
			return Classify("delete", batch[0], err)
		}
		if len(out.Errors) > 0 {
			first := out.Errors[0]
			return fmt.Errorf("delete %s: %s (%d keys failed)", aws.ToString(first.Key), aws.ToString(first.Code), len(out.Errors))
		}
	}
	return nil
}

// Presign implements Bucket.
func (b *S3) Presign(ctx context.Context, key string, ttl time.Duration) (string, error) {
	request, err := b.presigner.PresignGetObject(ctx, &s3.GetObjectInput{Bucket: b.bucket, Key: &key}, s3.WithPresignExpires(ttl))
	if err != nil {
		return "", Classify("presign", key, err)
	}
	return request.URL, nil
}

// Classify turns the SDK's errors into this package's. Only a definite answer
// gets a type: a 409 between racing conditional writes, for one, says nothing
// about who won.
func Classify(verb, key string, err error) error {
	if err == nil {
		return nil
	}
	code := codeOf(err)
	status := statusOf(err)
	switch {
	case code == "NoSuchKey":
		err = ErrNotFound
	case status == http.StatusPreconditionFailed:
		err = ErrExists
	case code == "SlowDown" || status == http.StatusTooManyRequests:
		err = ErrThrottled
	case status == http.StatusRequestedRangeNotSatisfiable:
		err = ErrPastEnd
	case refusesKey(err):
		err = fmt.Errorf("%w: %d %s: %w", ErrRejected, status, code, object.ErrKeyRefused)
	case slices.Contains([]int{http.StatusForbidden, http.StatusNotFound, http.StatusRequestEntityTooLarge, http.StatusNotImplemented}, status):
		err = fmt.Errorf("%w: %d %s", ErrRejected, status, code)
	}
	return fmt.Errorf("%s %s: %w", verb, key, err)
}

// codeOf returns S3's code for an error of the SDK, or "".
func codeOf(err error) string {
	if api, ok := errors.AsType[smithy.APIError](err); ok {
		return api.ErrorCode()
	}
	return ""
}

// statusOf returns the HTTP status behind an error of the SDK, or 0.
func statusOf(err error) int {
	if response, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return response.HTTPStatusCode()
	}
	return 0
}

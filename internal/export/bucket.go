package export

// This file writes objects to a plain bucket, with their headers, metadata and tags.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/object"
)

const (
	// longestKey is S3's limit, in bytes.
	longestKey = 1024
	usualPart  = 8 << 20
)

// Bucket is a Target that gives each object the key PREFIX/KEY.
type Bucket struct {
	// Overwrite lets it replace objects that no export has written.
	Overwrite bool
	Aside

	client       *s3.Client
	reader       backing.Bucket // the same bucket, whose downloads end if they stall
	uplink       *backing.Uplink
	name, prefix string
	// replaceable hands Create the ETag of each object that Has has found out of date, and safe to replace.
	replaceable sync.Map
}

// OpenBucket takes a bucket as Flags.Open returned it, and its name. It refuses a store or a backup, which users' keys could spoil.
func OpenBucket(ctx context.Context, bare backing.Bucket, name, prefix string) (*Bucket, error) {
	bucket := backing.WithRetry(bare)
	epochs, err := identity.ListEpochs(ctx, bucket)
	if err != nil {
		return nil, err
	}
	runs, err := history.ListNumbers(ctx, bucket, identity.BackupPrefix, 1)
	if err != nil {
		return nil, err
	}
	if epochs.Exist() || len(runs) > 0 {
		return nil, errors.New("it holds a store or a backup, so nothing else may be written there")
	}
	if prefix != "" && !strings.HasSuffix(prefix, "/") {
		prefix += "/"
	}
	return &Bucket{client: backing.ClientOf(bare), reader: bucket, uplink: backing.NewUplink(), name: name, prefix: prefix}, nil
}

func send[T any](ctx context.Context, verb, key string, request func() (T, error)) (out T, err error) {
	err = backing.RetryLong(ctx, func() error {
		out, err = request()
		return backing.Classify(verb, key, err)
	})
	return out, err
}

// inTurn has each try of an upload wait for room on the link.
func inTurn[T any](ctx context.Context, link *backing.Uplink, size int, request func() (T, error)) func() (T, error) {
	return func() (out T, err error) {
		err = link.Upload(ctx, size, func() error {
			out, err = request()
			return err
		})
		return out, err
	}
}

// Has implements Target.
func (b *Bucket) Has(ctx context.Context, v object.Version) (bool, error) {
	key := b.prefix + v.Key
	if len(key) > longestKey {
		return false, fmt.Errorf("%w: with the prefix, its key is too long", ErrKey)
	}
	// S3 takes such a key as it is, but a server that keeps files, or a proxy, may take it for another, or follow it out of the prefix.
	if b.client.Options().BaseEndpoint != nil && !isPlainPath(v.Key) {
		return false, fmt.Errorf(`%w: only S3 itself is trusted with ".", ".." or an empty name in a key`, ErrKey)
	}
	if strings.HasPrefix(v.Key, originFolder) {
		return false, fmt.Errorf("%w: an export keeps notes of its own under that name", ErrKey)
	}
	found, err := b.head(ctx, key)
	switch {
	case found == nil && err == nil, errors.Is(err, backing.ErrRejected) && b.Overwrite: // it is absent, or we may only write
		return false, nil
	case errors.Is(err, backing.ErrRejected):
		return false, fmt.Errorf("cannot see what has its name: grant the right to read, or pass --overwrite: %w", err)
	case err != nil:
		return false, err
	}
	from, err := b.originOfFound(ctx, key, found)
	if err != nil {
		return false, err
	}
	metadata, hasRoom := metadataOf(v)
	isOutdated := from.isOf(v.Key) && !from.names(v)
	// An export that is killed, or of release 62376a93, leaves an object without an origin if its metadata has no room.
	mayBeUnfinished := !from.isOf(v.Key) && !hasRoom
	holds := func(v object.Version) bool { return b.holds(ctx, key, found, v) }
	switch {
	case b.Overwrite:
		return from.names(v) && holds(v), ctx.Err()
	case isOutdated && slices.ContainsFunc(from.versions(aws.ToInt64(found.ContentLength)), holds):
		if from.lacksKey() && !holds(v) {
			if err := b.setAside(ctx, v, found); err != nil {
				return false, err
			}
		}
	case mayBeUnfinished && !hasMetadata(found, metadata), !holds(v):
		return false, cmp.Or(ctx.Err(), errOccupied)
	case !isOutdated && !mayBeUnfinished:
		return true, nil
	}
	b.replaceable.Store(key, found.ETag) // the bytes are an export's, or the version's own
	return false, nil
}

// head returns nil for a key that is absent.
func (b *Bucket) head(ctx context.Context, key string) (*s3.HeadObjectOutput, error) {
	return send(ctx, "head", key, func() (*s3.HeadObjectOutput, error) {
		found, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: &key})
		if answer, is := errors.AsType[*smithyhttp.ResponseError](err); is && answer.HTTPStatusCode() == http.StatusNotFound {
			return nil, nil
		}
		return found, err
	})
}

// holds reports whether an object has a version's bytes.
func (b *Bucket) holds(ctx context.Context, key string, found *s3.HeadObjectOutput, v object.Version) bool {
	if aws.ToInt64(found.ContentLength) != v.Size {
		return false
	}
	etag := strings.Trim(aws.ToString(found.ETag), `"`)
	underKMS := object.Encryption{Algorithm: string(found.ServerSideEncryption)}.UsesKMS()
	if areHashes := !strings.Contains(etag+v.ETag, "-") && !underKMS; areHashes || etag == v.ETag {
		return etag == v.ETag
	}
	return b.readsAs(ctx, key, v)
}

// readsAs downloads an object whose ETag says nothing, since it is under KMS or in other parts than the version.
func (b *Bucket) readsAs(ctx context.Context, key string, v object.Version) bool {
	if v.Size == 0 {
		return true
	}
	body, err := b.reader.GetRange(ctx, key, 0, v.Size)
	if err != nil {
		return false // so it is written again
	}
	defer body.Close()
	return hasBytesOf(v, body)
}

// isPlainPath reports whether no other key has the same meaning as a path.
func isPlainPath(key string) bool {
	names := strings.Split(strings.TrimSuffix(key, "/"), "/")
	return !slices.ContainsFunc(names, func(name string) bool { return name == "" || name == "." || name == ".." })
}

// HasFolders implements Target.
func (*Bucket) HasFolders() bool { return false }

// LeastPart implements Target.
func (*Bucket) LeastPart(v object.Version) int64 { return max(usualPart, v.Size/object.MaxParts+1) }

// Create implements Target.
func (b *Bucket) Create(_ context.Context, v object.Version) (Writer, error) {
	w := &objectWriter{Bucket: b, key: b.prefix + v.Key, version: v}
	if etag, replaces := b.replaceable.LoadAndDelete(w.key); replaces {
		w.ifMatch = etag.(*string)
	} else if !b.Overwrite {
		w.ifNoneMatch = new("*")
	}
	return w, nil
}

type objectWriter struct {
	*Bucket
	key     string
	version object.Version
	// These keep it from replacing what somebody has written since Has looked.
	ifMatch, ifNoneMatch *string

	mu     sync.Mutex
	upload *string // nil if the object is one part
	parts  []types.CompletedPart
}

// withAttributes adds the headers that describe the object. Its encryption is the target's default, and it has no ACL.
func (w *objectWriter) withAttributes(o *s3.Options) {
	v := w.version
	set := func(name, value string) { o.APIOptions = append(o.APIOptions, smithyhttp.SetHeaderValue(name, value)) }
	set("Content-Type", object.DefaultContentType) // or else the SDK would send a default of its own
	for name, value := range v.Headers {
		if !strings.EqualFold(name, object.EncryptionHeader) && !strings.EqualFold(name, object.EncryptionKeyHeader) {
			set(name, value)
		}
	}
	if v.StorageClass != "" && o.BaseEndpoint == nil { // most other servers refuse S3's classes
		set("X-Amz-Storage-Class", v.StorageClass)
	}
	metadata, _ := metadataOf(v)
	for name, value := range metadata {
		set("X-Amz-Meta-"+name, value)
	}
	tags := url.Values{}
	for name, value := range v.Tags {
		tags.Set(name, value)
	}
	if len(tags) > 0 {
		set("X-Amz-Tagging", strings.ReplaceAll(tags.Encode(), "+", "%20"))
	}
}

// unsigned saves hashing the body for the signature, which covers its checksum.
func unsigned(o *s3.Options) {
	o.APIOptions = append(o.APIOptions, v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
}

func (w *objectWriter) Write(ctx context.Context, p Part) error {
	data := slices.Concat(p.Data...) // a request that was given up may go on reading its body
	checksum := backing.ChecksumOf(data)
	if p.Size == w.version.Size {
		_, err := send(ctx, "put", w.key, inTurn(ctx, w.uplink, len(data), func() (*s3.PutObjectOutput, error) {
			in := &s3.PutObjectInput{
				Bucket: &w.name, Key: &w.key, Body: bytes.NewReader(data), ChecksumCRC32C: &checksum, IfMatch: w.ifMatch, IfNoneMatch: w.ifNoneMatch,
			}
			return w.client.PutObject(ctx, in, unsigned, w.withAttributes)
		}))
		return w.outcome(ctx, err)
	}
	if err := w.begin(ctx); err != nil {
		return err
	}
	stored, err := send(ctx, "put a part of", w.key, inTurn(ctx, w.uplink, len(data), func() (*s3.UploadPartOutput, error) {
		in := &s3.UploadPartInput{Bucket: &w.name, Key: &w.key, UploadId: w.upload, PartNumber: &p.Number, Body: bytes.NewReader(data), ChecksumCRC32C: &checksum}
		return w.client.UploadPart(ctx, in, unsigned)
	}))
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.parts = append(w.parts, types.CompletedPart{PartNumber: &p.Number, ETag: stored.ETag, ChecksumCRC32C: &checksum})
	return nil
}

// begin opens the upload, unless another part has.
func (w *objectWriter) begin(ctx context.Context) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.upload != nil {
		return nil
	}
	opened, err := send(ctx, "begin", w.key, func() (*s3.CreateMultipartUploadOutput, error) {
		in := &s3.CreateMultipartUploadInput{Bucket: &w.name, Key: &w.key, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32c}
		return w.client.CreateMultipartUpload(ctx, in, w.withAttributes)
	})
	if err == nil {
		w.upload = opened.UploadId
	}
	return err
}

func (w *objectWriter) Finish(ctx context.Context) error {
	if w.upload != nil {
		if err := w.complete(ctx); err != nil {
			return err
		}
	}
	return w.keepOriginApart(ctx)
}

func (w *objectWriter) complete(ctx context.Context) error {
	slices.SortFunc(w.parts, func(a, b types.CompletedPart) int { return cmp.Compare(*a.PartNumber, *b.PartNumber) })
	_, err := send(ctx, "complete", w.key, func() (*s3.CompleteMultipartUploadOutput, error) {
		return w.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &w.name, Key: &w.key, UploadId: w.upload, MultipartUpload: &types.CompletedMultipartUpload{Parts: w.parts},
			IfMatch: w.ifMatch, IfNoneMatch: w.ifNoneMatch,
		})
	})
	return w.outcome(ctx, err)
}

// outcome judges the answer to the request that makes the object. A failure may follow a try that made it, and whose answer was lost.
func (w *objectWriter) outcome(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	metadata, _ := metadataOf(w.version)
	if found, _ := w.head(ctx, w.key); found != nil && hasMetadata(found, metadata) && w.holds(ctx, w.key, found, w.version) {
		return nil
	}
	switch {
	case errors.Is(err, backing.ErrExists):
		return errOccupied
	case errors.Is(err, backing.ErrNotFound):
		return fmt.Errorf("%w: somebody has deleted its object at the destination meanwhile", ErrKey)
	case errors.Is(err, backing.ErrRejected) && !w.Overwrite:
		return fmt.Errorf("%w (a server that takes no conditional writes needs --overwrite)", err)
	}
	return err
}

// hasMetadata goes by the origin if there is one, since servers respell other text.
func hasMetadata(found *s3.HeadObjectOutput, metadata map[string]string) bool {
	if from, has := metadata[originName]; has {
		return found.Metadata[originName] == from
	}
	return maps.Equal(metadata, found.Metadata)
}

func (w *objectWriter) Abort(ctx context.Context) {
	if w.upload != nil {
		in := &s3.AbortMultipartUploadInput{Bucket: &w.name, Key: &w.key, UploadId: w.upload}
		_, _ = w.client.AbortMultipartUpload(ctx, in) // at worst its parts are billed until a lifecycle rule ends it
	}
}

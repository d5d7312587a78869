package remote

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"strings"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/encoding/httpbinding"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"

	"mayfly/internal/protocol"
)

// One UploadPartCopy with partCountHeader copies up to mostKept whole parts. See docs/guide/s3-compatibility.md#appends.
const (
	partCountHeader = "X-Amz-Mayfly-Part-Count"
	mostKept        = 256
)

// Write is one attempt at a new version of a key.
type Write struct {
	Key string
	// Over is the version that the key must have.
	Over Version
	Attributes
	// ID is stored with the version. By it a repeat that is refused learns that an earlier try took effect.
	ID string
}

// NewWrite returns a Write with an ID of its own.
func NewWrite(key string, over Version, a Attributes) Write { return Write{key, over, a, rand.Text()} }

func (w Write) conditions() (ifMatch, ifNoneMatch *string) {
	if w.Over.Exists() {
		return &w.Over.ETag, nil
	}
	return nil, new("*")
}

// newHeaders are those of new bytes. The old ones' encoding and metadata, such as a checksum, might be untrue of them.
func (w Write) newHeaders() headers { return headers{contentType: w.Over.headers.contentType}.with(w) }

// commit sends the request that makes a write take effect, and which returns the new ETag.
func (b *Bucket) commit(ctx context.Context, w Write, h headers, size int64, send func() (*string, error)) (Version, error) {
	etag, repeated, err := insist(ctx, send)
	if err == nil {
		return Version{ETag: aws.ToString(etag), Size: size, Attributes: w.Attributes, WriteID: w.ID, headers: h}, nil
	}
	if _, mayPass := judge(err); repeated && !mayPass {
		latest, err := b.Head(ctx, w.Key)
		if err != nil || latest.WriteID == w.ID {
			return latest, err
		}
	}
	return Version{}, staleIfAbsent(err)
}

// CheckMayWrite fails if the store says that the mount's key may not write under a key. It asks by sending a part to an
// upload that does not exist, which changes nothing. Any other failure is left for the real write to meet.
func (b *Bucket) CheckMayWrite(ctx context.Context, key string) error {
	_, err := b.client.UploadPart(ctx, &s3.UploadPartInput{Bucket: &b.name, Key: &key, UploadId: new("may-the-mount-write"), PartNumber: new(int32(1))})
	if errno, _ := judge(err); errno == syscall.EACCES {
		return fmt.Errorf("%w: %w", errno, err)
	}
	return nil
}

// Put publishes a short file.
func (b *Bucket) Put(ctx context.Context, w Write, body io.ReaderAt, size int64) (Version, error) {
	h := w.newHeaders()
	return b.commit(ctx, w, h, size, func() (*string, error) {
		input := &s3.PutObjectInput{Bucket: &b.name, Key: &w.Key, Metadata: h.metadata, ContentType: h.contentType, Body: io.NewSectionReader(body, 0, size)}
		input.IfMatch, input.IfNoneMatch = w.conditions()
		o, err := b.client.PutObject(ctx, input, unsignedBody)
		if err != nil {
			return nil, err
		}
		return o.ETag, nil
	})
}

// SetAttributes publishes the same bytes and headers with other attributes.
func (b *Bucket) SetAttributes(ctx context.Context, w Write) (Version, error) {
	return b.copy(ctx, w, w.Key, w.Over, true)
}

// copy copies a version of some key. Unless it is conditional, it replaces whatever the write's key has.
func (b *Bucket) copy(ctx context.Context, w Write, from string, source Version, conditional bool) (Version, error) {
	h := source.headers.with(w)
	input := &s3.CopyObjectInput{
		Bucket: &b.name, Key: &w.Key, CopySource: b.source(from), CopySourceIfMatch: &source.ETag,
		MetadataDirective: types.MetadataDirectiveReplace, Metadata: h.metadata, ContentType: h.contentType, ContentEncoding: h.encoding,
		ContentLanguage: h.language, ContentDisposition: h.disposition, CacheControl: h.cacheControl,
	}
	if conditional {
		input.IfMatch, input.IfNoneMatch = w.conditions()
	}
	return b.commit(ctx, w, h, source.Size, func() (*string, error) {
		o, err := b.client.CopyObject(ctx, input)
		if err != nil {
			return nil, err
		}
		return o.CopyObjectResult.ETag, nil
	})
}

func (b *Bucket) source(key string) *string {
	return new("/" + url.PathEscape(b.name) + "/" + httpbinding.EscapePath(key, false))
}

// Delete removes a key that has lately had that version.
func (b *Bucket) Delete(ctx context.Context, key string, seen Version) error {
	return b.delete(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: &key}, seen)
}

func (b *Bucket) delete(ctx context.Context, input *s3.DeleteObjectInput, seen Version) error {
	_, _, err := insist(ctx, func() (*s3.DeleteObjectOutput, error) {
		defer func() { input.IfMatch = &seen.ETag }() // a repeat must not delete what was written after the first try
		return b.client.DeleteObject(ctx, input)
	})
	if errors.Is(staleIfAbsent(err), syscall.ESTALE) {
		return nil // that version is gone
	}
	return err
}

// Rename moves a version to another key, and returns it as it is there. If replace is false, that key must be absent.
func (b *Bucket) Rename(ctx context.Context, from, to string, moved Version, replace bool) (Version, error) {
	input := &s3.RenameObjectInput{Bucket: &b.name, Key: &to, RenameSource: b.source(from), SourceIfMatch: &moved.ETag, ClientToken: new(rand.Text())}
	if !replace {
		input.DestinationIfNoneMatch = new("*")
	}
	_, repeated, err := insist(ctx, func() (*s3.RenameObjectOutput, error) { return b.client.RenameObject(ctx, input) })
	err = staleIfAbsent(err)
	if repeated && errors.Is(err, syscall.ESTALE) {
		latest, err := b.Head(ctx, to)
		if err != nil || latest.ETag == moved.ETag && latest.WriteID == moved.WriteID {
			return latest, err
		}
	}
	if !errors.Is(err, syscall.EOPNOTSUPP) {
		return moved, err
	}

	// A linked bucket has no rename.
	copied, err := b.copy(ctx, NewWrite(to, Version{}, moved.Attributes), from, moved, !replace)
	if err != nil {
		return copied, err
	}
	return copied, b.delete(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: &from, IfMatch: &moved.ETag}, moved)
}

// Upload is a Write in parts.
type Upload struct {
	Write
	bucket *Bucket
	id     *string
}

// Begin starts an upload. Its attributes cannot change afterwards.
func (b *Bucket) Begin(ctx context.Context, w Write) (*Upload, error) {
	h := w.newHeaders()
	o, _, err := insist(ctx, func() (*s3.CreateMultipartUploadOutput, error) {
		return b.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &b.name, Key: &w.Key, Metadata: h.metadata, ContentType: h.contentType})
	})
	if err != nil {
		return nil, err
	}
	return &Upload{w, b, o.UploadId}, nil
}

// Send stores the bytes [from, to) of a file as a part, and returns its ETag. A part that is not awaited is stored more
// cheaply, and may be answered before it is durable. Complete then waits for it.
func (u *Upload) Send(ctx context.Context, number int32, file io.ReaderAt, from, to int64, awaited bool) (string, error) {
	options := []func(*s3.Options){unsignedBody}
	if awaited {
		options = append(options, telling(protocol.AwaitedHeader))
	}
	o, _, err := insist(ctx, func() (*s3.UploadPartOutput, error) {
		input := &s3.UploadPartInput{Bucket: &u.bucket.name, Key: &u.Key, UploadId: u.id, PartNumber: &number, Body: io.NewSectionReader(file, from, to-from)}
		return u.bucket.client.UploadPart(ctx, input, options...)
	})
	if err != nil {
		return "", err
	}
	return aws.ToString(o.ETag), nil
}

// Keep makes a part of the bytes [from, to) of the version that is being replaced, and returns its ETag.
func (u *Upload) Keep(ctx context.Context, number int32, from, to int64) (string, error) {
	return u.copyPart(ctx, number, new(rangeOf(from, to)))
}

func (u *Upload) copyPart(ctx context.Context, number int32, bytes *string, options ...func(*s3.Options)) (string, error) {
	o, _, err := insist(ctx, func() (*s3.UploadPartCopyOutput, error) {
		return u.bucket.client.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
			Bucket: &u.bucket.name, Key: &u.Key, UploadId: u.id, PartNumber: &number,
			CopySource: u.bucket.source(u.Key), CopySourceIfMatch: &u.Over.ETag, CopySourceRange: bytes,
		}, options...)
	})
	if err != nil {
		return "", staleIfAbsent(err)
	}
	return aws.ToString(o.CopyPartResult.ETag), nil
}

// KeptPart is a part that an upload has of the version that it replaces.
type KeptPart struct {
	Number   int32
	From, To int64
}

// KeepAll gives the upload all the parts of the version that is being replaced, and returns their ETags. Later parts are
// then stored beside that version's bytes, which the Complete neither reads nor stores again.
//
// It returns none unless the version was uploaded in parts, and the store can share them. Keep still works then.
func (u *Upload) KeepAll(ctx context.Context) (map[KeptPart]string, error) {
	_, suffix, _ := strings.Cut(strings.Trim(u.Over.ETag, `"`), "-")
	count, _ := strconv.Atoi(suffix) // 0 after a PUT
	if count == 0 {
		return nil, nil
	}
	copies, copying := errgroup.WithContext(ctx)
	for done := 0; done < count; done += mostKept {
		howMany := smithyhttp.SetHeaderValue(partCountHeader, strconv.Itoa(min(mostKept, count-done)))
		copies.Go(func() error {
			_, err := u.copyPart(copying, int32(done+1), nil, s3.WithAPIOptions(howMany))
			return err
		})
	}
	if err := copies.Wait(); err != nil {
		return nil, err
	}
	etags, last := map[KeptPart]string{}, KeptPart{}
	for pages := s3.NewListPartsPaginator(u.bucket.client, &s3.ListPartsInput{Bucket: &u.bucket.name, Key: &u.Key, UploadId: u.id}); pages.HasMorePages(); {
		page, _, err := insist(ctx, func() (*s3.ListPartsOutput, error) { return pages.NextPage(ctx) })
		if err != nil {
			return nil, err
		}
		for _, part := range page.Parts {
			last = KeptPart{aws.ToInt32(part.PartNumber), last.To, last.To + aws.ToInt64(part.Size)}
			etags[last] = aws.ToString(part.ETag)
		}
	}
	if last.To != u.Over.Size { // then the offsets are not those of the version
		return nil, nil
	}
	return etags, nil
}

func rangeOf(from, to int64) string { return fmt.Sprintf("bytes=%d-%d", from, to-1) }

// Complete publishes the parts that have those ETags, and are numbered from 1. They may be short if PartSizes has answered.
func (u *Upload) Complete(ctx context.Context, etags []string, size int64, short bool) (Version, error) {
	var options []func(*s3.Options)
	if short {
		options = append(options, s3.WithAPIOptions(smithyhttp.SetHeaderValue(protocol.ShortPartsHeader, "true")))
	}
	input := &s3.CompleteMultipartUploadInput{Bucket: &u.bucket.name, Key: &u.Key, UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{}, MpuObjectSize: &size}
	input.IfMatch, input.IfNoneMatch = u.conditions()
	for i := range etags {
		input.MultipartUpload.Parts = append(input.MultipartUpload.Parts, types.CompletedPart{PartNumber: new(int32(i + 1)), ETag: &etags[i]})
	}
	return u.bucket.commit(ctx, u.Write, u.newHeaders(), size, func() (*string, error) {
		o, err := u.bucket.client.CompleteMultipartUpload(ctx, input, options...)
		if err != nil {
			return nil, err
		}
		return o.ETag, nil
	})
}

// Abort frees the upload's parts.
func (u *Upload) Abort(ctx context.Context) error {
	_, _, err := insist(ctx, func() (*s3.AbortMultipartUploadOutput, error) {
		return u.bucket.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &u.bucket.name, Key: &u.Key, UploadId: u.id})
	})
	return err
}

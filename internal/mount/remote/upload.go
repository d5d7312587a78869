package remote

import (
	"context"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"

	"mayfly/internal/protocol"
)

// One UploadPartCopy with partCountHeader copies up to mostKept whole parts. See docs/guide/s3-compatibility.md#appends.
const (
	partCountHeader = "X-Amz-Mayfly-Part-Count"
	mostKept        = 256
)

// Upload is a Write in parts.
type Upload struct {
	Write
	bucket     *Bucket
	id         *string
	properties properties
}

// Begin starts an upload. Its attributes cannot change afterwards.
func (b *Bucket) Begin(ctx context.Context, w Write) (*Upload, error) {
	p := w.forNewBytes()
	o, err := insist(ctx, func() (*s3.CreateMultipartUploadOutput, error) {
		input := &s3.CreateMultipartUploadInput{Bucket: &b.name, Key: &w.Key, Metadata: p.metadata, ContentType: p.contentType}
		return b.client.CreateMultipartUpload(ctx, input, sending(p.header), w.inheriting())
	})
	if err != nil {
		return nil, staleIfAbsent(err)
	}
	return &Upload{w, b, o.UploadId, p}, nil
}

// Send stores the bytes [from, to) of a file as a part, and returns its ETag. A part that is not awaited is stored more
// cheaply, and may be answered before it is durable. Complete then waits for it.
func (u *Upload) Send(ctx context.Context, number int32, file io.ReaderAt, from, to int64, awaited bool) (string, error) {
	options := []option{unsignedBody}
	if awaited {
		options = append(options, telling(protocol.AwaitedHeader, "1"))
	}
	o, err := insist(ctx, func() (*s3.UploadPartOutput, error) {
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

func (u *Upload) copyPart(ctx context.Context, number int32, bytes *string, options ...option) (string, error) {
	o, err := insist(ctx, func() (*s3.UploadPartCopyOutput, error) {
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
		page, err := insist(ctx, func() (*s3.ListPartsOutput, error) { return pages.NextPage(ctx) })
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
	var options []option
	if short {
		options = append(options, s3.WithAPIOptions(smithyhttp.SetHeaderValue(protocol.ShortPartsHeader, "true")))
	}
	input := &s3.CompleteMultipartUploadInput{Bucket: &u.bucket.name, Key: &u.Key, UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{}, MpuObjectSize: &size}
	input.IfMatch, input.IfNoneMatch = u.conditions()
	for i := range etags {
		input.MultipartUpload.Parts = append(input.MultipartUpload.Parts, types.CompletedPart{PartNumber: new(int32(i + 1)), ETag: &etags[i]})
	}
	c := u.change()
	c.guarded = true // an upload is completed only once
	return u.bucket.commit(ctx, u.Write, c, contents{u.properties, size, func() string { return joinETags(etags) }}, func(listen option) (made, error) {
		o, err := u.bucket.client.CompleteMultipartUpload(ctx, input, append(options, listen)...)
		if err != nil {
			return made{}, err
		}
		return madeOf(o.ETag, o.ResultMetadata), nil
	})
}

// joinETags returns the ETag of an object whose parts have those.
func joinETags(etags []string) string {
	sum := md5.New()
	for _, etag := range etags {
		digest, _ := hex.DecodeString(strings.Trim(etag, `"`)) // a wrong ETag only makes the version pass for another's
		sum.Write(digest)
	}
	return fmt.Sprintf(`"%x-%d"`, sum.Sum(nil), len(etags))
}

// Abort frees the upload's parts.
func (u *Upload) Abort(ctx context.Context) error {
	_, err := insist(ctx, func() (*s3.AbortMultipartUploadOutput, error) {
		return u.bucket.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &u.bucket.name, Key: &u.Key, UploadId: u.id})
	})
	return err
}

package backing

// A server must store an object's bytes and its attributes in one step. versitygw with --sidecar stores
// the ETag first, by path, and judges If-None-Match by that alone. If it dies before it has stored the
// bytes, the key can never be created, read or deleted, and the commit log cannot get past it.
//
// No request can make that happen on purpose. But such a server also leaves the attributes of an
// object to the next one under its key, which S3 never does. See journal/bugs/key-taken-but-absent.md.

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// ErrAttributesApart means that a bucket keeps an object's attributes apart from its bytes.
var ErrAttributesApart = errors.New("the backing bucket keeps an object's metadata apart from its bytes, as versitygw does with --sidecar, " +
	"so a crash of its server could stop the commit log for good")

// verifyOneStep checks, on a scratch key, that an overwrite replaces the metadata with the bytes.
func (b *S3) verifyOneStep(ctx context.Context) error {
	const attribute = "probe"
	key := "probe/" + rand.Text()
	first, second := []byte("first"), []byte("second")
	_, err := b.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: b.bucket, Key: &key, Body: bytes.NewReader(first), ChecksumCRC32C: new(ChecksumOf(first)),
		Metadata: map[string]string{attribute: "first"},
	})
	if err != nil {
		return Classify("put", key, err)
	}
	defer b.Delete(ctx, key) // at worst six bytes stay behind
	if err := b.Put(ctx, key, AnyEncryption, second); err != nil {
		return err
	}
	out, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: b.bucket, Key: &key})
	if err != nil {
		return Classify("get", key, err)
	}
	defer out.Body.Close()
	kept, err := io.ReadAll(out.Body)
	// The first write may have been delivered again, and then its metadata is in its right place.
	if bytes.Equal(kept, second) && out.Metadata[attribute] != "" {
		return ErrAttributesApart
	}
	return Classify("get", key, err)
}

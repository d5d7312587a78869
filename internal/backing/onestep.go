package backing

// A server must store an object's bytes and its attributes in one step. versitygw with --sidecar stores
// the ETag first, by path, and judges If-None-Match by that alone. If it dies before it has stored the
// bytes, the key can never be created, read or deleted, and the commit log cannot get past it.
//
// No request can make that happen on purpose, so the probe looks for two other signs. Version 1.8 leaves the attributes of an
// object to the next one under its key, which S3 never does. And a sidecar keeps the ETag of the folder F/ in the
// file F/meta/etag, where the attributes of a key of that name go too. See journal/bugs/later-sidecar-is-not-refused.md.

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// ErrAttributesApart means that a bucket keeps an object's attributes apart from its bytes.
var ErrAttributesApart = errors.New("the backing bucket keeps an object's metadata apart from its bytes, as versitygw does with --sidecar, " +
	"so a crash of its server could stop the commit log for good")

// verifyOneStep checks, on a scratch key, that an overwrite replaces the metadata with the bytes.
func (b *S3) verifyOneStep(ctx context.Context) error {
	const attribute = "probe"
	folder := "probe/" + rand.Text() + "/"
	key := folder + "meta/etag"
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
	if err != nil {
		return Classify("get", key, err)
	}
	return b.verifyNoClash(ctx, folder, folder+"meta/")
}

// clashProofs is how many answers must fit a sidecar. Faults that do not depend on the key fit by a chance of 2^-clashProofs.
const clashProofs = 32

// verifyNoClash asks for two folders that are no objects. With a sidecar, the look at the first one's ETag always fails with 500, and
// that at the other's never does. Any server can give 500 for a while, so the two are asked for in a random order.
func (b *S3) verifyNoClash(ctx context.Context, clashing, other string) error {
	var coins [clashProofs + 1]byte
	rand.Read(coins[1:]) // a sound server is asked only once
	for _, coin := range coins {
		key := []string{clashing, other}[coin%2]
		_, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: b.bucket, Key: &key})
		status := statusOf(err)
		isBusy := status == http.StatusRequestTimeout || status == http.StatusTooManyRequests
		answered := err == nil || status/100 == 4 && !isBusy || status == http.StatusNotImplemented
		switch {
		case key == clashing && answered:
			return nil
		case key == clashing && status != http.StatusInternalServerError, key == other && !answered:
			return Classify("head", key, err)
		}
	}
	return ErrAttributesApart
}

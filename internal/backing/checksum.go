package backing

// Every write carries a checksum of its body, which the bucket must verify. Without one, a server
// cannot know that a bit has flipped on the way. Some even take the end of a connection for the end
// of the body, and so store the cancelled copy of a hedged write over the whole one.

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
)

// ErrUnchecked means that a bucket stores a body that does not match its checksum.
var ErrUnchecked = errors.New("the backing bucket does not verify checksums (x-amz-checksum-crc32c)")

// ChecksumOf returns a body's x-amz-checksum-crc32c.
func ChecksumOf(body ...[]byte) string {
	table := crc32.MakeTable(crc32.Castagnoli)
	var sum uint32
	for _, part := range body {
		sum = crc32.Update(sum, table, part)
	}
	return encodeChecksum(sum)
}

func encodeChecksum(sum uint32) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, sum))
}

// verifyChecksums checks, on a scratch key, that a body with a wrong checksum leaves an object as it was.
func (b *S3) verifyChecksums(ctx context.Context) error {
	key := "probe/" + rand.Text()
	whole := []byte("whole")
	if err := b.Put(ctx, key, AnyEncryption, whole); err != nil {
		return err
	}
	defer b.Delete(ctx, key) // at worst five bytes stay behind
	switch err := b.put(ctx, key, AnyEncryption, false, ChecksumOf(whole), lend([][]byte{whole[:2]})); {
	case err == nil:
		return ErrUnchecked
	case statusOf(err) != http.StatusBadRequest:
		return err
	}
	kept, err := b.Get(ctx, key)
	if errors.Is(err, ErrNotFound) || err == nil && string(kept) != string(whole) {
		return fmt.Errorf("%w: a refused write took effect", ErrUnchecked)
	}
	return err
}

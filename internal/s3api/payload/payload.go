// Package payload reads the body of an S3 request and holds it to all that its
// sender promised: length, Content-MD5, SHA-256, x-amz-checksum-*, and the
// signatures and trailer of aws-chunked.
//
// A [Body] yields bytes before it can know that they are right. Nothing may be
// committed until [Body.Verify] has succeeded.
package payload

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"hash"
	"io"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"

	"mayfly/internal/base/fair"
	"mayfly/internal/s3api/hashlanes"
)

// Body is a request's body without its framing. Close it when done.
type Body struct {
	promise Promise
	in      io.Reader
	chunks  *chunkReader
	read    int64
	err     error // sticky; io.EOF once the input has ended cleanly

	hashes                hashes
	md5, sha256, checksum hash.Hash
	// crc is the checksum, if that is a CRC. It is computed as the bytes are read, since it costs a
	// fifth as much while they are in the processor's cache. See journal/write-path-cores.md.
	crc hash.Hash
}

// Digest describes a body that kept its promise.
type Digest struct {
	ETag     string // MD5 in hex, without quotes
	Checksum string // base64, by the promise's algorithm; empty if it had none
}

// Open starts reading a body of which p was promised.
func (p Promise) Open(r io.Reader) *Body {
	b := &Body{promise: p, in: r}
	if p.chunked {
		b.chunks = newChunkReader(r, p.signatures, p.trailer)
		b.in = b.chunks
	}
	b.md5 = b.hashes.want(hashlanes.MD5, md5.New)
	if p.sha256 != nil {
		b.sha256 = b.hashes.want(hashlanes.SHA256, sha256.New)
	}
	switch {
	case p.Algorithm.IsCRC():
		b.crc = p.Algorithm.New()
		b.checksum = b.crc
	case p.Algorithm == "MD5":
		b.checksum = b.md5
	case p.Algorithm == "SHA256":
		b.checksum = b.hashes.want(hashlanes.SHA256, sha256.New)
	case p.Algorithm != "":
		b.checksum = b.hashes.want(hashlanes.Other, p.Algorithm.New)
	}
	return b
}

// Share lets the body borrow from room, and has it hashed together with the other bodies in lanes, in its user's turn.
// Call it before the first Read. Any other body is hashed as it is read.
func (b *Body) Share(room Headroom, lanes *Lanes, user fair.User) {
	b.hashes.user = user
	b.hashes.shared = room
	b.hashes.lanes = lanes
}

// TakePlace lets the body have blocks only if it finds one of the places free. Otherwise it is
// hashed as it is read, and holds nothing while its sender stalls. Call it after Share.
func (b *Body) TakePlace(places Headroom) { b.hashes.places = places }

// Read yields at most the promised size, and fails if the body is shorter.
func (b *Body) Read(p []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	if size := b.promise.Size; size >= 0 {
		if b.read == size {
			return 0, io.EOF
		}
		p = p[:min(int64(len(p)), size-b.read)]
	}
	n, err := b.in.Read(p)
	if b.crc != nil {
		b.crc.Write(p[:n])
	}
	b.hashes.write(p[:n])
	b.read += int64(n)
	b.err = err
	if err != io.EOF || b.read < b.promise.Size {
		b.err = cutShort(err)
	}
	return n, b.err
}

// Verify reads what follows the last byte, and checks the whole body.
func (b *Body) Verify() (Digest, error) {
	if err := b.end(); err != nil {
		return Digest{}, err
	}
	b.hashes.finish()
	p := b.promise
	md5Sum := b.md5.Sum(nil)
	if b.sha256 != nil {
		if sum := b.sha256.Sum(nil); !bytes.Equal(sum, p.sha256) {
			return Digest{}, s3err.GetContentSHA256MismatchErr(hex.EncodeToString(p.sha256), hex.EncodeToString(sum))
		}
	}
	if p.md5 != nil && !bytes.Equal(md5Sum, p.md5) {
		return Digest{}, s3err.GetBadDigestErr(base64.StdEncoding.EncodeToString(md5Sum), base64.StdEncoding.EncodeToString(p.md5))
	}
	checksum, err := b.verifyChecksum()
	return Digest{ETag: hex.EncodeToString(md5Sum), Checksum: checksum}, err
}

// end makes sure that the input stops exactly at the promised size.
func (b *Body) end() error {
	if b.err == nil {
		var extra [1]byte
		if _, err := io.ReadFull(b.in, extra[:]); err == io.EOF {
			b.err = err
		} else {
			b.err = orIncomplete(cutShort(err))
		}
	}
	if b.err != io.EOF {
		return b.err
	}
	if b.read < b.promise.Size {
		return s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return nil
}

func (b *Body) verifyChecksum() (string, error) {
	p := b.promise
	if b.checksum == nil {
		return "", nil
	}
	if p.trailer != "" {
		p.checksum = b.chunks.trailerValue
		if !p.Algorithm.wellFormed(p.checksum) {
			return "", s3err.GetInvalidTrailingChecksumHeaderErr(p.trailer)
		}
	}
	got := base64.StdEncoding.EncodeToString(b.checksum.Sum(nil))
	if p.checksum != "" && p.checksum != got {
		return "", s3err.GetChecksumBadDigestErr(types.ChecksumAlgorithm(p.Algorithm))
	}
	return got, nil
}

// Close frees what hashing holds. It does not close the underlying reader.
func (b *Body) Close() { b.hashes.finish() }

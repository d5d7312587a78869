package fakes3

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"io"
	"net/textproto"
	"strconv"
	"strings"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const (
	maxBody     = 5 << 30
	maxDocument = 2 << 20
	maxChunk    = 64 << 20
	// Above this size, a body that its client did not hash gets a random ETag that does not
	// look like an MD5, as on S3 with KMS encryption. MD5 would cost more than all else here.
	// Command.MD5ETags lifts the limit.
	maxUnaskedMD5 = 1 << 20

	unsignedChunks = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	signedChunks   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	crc64NVME      = 0x9a6c9329ac4bc9b5
)

func (x *exchange) isChunked() bool { return strings.HasPrefix(x.signature.payloadHash, "STREAMING-") }

// bodySize is the size of the body without any aws-chunked framing.
func (x *exchange) bodySize(limit int64) (int64, error) {
	header := "Content-Length"
	if x.isChunked() {
		header = "X-Amz-Decoded-Content-Length"
	}
	size, err := strconv.ParseInt(x.r.Header.Get(header), 10, 64)
	switch {
	case err != nil || size < 0:
		return 0, newError(411, "MissingContentLength", "You must provide the "+header+" header.")
	case size > limit:
		return 0, newError(400, "EntityTooLarge", "The body exceeds the maximum allowed size.")
	}
	return size, nil
}

// digests returns a hash for each header, or announced trailer, that vouches for the body.
func (x *exchange) digests() map[string]hash.Hash {
	digests := map[string]hash.Hash{}
	for name, newHash := range map[string]func() hash.Hash{
		"content-md5":              md5.New,
		"x-amz-checksum-crc32":     func() hash.Hash { return crc32.NewIEEE() },
		"x-amz-checksum-crc32c":    func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
		"x-amz-checksum-crc64nvme": func() hash.Hash { return crc64.New(crc64.MakeTable(crc64NVME)) },
		"x-amz-checksum-sha1":      sha1.New,
		"x-amz-checksum-sha256":    sha256.New,
	} {
		if x.r.Header.Get(name) != "" || strings.EqualFold(x.r.Header.Get("X-Amz-Trailer"), name) {
			digests[name] = newHash()
		}
	}
	return digests
}

// receive copies the body to sink, checks all that the request says about it, and returns its ETag.
func (x *exchange) receive(sink io.Writer, size int64) (etag string, err error) {
	digests, payload := x.digests(), sha256.New()
	sinks := []io.Writer{sink}
	for _, digest := range digests {
		sinks = append(sinks, digest)
	}
	hashed := x.signature.payloadHash != unsignedPayload && !x.isChunked()
	if hashed {
		sinks = append(sinks, payload)
	}
	sum := digests["content-md5"]
	if sum == nil && (hashed || size <= maxUnaskedMD5 || x.md5ETags) {
		sum = md5.New()
		sinks = append(sinks, sum)
	}

	trailer, err := x.copyBody(io.MultiWriter(sinks...), size)
	if err != nil {
		return "", err
	}
	if hashed && hex.EncodeToString(payload.Sum(nil)) != x.signature.payloadHash {
		return "", newError(400, "XAmzContentSHA256Mismatch", "The body does not match x-amz-content-sha256.")
	}
	for name, digest := range digests {
		if base64.StdEncoding.EncodeToString(digest.Sum(nil)) != x.r.Header.Get(name)+trailer.Get(name) {
			return "", newError(400, "BadDigest", "The body does not match "+name+".")
		}
	}
	if sum == nil {
		var random [md5.Size]byte
		rand.Read(random[:])
		return hex.EncodeToString(random[:]) + "-1", nil
	}
	return hex.EncodeToString(sum.Sum(nil)), nil
}

func (x *exchange) copyBody(sink io.Writer, size int64) (trailer textproto.MIMEHeader, err error) {
	switch {
	case x.signature.payloadHash == unsignedChunks || x.signature.payloadHash == signedChunks:
		return x.copyChunks(sink, size)
	case x.isChunked():
		return nil, errNotImplemented
	}
	buffer := x.buffers.Get().(*[maxStep]byte)
	defer x.buffers.Put(buffer)
	_, err = io.CopyBuffer(sink, pacedBody{x}, buffer[:]) // net/http reports a short body
	return nil, err
}

// copyChunks undoes aws-chunked framing.
func (x *exchange) copyChunks(sink io.Writer, size int64) (textproto.MIMEHeader, error) {
	body := textproto.NewReader(bufio.NewReader(pacedBody{x}))
	seed, _ := hex.DecodeString(x.signature.value) // it has been verified
	signer := v4.NewStreamSigner(x.verifier.user, "s3", x.verifier.region, seed)
	var chunk bytes.Buffer
	for {
		claimed, err := readChunk(body, &chunk)
		if err != nil {
			return nil, err
		}
		if x.signature.payloadHash == signedChunks {
			want, err := signer.GetSignature(x.r.Context(), nil, chunk.Bytes(), x.signature.date)
			if err != nil || hex.EncodeToString(want) != claimed {
				return nil, errSignature
			}
		}
		size -= int64(chunk.Len())
		if size < 0 || size > 0 && chunk.Len() == 0 {
			return nil, errIncompleteBody
		}
		if chunk.Len() == 0 {
			trailer, _ := body.ReadMIMEHeader() // a trailer that is missing fails its digest
			return trailer, nil
		}
		if _, err := sink.Write(chunk.Bytes()); err != nil {
			return nil, err
		}
	}
}

func readChunk(body *textproto.Reader, chunk *bytes.Buffer) (signature string, err error) {
	defer func() {
		if errors.Is(err, io.EOF) {
			err = errIncompleteBody
		}
	}()
	line, err := body.ReadLine()
	if err != nil {
		return "", err
	}
	digits, signature, _ := strings.Cut(line, ";chunk-signature=")
	length, err := strconv.ParseUint(digits, 16, 32)
	if err != nil || length > maxChunk {
		return "", errIncompleteBody
	}
	chunk.Reset()
	if _, err = io.CopyN(chunk, body.R, int64(length)); err == nil && length > 0 {
		_, err = body.ReadLine()
	}
	return signature, err
}

func (x *exchange) receiveXML(document any) error {
	size, err := x.bodySize(maxDocument)
	if err != nil {
		return err
	}
	var body bytes.Buffer
	if _, err := x.receive(&body, size); err != nil {
		return err
	}
	if xml.Unmarshal(body.Bytes(), document) != nil {
		return errMalformedXML
	}
	return nil
}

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
	"slices"
	"strconv"
	"strings"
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
	signedTrailer  = signedChunks + "-TRAILER"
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
	if sum == nil && (hashed || x.wantsMD5(size)) {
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
		return randomETag(), nil
	}
	return hex.EncodeToString(sum.Sum(nil)), nil
}

// wantsMD5 reports whether a body that nobody hashed gets its MD5 as its ETag.
func (x *exchange) wantsMD5(size int64) bool { return size <= maxUnaskedMD5 || x.md5ETags }

func randomETag() string {
	var random [md5.Size]byte
	rand.Read(random[:])
	return hex.EncodeToString(random[:]) + "-1"
}

func (x *exchange) copyBody(sink io.Writer, size int64) (trailer textproto.MIMEHeader, err error) {
	switch {
	case slices.Contains([]string{unsignedChunks, signedChunks, signedTrailer}, x.signature.payloadHash):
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
	previous := x.signature.value
	var chunk bytes.Buffer
	for {
		claimed, err := readChunk(body, &chunk)
		if err != nil {
			return nil, err
		}
		if x.signature.payloadHash != unsignedChunks {
			previous = x.verifier.sign(x.signature.date, algorithm+"-PAYLOAD", previous, hashOf(nil), hashOf(chunk.Bytes()))
			if claimed != previous {
				return nil, errSignature
			}
		}
		size -= int64(chunk.Len())
		if size < 0 || size > 0 && chunk.Len() == 0 {
			return nil, errIncompleteBody
		}
		if chunk.Len() == 0 {
			trailer, _ := body.ReadMIMEHeader() // a trailer that is missing fails its digest
			return trailer, x.verifyTrailer(trailer, previous)
		}
		if _, err := sink.Write(chunk.Bytes()); err != nil {
			return nil, err
		}
	}
}

func (x *exchange) verifyTrailer(trailer textproto.MIMEHeader, previous string) error {
	if x.signature.payloadHash != signedTrailer {
		return nil
	}
	name := strings.ToLower(x.r.Header.Get("X-Amz-Trailer"))
	line := []byte(name + ":" + trailer.Get(name) + "\n")
	if trailer.Get("X-Amz-Trailer-Signature") != x.verifier.sign(x.signature.date, algorithm+"-TRAILER", previous, hashOf(line)) {
		return errSignature
	}
	return nil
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

package payload_test

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/base/fair"
	"mayfly/internal/s3api/payload"
)

const streaming = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"

// receive reads a body as the store does. Headers are names and values in turn.
func receive(body io.Reader, size int, contentSHA256 string, headers ...string) ([]byte, payload.Digest, error) {
	r := &http.Request{ContentLength: int64(size), Header: http.Header{"Content-Length": {strconv.Itoa(size)}}}
	r.Header.Set("X-Amz-Decoded-Content-Length", strconv.Itoa(size))
	for i := 0; i < len(headers); i += 2 {
		r.Header.Add(headers[i], headers[i+1])
	}
	promise, err := payload.Parse(r, contentSHA256, nil)
	if err != nil {
		return nil, payload.Digest{}, err
	}
	b := promise.Open(body)
	defer b.Close()
	b.Share(nil, payload.NewLanes(nil), fair.User{})
	got := make([]byte, size)
	if _, err := io.ReadFull(b, got); err != nil {
		return nil, payload.Digest{}, err
	}
	digest, err := b.Verify()
	return got, digest, err
}

func checksum(a payload.Algorithm, data []byte) string {
	h := a.New()
	h.Write(data)
	return base64.StdEncoding.EncodeToString(h.Sum(nil))
}

func random(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func TestBodiesThatAreHashedTogetherGetTheirOwnDigests(t *testing.T) {
	room, lanes := payload.NewHeadroom(4<<20), payload.NewLanes(nil)
	var bodies sync.WaitGroup
	for i := range 24 {
		data := random(i * 131_072)
		bodies.Go(func() {
			r := &http.Request{ContentLength: int64(len(data)), Header: http.Header{"Content-Length": {strconv.Itoa(len(data))}}}
			promise, _ := payload.Parse(r, fmt.Sprintf("%x", sha256.Sum256(data)), nil)
			promise.Algorithm = []payload.Algorithm{"MD5", "SHA256", "SHA1", "XXHASH3", payload.CRC32}[i%5]
			want := payload.Digest{ETag: fmt.Sprintf("%x", md5.Sum(data)), Checksum: checksum(promise.Algorithm, data)}
			b := promise.Open(bytes.NewReader(data))
			defer b.Close()
			b.Share(room, lanes, fair.User{})
			io.Copy(io.Discard, b)
			if digest, err := b.Verify(); err != nil || digest != want {
				t.Errorf("%d bytes: %v, %v", len(data), digest, err)
			}
		})
	}
	bodies.Wait()
	if len(room) > 0 {
		t.Errorf("%d blocks are still borrowed", len(room))
	}
}

func TestDigestsAtEverySizeAroundTheBlocks(t *testing.T) {
	for _, size := range []int{0, 1, 256<<10 - 1, 256 << 10, 256<<10 + 1, 1 << 20, 3<<20 + 17} {
		data := random(size)
		got, digest, err := receive(iotest.HalfReader(bytes.NewReader(data)), size, fmt.Sprintf("%x", sha256.Sum256(data)),
			"Content-MD5", checksum("MD5", data), "x-amz-checksum-crc64nvme", checksum(payload.CRC64NVME, data))
		want := payload.Digest{ETag: fmt.Sprintf("%x", md5.Sum(data)), Checksum: checksum(payload.CRC64NVME, data)}
		if err != nil || digest != want || !bytes.Equal(got, data) {
			t.Errorf("%d bytes: got %v, %v; want %v", size, digest, err, want)
		}
	}
}

func TestBrokenPromises(t *testing.T) {
	crc, other := checksum(payload.CRC32, []byte("hello")), []byte("other")
	trailer := []string{"x-amz-trailer", "x-amz-checksum-crc32"}
	for _, c := range []struct {
		name, body, sha string
		headers         []string
		want            string
	}{
		{"kept", "5\r\nhello\r\n0\r\nx-amz-checksum-crc32:" + crc + "\r\n\r\n", streaming, trailer, ""},
		{"short", "hell", "", nil, "IncompleteBody"},
		{"wrong MD5", "hello", "", []string{"Content-MD5", checksum("MD5", other)}, "BadDigest"},
		{"malformed MD5", "hello", "", []string{"Content-MD5", "abc"}, "InvalidDigest"},
		{"empty MD5", "hello", "", []string{"Content-MD5", ""}, "InvalidDigest"},
		{"wrong SHA-256", "hello", fmt.Sprintf("%x", sha256.Sum256(other)), nil, "XAmzContentSHA256Mismatch"},
		{"malformed SHA-256", "hello", "abc", nil, "InvalidArgument"},
		{"wrong checksum", "hello", "", []string{"x-amz-checksum-sha1", checksum("SHA1", other)}, "BadDigest"},
		{"malformed checksum", "hello", "", []string{"x-amz-checksum-sha1", "abc"}, "BadDigest"},
		{"two checksums", "hello", "", []string{"x-amz-checksum-crc32", crc, "x-amz-checksum-crc32c", crc}, "InvalidRequest"},
		{"unknown checksum", "hello", "", []string{"x-amz-checksum-adler", crc}, "InvalidRequest"},
		{"checksum announced only", "hello", "", []string{"x-amz-sdk-checksum-algorithm", "CRC32"}, "InvalidRequest"},
		{"wrong trailer", "5\r\nhullo\r\n0\r\nx-amz-checksum-crc32:" + crc + "\r\n\r\n", streaming, trailer, "BadDigest"},
		{"missing trailer", "5\r\nhello\r\n0\r\n\r\n", streaming, trailer, "MalformedTrailerError"},
		{"no closing chunk", "5\r\nhello\r\n", streaming, nil, "IncompleteBody"},
		{"chunks too long", "6\r\nhello!\r\n0\r\n\r\n", streaming, nil, "IncompleteBody"},
		{"chunks too short", "4\r\nhell\r\n0\r\n\r\n", streaming, nil, "IncompleteBody"},
		{"negative chunk", "-5\r\nhello\r\n0\r\n\r\n", streaming, nil, "IncompleteBody"},
		{"tiny chunks", "2\r\nhe\r\n3\r\nllo\r\n0\r\n\r\n", streaming, nil, "InvalidChunkSizeError"},
		{"endless line", strings.Repeat("0", 1<<20), streaming, nil, "IncompleteBody"},
		{"signed chunks from a stranger", "", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", nil, "InvalidRequest"},
	} {
		_, _, err := receive(strings.NewReader(c.body), 5, c.sha, c.headers...)
		known, _ := errors.AsType[s3err.S3Error](err)
		if (err == nil) != (c.want == "") || err != nil && (known == nil || known.BaseError().Code != c.want) {
			t.Errorf("%s: got %v, want %s", c.name, err, cmp.Or(c.want, "success"))
		}
	}
}

func TestCRCsOfPartsAddUp(t *testing.T) {
	data := random(100_000)
	for _, a := range []payload.Algorithm{payload.CRC32, payload.CRC32C, payload.CRC64NVME} {
		var pieces []payload.Piece
		for _, part := range [][]byte{data[:1], data[1:65_537], nil, data[65_537:]} {
			pieces = append(pieces, payload.Piece{Checksum: checksum(a, part), Size: int64(len(part))})
		}
		if got, err := a.Concatenate(pieces); err != nil || got != checksum(a, data) {
			t.Errorf("%s: got %s, %v; want %s", a, got, err, checksum(a, data))
		}
	}
}

// Whatever the framing, a body that passes has the checksum in its trailer, and
// the way it arrives makes no difference.
func FuzzChunks(f *testing.F) {
	f.Add("5\r\nhello\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n", uint16(5))
	f.Add("0\r\nx-amz-checksum-crc32:AAAAAA==\n\r\n\r\n", uint16(0))
	f.Fuzz(func(t *testing.T, wire string, size uint16) {
		got, _, err := receive(strings.NewReader(wire), int(size), streaming, "x-amz-trailer", "x-amz-checksum-crc32")
		again, _, errAgain := receive(iotest.OneByteReader(strings.NewReader(wire)), int(size), streaming, "x-amz-trailer", "x-amz-checksum-crc32")
		if (err == nil) != (errAgain == nil) || !bytes.Equal(got, again) {
			t.Fatalf("whole: %q, %v; byte by byte: %q, %v", got, err, again, errAgain)
		}
		if err == nil && !strings.Contains(wire, checksum(payload.CRC32, got)) {
			t.Fatalf("accepted %q", got)
		}
	})
}

// BenchmarkReceive compares hashing beside the receiver with hashing in line,
// for what awscli sends: a signed SHA-256, and an MD5 for the ETag.
func BenchmarkReceive(b *testing.B) {
	data, buffer := random(64<<20), make([]byte, 320<<10)
	signed := fmt.Sprintf("%x", sha256.Sum256(data))
	drain := func(r io.Reader) { _, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, r, buffer) }
	b.Run("in line", func(b *testing.B) {
		b.SetBytes(int64(len(data)))
		for b.Loop() {
			drain(io.TeeReader(bytes.NewReader(data), io.MultiWriter(md5.New(), sha256.New())))
		}
	})
	b.Run("beside", func(b *testing.B) {
		b.SetBytes(int64(len(data)))
		promise, _ := payload.Parse(&http.Request{}, signed, nil)
		for b.Loop() {
			body := promise.Open(bytes.NewReader(data))
			drain(body)
			if _, err := body.Verify(); err != nil {
				b.Fatal(err)
			}
		}
	})
}

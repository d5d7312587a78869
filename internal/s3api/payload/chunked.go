package payload

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"github.com/versity/versitygw/s3err"
)

const (
	// minChunk keeps a sender from making us check a signature per byte.
	minChunk        = 8 << 10
	maxTrailerLines = 8
)

// Signatures checks the signatures inside an aws-chunked body, in order.
type Signatures interface {
	Chunk(sum []byte, signature string) error
	Trailer(lines, signature string) error
}

// chunkReader strips aws-chunked framing. It returns io.EOF only after the
// closing chunk and the trailer, with every signature checked.
type chunkReader struct {
	in         *bufio.Reader // its size bounds a line
	signatures Signatures    // nil if the body is unsigned
	sum        hash.Hash

	chunks    int
	size      int64 // of the current chunk
	left      int64 // of the current chunk
	signature string

	trailerName  string // announced by x-amz-trailer
	trailerValue string
}

func newChunkReader(r io.Reader, signatures Signatures, trailerName string) *chunkReader {
	return &chunkReader{in: bufio.NewReader(r), signatures: signatures, sum: sha256.New(), trailerName: trailerName}
}

func (c *chunkReader) Read(p []byte) (int, error) {
	if c.left == 0 {
		if err := c.nextChunk(); err != nil {
			return 0, err
		}
	}
	n, err := c.in.Read(p[:min(int64(len(p)), c.left)])
	c.left -= int64(n)
	if c.signatures != nil {
		c.sum.Write(p[:n])
	}
	return n, cutShort(err)
}

func (c *chunkReader) nextChunk() error {
	if c.chunks > 0 {
		if line, err := c.line(); err != nil || line != "" {
			return orIncomplete(err)
		}
		if err := c.checkChunk(); err != nil {
			return err
		}
	}
	line, err := c.line()
	if err != nil {
		return err
	}
	digits, extension, _ := strings.Cut(line, ";")
	size, err := strconv.ParseUint(digits, 16, 63)
	if err != nil {
		return s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	if size > 0 && c.chunks > 0 && c.size < minChunk {
		return s3err.GetInvalidChunkSizeErr(c.chunks, c.size)
	}
	c.chunks++
	c.size = int64(size)
	c.left = int64(size)
	c.signature = strings.TrimPrefix(extension, "chunk-signature=")
	if size > 0 {
		return nil
	}
	if err := c.checkChunk(); err != nil {
		return err
	}
	if err := c.readTrailer(); err != nil {
		return err
	}
	return io.EOF
}

func (c *chunkReader) checkChunk() error {
	if c.signatures == nil {
		return nil
	}
	defer c.sum.Reset()
	return c.signatures.Chunk(c.sum.Sum(nil), c.signature)
}

// readTrailer reads to the end of the body. Clients disagree on where the
// empty lines go, so it skips them.
func (c *chunkReader) readTrailer() error {
	var signature string
	for lines := 0; ; lines++ {
		if _, err := c.in.Peek(1); err == io.EOF {
			break
		} else if err != nil {
			return cutShort(err)
		}
		line, err := c.line()
		if err != nil {
			return err
		}
		name, value, _ := strings.Cut(line, ":")
		switch {
		case lines == maxTrailerLines:
			return s3err.GetAPIError(s3err.ErrMalformedTrailer)
		case line == "":
		case name == "x-amz-trailer-signature":
			signature = strings.TrimSpace(value)
		case c.trailerName != "" && strings.EqualFold(name, c.trailerName):
			c.trailerValue = strings.TrimSpace(value)
		default:
			return s3err.GetAPIError(s3err.ErrMalformedTrailer)
		}
	}
	switch {
	case c.trailerName == "":
		return nil
	case c.trailerValue == "":
		return s3err.GetAPIError(s3err.ErrMalformedTrailer)
	case c.signatures == nil:
		return nil
	}
	return c.signatures.Trailer(c.trailerName+":"+c.trailerValue+"\n", signature)
}

func (c *chunkReader) line() (string, error) {
	line, err := c.in.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		return "", s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return strings.TrimRight(string(line), "\r\n"), cutShort(err)
}

// cutShort turns an end of input that came too soon into S3's error for it.
func cutShort(err error) error {
	if err == io.EOF || errors.Is(err, io.ErrUnexpectedEOF) {
		return s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return err
}

func orIncomplete(err error) error {
	if err == nil {
		return s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return err
}

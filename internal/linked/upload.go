package linked

// This file sends changes.
//
// The problem: a body is known to be right only once all of it has arrived, and a gateway has no
// room to hold gigabytes until then. So a body is passed on as it comes, except for its last step,
// which is held back until the caller has vouched for the whole. If the caller does not, the
// connection is broken, and S3 discards a body that is shorter than its Content-Length. Not every
// server does, so each body also carries a hash or a checksum that a part of it would not match.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// step is how much of a body is held at a time, and so what a slow client costs.
// It is a round number that was not measured.
const step = 64 << 10

var errAnswered = errors.New("the bucket has answered")

// Body is the body of a change, which may be empty.
type Body struct {
	Reader io.Reader
	Size   int64
	// SHA256 is its hash in hex, if that is known in advance. The bucket then checks it too.
	SHA256 string
	// Trailer, if set, is the name of a checksum header whose value follows the body, and
	// TrailerLength is the length of that value.
	Trailer       string
	TrailerLength int
	// Vouch is called when all Size bytes have been read, and returns the trailer's value.
	// Unless it succeeds, the change does not happen.
	Vouch func() (trailer string, err error)
}

// Change sends a request once, and answers as Ask does. It also returns any error of the body's,
// which it does not touch after it has returned. After object.ErrUnavailable or object.ErrBusy the
// change may or may not have happened. A key under an immutable prefix is never changed.
func (b *Bucket) Change(ctx context.Context, r Request, body Body) (*http.Response, error) {
	if b.frozen(r.Key) {
		return nil, Refusal{http.StatusForbidden, "AccessDenied", "The key is under an immutable prefix, which cannot be changed through Mayfly."}
	}
	if err := b.admit(ctx, r); err != nil {
		return nil, err
	}
	if body.Size == 0 {
		return b.changeWithoutBody(ctx, r, body)
	}
	bodyHash := cmp.Or(body.SHA256, unsignedBody)
	length := body.Size
	if body.Trailer != "" {
		bodyHash = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
		length = body.announceChunks(r.Header)
	}

	x := b.newChange(ctx)
	from, to := io.Pipe()
	var answer *http.Response
	var sendErr error
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		answer, sendErr = x.send(r, bodyHash, io.NopCloser(from), length)
		from.CloseWithError(errAnswered)
	}()
	// The transport waits for a read of the body to end before it reports a failure.
	defer context.AfterFunc(x.ctx, func() { from.CloseWithError(errAnswered) })()
	err := x.pour(to, body)
	if err != nil && err != errAnswered {
		x.close()
	}
	to.CloseWithError(err)
	<-answered
	switch {
	case err == nil, err == errAnswered && sendErr != nil:
		return answer, sendErr
	case sendErr == nil:
		answer.Body.Close()
		return nil, b.unavailable(errors.New("it accepted a body that it had not been sent"))
	}
	return nil, err
}

func (b *Bucket) changeWithoutBody(ctx context.Context, r Request, body Body) (*http.Response, error) {
	checksum, err := body.Vouch()
	if err != nil {
		return nil, err
	}
	if body.Trailer != "" {
		r.Header.Set(body.Trailer, checksum)
	}
	return b.newChange(ctx).send(r, cmp.Or(body.SHA256, unsignedBody), http.NoBody, 0)
}

// pour writes the body a step at a time. It returns errAnswered if the bucket takes no more.
func (x *exchange) pour(to io.Writer, body Body) error {
	buffer := make([]byte, min(step, body.Size))
	for left := body.Size; left > 0; {
		x.noteProgress()
		data := buffer[:min(step, left)]
		if _, err := io.ReadFull(body.Reader, data); err != nil {
			return err
		}
		left -= int64(len(data))
		x.Pace(x.ctx, len(data))
		var checksum string
		if left == 0 {
			var err error
			checksum, err = body.Vouch()
			if err != nil {
				return err
			}
		}
		x.watchdog.Reset(x.stall)
		before, after := body.framing(len(data), left == 0, checksum)
		cut := len(data)
		if left == 0 {
			cut-- // a large write may wait for the cores after the last look at the client, and a single byte does not
		}
		for _, bytes := range [][]byte{[]byte(before), data[:cut], data[cut:], []byte(after)} {
			if len(bytes) == 0 {
				continue
			}
			if _, err := to.Write(bytes); err != nil {
				return errAnswered
			}
		}
	}
	return nil
}

// framing is what goes around one step of a body. Only a body with a trailer has any: it is
// sent in S3's aws-chunked encoding, with a chunk for each step.
func (body Body) framing(size int, last bool, checksum string) (before, after string) {
	if body.Trailer == "" {
		return "", ""
	}
	after = "\r\n"
	if last {
		after += "0\r\n" + body.Trailer + ":" + checksum + "\r\n\r\n"
	}
	return fmt.Sprintf("%x\r\n", size), after
}

// announceChunks adds the headers of aws-chunked, and returns the body's length in that encoding.
func (body Body) announceChunks(h http.Header) (length int64) {
	h.Set("Content-Encoding", strings.TrimSuffix("aws-chunked,"+h.Get("Content-Encoding"), ","))
	h.Set("X-Amz-Decoded-Content-Length", strconv.FormatInt(body.Size, 10))
	h.Set("X-Amz-Trailer", body.Trailer)
	fullSteps := (body.Size - 1) / step
	before, after := body.framing(step, false, "")
	beforeLast, afterLast := body.framing(int(body.Size-fullSteps*step), true, "")
	return body.Size + fullSteps*int64(len(before)+len(after)) + int64(len(beforeLast)+len(afterLast)+body.TrailerLength)
}

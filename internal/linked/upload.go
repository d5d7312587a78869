package linked

// This file sends changes.
//
// The problem: a body is known to be right only once all of it has arrived, and a gateway has no
// room to hold gigabytes until then. So a body is passed on as it comes, except for its last bytes,
// which are held back until the caller has vouched for the whole. If the caller does not, the
// connection is broken, and S3 discards a body that is shorter than its Content-Length. Each body
// also carries a hash or a checksum, so that the bucket can tell one that was damaged on its way.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"mayfly/internal/object"
)

// step is how much of a body is held at a time, and so what a slow client costs.
const step = 64 << 10

// maxAnswer is far more than the answer to any change.
const maxAnswer = 64 << 10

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
	// Digest is called after Vouch, and returns a hash of the bytes.
	Digest func() string
	// Chosen returns the parts that the body of a Complete names.
	Chosen func() ([]object.ChosenPart, error)
}

// DocumentBody is XML that has been verified, or nothing.
func DocumentBody(text []byte) Body {
	hash := sha256.Sum256(text)
	return Body{
		Reader: bytes.NewReader(text), Size: int64(len(text)), SHA256: hex.EncodeToString(hash[:]),
		Vouch: func() (string, error) { return "", nil }, Digest: func() string { return string(hash[:]) },
	}
}

// change sends a request once, and takes the whole of its answer.
func (x *exchange) change(r Request, body Body) (*http.Response, error) {
	defer x.close()
	send := x.sendInSteps
	if body.Size <= step {
		send = x.sendAtOnce
	}
	answer, err := send(r, body)
	if err != nil {
		return nil, err
	}
	document, err := io.ReadAll(io.LimitReader(answer.Body, maxAnswer))
	answer.Body.Close()
	if err != nil {
		return nil, err
	}
	x.concluded = true
	answer.Body = io.NopCloser(bytes.NewReader(document))
	return answer, nil
}

// inDoubt reports whether a change that has returned may yet take effect.
func (x *exchange) inDoubt() bool { return x.delivered.Load() && !x.concluded }

// cutOff reports whether the bucket hung up before it had the whole change, as it may when it refuses early.
func (x *exchange) cutOff() bool { return x.broken && !x.delivered.Load() }

// sendAtOnce begins the request only when it has been vouched for, so that the signature is as new as can be.
func (x *exchange) sendAtOnce(r Request, body Body) (*http.Response, error) {
	data := make([]byte, body.Size)
	if body.Size > 0 {
		if _, err := io.ReadFull(body.Reader, data); err != nil {
			return nil, err
		}
	}
	checksum, err := body.Vouch()
	if err != nil {
		return nil, err
	}
	if body.Trailer != "" {
		r.Header.Set(body.Trailer, checksum)
		body.Trailer = ""
	}
	if body.Size > 0 {
		body.Reader = bytes.NewReader(data)
		return x.sendInSteps(r, body)
	}
	x.final.Store(true)
	x.watchdog.Reset(changeStall)
	return x.send(r, cmp.Or(body.SHA256, unsignedBody), http.NoBody, 0)
}

// sendInSteps sends a request whose body passes through a pipe, so that a body which fails is never sent whole.
func (x *exchange) sendInSteps(r Request, body Body) (*http.Response, error) {
	bodyHash := cmp.Or(body.SHA256, unsignedBody)
	length := body.Size
	if body.Trailer != "" {
		bodyHash = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
		length = body.announceChunks(r.Header)
		r.Header.Set("Content-Encoding", strings.TrimSuffix("aws-chunked,"+r.Header.Get("Content-Encoding"), ","))
	}

	from, to := io.Pipe()
	var answer *http.Response
	var sendErr error
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		// The transport reads once more after the last byte, and would hang up on a quick answer if that read failed.
		answer, sendErr = x.send(r, bodyHash, io.NopCloser(io.LimitReader(from, length)), length)
		from.CloseWithError(errAnswered)
	}()
	// The transport waits for a read of the body to end before it reports a failure.
	defer context.AfterFunc(x.ctx, func() { from.CloseWithError(errAnswered) })()
	err := x.writeBody(to, body)
	if err != nil && err != errAnswered {
		x.close()
	}
	to.CloseWithError(err)
	<-answered
	x.broken = x.broken && err == errAnswered
	switch {
	case err == nil, err == errAnswered && sendErr != nil:
		return answer, sendErr
	case sendErr == nil:
		answer.Body.Close()
		return nil, x.unavailable(errors.New("it accepted a body that it had not been sent"))
	}
	return nil, err
}

// pacedRun is how many bytes of a body share a turn at the gateway's link. On a full link each turn can take half a second,
// so with one for each step, a body of 300 kB took over four.
const pacedRun = 512 << 10

// writeBody writes the body as it comes, so that the bucket sees even a slow client's progress.
// It returns errAnswered if the bucket takes no more.
func (x *exchange) writeBody(to io.Writer, body Body) error {
	buffer := make([]byte, min(step, body.Size))
	unpaced := 0
	for sent := int64(0); sent < body.Size; {
		x.noteProgress()
		restOfStep := int(min(step-sent%step, body.Size-sent))
		n, err := io.ReadAtLeast(body.Reader, buffer[:restOfStep], 1)
		if err != nil {
			return err
		}
		last := sent+int64(n) == body.Size
		if unpaced += n; last || unpaced >= pacedRun {
			x.Pace(x.ctx, unpaced)
			unpaced = 0
		}
		cut := n
		var checksum string
		if last {
			cut-- // a large write may wait for the cores after the last look at the client, and a single byte does not
			checksum, err = body.Vouch()
			if err != nil {
				return err
			}
		}
		before, after := body.framing(restOfStep, last, checksum)
		if sent%step != 0 {
			before = ""
		}
		if n < restOfStep {
			after = ""
		}
		x.watchdog.Reset(changeStall)
		if err := writeEach(to, []byte(before), buffer[:cut]); err != nil {
			return err
		}
		x.final.Store(last)
		if err := writeEach(to, buffer[cut:n], []byte(after)); err != nil {
			return err
		}
		sent += int64(n)
	}
	return nil
}

func writeEach(to io.Writer, pieces ...[]byte) error {
	for _, piece := range pieces {
		if len(piece) == 0 {
			continue
		}
		if _, err := to.Write(piece); err != nil {
			return errAnswered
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
	h.Set("X-Amz-Decoded-Content-Length", strconv.FormatInt(body.Size, 10))
	h.Set("X-Amz-Trailer", body.Trailer)
	fullSteps := (body.Size - 1) / step
	before, after := body.framing(step, false, "")
	beforeLast, afterLast := body.framing(int(body.Size-fullSteps*step), true, "")
	return body.Size + fullSteps*int64(len(before)+len(after)) + int64(len(beforeLast)+len(afterLast)+body.TrailerLength)
}

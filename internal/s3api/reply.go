package s3api

import (
	"errors"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/connlimit"
	"mayfly/internal/object"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/syntax"
)

// begin sends the status line. From here on an error cannot be reported.
func (c *call) begin(status int) {
	c.served.Status = status
	c.served.FirstByte = time.Since(c.start)
	if c.r.ContentLength == 0 && strings.EqualFold(c.header("Expect"), "100-continue") {
		// net/http skips this for an empty body, and botocore then misreads the
		// next answer on the connection.
		c.sendInterim(http.StatusContinue, nil)
	}
	if c.body.Err() == nil {
		// net/http is about to read whatever is left of the body.
		_ = c.body.Control.SetReadDeadline(time.Now().Add(c.config.StallLimit))
	}
	if status != http.StatusForbidden { // signatures are judged by this gateway's own clock
		c.setDate()
	}
	network.ShowFailure(c.w, c.r, status)
	blankControlCharacters(c.w.Header())
	c.w.WriteHeader(status)
}

// setDate corrects the Date of a gateway whose clock is wrong. A client may quote it in If-Modified-Since,
// where a time in the future would hide the next version. Or it may sign by it, and then look late to others.
func (c *call) setDate() {
	now := time.Now()
	if date := c.config.Clock.At(now); !date.Equal(now) {
		c.set("Date", syntax.HTTPTime(date))
	}
}

// blankControlCharacters replaces with a space each byte that HTTP forbids in a header's value.
// A query can put one there, directly or as an object's metadata. net/http does this only for
// line breaks, and a strict client, such as an agent, cannot read an answer that has the others.
func blankControlCharacters(header http.Header) {
	forbidden := func(r rune) bool { return r < ' ' && r != '\t' || r == 0x7f }
	for _, values := range header {
		for i, value := range values {
			if !strings.ContainsFunc(value, forbidden) {
				continue
			}
			text := []byte(value)
			for j, b := range text {
				if forbidden(rune(b)) {
					text[j] = ' '
				}
			}
			values[i] = string(text)
		}
	}
}

func (c *call) sendInterim(status int, header http.Header) {
	final := c.w.Header().Clone()
	clear(c.w.Header())
	maps.Copy(c.w.Header(), header)
	c.w.WriteHeader(status)
	clear(c.w.Header())
	maps.Copy(c.w.Header(), final)
}

// reply answers with a status alone.
func (c *call) reply(status int) error {
	c.begin(status)
	return nil
}

// replyXML answers 200 with document as the element called root.
func (c *call) replyXML(root string, document any) error {
	text, err := syntax.EncodeXML(root, document)
	if err != nil {
		return err
	}
	return c.send(http.StatusOK, text)
}

// send answers with a document. It fails only before the answer has begun.
func (c *call) send(status int, document []byte) error {
	if c.keptAlive {
		c.releaseDocuments()
		c.conclude(status, document)
		return nil
	}
	size := len(document)
	body, release, err := c.stage(document)
	if err != nil {
		return err
	}
	defer release()
	c.auditBatch(status, size)
	c.releaseDocuments()
	c.set("Content-Type", "application/xml")
	c.set("Content-Length", strconv.Itoa(size))
	c.begin(status)
	if c.r.Method != http.MethodHead {
		// A client that has left needs no answer, and one that gets too few bytes can tell.
		c.served.BytesOut, _ = body.WriteTo(c.w)
	}
	return nil
}

// smallRemainder is how much of an unwanted body net/http discards by itself.
const smallRemainder = 256 << 10

// fail answers with S3's form of err.
func (c *call) fail(err error) {
	answer := c.explainPrecondition(c.translate(err), err)
	if c.speaksSTS {
		answer = asSTSError(answer)
	}
	c.served.Code = answer.BaseError().Code
	if status := answer.StatusCode(); status == http.StatusInternalServerError {
		c.config.Logger.Error("S3 request failed", "request", c.served.RequestID, "operation", c.served.Operation, "error", err)
	} else if status == http.StatusServiceUnavailable {
		level := slog.LevelWarn
		if c.user.Name == "" || errors.Is(err, errShed) {
			level = slog.LevelDebug // or strangers and floods could crowd out the other lines
		}
		c.config.Logger.Log(c.ctx, level, "S3 request refused", "request", c.served.RequestID, "operation", c.served.Operation, "error", err)
	}
	if errors.Is(err, object.ErrNoSuchKey) {
		c.set("x-amz-delete-marker", "false")
	}
	if errors.As(err, new(s3err.MalformedAuthError)) {
		c.set("x-amz-bucket-region", c.config.Region) // lets an SDK correct its region
	}
	// Closing a socket with unread input resets it, and a client that sends its
	// whole body before it reads would never see the answer. So answer first,
	// for those that do listen, and then read on.
	// net/http would wait for a small body before it answers. A stranger's may never come.
	stranger := c.user.Name == ""
	if stranger {
		connlimit.Dismiss(c.r) // before the answer, which it may never read
	}
	unread := c.body.Err() == nil && (stranger || c.r.ContentLength < 0 || c.r.ContentLength-c.body.Total() > smallRemainder || c.header("Expect") != "")
	if unread && errors.Is(err, object.ErrBusy) && c.header("Expect") == "" {
		// This sender does not ask first, so each of its tries costs a body. Keep them few.
		time.Sleep(time.Until(c.start.Add(c.config.StallLimit / 15)))
	}
	if unread {
		_ = c.body.Control.EnableFullDuplex() // HTTP/1 always can
	}
	if unread || c.body.Err() != nil && c.body.Err() != io.EOF {
		c.set("Connection", "close")
	}
	if err := c.send(answer.StatusCode(), errorDocument(answer, c.served.RequestID)); err != nil {
		c.begin(answer.StatusCode()) // there is room for the status alone
	}
	if unread && c.body.Control.Flush() == nil {
		c.body.Discard(c.drainDeadline())
	}
}

// maxErrorDocument bounds what a stranger can make a gateway hold for a client that does not read.
// See journal/understood-requests.md.
const maxErrorDocument = 16 << 10

// errorDocument is an error's XML. Many errors quote the request, and escaping can make
// that several times larger, so a document that is too large keeps only its code.
func errorDocument(answer s3err.S3Error, requestID string) []byte {
	if document := answer.XMLBody(requestID, ""); len(document) <= maxErrorDocument {
		return document
	}
	return apierr.New(answer.StatusCode(), answer.BaseError().Code, "The details are too long to repeat.").XMLBody(requestID, "")
}

// drainDeadline is until when a refused body is read. A stranger gets less of it.
func (c *call) drainDeadline() time.Time {
	if c.user.Name == "" {
		return time.Now().Add(c.config.StallLimit / 3)
	}
	return time.Now().Add(10 * c.config.StallLimit)
}

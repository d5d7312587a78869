package s3api

import (
	"maps"
	"net/http"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/cluster/network"
	"mayfly/internal/s3api/syntax"
)

// begin sends the status line. From here on an error cannot be reported.
func (c *exchange) begin(status int) {
	c.givePlaceUp()
	c.served.Status = status
	c.served.FirstByte = time.Since(c.start)
	if c.r.ContentLength == 0 && strings.EqualFold(c.header("Expect"), "100-continue") {
		// net/http skips this for an empty body, and botocore then misreads the
		// next answer on the connection.
		c.sendInterim(http.StatusContinue, nil)
	}
	if c.body.Err() == nil {
		// net/http is about to read whatever is left of the body.
		_ = c.body.Control.SetReadDeadline(time.Now().Add(c.stallLimit))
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
func (c *exchange) setDate() {
	now := time.Now()
	if date := c.clock.At(now); !date.Equal(now) && c.w.Header().Get("Date") == "" { // see stampOf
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

func (c *exchange) sendInterim(status int, header http.Header) {
	final := c.w.Header().Clone()
	clear(c.w.Header())
	maps.Copy(c.w.Header(), header)
	c.w.WriteHeader(status)
	clear(c.w.Header())
	maps.Copy(c.w.Header(), final)
}

// reply answers with a status alone.
func (c *exchange) reply(status int) error {
	c.begin(status)
	return nil
}

// replyXML answers 200 with document as the element called root.
func (c *exchange) replyXML(root string, document any) error {
	text, err := syntax.EncodeXML(root, document)
	if err != nil {
		return err
	}
	return c.send(http.StatusOK, text)
}

// send answers with a document. It fails only before the answer has begun.
func (c *exchange) send(status int, document []byte) error {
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

package s3api

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/base/buffer"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/connlimit"
	"mayfly/internal/cluster/network/nonblock"
	"mayfly/internal/datapath/reading"
	"mayfly/internal/object"
	"mayfly/internal/s3api/clientconn"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/s3api/syntax"
	"mayfly/internal/store"
)

// sendObject answers a GET: one catalog read, then bytes from the stream to
// the socket. An agent may get only the headers and a ticket instead (offer.go).
// A hang-up cancels c.ctx, which stops the stream even while it is waiting for data.
func (c *call) sendObject(from source) error {
	c.downloads.Add(1)
	defer c.downloads.Add(-1)
	reading, err := from.resolve(c.key)
	if err != nil {
		return err
	}
	defer reading.Close()
	v := reading.Version
	c.bucket = reading.Bucket
	part, done, err := c.selectBytes(v)
	if done || err != nil {
		return err
	}
	if err := c.shedRead(part); err != nil {
		return err
	}
	if err := from.checkKMS(v, part); err != nil {
		return err
	}
	deferred, err := c.offerTicket(from, reading, part)
	if err != nil {
		return err
	}
	if deferred {
		c.unobserved = true // the agent's requests for the bytes are measured instead
		c.set("Content-Length", "0")
		c.beginObject(v, part)
		return nil
	}
	stream, err := c.openForClient(reading, part.offset, part.length, c.directIntent(v, part))
	if err != nil {
		return err
	}
	defer stream.Close()
	c.set("Content-Length", strconv.FormatInt(part.length, 10))
	c.beginObject(v, part)
	c.sendBody(c.withLastResort(stream, reading, part), part.length, func() error { return from.checkKMS(v, part) })
	return nil
}

// skims reports whether the client will probably hang up early. htslib does so after
// a header or a region, with or without a range.
func (c *exchange) skims(part span) bool {
	return part.openEnded || strings.Contains(c.header("User-Agent"), "htslib")
}

func (c *exchange) intent(v object.Version, part span) store.Intent {
	return store.IntentOf(v.Size, part.length, c.skims(part))
}

// directIntent is for bytes that all leave through this gateway.
func (c *exchange) directIntent(v object.Version, part span) store.Intent {
	return reading.DirectIntent(v.Size, part.length, c.skims(part))
}

// openForClient opens a stream that sendBody will write to the request's connection.
func (c *exchange) openForClient(reading *store.Reading, offset, length int64, intent store.Intent) (store.Stream, error) {
	socket := c.conn.Socket()
	intent.AwaitsCores = func() bool { return nonblock.AwaitsCores(socket) }
	return reading.Open(c.ctx, offset, length, intent)
}

func (c *call) sendBody(stream store.Stream, length int64, checkKey func() error) {
	defer c.watchKey(checkKey)()
	body := &watchedBody{Stream: stream}
	var err error
	if length > smallBody {
		defer network.ResendSoon(c.conn.Socket())()
		c.served.BytesOut, err = clientconn.SendBody(c.w, c.conn, body)
	} else {
		c.served.BytesOut, err = body.WriteTo(c.w)
	}
	if err == nil {
		return
	}
	c.served.Broken = !body.clientFailed && c.ctx.Err() == nil || connlimit.CutOff(c.r)
	if c.served.Broken {
		c.config.Logger.Warn("a read failed in mid-body", "request", c.served.RequestID, "sent", c.served.BytesOut, "error", err)
	}
	panic(http.ErrAbortHandler) // net/http's way to break the connection
}

// smallBody is the longest body that is sent in one write with its headers.
const smallBody = 16 << 10

// watchedBody tells the client's failures from the stream's.
type watchedBody struct {
	store.Stream
	client       io.Writer
	clientFailed bool
}

func (b *watchedBody) WriteTo(client io.Writer) (int64, error) {
	b.client = client
	return b.Stream.WriteTo(b)
}

func (b *watchedBody) Write(p []byte) (int, error) { return buffer.WriteOne(b, p) }

func (b *watchedBody) WriteBuffers(buffers *net.Buffers) (int64, error) {
	n, err := buffer.Write(b.client, *buffers)
	b.clientFailed = b.clientFailed || err != nil
	return n, err
}

// versionOf closes a reading of the request's own object, whose bytes are not wanted.
func (c *call) versionOf(reading *store.Reading, err error) (object.Version, error) {
	if err != nil {
		return object.Version{}, err
	}
	c.bucket = reading.Bucket
	return reading.Version, reading.Close()
}

// describeObject answers a HEAD.
func (c *call) describeObject(from source) error {
	v, err := c.versionOf(from.resolve(c.key))
	if err != nil {
		return err
	}
	part, done, err := c.selectBytes(v)
	if !done && err == nil {
		c.set("Content-Length", strconv.FormatInt(part.length, 10))
		c.beginObject(v, part)
	}
	return err
}

// selectBytes judges a read's conditions and finds the bytes that it asks for.
// done means that it has answered 304.
func (c *call) selectBytes(v object.Version) (part span, done bool, err error) {
	asked := c.header("Range")
	if asked != "" && c.query.Has("partNumber") {
		return part, false, s3err.GetAPIError(s3err.ErrRangeAndPartNumber)
	}
	for _, name := range contentHeaders() {
		if c.caller.IsStranger() && c.query.Has(overrideOf(name)) {
			return part, false, s3err.GetAPIError(s3err.ErrAnonymousResponseHeaders)
		}
	}
	if done, err := c.judgeRead(v); done || err != nil {
		return part, done, err
	}
	if c.query.Has("partNumber") {
		number, err := c.partNumber()
		if err == nil {
			part, err = spanOfPart(v, number)
		}
		return part, false, err
	}
	if since := c.header("If-Range"); since != "" && !identifies(since, v) {
		asked = ""
	}
	part, err = parseRange(asked, v.Size)
	if errors.As(err, new(invalidRange)) {
		c.set("Content-Range", fmt.Sprintf("bytes */%d", v.Size))
	}
	if part.length == v.Size {
		part.checksum = v.Checksum
	}
	return part, false, err
}

// identifies reports whether the ETag or date of an If-Range can only be that of v.
func identifies(validator string, v object.Version) bool {
	return validator == quoted(v.ETag) || validator == syntax.HTTPTime(v.Modified) && !v.SharesDate()
}

func (c *call) judgeRead(v object.Version) (done bool, err error) {
	asked := readCondition(c.r.Header, "")
	now := c.clock.Now()
	err = object.Condition{Match: asked.Match, UnmodifiedSince: asked.UnmodifiedSince}.Judge(&v, now)
	switch {
	case errors.Is(err, object.ErrDateUncertain):
		return false, err
	case err != nil && asked.Match != nil:
		return false, s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
	case err != nil:
		return false, s3err.GetPreconditionFailedErr(s3err.ConditionIfUnmodifiedSince)
	}
	changed := object.Condition{NoneMatch: asked.NoneMatch, ModifiedSince: asked.ModifiedSince}.Judge(&v, now)
	if !errors.Is(changed, object.ErrPreconditionFailed) { // if the date is uncertain, the client gets the object
		return false, nil
	}
	c.set("ETag", quoted(v.ETag))
	c.set("Last-Modified", syntax.HTTPTime(v.Modified))
	c.set("Cache-Control", v.Headers["Cache-Control"])
	c.set("Expires", v.Headers["Expires"])
	return true, c.reply(http.StatusNotModified)
}

func overrideOf(header string) string { return "response-" + strings.ToLower(header) }

// beginObject sends the status and headers of a GET or a HEAD, whose Content-Length has been set.
func (c *call) beginObject(v object.Version, part span) {
	c.set("Content-Type", defaultContentType)
	for _, name := range contentHeaders() {
		c.set(name, cmp.Or(c.query.Get(overrideOf(name)), v.Headers[name]))
	}
	c.set(classHeader, v.StorageClass)
	c.set("x-amz-website-redirect-location", v.Headers[redirectHeader])
	for name, value := range v.Metadata {
		c.w.Header()[metadataPrefix+name] = []string{value}
	}
	c.set("ETag", quoted(v.ETag))
	c.set("Last-Modified", syntax.HTTPTime(v.Modified))
	c.set("Accept-Ranges", "bytes")
	c.tellID(v.ID)
	c.setExpiration(c.bucket.Lifecycle, v)
	if len(v.Tags) > 0 {
		c.set("x-amz-tagging-count", strconv.Itoa(len(v.Tags)))
	}
	if c.query.Has("versionId") {
		c.set("x-amz-version-id", nullVersion)
	}
	if len(v.Parts) > 0 && c.query.Has("partNumber") {
		c.set("x-amz-mp-parts-count", strconv.Itoa(len(v.Parts)))
	}
	if strings.EqualFold(c.header("X-Amz-Checksum-Mode"), "ENABLED") {
		c.setChecksum(part.checksum)
	}
	if !part.partial {
		c.begin(http.StatusOK)
		return
	}
	c.set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", part.offset, part.offset+part.length-1, v.Size))
	c.begin(http.StatusPartialContent)
}

func (c *exchange) setChecksum(sum object.Checksum) {
	if sum.Value != "" {
		c.set(payload.Algorithm(sum.Algorithm).Header(), sum.Value)
		c.set("x-amz-checksum-type", sum.Type)
	}
}

// keyCheckEvery is how often a download checks again that its KMS key still works. The check seldom asks the bucket,
// because the last answer is remembered.
const keyCheckEvery = 5 * time.Second

// watchKey breaks the connection once check finds that a KMS key is refused. It runs beside the body, so it neither waits
// for the client to take more bytes nor delays them.
func (c *call) watchKey(check func() error) (stop func()) {
	var over atomic.Bool
	stopChecks := sleep.Every(c.ctx, keyCheckEvery, func() bool {
		refused := errors.Is(check(), object.ErrKeyRefused)
		if refused && !over.Swap(true) {
			c.config.Logger.Warn("a download was ended because its KMS key is refused", "request", c.served.RequestID)
			_ = c.conn.Socket().Close() // the body's next write reports it
		}
		return !refused
	})
	return func() {
		stopChecks()
		over.Store(true)
	}
}

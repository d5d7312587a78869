package s3api

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/base/fair"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/acl"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/auth"
	"mayfly/internal/s3api/clientconn"
	"mayfly/internal/s3api/payload"
	"mayfly/internal/s3api/users"
	"mayfly/internal/store"
)

const (
	maxKeyBytes      = 1024
	maxHeaderSection = 8 << 10
	copyTries        = 10
	// sharingTries of them share the source's bytes. Later ones write those anew, for which the source need not stay.
	sharingTries = 2
	// maxParameters bounds what a stranger's query takes once it is parsed. See journal/runs/fifth-review.md.
	maxParameters = 256
)

// call is one request on its way through the server.
type call struct {
	*Server
	ctx    context.Context
	w      http.ResponseWriter
	r      *http.Request
	conn   clientconn.Conn
	body   clientconn.Body
	start  time.Time
	served Served
	draft  *Served // see draftLine

	query      url.Values
	hostBucket string
	bucketName string
	key        string

	identity auth.Identity
	caller
	keys       *users.Keyring // as it was when the request began
	bucket     object.Bucket  // set once access is settled
	links      linked.Buckets // as they were when the request came
	link       *linked.Bucket // nil unless the bucket is a linked one
	passed     linked.Request // the change that is being passed on to link, if one is
	change     *store.Write   // nil unless the request may change something
	held       int64          // of the budget for XML bodies
	endListing func()         // set while it has a turn at making a listing
	received   *spool.Buffer  // the body, if it is needed whole
	places     int64          // that it holds of Server.passing

	// guestNeeds is set if only the bucket's ACL admitted the caller, and is what that must go on granting.
	guestNeeds acl.Permission
	// lostSources counts the tries of a copy whose source was replaced before they could commit.
	lostSources int
	// linkedLooks is how often a copy has looked up a linked source under another key.
	linkedLooks int
	// counted is the user under whom Config.Memory counts the request, if it does.
	counted *fair.User
	// rulesLeftOut says that bucket lacks its lifecycle rules, which are too many to hold while a client is slow.
	rulesLeftOut bool

	// interim is held to send anything ahead of the outcome, which two goroutines may do.
	interim    sync.Mutex
	keptAlive  bool // the answer has begun, ahead of its outcome
	polled     bool // it is an agent's poll of the status, which comes twice a second and touches no data
	speaksSTS  bool // its errors take STS's form
	unobserved bool // it is an agent's upkeep, which would drown the clients' requests in the metrics
}

func (s *Server) newCall(w http.ResponseWriter, r *http.Request) *call {
	c := &call{Server: s, ctx: r.Context(), w: w, r: r, start: time.Now(), keys: s.users.Keyring()}
	c.conn = clientconn.Of(r)
	c.body = clientconn.NewBody(w, r, s.config.StallLimit)
	c.served = Served{RequestID: rand.Text()[:16], Start: c.start, Remote: r.RemoteAddr, Zone: agentZone(r), Operation: "Unknown"}
	c.ctx = trace.NewContext(c.ctx, &c.served.Waits)
	c.set("x-amz-request-id", c.served.RequestID)
	c.set("Server", "Mayfly")
	return c
}

// run takes a request from its first line to its answer, or to an error.
func (c *call) run() error {
	if err := c.parseTarget(); err != nil {
		return err
	}
	if c.r.Method == http.MethodOptions {
		return refusePreflight(c.r)
	}
	if c.isSTSCall() {
		return c.serveSTS()
	}
	route, routeErr := c.findRoute()
	err := c.authenticate("") // this comes first, since it turns a presigned URL's parameters into headers
	if routeErr == nil {
		c.served.Operation = route.operation(c.r.Header)
	}
	if c.isAgentCall() {
		c.served.Operation = agentOperation(c.r.URL.Path)
	}
	if c.isCopy() {
		c.recordCopySource()
	}
	if err != nil {
		c.proveToEndedKey()
		return err
	}
	c.draftLine()
	if err := c.enter(); err != nil {
		return err
	}
	if c.isAgentCall() {
		return c.serveAgent()
	}
	if routeErr == nil {
		routeErr = c.refuseUnknown(route)
	}
	if routeErr != nil {
		c.trackLagOfRefused()
		return routeErr
	}
	if !c.mayAttempt(route) {
		return apierr.AccessDenied()
	}
	if route.changes() {
		if err := c.beginChange(route); err != nil {
			return err
		}
	}
	return c.serveRoute(route)
}

// beginChange sets c.change, unless writes are being refused or shed.
func (c *call) beginChange(route route) error {
	if err := c.checkWritable(); err != nil {
		return err
	}
	c.change = c.newWrite(writer{c})
	if err := c.recallEarlierTry(route); err != nil {
		return err
	}
	if err := c.shedWrite(); err != nil && !c.tookEffectEarlier() {
		return err
	}
	return nil
}

// serveRoute runs the request's operation.
func (c *call) serveRoute(route route) error {
	err := c.serveInScope(route)
	// Only a copy or a GetObjectAttributes fails in this way, when its object is replaced under it. It has then changed nothing.
	for try := 1; errors.Is(err, object.ErrChanged) && try < copyTries && time.Since(c.start) < c.config.StallLimit/3; try++ {
		err = c.serveInScope(route)
	}
	c.holdIfSuperseded(err)
	if errors.Is(err, object.ErrUnavailable) && c.link == nil && c.header(protocol.AskHeader) != "" {
		c.set(protocol.ElsewhereHeader, "1")
	}
	return err
}

// parseTarget finds the bucket and the key. The path is never cleaned: "a/../b"
// and "a//b" are keys like any other.
func (c *call) parseTarget() (err error) {
	if headerSize(c.r.Header) > maxHeaderSection {
		return s3err.GetRequestHeaderSectionTooLargeErr(maxHeaderSection)
	}
	if strings.Count(c.r.URL.RawQuery, "&") >= maxParameters {
		return s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	path, rooted := strings.CutPrefix(c.r.URL.Path, "/")
	c.query, err = url.ParseQuery(strings.ReplaceAll(c.r.URL.RawQuery, ";", "%3B"))
	if err != nil || !rooted || !utf8.ValidString(path) {
		return s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	if !c.signedAsAgentCall() {
		c.hostBucket = bucketOfHost(c.r.Host, c.config.Domains)
	}
	if c.hostBucket != "" {
		c.bucketName = c.hostBucket
		c.key = path
	} else {
		c.bucketName, c.key, _ = strings.Cut(path, "/")
	}
	c.served.Bucket = c.bucketName
	c.served.Key = c.key
	c.links = c.config.Linked.All()
	c.link = c.links.Find(c.bucketName)
	if c.bucketName == "" && path != "" {
		return s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	return checkKey(c.key)
}

func checkKey(key string) error {
	if len(key) > maxKeyBytes {
		return s3err.GetKeyTooLongErr(int64(len(key)), maxKeyBytes)
	}
	return nil
}

func headerSize(h http.Header) (size int) {
	for name, values := range h {
		if addedByAgent(h, name) {
			continue
		}
		for _, value := range values {
			size += len(name) + len(value)
		}
	}
	return size
}

func (c *call) header(name string) string { return c.r.Header.Get(name) }

// set spells a response header as given. Clients mind: htslib looks for "ETag",
// and boto3 keeps the case of x-amz-meta-* names.
func (c *call) set(name, value string) {
	if value != "" {
		c.w.Header()[name] = []string{value}
	}
}

// promise is what the client says that the body will be.
func (c *call) promise() (payload.Promise, error) {
	if c.identity.Chain == nil {
		return payload.Parse(c.r, c.identity.Payload, nil)
	}
	return payload.Parse(c.r, c.identity.Payload, c.identity.Chain)
}

func (c *call) report() {
	c.releaseDocuments()
	c.releasePlaces()
	c.served.BytesIn = c.body.Total()
	c.served.Duration = time.Since(c.start)
	if c.config.Observe != nil && !c.unobserved {
		c.config.Observe(c.served)
	}
	c.logLine(c.served)
}

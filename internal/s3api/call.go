package s3api

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/access"
	"mayfly/internal/s3api/apierr"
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

// call is one request on its way through the server: who sent it, what it names, and which handler serves it.
// Its methods are the steps that every request takes, and the parts of operations that both kinds of bucket share.
type call struct {
	*Server
	*exchange
	caller access.Caller

	hostBucket string
	bucketName string
	key        string
	speaksSTS  bool // its errors take STS's form

	links      linked.Buckets // as they were when the request came
	handler    handler        // chosen by bucketName
	copiesFrom copySource     // nil unless the request is a copy
	bucket     object.Bucket  // set by the handler, once access is settled
	change     *store.Write   // nil unless the request may change something
}

func (s *Server) newCall(e *exchange) *call {
	c := &call{Server: s, exchange: e, links: s.config.Linked.All()}
	c.caller = s.access.Stranger(func(bucket string) bool { return c.links.Find(bucket) != nil })
	return c
}

// run takes a request from its first line to its answer, or to an error.
func (c *call) run() error {
	if err := c.parseTarget(); err != nil {
		return err
	}
	if c.r.Method == http.MethodOptions {
		return c.servePreflight()
	}
	if c.isSTSCall() {
		return c.serveSTS()
	}
	route, routeErr := c.findRoute()
	err := c.authenticate("") // this comes first, since it turns a presigned URL's parameters into headers
	if routeErr == nil {
		c.served.Operation = route.operation(c.r.Header)
	}
	if c.isAgentCall {
		c.served.Operation = agentOperation(c.r.URL.Path)
	}
	if c.isCopy() {
		c.chooseCopySource()
	}
	if c.isRename() {
		c.noteRenameSource()
	}
	corsErr := c.admitPage() // a page may read a refusal too
	if err != nil {
		agentCall{c}.proveToEndedKey()
		return err
	}
	if corsErr != nil {
		return corsErr
	}
	c.draftLine()
	if err := c.enter(); err != nil {
		return err
	}
	if c.isAgentCall {
		return agentCall{c}.serve()
	}
	if routeErr == nil {
		routeErr = c.refuseUnknown(route)
	}
	if routeErr != nil {
		return routeErr
	}
	if !c.caller.MayAttempt(c.asked(route)) {
		return apierr.AccessDenied()
	}
	if route.changes() {
		if err := c.handler.beginChange(route); err != nil {
			return err
		}
	}
	return c.serveRoute(route)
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
	c.handler = c.handlerFor(c.bucketName)
	c.isAgentCall = c.config.Agents.Status != nil && c.hostBucket == "" && strings.HasPrefix(c.r.URL.Path, protocol.Prefix)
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

func (c *call) report() {
	c.releaseDocuments()
	c.served.BytesIn = c.body.Total()
	c.served.Duration = time.Since(c.start)
	if c.config.Observe != nil && !c.unobserved {
		c.served.Timing = c.timing()
		c.config.Observe(c.served)
	}
	c.logLine(c.served)
}

// signedAsAgentCall reports whether the signature covers protocol.OwnCallHeader. That lets agents reach a gateway whose
// own name would be taken for a bucket's. Whoever passes on a request for a key cannot turn it into an agent's call.
func (c *call) signedAsAgentCall() bool {
	if !strings.HasPrefix(c.r.URL.Path, protocol.Prefix) || c.query.Has("X-Amz-Signature") || c.query.Has("Signature") {
		return false
	}
	_, names, _ := strings.Cut(c.header("Authorization"), "SignedHeaders=")
	names, rest, _ := strings.Cut(names, ",")
	return !strings.Contains(rest, "SignedHeaders") && slices.Contains(strings.Split(names, ";"), strings.ToLower(protocol.OwnCallHeader))
}

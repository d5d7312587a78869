package fakes3

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"unicode/utf8"
)

const maxKeyLength = 1024

// operation is what a request asks for.
type operation struct {
	run       func() error
	counter   *atomic.Int64
	limitedBy []string // the key whose prefix pays for it; nil if run charges for itself
}

func (x *exchange) route() operation {
	op := operation{counter: &x.panel.puts, limitedBy: []string{x.key}}
	switch {
	case !x.isWrite():
		op.counter = &x.panel.gets
	case x.r.Method == http.MethodDelete:
		op.counter = &x.panel.deletes
	}
	switch x.shape() {
	case "GET service":
		op.run = x.listBuckets
		op.counter = &x.panel.lists
	case "PUT bucket":
		op.run = x.createBucket
	case "HEAD bucket":
		op.run = x.headBucket
	case "GET bucket?location":
		op.run = x.bucketLocation
	case "GET bucket?versioning":
		op.run = x.bucketVersioning
	case "DELETE bucket":
		op.run = x.deleteBucket
	case "GET bucket":
		op = operation{x.listObjects, &x.panel.lists, []string{x.query.Get("prefix")}}
	case "GET bucket?uploads":
		op = operation{x.listUploads, &x.panel.lists, []string{x.query.Get("prefix")}}
	case "POST bucket?delete":
		op = operation{x.deleteObjects, &x.panel.deletes, nil}
	case "PUT object":
		op.run = x.putObject
	case "PUT object copy":
		op.run = x.copyObject
	case "PUT object?uploadId?partNumber copy":
		op.run = x.copyPart
	case "GET bucket?acl", "GET object?acl":
		op.run = x.getACL
	case "GET bucket?policy":
		op.run = x.neverSet("NoSuchBucketPolicy")
	case "GET bucket?cors":
		op.run = x.getCORS
	case "PUT bucket?cors":
		op.run = x.putCORS
	case "DELETE bucket?cors":
		op.run = x.deleteCORS
	case "GET bucket?tagging":
		op.run = x.neverSet("NoSuchTagSet")
	case "GET object", "HEAD object":
		op.run = x.getObject
	case "GET object?tagging":
		op.run = x.getTags
	case "DELETE object":
		op.run = x.deleteObject
	case "POST object?uploads":
		op.run = x.beginUpload
	case "PUT object?uploadId?partNumber":
		op.run = x.putPart
	case "GET object?uploadId":
		op.run = x.listParts
	case "POST object?uploadId":
		op.run = x.completeUpload
	case "DELETE object?uploadId":
		op.run = x.abortUpload
	default:
		op.run = func() error { return errNotImplemented }
	}
	if len(x.key) > maxKeyLength || !utf8.ValidString(x.key) {
		op.run = func() error { return newError(400, "KeyTooLongError", "A key is at most 1024 bytes of UTF-8.") }
	}
	return op
}

// count adds the request to its counter, and to the one by which a bill is broken down, if any.
func (x *exchange) count(counter *atomic.Int64) {
	counter.Add(1)
	forLog := x.bucket == x.ownBucket && slices.ContainsFunc([]string{"log/", "log-copies/", "marks/", "-applied/", "epochs/"},
		func(prefix string) bool { return strings.HasPrefix(x.key, prefix) })
	switch {
	case forLog && counter == &x.panel.puts:
		x.panel.logPuts.Add(1)
	case forLog && counter == &x.panel.gets:
		x.panel.logGets.Add(1)
	case x.r.Method == http.MethodHead:
		x.panel.heads.Add(1)
	}
}

// shape describes a request by its method, its target, and all that selects another operation,
// so that one that is not implemented is never mistaken for a plain GET or PUT.
func (x *exchange) shape() string {
	shape := x.r.Method + " object"
	if x.bucket == "" {
		shape = x.r.Method + " service"
	} else if x.key == "" {
		shape = x.r.Method + " bucket"
	}
	for selector := range strings.FieldsSeq(subresources) {
		if x.query.Has(selector) {
			shape += "?" + selector
		}
	}
	if x.r.Header.Get(sourceHeader) != "" {
		shape += " copy"
	}
	return shape
}

const subresources = `uploads uploadId partNumber delete location abac accelerate acl analytics annotation attributes cors
	encryption intelligent-tiering inventory legal-hold lifecycle logging metrics notification object-lock ownershipControls
	policy policyStatus publicAccessBlock renameObject replication requestPayment restore retention session tagging torrent
	versionId versioning versions website`

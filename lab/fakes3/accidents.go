package fakes3

import (
	"bytes"
	"encoding/xml"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"mayfly/lab/cluster/labapi"
)

// spared reports whether the faults are meant for a linked bucket, and this request is for the store's own.
func (x *exchange) spared() bool { return x.bucket == x.ownBucket && x.panel.linkedOnly.Load() }

func (x *exchange) isCut() bool {
	return x.panel.cutSources.has(x.source) || x.panel.cut.Load() && !x.spared()
}

// turnAway returns the error of a fault that keeps a request from having any effect.
func (x *exchange) turnAway() error {
	conditional := x.r.Header.Get("If-Match") != "" || x.r.Header.Get("If-None-Match") != ""
	switch {
	case x.panel.refusedSources.has(x.source):
		x.panel.refusals.Add(1)
		return accessDenied("The lab refuses this node.")
	case x.accident == serverError:
		return errInternal
	case x.accident == hang:
		return x.hang()
	case x.accident == conflict && conditional && x.isWrite():
		x.panel.conflicted.Add(1)
		if x.r.Method == http.MethodPost { // on S3 the upload must then be begun again
			_ = x.disk.Abort(x.upload()) // it may have ended already
		}
		return newError(409, "ConditionalRequestConflict", "A conflicting operation occurred. Retry the request.")
	}
	return nil
}

// answerHollow sends the 200 of a request that S3 has begun to answer, and then failed.
func (x *exchange) answerHollow() error {
	if x.isWrite() {
		slog.Info(labapi.Failure{At: time.Now(), Key: x.key}.String())
	}
	if x.r.Method == http.MethodPut && (x.key == "" || x.query.Has("tagging") || x.query.Has("acl")) {
		return errInternal // a change of settings succeeds with an empty 200, so no client could tell
	}
	_, _ = io.Copy(io.Discard, pacedBody{x})
	kind := x.wait % 3 // it was drawn in nanoseconds
	if kind == 0 {
		return x.answerXML(http.StatusOK, asS3Error(errInternal))
	}
	err := x.answer(http.StatusOK)
	if err == nil && kind == 1 && x.r.Method != http.MethodHead {
		_, err = io.WriteString(x.w, xml.Header)
	}
	return err
}

// pageLimit is how many of so many keys a listing gets.
func (x *exchange) pageLimit(asked int) int {
	if x.accident == shortPage {
		return min(asked, 1+int(x.wait%3))
	}
	return min(asked, maxPage)
}

// meetAccident does to a PUT what can happen only in the store's own bucket. It returns the size of what is left of the body.
func (x *exchange) meetAccident(size int64) (int64, error) {
	if x.bucket != x.ownBucket || x.isChunked() || size == 0 {
		return size, nil
	}
	switch {
	case x.accident == deniedSegment && isSegment(x.key):
		return 0, accessDenied("The lab denies this segment.")
	case x.accident == garbledBody:
		return x.garble()
	}
	return size, nil
}

// isSegment goes by the two hexadecimal digits that docs/design/format.md puts first.
func isSegment(key string) bool { return strings.Index(key, "/") == 2 }

// garble flips a bit of the body, as a network can. Or it ends the body halfway, as do those
// servers that take the end of a connection for the end of the body.
func (x *exchange) garble() (size int64, err error) {
	body, err := io.ReadAll(x.r.Body)
	if err != nil {
		return 0, err
	}
	x.panel.garbled.Add(1)
	middle := len(body) / 2
	if x.wait%2 == 0 { // it was drawn in nanoseconds
		body = body[:middle]
	} else {
		body[middle] ^= 1
	}
	x.r.Body = io.NopCloser(bytes.NewReader(body))
	return int64(len(body)), nil
}

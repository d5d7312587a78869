package s3api

// This file sends the body of a linked object's GET that has been passed on. See linked.go.
//
// The body comes from that GET, which linked.Bucket.Secure keeps from lying idle. The data path sends the rest of the
// same version if the client reads on, which spares the bucket, or if the GET fails.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"

	datapath "mayfly/internal/datapath/reading"
	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/store"
)

const (
	// A client that has taken readsOn is reading on, since the sockets on its way, an agent's included, hold less.
	// The bucket's GET sends it headStart more, which takes about as long as the data path needs to begin.
	readsOn, headStart = 16 << 20, 8 << 20
)

// passedDownload is such a body, whose bytes begin at first.
type passedDownload struct {
	*linkedHandler
	answer *http.Response
	passed *linked.Object
	first  int64
}

func (c passedDownload) send() {
	length := c.answer.ContentLength
	if length <= 0 || c.passed.Version.Size <= 0 { // nothing says which bytes these are
		breakOff(c.relayBody(c.answer.Body))
		return
	}
	if c.query.Has("partNumber") && !c.passed.Young && !c.passed.MaybeYoung {
		if c.optionalPasses.TryAcquire(1) {
			defer c.optionalPasses.Release(1)
		} else if c.handOver() {
			return
		}
	}
	if !c.link.Immutable(c.key) {
		c.answer.Body = c.link.Secure(c.ctx, c.answer.Body, length)
	}
	overtaken, err := c.overtake()
	if err == nil && !overtaken {
		err = c.relayBody(c.answer.Body)
	}
	if err != nil && c.served.Broken && !c.passed.Young && c.served.BytesOut < length {
		err = c.finish()
	}
	breakOff(err)
}

// handOver has the data path send the whole body, if it can secure that. Only the bucket could say which bytes a part has,
// but a slow reader of those need not keep a place. See passToSaveATrip.
func (c passedDownload) handOver() bool {
	found := cmp.Or(c.link.Sighted(c.passed), c.passed)
	reading := c.readingOf(found)
	defer reading.Close()
	if !c.link.Immutable(c.key) {
		outlastOverwrite(reading, c.link, found.Origin)
	}
	stream, err := c.openFrom(reading, 0, false)
	if err != nil {
		return false
	}
	defer stream.Close()
	c.sendRest(reading, stream)
	return true
}

// overtake relays the start of a long answer. If the client reads on, and the data path can secure the rest of that
// version, the rest comes from there.
func (c passedDownload) overtake() (overtaken bool, _ error) {
	const lead = readsOn + headStart
	if c.answer.ContentLength < lead+headStart || c.passed.Young || c.passed.MaybeYoung {
		return false, nil
	}
	if err := c.relayBody(io.LimitReader(c.answer.Body, readsOn)); err != nil {
		return false, err
	}
	found := c.link.Sighted(c.passed)
	if found == nil {
		return false, nil
	}
	reading := c.readingOf(found)
	defer reading.Close()
	if !c.link.Immutable(c.key) {
		outlastOverwrite(reading, c.link, found.Origin)
	}
	var relayed sync.WaitGroup
	var relayErr error
	relayed.Go(func() { relayErr = c.relayBody(io.LimitReader(c.answer.Body, headStart)) })
	stream, err := c.openFrom(reading, lead, false)
	relayed.Wait()
	if err != nil {
		return false, relayErr
	}
	defer stream.Close()
	if relayErr == nil {
		c.sendRest(reading, stream)
	}
	return relayErr == nil, relayErr
}

// finish is for a GET that has failed. Memory may have the rest, and the data path waits longer for a bucket.
func (c passedDownload) finish() error {
	reading := c.readingOf(cmp.Or(c.link.Sighted(c.passed), c.passed))
	defer reading.Close()
	if err := c.source.checkKMS(reading.Version, span{}); err != nil { // which may be why the GET has failed
		return err
	}
	stream, err := c.openFrom(reading, c.served.BytesOut, true)
	if err != nil && !errors.Is(err, object.ErrChanged) && reading.LastResort != nil {
		reading.Source = func(ctx context.Context, offset, length int64, _ store.Intent) (io.ReadCloser, error) {
			return reading.LastResort(ctx, offset, length)
		}
		stream, err = c.openFrom(reading, c.served.BytesOut, true)
	}
	if err != nil {
		return err
	}
	defer stream.Close()
	c.served.Broken = false
	c.sendRest(reading, stream)
	return nil
}

func (c passedDownload) readingOf(found *linked.Object) *store.Reading {
	v := found.Version
	v.Attributes = v.WithEncryption(encryptionIn(c.passed.Header))
	return c.source.readingOf(found, v)
}

// openFrom opens the body from an offset on. lastResort says that the download breaks off if this is refused.
func (c passedDownload) openFrom(reading *store.Reading, offset int64, lastResort bool) (store.Stream, error) {
	length := c.answer.ContentLength - offset
	intent := datapath.DirectIntent(reading.Version.Size, length, false)
	intent.Begun = lastResort
	return c.openForClient(reading, c.first+offset, length, intent)
}

// sendRest gives the GET up, and sends all that it has not from a stream.
func (c passedDownload) sendRest(reading *store.Reading, stream store.Stream) {
	c.answer.Body.Close()
	c.releasePlaces()
	sent := c.served.BytesOut
	defer func() { c.served.BytesOut += sent }()
	rest := span{offset: c.first + sent, length: c.answer.ContentLength - sent}
	c.sendBody(c.withLastResort(stream, reading, rest), rest.length, func() error { return c.source.checkKMS(reading.Version, rest) })
}

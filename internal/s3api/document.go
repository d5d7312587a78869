package s3api

// This file holds bodies that are needed whole: XML in both directions, and a PUT that
// does not give its length. Memory that is shared between requests is never held while
// waiting for a client. A large body waits on the scratch disk instead. Only if that cannot
// be used does a document come straight into memory, and then its sender must be prompt.

import (
	"bytes"
	"context"
	"io"
	"slices"
	"time"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/datapath/spool"
	"mayfly/internal/object"
)

// See journal/slow-clients.md.
const (
	// pricedDocument is what a request's price in the ledger includes. One with a longer document counts twice.
	pricedDocument = 16 << 10
	// smallDocument is what any request may hold in memory. The ledger bounds the sum.
	smallDocument = spool.BlockSize
	maxDocument   = 6 << 20 // 10,000 parts with checksums, or 1,000 escaped keys
	// documentBudget is shared by larger documents, once they have arrived.
	documentBudget = 64 << 20
	// replyBudget is shared by larger answers. Beyond it they are sent from the disk.
	replyBudget = 32 << 20
	// promptSender is how long a sender may stall while its document holds shared memory.
	promptSender = time.Second
)

// readDocument returns a body whole, once it has been verified.
func (c *exchange) readDocument(limit int64) ([]byte, error) {
	promise, err := c.promise()
	if err != nil {
		return nil, err
	}
	if promise.Size > limit {
		return nil, s3err.GetMaxMessageLengthExceeded(limit)
	}
	if promise.Size < 0 || promise.Size > pricedDocument {
		if err := c.countTwice(); err != nil {
			return nil, err
		}
	}
	body := promise.Open(&c.body)
	defer body.Close()
	receive := c.receiveOnDisk
	if disk := c.spool; (promise.Size < 0 || promise.Size > smallDocument) && (!disk.HasRoom() || disk.Check() != nil) {
		receive = c.receiveInMemory
	}
	text, err := receive(body, limit+1)
	if err != nil {
		return nil, err
	}
	if int64(len(text)) > limit {
		return nil, s3err.GetMaxMessageLengthExceeded(limit)
	}
	_, err = body.Verify()
	return text, err
}

// receiveOnDisk returns a body of up to limit bytes, and takes the memory for it once it has arrived.
func (c *exchange) receiveOnDisk(body io.Reader, limit int64) ([]byte, error) {
	received, err := c.receiveWhole(body, limit)
	if err != nil {
		return nil, err
	}
	defer received.Close()
	if err := c.hold(received.Len()); err != nil {
		return nil, err
	}
	text := make([]byte, received.Len())
	_, err = io.ReadFull(received, text)
	return text, err
}

// receiveInMemory stands in for receiveOnDisk when the disk cannot be used. It takes memory as the bytes
// come, and refuses a sender that is not prompt, or that finds none left.
func (c *exchange) receiveInMemory(body io.Reader, limit int64) ([]byte, error) {
	var blocks [][]byte
	for left, ended := limit, false; left > 0 && !ended; left -= smallDocument {
		if len(blocks) > 0 {
			c.body.StallLimit = promptSender
			fits := c.documents.TryAcquire(smallDocument)
			if !fits {
				return nil, object.ErrBusy
			}
			c.held += smallDocument
		}
		block, err := io.ReadAll(io.LimitReader(body, min(left, smallDocument)))
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, block)
		ended = len(block) < smallDocument
	}
	return slices.Concat(blocks...), nil
}

// receiveWhole reads body to its end, or to limit bytes. The buffer is closed when the
// request ends, if not before.
func (c *exchange) receiveWhole(body io.Reader, limit int64) (*spool.Buffer, error) {
	c.received = c.spool.NewBuffer()
	c.received.JobSize = limit
	if c.r.ContentLength > 0 {
		c.received.JobSize = c.r.ContentLength
	}
	_, err := io.Copy(c.received, io.LimitReader(body, limit))
	return c.received, err
}

// hold waits for memory for a document, and keeps it until the answer is ready.
func (c *exchange) hold(size int64) error {
	if size <= smallDocument {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.stallLimit/3)
	defer cancel()
	if c.documents.Acquire(ctx, size) != nil {
		return object.ErrBusy
	}
	c.held += size
	return nil
}

// releaseDocuments gives back all that the request's body holds, and its turn at making a listing.
func (c *exchange) releaseDocuments() {
	if c.endListing != nil {
		c.endListing()
		c.endListing = nil
	}
	c.documents.Release(c.held)
	c.held = 0
	if c.received != nil {
		c.received.Close()
	}
}

// stage returns an answer in a form that may be held for as long as its client takes
// to read it. It fails if there is room for it neither in memory nor on the disk.
func (c *exchange) stage(document []byte) (_ io.WriterTo, release func(), _ error) {
	size := int64(len(document))
	if size <= smallDocument {
		return bytes.NewReader(document), func() {}, nil
	}
	inMemory := c.replies.TryAcquire(size)
	if inMemory {
		return bytes.NewReader(document), func() { c.replies.Release(size) }, nil
	}
	spooled := c.spool.NewBuffer()
	_, err := spooled.Write(document)
	if err == nil {
		err = spooled.Seal()
	}
	if err != nil {
		spooled.Close()
		return nil, nil, err
	}
	return spooled, spooled.Close, nil
}

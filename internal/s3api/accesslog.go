package s3api

// This file gives each request exactly one line in the access log, even if the server ends before the request does.
//
// A stop cannot wait for every handler: a change of a linked bucket, for one, outlasts its client. So a request
// keeps a draft of its line here, and the drafts that are left at the end are logged as they stand.

import (
	"sync"
	"time"
)

// cutOffCode stands in a line whose request was still running when the server ended. It may have taken effect.
const cutOffCode = "CutOff"

// drafts are the lines of the requests that have not been logged yet.
type drafts struct {
	// ending is held for reading while a line is logged, so that the server does not end amid that.
	ending sync.RWMutex
	lines  sync.Map     // of *Served, by *exchange
	audit  func(Served) // nil if there is no log
}

// draftLine notes what is known of the request so far.
func (c *exchange) draftLine() {
	line := new(c.served)
	if c.draft == nil {
		c.drafts.lines.Store(c, line)
	} else {
		c.drafts.lines.CompareAndSwap(c, c.draft, line) // unless it has been logged
	}
	c.draft = line
}

// noteBatch notes the keys of a DeleteObjects. Their failures are nil while they are not known.
func (c *exchange) noteBatch(objects []objectToDelete, failures []error) {
	c.served.Deleted, c.served.Attempted = nil, nil
	for i, o := range objects {
		if failures != nil && failures[i] == nil {
			c.served.Deleted = append(c.served.Deleted, o.Key)
		} else {
			c.served.Attempted = append(c.served.Attempted, o.Key[:min(len(o.Key), maxKeyBytes)])
		}
	}
	c.draftLine()
}

// logLine logs a line in place of the draft, unless the request has been logged already.
func (c *exchange) logLine(line Served) {
	c.drafts.ending.RLock()
	defer c.drafts.ending.RUnlock()
	_, owed := c.drafts.lines.LoadAndDelete(c)
	if !owed {
		return
	}
	*c.draft = Served{} // a batch's keys may take megabytes
	if c.drafts.audit != nil && !c.polled {
		c.drafts.audit(line)
	}
}

// logAll logs the requests that are still running.
func (d *drafts) logAll() {
	d.ending.Lock()
	defer d.ending.Unlock()
	for c := range d.lines.Range {
		draft, _ := d.lines.LoadAndDelete(c)
		line := *draft.(*Served)
		line.Code = cutOffCode
		line.Duration = time.Since(line.Start)
		if d.audit != nil {
			d.audit(line)
		}
	}
}

// auditBatch logs a DeleteObjects before its answer is sent, and lets its keys go. They may take
// megabytes, which only the budget for documents counts, and the client may never read.
func (c *exchange) auditBatch(status, size int) {
	if c.served.Deleted == nil && c.served.Attempted == nil {
		return
	}
	line := c.served
	c.served.Deleted = nil
	c.served.Attempted = nil
	line.Status = status
	line.BytesIn = c.body.Total()
	line.BytesOut = int64(size)
	line.Duration = time.Since(c.start)
	line.FirstByte = line.Duration
	c.logLine(line)
}

package linked

// This file repeats a request that changes nothing, until the bucket answers it.
//
// A try that is overdue may have met a dead connection, or its answer may only be late. So the next try starts
// beside it, and whichever is answered first counts. Meanwhile a HEAD of the bucket tells a late bucket, which is
// waited for, from one that is gone. See journal/bugs/late-linked-answer-is-never-awaited.md.

import (
	"context"
	"errors"
	"net/http"
	"time"

	"mayfly/internal/base/owntime"
	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

// tries are the exchanges of one request.
type tries struct {
	*Bucket
	request  Request
	started  []*exchange
	outcomes chan outcome
	over     <-chan struct{} // closed once nobody takes outcomes
}

// outcome is how a try has ended, or the news that it is overdue.
type outcome struct {
	try     *exchange
	answer  *http.Response
	err     error
	overdue bool
	shutOut bool // the bucket has refused the link's credentials
}

func (o outcome) answered() bool { return o.err == nil || statusOf(o.err) != 0 }

// ask makes at least two tries, since the first may have met a dead connection.
func (b *Bucket) ask(ctx context.Context, r Request) (*http.Response, error) {
	asking, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	t := &tries{Bucket: b, request: r, outcomes: make(chan outcome), over: asking.Done()}
	began := time.Now()
	for {
		o := t.next(ctx)
		pause := time.Duration(len(t.started)) * 50 * time.Millisecond
		if o.answered() || !t.worthAnother(o, time.Since(began)) || !sleep.For(ctx, pause) {
			t.endAllBut(o)
			return o.answer, o.err
		}
		if o.overdue {
			b.probes.Do(func() { go b.probe(asking) })
		}
	}
}

// worthAnother is for a try that has brought no answer.
func (t *tries) worthAnother(o outcome, waited time.Duration) bool {
	switch {
	case len(t.started) == 1:
		return true
	case o.shutOut && t.request.forChange:
		return false
	}
	onlyLate := o.overdue && t.silence() < time.Since(o.try.began)+probeGap && waited < slowStall-laterStall
	return waited <= retryPeriod || onlyLate
}

// next starts a try. It returns once that has failed or is overdue, or any try has been answered.
func (t *tries) next(ctx context.Context) outcome {
	stall := laterStall
	if t.request.ofVersion {
		stall = readStall
	} else if len(t.started) == 0 {
		stall = firstStall
	}
	x := &exchange{Bucket: t.Bucket, began: time.Now()}
	x.ctx, x.end = context.WithCancelCause(ctx)
	x.watchdog = owntime.AfterFunc(stall, func() {
		x.transport.CloseIdleConnections() // after a partition they are as dead as this one
		t.report(outcome{try: x, err: x.unavailable(errStalled), overdue: true})
	})
	t.started = append(t.started, x)
	go func() {
		answer, err := x.send(t.request, unsignedBody, http.NoBody, 0)
		t.report(outcome{try: x, answer: answer, err: err, shutOut: x.refusal.Status/100 == 4 && errors.Is(err, object.ErrUnavailable)})
	}()
	for {
		if o := <-t.outcomes; o.try == x || o.answered() {
			return o
		}
	}
}

func (t *tries) report(o outcome) {
	select {
	case t.outcomes <- o:
	case <-t.over:
		if o.answer != nil {
			o.answer.Body.Close()
		}
	}
}

// endAllBut leaves open only the try whose answer's body is still to be read.
func (t *tries) endAllBut(o outcome) {
	for _, x := range t.started {
		if x != o.try || o.err != nil {
			x.close()
		}
	}
}

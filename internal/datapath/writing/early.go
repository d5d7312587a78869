package writing

import (
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/datapath/admission"
	"mayfly/internal/stripe"
)

// This file decides when the start of a stripe's segments leaves before the stripe has arrived. backing/announce.go says how.
//
// Those bytes have not waited for a turn at the bucket or at the link. So they leave only while neither has a line, and only
// for a body's last few stripes, which are those that its client waits for. If the sender is slow, they leave only when the
// rest of the stripe is about to come.

// See journal/segments-of-a-part.md.
const (
	// leastEarly is the smallest stripe whose first column takes long enough to matter.
	leastEarly = 2 << 20
	// lastStripes is how many of a body's stripes may leave early. A fast sender's stripes arrive 12 ms apart, and the
	// bucket's waits differ by 50 ms, so any of the last few may be stored last. See journal/what-the-create-costs.md.
	lastStripes = 3
	// A sender's speed is judged once 1/judgedShare of the stripe has come. The rest must then be due within earlyLead.
	judgedShare = 32
	earlyLead   = 200 * time.Millisecond
	// earlyRows is how many new rows must have arrived before more are sent.
	earlyRows = 8
	// freeLink is the longest backlog at which the link counts as having no line.
	freeLink = 2 * time.Millisecond
)

// Early is the way by which segments leave early. With the zero value none does.
type Early struct {
	// Bucket is one of the wrappers inside Config.Bucket, so a later Put through that finds the open request.
	Bucket *backing.Announcing
	// Allowed reports whether the bucket has passed the tests of backing.Vetted, and is not at its rate limit.
	Allowed func() bool
}

// announcement is the segments of one stripe, from its first byte until they have been uploaded.
type announcement struct {
	write     *write
	stripe    stripe.Stripe
	pass      *admission.Pass
	segments  []stripe.Segment
	announced []*backing.Announced
	began     time.Time
	offered   int // rows
}

func (w *write) announce(s stripe.Stripe, pass *admission.Pass) *announcement {
	a := &announcement{write: w, stripe: s, pass: pass, began: time.Now()}
	if bucket := w.cfg.Early.Bucket; bucket != nil && s.Size >= leastEarly {
		a.segments = s.Segments()
		for _, segment := range a.segments {
			a.announced = append(a.announced, bucket.Announce(s, segment, w.encryption))
		}
	}
	return a
}

// arrived says that so many rows are complete. It may lend them to the bucket, until stop or withdraw.
func (a *announcement) arrived(data stripe.Grid, rows int) {
	if a.announced == nil || rows == a.stripe.Rows() || !a.isTimeFor(rows) {
		return
	}
	a.offered = rows
	for i, segment := range a.segments {
		var start [][]byte
		for piece, span := range (stripe.Span{Stripe: a.stripe, To: rows}).Cut(stripe.PieceRows) {
			_, length := span.InChunk()
			start = append(start, data[piece][segment.From][:length])
		}
		a.announced[i].Offer(a.write.ctx, start)
	}
}

func (a *announcement) isTimeFor(rows int) bool {
	if a.offered > 0 {
		return rows >= a.offered+earlyRows
	}
	w, all := a.write, a.stripe.Rows()
	if rows*judgedShare < all || !w.mayLeaveEarly(a.stripe) {
		return false
	}
	rest := time.Since(a.began) * time.Duration(all-rows) / time.Duration(rows)
	return rest < earlyLead && w.shared.Outbound.Backlog() < freeLink && w.cfg.Early.Allowed() && a.pass.WouldHaveTurn()
}

// mayLeaveEarly reports whether a client is likely to wait for this very stripe.
//
// The first of several stripes also needs a gateway that holds little else. Of a crowd of new writes, only the oldest get
// turns at a bucket that has just become slow, and the others' early bytes would take its bandwidth in vain.
func (w *write) mayLeaveEarly(s stripe.Stripe) bool {
	later := w.blob.Stripes() - 1 - int(s.ID.Index)
	if later > 0 && s.ID.Index == 0 && w.cfg.Gate.Held() > lastStripes*int64(s.Size) {
		return false
	}
	return later < lastStripes
}

// stop takes back the rows that were lent, and lends no more.
func (a *announcement) stop() {
	for _, segment := range a.announced {
		segment.StopOffering()
	}
}

func (a *announcement) withdraw() {
	for _, segment := range a.announced {
		segment.Withdraw()
	}
}

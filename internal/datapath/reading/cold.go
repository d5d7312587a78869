package reading

// This file reads columns from the store's own bucket.
//
// A request for each MiB is quickest, since one connection carries only 90 MB/s. But a bucket takes only so many requests
// a second, and each has its price. So a fetch is thrifty, and reads several columns with each request, if nobody will notice
// the time, or if requests are scarce. See journal/cold-reads.md.

import (
	"context"
	"errors"
	"io"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/fair"
	"mayfly/internal/base/sleep"
	"mayfly/internal/base/twin"
	"mayfly/internal/stripe"
)

// bucketTries is how often a column is read again after breaking in mid-body.
const bucketTries = 6

const (
	// A fetch is thrifty if it is due in thriftySlack or later, which no piece of a small download is.
	thriftySlack = 50 * time.Millisecond
	// A fetch is also thrifty if over crowdOfMisses fetches need the bucket at once. With a request for each column, those
	// would take a sixth of a new bucket's rate limit.
	crowdOfMisses = 8
	// thriftyRun is the most object bytes that one request of a thrifty fetch reads. It is the range of the usual clients.
	thriftyRun = 8 << 20
	// quickRun is the same for other fetches. It takes 12 ms to transfer. Two requests for half each would be no quicker,
	// since the fetch would wait for the slower answer.
	quickRun = 1 << 20
	// mostTwinned is the largest fetch whose requests are sent twice. It is a little over firstSkim, the first fetch for a client
	// that will probably hang up.
	mostTwinned = firstSkim + 256<<10
)

// If no fetch has had a byte from the bucket for silentAfter, the bucket is not worth asking in place of instances.
// It is tried again after silentFor.
const (
	silentAfter = time.Second
	silentFor   = 5 * time.Second
)

// Miss is why bytes were read from the bucket.
type Miss int

const (
	// Absent means that memory lacks the stripe, or too much of it.
	Absent Miss = iota
	// Unlocated means that the shard's owner did not say in time who holds it.
	Unlocated
	// Lost means that more holders failed than parity makes up for.
	Lost
	// Late means that the holders were slow.
	Late
	// OverBudget means that the budget for instances was used up.
	OverBudget
	// Loaded means that no client had asked yet: the stripe was just written in another zone.
	Loaded
	// Bypassed means that another gateway could have sent them, but its link was full.
	Bypassed
	// Queued means that the instances' answers queued on their way. See link.Window.
	Queued
	misses
)

func (m Miss) String() string {
	return [misses]string{"absent", "unlocated", "lost", "late", "budget", "loaded", "bypassed", "queued"}[m]
}

// noteNeedOfBucket notices when the instances can no longer complete the fetch. If the bucket is overloaded
// (ration.go), and the fetch has no turn there, it marks the fetch as held up. The caller holds f.mu.
func (f *fetcher) noteNeedOfBucket() {
	if f.wanted[0].origin.needsBucket.Load() || !f.race.NeedsBucket() {
		return
	}
	for _, p := range f.wanted {
		p.origin.needsBucket.Store(true)
	}
	f.heldUp = !f.inTurn && f.bucketIsBehind(f.stripe, fair.UserOf(f.ctx))
}

// watchedBody is the body of a bucket's answer. If bytes arrive long after the answer began, it tells the line that the
// bucket is slow. Bytes that arrive at once show nothing, since the answer may still stall after them.
type watchedBody struct {
	io.Reader
	opened time.Time
	line   *bucketLine
}

func (f *fetcher) watch(body io.Reader) io.Reader {
	return watchedBody{body, time.Now(), f.lineFor(f.stripe)}
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	if n > 0 {
		b.line.heard.Store(time.Now().UnixNano())
	}
	if n > 0 && time.Since(b.opened) > quickTurn {
		b.line.laboured.Store(new(time.Now()))
		b.line.trickled.Store(time.Now().UnixNano())
	}
	return n, err
}

func (l *bucketLine) heardLately() bool {
	return time.Since(time.Unix(0, l.heard.Load())) < silentAfter
}

// isSilent reports whether the bucket sends nothing, though it has been asked.
func (l *bucketLine) isSilent() bool {
	return !l.heardLately() && (time.Since(time.Unix(0, l.silent.Load())) < silentFor || l.behind())
}

// endIfBucketIsSilent ends a try that reads the bucket in place of instances, if the bucket sends nothing. The second try
// then asks the instances.
func (f *fetcher) endIfBucketIsSilent() {
	line := f.lineFor(f.stripe)
	for sleep.For(f.ctx, silentAfter) {
		if !line.heardLately() {
			line.silent.Store(time.Now().UnixNano())
			f.end()
		}
	}
}

// startBucket starts reading one data column of the pieces [from, end). The caller holds f.mu.
func (f *fetcher) startBucket(column, from, end int) {
	if !f.inRuns {
		go f.readBucket(column, from, end, f.miss)
		return
	}
	segment, _ := f.stripe.FindColumn(column)
	columns := segment.To - segment.From
	longest := quickRun
	if f.thrifty {
		longest = thriftyRun
	}
	runs := (columns-1)/max(1, longest*int(f.stripe.Data)/int(f.stripe.Size)) + 1
	perRun := (columns-1)/runs + 1
	if (column-segment.From)%perRun == 0 { // with no holders, the race asks for everything at once
		go f.readRun(column, min(column+perRun, segment.To), f.miss)
	}
}

// readBucket reads one data column of the pieces [from, end).
func (f *fetcher) readBucket(column, from, end int, why Miss) {
	next := from
	again := true
	var err error
	for try := 0; again && try < bucketTries; try++ {
		next, again, err = f.streamColumn(column, next, end, why)
	}
	if err != nil {
		f.failBucket(column, next, end, err)
	}
}

// streamColumn makes one request. It returns the first piece that it did not
// deliver, and whether another request is worth making.
func (f *fetcher) streamColumn(column, next, end int, why Miss) (_ int, again bool, err error) {
	segment, chunk := f.stripe.FindColumn(column)
	offset, length := stripe.Span{Stripe: f.stripe, From: f.wanted[next].span.From, To: f.wanted[end-1].span.To}.InChunk()
	answer, err := f.getRange(segment, chunk+offset, length, why)
	if err != nil {
		return next, false, err // the bucket's own wrapper has retried already
	}
	defer answer.Close()
	next, err = f.deliverColumn(f.watch(answer), column, next, end, why)
	return next, err != nil && f.ctx.Err() == nil, err
}

// getRange asks twice for a short range that only the bucket has, if a client is waiting and requests are not scarce.
func (f *fetcher) getRange(segment stripe.Segment, offset, length int, why Miss) (io.ReadCloser, error) {
	get := func(ctx context.Context) (io.ReadCloser, error) {
		return f.cfg.Bucket.GetRange(ctx, segment.Key, int64(offset), int64(length))
	}
	if why != Absent || f.thrifty || f.inTurn || length > twin.Short || sizeOf(f.wanted) > mostTwinned {
		return get(f.ctx)
	}
	return twin.Ask(f.ctx, &f.twins, get, func(body *io.ReadCloser) *io.ReadCloser { return body })
}

// readRun is readBucket for the columns [first, end) of one segment and all of the stripe's pieces, in one request.
func (f *fetcher) readRun(first, end int, why Miss) {
	segment, offset := f.stripe.FindColumn(first)
	answer, err := f.getRange(segment, offset, (end-first)*f.stripe.ChunkSize(), why)
	if err == nil {
		defer answer.Close()
	}
	body := f.watch(answer)
	waitedInVain := errors.Is(err, backing.ErrStalled) || errors.Is(err, backing.ErrThrottled) // further requests would only wait as long again
	for column := first; column < end; column++ {
		next := 0
		if err == nil {
			next, err = f.deliverColumn(body, column, 0, len(f.wanted), why)
		}
		if waitedInVain {
			f.failBucket(column, 0, len(f.wanted), err)
		} else if err != nil {
			go f.readBucket(column, next, len(f.wanted), why)
		}
	}
}

func (f *fetcher) failBucket(column, from, end int, err error) {
	f.update(func() {
		f.err = err
		f.race.BucketFailed(column, from, end)
	})
}

// deliverColumn gives the race one column of the pieces [next, end), out of a body that
// begins with the first of them. It returns the first piece that it did not deliver.
func (f *fetcher) deliverColumn(body io.Reader, column, next, end int, why Miss) (int, error) {
	offset, _ := f.wanted[next].span.InChunk()
	for ; next < end; next++ {
		i := next
		span := f.wanted[next].span
		at, size := span.InChunk()
		_, err := io.CopyN(io.Discard, body, int64(at-offset)) // rows that another job has
		b := f.shared.Buffers.Get(size)
		if err == nil {
			began := time.Now()
			_, err = io.ReadFull(body, b)
			f.cfg.Hub.Window.NoteBucket(size, time.Since(began))
		}
		if err == nil && !span.Verify(column, b) {
			err = errCorrupt
		}
		if err != nil {
			f.shared.Buffers.Put(b)
			return next, err
		}
		f.cfg.Key.Adopt(span, column, b)
		offset = at + size
		f.fromBucket[why].Add(int64(size))
		f.update(func() { f.keep(i, column, b, f.race.Delivered(time.Now(), i, column)) })
	}
	return end, nil
}

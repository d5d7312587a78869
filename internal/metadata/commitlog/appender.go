package commitlog

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/continuity"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	// idleCheckEvery is how often an appender with nothing to do looks whether another has moved the head.
	idleCheckEvery = 2 * time.Second

	firstBackoff = 10 * time.Millisecond
	maxBackoff   = 400 * time.Millisecond
)

// appender has the judge (catalog/judge.go) turn queued requests into entries, stores those in the bucket, and applies
// them to the catalog. To publish a change is to write it to the catalog through raft, where readers see it.
//
// It works in streaks. A streak starts from the catalog's head, and assumes that no other appender will take its
// entries' numbers. So it sends each entry without waiting for the one before, and a commit costs one trip to the
// bucket. Any error ends the streak. The next streak first applies whatever the log holds, whoever wrote it, and asks
// the catalog what became of the requests.
type appender struct {
	catalog   *catalog.Catalog
	bucket    backing.Bucket
	depth     int
	logger    *slog.Logger
	latencies backing.Latencies // of its entries
	marker    *marker
	latest    atomic.Pointer[incarnation] // set before the marker hears of its entries
	queue
	resolvers resolvers
	// judge has made the entries of the last streak. It is nil unless they were all applied.
	judge *catalog.Judge
	// head is the catalog's, as the last publication for that judge has left it.
	head   catalog.Head
	claims claims
	// owesEntry makes the appender send an entry even without commands, to decide an earlier entry that may land late.
	// See followsAnother and findsLateEntry.
	owesEntry bool
	// ownsEnd says that an entry of this appender's has been applied, and nothing has failed since. Any entry that lands
	// late is then void: it does not follow the head's hash, and never counts.
	ownsEnd bool

	// These are for the direct way, in which the appender vouches for an entry, so that no gateway reads it back (confirm.go).
	direct    bool
	gaps      continuity.Checker
	inherited atomic.Uint64 // the last entry that another appender may have applied
	lastOwn   uint64        // the last entry that a streak of this appender has applied

	pace       pace
	hasFetched bool

	releasedMu sync.Mutex
	released   []stripe.Blob // since the last reply
}

// incarnation tells one rebuilt catalog from the others, and which of two is the later.
type incarnation struct {
	epoch   uint64
	opening catalog.Opening
}

func newAppender(c *catalog.Catalog, bucket backing.Bucket, depth int, logger *slog.Logger) *appender {
	return &appender{
		catalog: c, bucket: bucket, marker: newMarker(bucket), depth: cmp.Or(depth, history.MaxDepth),
		logger: cmp.Or(logger, slog.New(slog.DiscardHandler)),
		gaps:   continuity.Checker{Bucket: bucket, ReadsBoth: true},
		queue:  queue{wake: make(chan struct{}, 1), losers: losers{}},
	}
}

// append queues commands and waits for their results. Only gateways can free the
// memory of released blobs, so each reply also carries those that no earlier reply has.
func (a *appender) append(ctx context.Context, offer Offer) (catalog.Outcome, error) {
	if offer.Store != a.catalog.Store() {
		return catalog.Outcome{}, catalog.ErrOtherStore
	}
	ctx, cancel := context.WithTimeout(ctx, longestCommit)
	defer cancel()
	if refusal, err := a.checkFollows(ctx, offer); err != nil || refusal.Rebuilt {
		return refusal, err
	}
	outcome, err := a.accept(ctx, offer)
	if errors.Is(err, object.ErrBusy) {
		return catalog.Outcome{Busy: true}, nil
	}
	if err != nil {
		return catalog.Outcome{}, err
	}
	applied := a.marker.newest()
	a.releasedMu.Lock()
	defer a.releasedMu.Unlock()
	outcome.Number = applied.Number
	outcome.Hash = applied.Hash
	outcome.Released = a.released
	if latest := a.latest.Load(); latest != nil {
		outcome.Opening = latest.opening
	}
	a.released = nil
	return outcome, nil
}

func (a *appender) accept(ctx context.Context, offer Offer) (catalog.Outcome, error) {
	switch {
	case offer.Resolve != catalog.CommandID{}:
		return a.resolve(ctx, offer.Resolve)
	case offer.Direct && a.direct:
		return a.submitDirect(ctx, offer)
	}
	return a.submit(ctx, offer.Commands)
}

// checkFollows refuses commands whose bytes a restore of the bucket may have taken away. That is so if their sender has
// seen entries that this catalog lacks, or looked for the bytes before this catalog was rebuilt. A cached head is
// enough to accept commands, but only a fresh one refuses them.
func (a *appender) checkFollows(ctx context.Context, offer Offer) (catalog.Outcome, error) {
	known := a.latest.Load()
	if len(offer.Commands) == 0 || known != nil && !known.opening.Lacks(offer.Seen) && !offer.lookedBefore(known.opening) {
		return catalog.Outcome{}, nil
	}
	snapshot, err := a.catalog.Snapshot(ctx)
	if err != nil {
		return catalog.Outcome{}, err
	}
	a.noteHead(snapshot.Head) // so that a new leader's search for gaps goes up to there
	opening := snapshot.Head.Opening
	if opening.Lacks(offer.Seen) {
		return catalog.Outcome{}, catalog.ErrEarlierState
	}
	return catalog.Outcome{Rebuilt: offer.lookedBefore(opening), Opening: opening}, nil
}

// noteHead records a head that has been read. It stores the catalog's opening before the position. Otherwise an answer
// could pair a new catalog's entry with an earlier catalog's opening, and its gateway would conclude that the bucket
// had been restored to an earlier state.
func (a *appender) noteHead(head catalog.Head) {
	for noted := !head.Ready; !noted; {
		known := a.latest.Load()
		noted = known != nil && known.epoch > head.Epoch || a.latest.CompareAndSwap(known, &incarnation{head.Epoch, head.Opening})
	}
	a.marker.note(history.MarkAt(head.Position))
}

// run appends until ctx ends.
func (a *appender) run(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { a.marker.run(ctx) })
	// The last leader may have left entries that it never applied. They are
	// applied now, while the gateways are still learning of the election.
	a.drain(ctx, true)
	for {
		select {
		case <-a.wake:
		case <-time.After(a.intentsDueIn()):
		case <-time.After(idleCheckEvery):
			a.dropOutdatedJudge(ctx)
			a.owesEntry = a.followsAnother() || a.findsLateEntry(ctx, &background)
		case <-ctx.Done():
			return
		}
		a.drain(ctx, false)
	}
}

// dropOutdatedJudge makes the next streak take over afresh if another appender has moved the head.
//
// A deposed leader can still publish an intent after this one has begun. In an idle log that intent would stay open
// until the next command, and a rebuild in the meantime would commit its write.
func (a *appender) dropOutdatedJudge(ctx context.Context) {
	if a.judge != nil && a.judge.Outdated(ctx) {
		a.judge = nil
	}
}

// followsAnother reports whether the log still ends with an earlier leader's entry.
//
// Each entry is stored twice. That leader's next entry, or just one of its two objects, may land at any time. In an idle
// log it would stay undecided for good, and a reader of the bucket would take the store for stopped (rebuild/undecided.go).
// An entry of this leader's decides it.
func (a *appender) followsAnother() bool {
	return a.judge != nil && a.lastOwn == 0 && a.judge.Head().Number != a.judge.Head().Opening.Number
}

// findsLateEntry looks beyond the head for the late entries that followsAnother misses: an earlier leader's first since
// the rebuild, and one that this leader has given up. It stops looking as soon as there is other work.
func (a *appender) findsLateEntry(ctx context.Context, background *sync.WaitGroup) bool {
	if a.judge == nil || a.ownsEnd {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, longestCommit)
	defer cancel()
	head := a.judge.Head()
	looked := make(chan bool, 1)
	background.Go(func() { looked <- a.isFollowed(ctx, head) })
	select {
	case found := <-looked:
		return found
	case <-a.wake:
	case <-time.After(a.intentsDueIn()):
	}
	return false
}

// isFollowed reports whether the bucket has an entry that counts after head. A void entry needs no decision.
// A salvage may also have put it there to claim that number, and an entry of this appender's would call the salvage off.
// After an error, the next check looks again.
func (a *appender) isFollowed(ctx context.Context, head catalog.Head) bool {
	for _, key := range history.EntryKeys(head.Number + 1) {
		data, err := a.bucket.Get(ctx, key)
		if err != nil {
			continue
		}
		if entry, err := catalog.DecodeEntry(data); err == nil && entry.Previous == head.Hash {
			return true
		}
	}
	return false
}

// drain returns once the log is applied to its end, even if nobody waits any more.
// If catchUp is set, it first looks for entries that the catalog lacks.
func (a *appender) drain(ctx context.Context, catchUp bool) {
	backoff := firstBackoff
	depth := a.depth
	for ; ctx.Err() == nil; catchUp = true {
		p := pipeline{depth: depth, abandoned: make(chan struct{})}
		err := a.streak(ctx, &p, catchUp)
		a.abandon(&p)
		if err != nil {
			a.judge = nil
			a.ownsEnd = false
			depth = 1 // until it wins a number: entries sent after a lost one are void
		}
		if p.won {
			backoff = firstBackoff
		}
		switch {
		case err == nil:
			return
		case history.Contended(err):
			// The next streak begins at once, by applying what the rival has written.
		default:
			rebuilding := errors.Is(err, catalog.ErrNotReady)
			if backoff == firstBackoff && ctx.Err() == nil && !rebuilding {
				a.logger.Warn("commit log append failed, and will be tried again", "error", err)
			}
			sleep.For(ctx, jitter(backoff))
			backoff = min(2*backoff, maxBackoff)
		}
	}
}

// jitter keeps rival appenders out of step. It draws on the clock, so a simulation replays.
func jitter(limit time.Duration) time.Duration {
	return time.Duration(uint64(time.Now().UnixNano()) * 0x9e3779b97f4a7c15 >> 1 % uint64(limit))
}

// flight is an entry on its way: it is judged, and then sent to the bucket.
type flight struct {
	launched time.Time
	batched  int                    // how many of its records are of bulk requests, such as deletes; see shares.go
	sealed   chan struct{}          // closed once the judge has made the entry, and never if the judge fails
	entry    catalog.Entry          // valid once sealed is closed
	voids    *catalog.IntentVerdict // likewise; the intents that it cancels. If set, the entry is not sent before cleared is closed
	cleared  chan struct{}
	finished chan struct{} // closed once the entry is stored, or has failed
	requests []request     // valid once finished is closed, as is err
	err      error
}

// pipeline is the state of one streak.
type pipeline struct {
	flights []*flight // consecutive, from the number after the appender's head
	// resolved must be published before any further flight, which may change the same records again.
	resolved []*resolver
	// publishing is the last entry that was passed to publish. Its callers may ask to resolve an intent in it before the
	// streak has heard that it is applied.
	publishing uint64
	judging    *flight       // the last flight, while it is being judged
	voiding    *flight       // the last flight, while it waits for raft to have its verdict
	abandoned  chan struct{} // closed when the streak ends
	depth      int
	won        bool // some entry of the streak has been applied
}

// newJudge reads the catalog's head. If catchUp is set, it first applies the entries that the catalog lacks.
func (a *appender) newJudge(ctx context.Context, catchUp bool) (*catalog.Judge, error) {
	snapshot, err := a.catalog.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	head := snapshot.Head
	a.noteHead(head) // an earlier appender may have died before it wrote its mark
	if head.Number != a.lastOwn {
		a.inherited.Store(head.Number)
	}
	if catchUp {
		if head, err = a.catchUp(ctx, head); err != nil {
			return nil, err
		}
	}
	if snapshot.Head != head {
		if snapshot, err = a.catalog.Snapshot(ctx); err != nil || snapshot.Head != head {
			return nil, cmp.Or(err, catalog.ErrConflict)
		}
	}
	a.head = head
	a.claims.open = nil
	judge, err := snapshot.TakeOver(ctx, catalog.Term{OneTrip: a.direct && a.claims.notes != nil})
	if err != nil {
		return nil, err
	}
	a.queuePromised(judge.Promised())
	return judge, nil
}

// streak returns nil once nothing in the queue is due and all its entries are applied.
func (a *appender) streak(ctx context.Context, p *pipeline, catchUp bool) (err error) {
	if a.judge == nil { // a judge from the last streak notices by itself if the head has moved
		if a.judge, err = a.newJudge(ctx, catchUp); err != nil {
			return err
		}
	}
	a.pace.spacing = 0
	var applying <-chan publication // nil unless the leading flights are being applied
	for {
		// The judge may be free before the select has seen that. Without this check, the streak could end with a resolver waiting.
		if p.judging != nil && closed(p.judging.sealed) {
			if p.judging.voids != nil {
				p.voiding = p.judging
			}
			p.judging = nil
		}
		if p.judging == nil {
			p.resolved = append(p.resolved, a.resolvers.take(a.judge, max(a.head.Number, p.publishing))...)
		}
		if applying == nil && (len(p.resolved) > 0 || p.voiding != nil) {
			applying = a.publish(ctx, p)
		}
		entryDue := a.launchIfDue(ctx, p)
		if len(p.flights) == 0 && applying == nil && entryDue == nil {
			a.judge.Rest()
			return nil
		}
		var sealed, finished <-chan struct{}
		if p.judging != nil {
			sealed = p.judging.sealed
		}
		if applying == nil && len(p.flights) > 0 {
			finished = p.flights[0].finished
		}
		select {
		case <-a.wake:
		case <-entryDue:
		case <-sealed:
		case <-finished:
			if err := p.flights[0].err; err != nil {
				return err
			}
			applying = a.publish(ctx, p)
		case done := <-applying:
			applying = nil
			if done.err != nil {
				return done.err
			}
			a.advance(p, done.head)
		}
	}
}

// launchIfDue starts the next entry, if one is needed and the pipeline has room. If only the pace holds that
// entry back, it returns a channel that fires when the entry is due. Otherwise it returns nil.
func (a *appender) launchIfDue(ctx context.Context, p *pipeline) <-chan time.Time {
	if len(p.flights) > 0 && (p.judging != nil || p.voiding != nil || len(p.flights) >= p.depth) {
		return nil
	}
	unasked := len(p.flights) == 0 && (a.intentsDueIn() <= 0 || a.owesEntry)
	need := a.need(p.batched())
	if unasked {
		need = max(need, patient)
	}
	switch wait := a.pace.wait(time.Now(), need, len(p.flights) > 0); {
	case need == noNeed:
		return nil
	case wait > 0:
		return time.After(wait)
	}
	if requests := a.takeShares(p.batched()); unasked || len(requests) > 0 {
		a.owesEntry = false
		p.judging = a.launch(ctx, p, requests)
	}
	return nil
}

// advance takes the head that a publication has led to, and drops the flights that have been applied.
func (a *appender) advance(p *pipeline, head catalog.Head) {
	if p.voiding != nil && closed(p.voiding.cleared) {
		p.voiding = nil
	}
	applied := head.Number - a.head.Number
	a.head = head
	if applied == 0 { // it has published only verdicts
		return
	}
	a.pace.spacing = time.Since(p.flights[0].launched) / time.Duration(a.depth)
	a.lastOwn = head.Number
	a.ownsEnd = true
	p.flights = p.flights[applied:]
	p.depth = a.depth
	p.won = true
}

var errAbandoned = errors.New("the entry was not sent, because raft does not have its verdict")

// launch has the judge make the next entry, and sends it.
func (a *appender) launch(ctx context.Context, p *pipeline, requests []request) *flight {
	f := &flight{launched: time.Now(), batched: batchedIn(requests), requests: requests, sealed: make(chan struct{}), cleared: make(chan struct{}), finished: make(chan struct{})}
	p.flights = append(p.flights, f)
	a.pace.note(f.launched)
	epoch := a.head.Epoch
	notReplaced := func() error { return history.CheckNotReplaced(ctx, a.bucket, epoch) }
	go func() {
		defer close(f.finished)
		var data []byte
		if f.entry, data, f.err = a.judge.Decide(ctx, commandsIn(requests)); f.err != nil {
			if one, found := errors.AsType[catalog.UnjudgedError](f.err); found { // answer that command now, or it would fail the next entry too
				f.requests = settle(requests, map[catalog.CommandID]catalog.Result{one.ID: one.Result})
			}
			return
		}
		if judged := len(f.entry.Verdicts); judged < len(requests) {
			f.requests = requests[:judged]
			a.putBack(requests[judged:])
		}
		f.voids = a.judge.Voids()
		close(f.sealed)
		if f.voids != nil {
			select {
			case <-f.cleared:
			case <-p.abandoned:
				f.err = errAbandoned
				return
			}
		}
		f.err = history.CreateEntry(ctx, a.bucket, f.entry.Number, data, &a.latencies, notReplaced)
	}()
	return f
}

// stored returns the leading flights that the bucket holds.
func (p *pipeline) stored() []*flight {
	n := 0
	for n < len(p.flights) && closed(p.flights[n].finished) && p.flights[n].err == nil {
		n++
	}
	return p.flights[:n]
}

// publication is the result of publish.
type publication struct {
	head catalog.Head
	err  error
}

// publish gives raft the verdicts, applies the flights that the bucket holds, and answers their callers. It works in
// the background, while the streak goes on launching.
func (a *appender) publish(ctx context.Context, p *pipeline) <-chan publication {
	from := a.head
	flights := p.stored()
	p.publishing = from.Number + uint64(len(flights))
	resolved, voiding := p.resolved, p.voiding
	p.resolved = nil
	entries := make([]catalog.Entry, len(flights))
	done := make(chan publication, 1)
	for i, f := range flights {
		entries[i] = f.entry
	}
	go func() {
		from, err := a.publishVerdicts(ctx, from, resolved, voiding)
		if err != nil {
			done <- publication{from, err}
			return
		}
		// Creating an entry's object does not yet commit it, since truncation may have freed that number. In that case
		// the head has moved on, and Apply fails.
		applied, err := a.apply(ctx, from, entries)
		a.claims.forget(entries[:applied.Head.Number-from.Number])
		for _, f := range flights {
			a.expectLosers(f.requests, applied)
			f.noteEntry(applied)
			f.requests = settle(f.requests, applied.Results)
		}
		done <- publication{applied.Head, err}
	}()
	return done
}

func (a *appender) apply(ctx context.Context, from catalog.Head, entries []catalog.Entry) (catalog.Applied, error) {
	applied, err := a.catalog.Apply(ctx, from, entries)
	a.noteHead(applied.Head)
	a.releasedMu.Lock()
	defer a.releasedMu.Unlock()
	room := catalog.MaxReleased - len(a.released)
	a.released = append(a.released, applied.Released[:min(room, len(applied.Released))]...)
	return applied, err
}

// abandon waits for a streak's flights, so that the next does not race them, and requeues their requests.
func (a *appender) abandon(p *pipeline) {
	close(p.abandoned)
	answer(p.resolved, false)
	var requests []request
	for _, f := range p.flights {
		<-f.finished
		requests = append(requests, f.requests...)
	}
	a.putBack(requests)
}

// catchUp applies the entries beyond head, and answers the queued requests that have taken effect. A request that it
// misses is logged again, which costs time but changes nothing.
func (a *appender) catchUp(ctx context.Context, head catalog.Head) (catalog.Head, error) {
	for more := true; more; {
		// Every commit waits for this after an election, so the catalog is asked beside the bucket.
		collected := make(chan error, 1)
		go func() { collected <- a.collectReceipts(ctx) }()
		entries, err := a.fetchBeyond(ctx, head)
		if err := errors.Join(err, <-collected); err != nil || len(entries) == 0 {
			return head, err
		}
		more = len(entries) > a.depth
		applied, err := a.apply(ctx, head, entries)
		head = applied.Head
		if err != nil {
			return head, errors.Join(err, a.collectReceipts(ctx))
		}
		a.putBack(settle(a.takeAll(), applied.Results))
	}
	return head, nil
}

// fetchBeyond returns the next few entries, once they may be applied.
//
// Every commit waits for this, so it saves trips where it can:
//
//   - A new leader's first call reads, without listing, as many entries as the last leader can have had in flight.
//   - Later calls follow errors, when the bucket is often in trouble. So they read only what a listing shows.
//   - The check for a later epoch must start after the entries were first seen (history/takeover.go). It runs beside
//     the requests that remain.
func (a *appender) fetchBeyond(ctx context.Context, head catalog.Head) (_ []catalog.Entry, err error) {
	var replaced error
	var checking sync.WaitGroup
	check := sync.OnceFunc(func() { checking.Go(func() { replaced = history.CheckNotReplaced(ctx, a.bucket, head.Epoch) }) })
	verdict := func() error {
		checking.Wait()
		return replaced
	}
	count := a.depth + 1
	if a.hasFetched {
		count, err = history.CountListed(ctx, a.bucket, head.Number+1, count)
		if err != nil || count == 0 {
			return nil, err
		}
		check()
	}
	a.hasFetched = true
	run, err := history.Fetch(ctx, a.bucket, head.Number+1, count, head.Number)
	run.Bridge()
	if err == nil && len(run.Entries) == 0 {
		return nil, nil
	}
	if err == nil {
		check()
		err = run.Mend(ctx, a.bucket, head.Number, verdict)
	}
	return run.Entries, cmp.Or(verdict(), err)
}

func (a *appender) collectReceipts(ctx context.Context) error {
	requests := a.takeAll()
	if len(requests) == 0 {
		return nil
	}
	ids := make([]catalog.CommandID, len(requests))
	for i, r := range requests {
		ids[i] = r.ID
	}
	results, head, err := a.catalog.Receipts(ctx, ids)
	// The last leader may have applied these commands after this one read the head. Their gateways look for them only
	// up to the head in the reply, so that must be the newer one.
	a.noteHead(head)
	a.putBack(settle(requests, results))
	return err
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

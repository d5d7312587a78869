package linked

// This file keeps a change that failed from undoing a later one.
//
// The problem: a request can reach the bucket long after its client was answered 503, because its gateway
// was paused or the network held it. By then the client has repeated it, and gone on to other changes of
// the key. The bucket knows nothing of their order. Three things stop the first request:
//
//  1. A lock (turn.go). A change queues for it before its last byte, and only then makes sure that it is
//     still wanted, as a write to the store's own buckets does.
//     It keeps the lock until the bucket has answered. If no answer comes, the lock stays
//     until 30 s after anything can have been sent, and other changes of that key get SlowDown.
//  2. A signature that ends within those 30 s. A request that has not begun by then never will. One
//     that has begun, and whose sender is silent, is ended by S3 after 20 s.
//  3. A condition (pin.go): the key must still have the ETag that it had, or still be absent. That is a second
//     guard, and the only one against programs that write directly. It cannot see that a key has changed, and has changed back.
//
// A Complete can outlast the first two, and has a guard of its own (joins.go).
//
// None of the three is ever left out. If the bucket objects to one, the change fails.
//
// The condition is ours, so the client must not hear that it failed. The change is then sent again under
// the lock, from a copy of its body. See journal/bugs/linked-late-write.md.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/object"
)

const (
	// signatureLife is well within keylock.Silence, and longer than a bucket takes to look at a request.
	signatureLife = 20 * time.Second
	// maxSends is how often a change is sent while others write its key directly. One program that writes without a pause
	// wins five races in six, so a change that is cheap to send again is given maxRaces of those.
	maxSends = 5
	maxRaces = 64
	// spareTime is what the 3 s leave for the HEAD before a wait for a locked key. One that takes longer shortens the wait.
	spareTime = 750 * time.Millisecond
	// A change that has waited for stalePin has probably been behind another. Its condition would fail, and the whole line would wait for that.
	stalePin = 500 * time.Millisecond
	// deletes is the effect of every delete, whatever its conditions.
	deletes = "delete"
)

var errOvertaken = fmt.Errorf("%w: the key was changed by others while this change was being sent", object.ErrBusy)

// change is one change on its way to the bucket, which may take several requests.
type change struct {
	*Bucket
	request Request
	body    Body
	client  Client
	kept    *keptBody
	// id, if set, is that of the version which the key must hold. See version.go.
	id string
	// deletion is that of a rename's source, once it has begun.
	deletion *change

	// enter checks the body, takes the lock and asks the client, the first time that it is called.
	enter func() (trailer string, err error)
	hold  atomic.Pointer[Hold]
	// latest is its latest request.
	latest atomic.Pointer[exchange]
	// spent is how long it took until the body was first asked for.
	spent     time.Duration
	limit     *limit
	inDoubt   bool // a request may yet take effect
	mayBeMade bool // a request has taken effect, or may yet
	tooOld    bool // a try's signature had ended

	// cheapRaces counts the races that it has lost, if it is small and alone.
	cheapRaces int

	// lastWasAbsent is shared by the deletes of a batch, and nil for any other change.
	lastWasAbsent *atomic.Bool

	// note is a Complete's, once it has been made in place of earlierNote. See prefixes.go.
	note, earlierNote string
	// joins are those that stand for this Complete alone. See joins.go.
	joins []join
	// threats are the joins that might undo it. Beside any, tagged is the ETag of the object whose tags it changes.
	threats []threat
	tagged  string
}

// Change has the bucket make a change, and answers as Ask does. It also returns any error of the body's or
// the client's, and does not touch the body after it has returned. After object.ErrUnavailable or
// object.ErrBusy the change may or may not have happened, but see Client.Ended. A key under an immutable prefix is never changed.
func (b *Bucket) Change(ctx context.Context, r Request, body Body, client Client) (*http.Response, error) {
	client.Since = cmp.Or(client.Since, time.Now())
	if err := b.admitChange(ctx, r); err != nil {
		return nil, err
	}
	body = body.unlessRecord(r)
	// Once the change may be sent, its answer is awaited even if the client leaves, or the key would stay locked.
	sending, stop := changing(ctx)
	defer stop(nil)
	detach := context.AfterFunc(ctx, func() { stop(nil) })
	defer detach()

	c := b.newChangeOf(r, body, client, new(limit))
	if client.turn != nil {
		if err := client.turn.begin(c, stop); err != nil {
			return nil, err
		}
	}
	recorded := startRecord(client, b.Names(r))
	c.enter = sync.OnceValues(func() (string, error) {
		defer detach()
		trailer, err := body.Vouch()
		if err != nil {
			return "", err
		}
		if err := recorded.mend(); err != nil {
			return "", err
		}
		go b.endInOutage(sending, stop)
		if !r.completes() { // its client is sent spaces meanwhile
			c.limit.start(sending, c.spent, stop)
		}
		if err := c.lock(sending); err != nil {
			return "", err
		}
		return trailer, c.limit.check()
	})
	defer c.unlock()
	answer, err := c.run(sending)
	c.forgetNotes(sending, err)
	err = c.unlessCompleted(sending, err)
	if client.Ended != nil {
		client.Ended(c.mayBeMade)
	}
	if err == nil && r.Moves != nil {
		err = c.deleteMoved(sending)
	}
	if err == nil && r.TellsID && r.replaces() && r.Method != http.MethodDelete {
		c.tellID(sending, answer)
	}
	if err == nil || statusOf(err) != 0 { // the client will take either for the outcome of its call
		if err := cmp.Or(recorded.wait(sending), b.CheckPlace()); err != nil {
			return nil, err
		}
	}
	return answer, err
}

func (b *Bucket) newChangeOf(r Request, body Body, client Client, l *limit) *change {
	c := &change{Bucket: b, body: body, client: client, limit: l}
	c.request, c.id = r.withBareStars().withoutID()
	return c
}

func (b *Bucket) admitChange(ctx context.Context, r Request) error {
	if r.Moves != nil {
		if err := b.admitChange(ctx, r.Moves.Deletion()); err != nil {
			return err
		}
	}
	if !b.onS3 {
		return errReadOnly
	}
	if b.frozen(r.Key) {
		return errFrozen
	}
	if slices.ContainsFunc(r.Header.Values("If-Match"), func(etag string) bool { return strings.Trim(etag, `", `) == "" }) { // a server may take it for none
		return Refusal{http.StatusPreconditionFailed, "PreconditionFailed", "No object has an empty ETag."}
	}
	if err := b.admit(ctx, r); err != nil {
		return err
	}
	return b.checkNoStore(ctx, r.Key)
}

func (r Request) completes() bool { return r.Method == http.MethodPost && r.Query.Has("uploadId") }
func (r Request) aborts() bool    { return r.Method == http.MethodDelete && r.Query.Has("uploadId") }

// replaces reports whether a change makes or deletes a version.
func (r Request) replaces() bool { return len(r.Query) == 0 || r.completes() }

// Names returns what a change could undo: a key, a part, an upload that it ends, or nothing if it begins one.
func (b *Bucket) Names(r Request) []string {
	key := b.keyName(r)
	switch {
	case r.Moves != nil:
		return []string{key, b.keyName(r.Moves.Deletion())}
	case r.completes():
		return []string{key, b.ending(r, http.MethodPost)}
	case r.aborts():
		return []string{b.ending(r, http.MethodDelete)}
	case r.replaces(), r.Query.Has("tagging"):
		return []string{key}
	case r.Query.Has("partNumber"):
		number, _ := strconv.Atoi(r.Query.Get("partNumber")) // it has many spellings
		return []string{fmt.Sprintf("%s/%s/%d", r.Query.Get("uploadId"), key, number)}
	}
	return nil
}

func (b *Bucket) keyName(r Request) string { return b.Bucket + "/" + asPath(r.Key) }

// ending names the Completes or the Aborts of an upload. Either would take a later part away, but they need not wait for each other.
func (b *Bucket) ending(r Request, method string) string {
	return fmt.Sprintf("%s/%s/%s/%s", r.Query.Get("uploadId"), b.Bucket, asPath(r.Key), method)
}

// effect is the same only for changes that leave the same behind. So a client's second try need not wait for
// its first to lapse. A Complete or a rename has none, since its repeat could be answered while the first is still at work.
func (c *change) effect() string {
	r := c.request
	switch {
	case r.completes(), r.Moves != nil:
		return ""
	case r.replaces() && r.Method == http.MethodDelete:
		return deletes
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %q %q %q %q%s", r.Method, r.Key, r.Query, r.Header, c.body.Digest(), c.id))
	return string(sum[:])
}

func (c *change) lock(ctx context.Context) error {
	names := c.Names(c.request)
	if names == nil {
		return c.client.Waiting()
	}
	var after []string
	isPart := c.request.Query.Has("partNumber")
	if isPart {
		after = []string{c.ending(c.request, http.MethodPost), c.ending(c.request, http.MethodDelete)}
	}
	client := c.client
	client.Abandoned = func() bool { return c.client.Abandoned() && !c.mayBeJoining() }
	if names[0] == c.keyName(c.request) {
		client.Check = func() error { return c.prepareKey(ctx) }
	}
	lost := max(0, c.spent-spareTime)
	hold, err := c.takeTurn(ctx, names, c.effect(), client, func(ctx context.Context, h Hold) error {
		h.Delayed(lost)
		return c.awaitLine(ctx, h, after)
	})
	if err != nil {
		return err
	}
	c.hold.Store(&hold)
	if !isPart {
		return nil
	}
	return client.BeforePart(PartTry{Digest: c.body.Digest(), Size: c.body.Size, HasTwin: hold.PassedAnother()})
}

// awaitLine waits for as long as the lock lets a change whose upload is open at the bucket. A short body has not been
// begun, so in a line that moves it waits on, until it has just time left to be sent.
func (c *change) awaitLine(ctx context.Context, h Hold, after []string) error {
	err := h.Await(ctx, after...)
	deadline := c.limit.at.Load()
	if !errors.Is(err, object.ErrBusy) || AwaitsEarlierChange(err) || c.body.Size > step || deadline == nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(-leastTime-spareTime))
	defer cancel()
	if later := h.Await(ctx, after...); later == nil || ctx.Err() == nil {
		return later
	}
	return err
}

// mayBeJoining reports whether the bucket may be at work on a Complete, which can take longer than a lock takes to lapse.
// S3 begins its answer before it joins the parts.
func (c *change) mayBeJoining() bool {
	x := c.latest.Load()
	return c.request.completes() && x != nil && x.answering.Load()
}

// prepareKey is Client.Check with what a change of a key needs before it.
func (c *change) prepareKey(ctx context.Context) error {
	if err := c.checkDeclared(ctx, c.request.Key); err != nil {
		return err
	}
	if moved := c.request.Moves; moved != nil {
		if err := c.checkDeclared(ctx, moved.Key); err != nil {
			return err
		}
	}
	if err := c.client.Check(); err != nil {
		return err
	}
	if err := c.checkIDInTurn(ctx); err != nil {
		return err
	}
	return c.findThreats(ctx)
}

func (c *change) unlock() {
	if hold := c.hold.Load(); hold != nil {
		(*hold).Release(c.namesInDoubt(c, c.deletion))
	}
}

func (b *Bucket) namesInDoubt(changes ...*change) (names []string) {
	for _, c := range changes {
		if c != nil && c.inDoubt {
			names = append(names, b.Names(c.request)...)
		}
	}
	return names
}

func (c *change) mustStop() bool {
	hold := c.hold.Load()
	return hold != nil && !(*hold).Good() || c.client.Abandoned()
}

// run sends the change until it has an outcome that is the client's business.
func (c *change) run(ctx context.Context) (*http.Response, error) {
	room, release := c.set.roomToKeep(c.body.Size)
	defer release()
	c.kept = keep(c.set.config.Spool, room, c.body, c.request.replaces())
	defer c.kept.close()
	for sends := 0; sends < maxSends+min(c.cheapRaces, maxRaces); sends++ {
		answer, err := c.try(ctx)
		if err != errOvertaken {
			return answer, err
		}
		if err := c.kept.rewind(); err != nil {
			return nil, err
		}
		if !c.kept.whole() { // the rest has yet to come, so it is too early for the lock
			continue
		}
		if _, err := c.enter(); err != nil {
			return nil, err
		}
	}
	return nil, errOvertaken
}

// try returns errOvertaken if nothing has happened, and another try may succeed.
func (c *change) try(ctx context.Context) (*http.Response, error) {
	r := c.request
	r.Header = http.Header{}
	maps.Copy(r.Header, c.request.Header)
	pinned, err := c.pin(ctx, r.Header)
	if err != nil {
		return nil, err
	}
	if pinned && r.Method == http.MethodDelete && r.Header.Get("If-None-Match") != "" {
		return c.deleteAbsent(ctx)
	}
	if err := c.limit.check(); err != nil {
		return nil, err
	}
	c.spent = cmp.Or(c.spent, time.Since(c.client.Since))
	r.expires = true
	r.forChange = true
	body := c.body
	body.Reader = &limitExtender{Reader: c.kept, limit: c.limit}
	body.Vouch = sync.OnceValues(func() (string, error) {
		asked := time.Now()
		trailer, err := c.enter()
		if err != nil {
			return "", err
		}
		if pinned && body.Size <= step && time.Since(asked) > stalePin { // nothing has been sent yet
			return "", errOvertaken
		}
		return trailer, c.leaveNotes(ctx, r.Header)
	})
	x := c.newChange(ctx, c.mustStop)
	c.latest.Store(x)
	answer, err := x.change(r, body)
	c.inDoubt = x.inDoubt()
	c.mayBeMade = c.mayBeMade || err == nil || c.inDoubt
	switch {
	case x.refusal.Code == "RequestTimeTooSkewed" && !c.tooOld: // once is bad luck, and twice is a fault of the link
		c.tooOld = true
		return nil, errOvertaken
	case x.refusal.Status == http.StatusBadRequest && x.refusal.Code == "RequestTimeout": // S3 waits 20 s for a body's next bytes, and our clients may take longer
		return nil, errOvertaken
	case pinned && c.lostRace(err) && c.body.Size <= CheaplyResent && !r.completes() && c.lastWasAbsent == nil:
		c.cheapRaces++
		return nil, errOvertaken
	case pinned && (x.cutOff() || c.lostRace(err)):
		return nil, errOvertaken
	case err == nil:
		if err := c.stopThreats(ctx, answer); err != nil {
			return nil, err
		}
	}
	return answer, err
}

// leaveNotes comes under the key's lock, before a change is sent with those conditions. A Complete has two notes.
// They share one trip to the log, since each try needs them anew, and all that wait for the key wait for that too.
func (c *change) leaveNotes(ctx context.Context, conditions http.Header) error {
	if !c.request.completes() {
		return nil
	}
	var notes errgroup.Group
	notes.Go(func() error { return c.noteJoin(ctx, conditions) })
	notes.Go(func() error { return c.noteComplete(ctx, conditions) })
	return notes.Wait()
}

// forgetNotes removes a Complete's notes, if its outcome is known.
func (c *change) forgetNotes(ctx context.Context, outcome error) {
	if !c.request.completes() || c.inDoubt {
		return
	}
	var notes sync.WaitGroup
	notes.Go(func() { c.forgetJoins(ctx, outcome) })
	notes.Go(func() { c.forgetComplete(ctx, outcome) })
	notes.Wait()
}

// deleteAbsent sends nothing, since no condition could keep it from a later version. The key must have been seen absent under the lock.
func (c *change) deleteAbsent(ctx context.Context) (*http.Response, error) {
	if c.hold.Load() == nil {
		return nil, errOvertaken
	}
	answer := &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}
	switch err := c.stopThreats(ctx, answer); err {
	case nil:
		return answer, nil
	case errUndone: // there was nothing to undo
		return nil, errOvertaken
	default:
		return nil, err
	}
}

package store

// This file is a gateway's half of a client's commit. The catalog's half is told in catalog/fence.go, which
// keeps a write that was given up from undoing a later one, and in catalog/intents.go, which stages writes.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// maxOvertaken is how often a concurrent write of the same key may overtake a write (catalog/fence.go) before its client
// is told to try again. The appender lets an overtaken write go first at its next try, so only one that is delayed loses twice.
const maxOvertaken = 16

var errUnwanted = fmt.Errorf("%w: the client may have given up", object.ErrUnavailable)

// commit is one client's change on its way through the log. It may take several tries, but each op takes effect once.
type commit struct {
	*Write
	bytes commitlog.BytesCheck
	// stored is the blob that the request itself stores, if it does. encryption is what the bucket must confirm for that.
	stored     stripe.Blob
	encryption object.Encryption

	// These are set for the first try, and later tries renew only the fence's Wanted and Origin. All tries thus log the same
	// version, and a salvage of a damaged log does not take them for different writes.
	first catalog.CommandID
	fence catalog.Fence
	dated time.Time
	aged  time.Time
	sent  bool // some try may have reached the log
}

// draft checks that the client is still waiting, and returns the commands of the next try.
//
// places[i] is the index that ops[i] had in the first try. It gives the op the same first id in every try, by which the
// log recognises a repeat.
func (c *commit) draft(ctx context.Context, ops []catalog.Op, places ...int) ([]catalog.Command, error) {
	// The order matters: the position is read first, and the client is asked afterwards.
	commands, position, err := c.commandsFor(ctx, ops)
	if err != nil {
		return nil, err
	}
	if !c.sent {
		c.first = catalog.NewCommandID(position)
		c.fence.Began = position
	}
	if err := c.checkWanted(); err != nil {
		return nil, err
	}
	if !c.sent && c.store.catalog.Furthest().Number > position+catalog.CommandLife/2 {
		return c.draft(ctx, ops, places...) // the client took so long to reply that the id would soon expire
	}
	if !c.sent {
		c.dated = c.store.now()
		c.aged = born(c.dated)
	}
	c.fence.Wanted = position
	c.fence.Origin = c.currentOrigin()
	for i := range commands {
		commands[i].Date(c.fence.Began, c.dated)
		if c.aged.After(c.dated) {
			commands[i].AgeFrom(c.aged)
		}
		commands[i].First = c.first.Plus(places[i])
		if !c.sent {
			commands[i].ID = commands[i].First
		}
	}
	return commands, nil
}

func (c *commit) checkWanted() error {
	err := c.client.Allowed()
	if err == nil {
		err = c.client.Waiting(c.first)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errUnwanted, err)
	}
	return nil
}

// plainly commits ops without an intent, so any bytes that they name must be known to be in the bucket. It sends an op
// again if it is overtaken, and leaves out the ops that are nil.
func (c *commit) plainly(ctx context.Context, all []catalog.Op) ([]catalog.Result, error) {
	results := make([]catalog.Result, len(all))
	for try := range maxOvertaken {
		var ops []catalog.Op
		var places []int
		for i, op := range all {
			if op != nil && (try == 0 || results[i].Refusal == object.ErrOvertaken) {
				ops = append(ops, op)
				places = append(places, i)
			}
		}
		if len(ops) == 0 {
			break
		}
		commands, err := c.draft(ctx, ops, places...)
		if err != nil {
			return nil, err
		}
		judged, err := c.store.log.CommitFenced(ctx, new(c.fence), c.bytes, commands)
		if c.sent && isRefusal(err) { // a refusal says that nothing changed, but an earlier try may have
			return nil, fmt.Errorf("%w: %v", object.ErrUnavailable, err)
		}
		if err != nil {
			return nil, err
		}
		c.sent = true
		for i, result := range judged {
			results[places[i]] = result
		}
	}
	return results, nil
}

func (c *commit) plainlyOne(ctx context.Context, op catalog.Op) (catalog.Result, error) {
	results, err := c.plainly(ctx, []catalog.Op{op})
	if err != nil {
		return catalog.Result{}, err
	}
	c.made.Store(results[0].Made)
	return results[0], results[0].Err()
}

func isRefusal(err error) bool {
	_, refused := errors.AsType[object.Refusal](err)
	return refused
}

// pending is a write's bytes, while they are being stored or looked for.
type pending struct {
	failed context.Context // ends if storing or finding them fails
	fail   context.CancelFunc
	done   chan struct{}
	err    error // valid once done is closed
}

func inBackground(ctx context.Context, work func(context.Context) error) *pending {
	p := &pending{done: make(chan struct{})}
	p.failed, p.fail = context.WithCancel(context.Background())
	go func() {
		defer close(p.done)
		if p.err = work(ctx); p.err != nil {
			p.fail()
		}
	}()
	return p
}

func (p *pending) wait() error {
	<-p.done
	return p.err
}

func (p *pending) isOver() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// beside commits an op whose bytes are not known to be in the bucket yet. It logs an intent while they are on their way, and
// resolves the intent once they are stored. If the leader declines or cancels the intent, the op is committed plainly.
func (c *commit) beside(ctx context.Context, op catalog.Op, bytes *pending) (catalog.Result, error) {
	staged, err := c.stage(ctx, op, bytes)
	if !bytes.isOver() && !errors.Is(err, errUnwanted) {
		err = nil // if staging has failed before the bytes were stored, there is time for a plain commit
	}
	err = cmp.Or(bytes.wait(), err)
	confirmSegments := sync.OnceValue(func() error { return c.confirmSegments(ctx, op) })
	resolved := false
	if err == nil && staged != nil {
		resolved, err = c.resolve(ctx, staged, confirmSegments)
	}
	if resolved {
		c.made.Store(staged.Result.Made)
		return staged.Result, nil
	}
	if err == nil {
		err = confirmSegments()
	}
	if err != nil {
		c.withdraw()
		return catalog.Result{}, err
	}
	return c.plainlyOne(ctx, op)
}

// stage logs an intent for op. It returns nil and no error if the leader declines to. It gives up if the bytes fail.
func (c *commit) stage(ctx context.Context, op catalog.Op, bytes *pending) (*commitlog.Staged, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(bytes.failed, cancel)()
	commands, err := c.draft(ctx, []catalog.Op{op}, 0)
	if err != nil {
		return nil, err
	}
	commands[0].Encryption = c.encryption
	staged, err := c.store.log.Stage(ctx, c.fence, c.bytes, commands[0])
	c.sent = !isRefusal(err)
	return staged, err
}

func (c *commit) resolve(ctx context.Context, staged *commitlog.Staged, confirmSegments func() error) (resolved bool, _ error) {
	if err := c.client.Allowed(); err != nil {
		return false, fmt.Errorf("%w: %w", errUnwanted, err)
	}
	return staged.Resolve(ctx, confirmSegments)
}

// confirmSegments has the members look in the bucket for the bytes that this request has stored, in case this gateway has
// written to a copy of the bucket (package witness).
func (c *commit) confirmSegments(ctx context.Context, op catalog.Op) error {
	if c.stored.Size == 0 {
		return nil
	}
	return c.store.tier.Confirm(ctx, c.stored, catalog.NeedsClaim(op))
}

// withdraw ends a commit that has failed. Its intent may still take effect, if the catalog is rebuilt first.
func (c *commit) withdraw() {
	if c.sent {
		c.store.log.CommitInBackground(catalog.Withdraw{Intent: c.first})
	}
}

// commitAll commits ops that name no bytes, each by itself. It leaves out those that are nil.
func (w *Write) commitAll(ctx context.Context, ops []catalog.Op) ([]catalog.Result, error) {
	if err := w.checkDate(ctx, ops...); err != nil {
		return nil, err
	}
	return (&commit{Write: w}).plainly(ctx, ops)
}

func (w *Write) commit(ctx context.Context, op catalog.Op) error {
	left, err := w.withoutRepeats(ctx, []catalog.Op{op})
	if err != nil {
		return err
	}
	results, err := w.commitAll(ctx, left)
	if err != nil {
		return err
	}
	return results[0].Err()
}

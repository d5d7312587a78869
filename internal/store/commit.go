package store

// This file is a gateway's half of a client's commit. The catalog's half is told in catalog/fence.go, which
// keeps a write that was given up from undoing a later one, and in catalog/intents.go, which stages writes.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
)

// maxOvertaken is how often a write may be overtaken before its client is told to try again.
// The appender lets a loser go first at its next try, so a second time already takes a delay.
const maxOvertaken = 16

var errUnwanted = fmt.Errorf("%w: the client may have given up", object.ErrUnavailable)

// commit is one client's change on its way through the log. It may take several tries, but each op takes effect once.
type commit struct {
	*Write
	bytes commitlog.BytesCheck

	// These are set for the first try. Later ones change only the fence's Wanted, so that salvage sees one version.
	first catalog.CommandID
	fence catalog.Fence
	dated time.Time
	sent  bool // some try may have reached the log

	// staging is nil unless stage was called. The fields below it are valid once it is closed.
	staging     chan struct{}
	stopStaging context.CancelFunc
	staged      *commitlog.Staged
	stagingErr  error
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
	}
	c.fence.Wanted = position
	c.fence.Origin = c.currentOrigin()
	for i := range commands {
		commands[i].Date(c.fence.Began, c.dated)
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

// plainly commits ops whose bytes, if they name any, are known to be in the bucket. It leaves out those that are nil.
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
	return results[0], results[0].Err()
}

func isRefusal(err error) bool {
	_, refused := errors.AsType[object.Refusal](err)
	return refused
}

// stage logs, in the background, an intent for the op that prepare returns. Meanwhile the caller stores the op's bytes,
// or looks for them. It must then call finish or withdraw.
func (c *commit) stage(ctx context.Context, required object.Encryption, prepare func() (catalog.Op, error)) {
	ctx, c.stopStaging = context.WithCancel(ctx)
	c.staging = make(chan struct{})
	send := func() (*commitlog.Staged, error) {
		op, err := prepare()
		if err != nil {
			return nil, err
		}
		commands, err := c.draft(ctx, []catalog.Op{op}, 0)
		if err != nil {
			return nil, err
		}
		commands[0].Encryption = required
		staged, err := c.store.log.Stage(ctx, c.fence, c.bytes, commands[0])
		c.sent = !isRefusal(err)
		return staged, err
	}
	go func() {
		defer close(c.staging)
		defer c.stopStaging()
		c.staged, c.stagingErr = send()
	}()
}

// withdraw ends a commit that has failed. Its intent may still take effect, if the catalog is rebuilt first.
func (c *commit) withdraw() {
	if c.staging == nil {
		return
	}
	c.stopStaging()
	<-c.staging
	if c.sent {
		c.store.log.CommitInBackground(catalog.Withdraw{Intent: c.first})
	}
}

// finish makes op take effect, now that the bucket has its bytes. It resolves the intent if there is one, and otherwise
// commits plainly. askWitness has the members look in the bucket for the bytes that this write stored.
func (c *commit) finish(ctx context.Context, op catalog.Op, askWitness func() error) (_ catalog.Result, err error) {
	askWitness = sync.OnceValue(askWitness)
	resolved := false
	if c.staging != nil {
		resolved, err = c.resolve(ctx, askWitness)
	}
	if resolved {
		return c.staged.Result, nil
	}
	if err == nil {
		err = askWitness()
	}
	if err != nil {
		c.withdraw()
		return catalog.Result{}, err
	}
	return c.plainlyOne(ctx, op)
}

func (c *commit) resolve(ctx context.Context, askWitness func() error) (resolved bool, _ error) {
	select {
	case <-c.staging:
		if c.stagingErr != nil && !errors.Is(c.stagingErr, errUnwanted) {
			return false, nil // staging failed before the bytes were stored, so there is time for a plain commit
		}
	default:
		<-c.staging
	}
	if c.staged == nil {
		return false, c.stagingErr
	}
	if err := c.client.Allowed(); err != nil {
		return false, fmt.Errorf("%w: %w", errUnwanted, err)
	}
	return c.staged.Resolve(ctx, askWitness)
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

package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// These are round numbers that were not measured.
const (
	receiptSweep = 64  // entries between sweeps of old receipts
	fetchWindow  = 200 // large records that are read together
	// MaxReleased bounds the released blobs that wait for a reply to carry them. Any
	// beyond it stay in the instances' memory until they have gone unused for long enough.
	MaxReleased = 100_000
)

// Applied is what Apply got done. It is valid even beside an error.
type Applied struct {
	Head     Head
	Results  map[CommandID]Result
	Released []stripe.Blob // the first MaxReleased
}

// Apply applies consecutive entries to a catalog whose head is from, and
// otherwise returns ErrConflict.
//
// The state that it reaches does not depend on how entries are grouped into
// calls, or on who makes them. A large entry takes several batches; whoever
// finishes it skips, by their receipts, the commands that are done.
func (c *Catalog) Apply(ctx context.Context, from Head, entries []Entry) (Applied, error) {
	a := applier{
		state: newState(ctx, c.kv),
		done:  Applied{Head: from, Results: map[CommandID]Result{}}, pending: map[CommandID]Result{},
	}
	a.head = from
	err := a.entries(entries)
	return a.done, err
}

// applier is one call of Apply.
type applier struct {
	*state
	done    Applied
	pending map[CommandID]Result

	toCome  []Command // the current one first
	fetched int       // how many of those the state has read for
}

func (a *applier) entries(entries []Entry) error {
	for _, e := range entries {
		a.toCome = append(a.toCome, e.Commands...)
	}
	for _, e := range entries {
		if err := a.entry(e); err != nil {
			return err
		}
	}
	return a.flush()
}

func (a *applier) entry(e Entry) error {
	if e.Number != a.head.Number+1 {
		return fmt.Errorf("log entry %d cannot follow %d", e.Number, a.head.Number)
	}
	if e.Previous == a.head.Hash {
		for _, command := range e.Commands {
			if len(a.writes)+len(a.clears) > flushWrites || a.size > mayPrecede(command.Op) {
				if err := a.flush(); err != nil {
					return err
				}
			}
			a.fetchAhead()
			a.pending[command.ID] = a.command(command, e.Number)
			a.pass(1)
		}
		a.head.Hash = e.Hash
	} else {
		a.pass(len(e.Commands))
	}
	a.head.Number = e.Number
	a.forgetOutlived()
	if e.Number%receiptSweep == 0 && e.Number > CommandLife {
		a.clear(Range{receiptsAt(e.Number - CommandLife - receiptSweep), receiptsAt(e.Number - CommandLife)})
	}
	return a.err
}

// fetchAhead reads what the next few commands need, unless that is done. A small command can
// name a large record, so reading for all at once could take gigabytes.
func (a *applier) fetchAhead() {
	if a.fetched > 0 {
		return
	}
	a.forgetIfLarge()
	a.fetched = fitWindow(a.toCome)
	a.fetchFor(a.toCome[:a.fetched])
}

// fitWindow counts the leading commands that name fetchWindow versions and uploads at most, and always the first.
func fitWindow(commands []Command) int {
	large := map[string]bool{}
	for i, command := range commands {
		for _, key := range command.Op.touches() {
			if strings.HasPrefix(key, versionKeys) || strings.HasPrefix(key, uploadKeys) {
				large[key] = true
			}
		}
		if i > 0 && len(large) > fetchWindow || i == object.MaxPage {
			return i
		}
	}
	return len(commands)
}

func (a *applier) pass(commands int) {
	a.toCome = a.toCome[commands:]
	a.fetched = max(0, a.fetched-commands)
}

func (a *applier) command(command Command, entry uint64) Result {
	if command.ID.Seen+CommandLife < entry {
		return Result{Expired: true}
	}
	key := command.ID.receiptKey()
	if earlier := load(a.state, key, codeResult); earlier != nil {
		return *earlier
	}
	a.head.Stamp++
	a.copied = nil
	a.dated = time.Time{}
	refusal, _ := errors.AsType[object.Refusal](a.perform(command))
	result := Result{Refusal: refusal, Copied: a.copied, Modified: a.dated}
	a.put(key, encode(result, codeResult))
	return result
}

func (a *applier) flush() error {
	if a.err != nil {
		return a.err
	}
	a.put(headKey, a.head.record())
	batch := Batch{If: a.done.Head.guard(), Clears: a.clears, Writes: sorted(a.writes)}
	if err := a.kv.Write(a.ctx, batch); err != nil {
		return err
	}
	a.done.Head = a.head
	room := MaxReleased - len(a.done.Released)
	a.done.Released = append(a.done.Released, a.released[:min(room, len(a.released))]...)
	maps.Copy(a.done.Results, a.pending)

	a.absorbBatch()
	clear(a.pending)
	a.writes = map[string][]byte{}
	a.clears = nil
	a.released = nil
	a.size = 0
	return nil
}

// absorbBatch makes what was read before the batch true of the KV after it.
func (s *state) absorbBatch() {
	maps.DeleteFunc(s.stored, func(key string, _ []byte) bool { return within(s.clears, key) })
	maps.Copy(s.stored, s.writes)
	maps.DeleteFunc(s.ranges, func(r Range, _ []Pair) bool { return s.batchAlters(r) })
}

func (s *state) batchAlters(r Range) bool {
	for key := range s.writes {
		if r.Contains(key) {
			return true
		}
	}
	return slices.ContainsFunc(s.clears, func(cleared Range) bool { return cleared.From < r.To && r.From < cleared.To })
}

// Receipts returns the results of those commands that the catalog shows applied, and the head at which it does.
func (c *Catalog) Receipts(ctx context.Context, ids []CommandID) (map[CommandID]Result, Head, error) {
	keys := make([]string, len(ids))
	for i, id := range ids {
		keys[i] = id.receiptKey()
	}
	snapshot, values, err := c.read(ctx, keys...)
	if err != nil {
		return nil, Head{}, err
	}
	results := map[CommandID]Result{}
	for i, value := range values {
		if value == nil {
			continue
		}
		results[ids[i]], err = decode(value, codeResult)
		if err != nil {
			return nil, Head{}, err
		}
	}
	return results, snapshot.Head, nil
}

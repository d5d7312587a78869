package catalog

import (
	"context"
	"fmt"
	"slices"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/stripe"
)

// MaxReleased bounds the released blobs that wait for a reply to carry them. Any beyond it stay in the
// instances' memory until they have gone unused for long enough.
const MaxReleased = 100_000

// Applied is what Apply got done. It is valid even beside an error.
type Applied struct {
	Head     Head
	Results  map[CommandID]Result
	Released []stripe.Blob // the first MaxReleased
}

// Apply publishes consecutive entries in a catalog whose head is from, and otherwise returns ErrConflict.
//
// It reads no record and decides nothing, so the state that it reaches depends neither on how entries are
// grouped into calls, nor on which build makes them. A reader sees all of an entry, or none of it.
func (c *Catalog) Apply(ctx context.Context, from Head, entries []Entry) (Applied, error) {
	done := Applied{Head: from, Results: map[CommandID]Result{}}
	for len(entries) > 0 {
		count := fitBatch(entries)
		if err := c.publish(ctx, &done, entries[:count]); err != nil {
			return done, err
		}
		entries = entries[count:]
	}
	return done, nil
}

// fitBatch counts the leading entries that one batch has room for, and always the first.
func fitBatch(entries []Entry) int {
	var size batchSize
	for i, e := range entries {
		size.writes += len(e.Clears)
		for _, p := range e.Writes {
			size.add(p)
		}
		if i > 0 && size.full() {
			return i
		}
	}
	return len(entries)
}

// publish writes entries as one batch, and then adds them to done.
func (c *Catalog) publish(ctx context.Context, done *Applied, entries []Entry) error {
	batch := Batch{If: done.Head.guard()}
	head := done.Head
	var counted []Entry
	for _, e := range entries {
		if e.Number != head.Number+1 {
			return fmt.Errorf("log entry %d cannot follow %d", e.Number, head.Number)
		}
		if e.Previous == head.Hash {
			counted = append(counted, e)
			batch.add(e)
		}
		head.Position = head.After(e)
	}
	if err := CheckLevel(head.Level); err != nil {
		return err
	}
	batch.Writes = append(batch.Writes, Pair{headKey, head.record()})
	if err := c.kv.Write(ctx, batch); err != nil {
		return err
	}
	done.Head = head
	for _, e := range counted {
		for _, v := range e.Verdicts {
			done.Results[v.ID] = v.Result
		}
		blobs := e.released()
		done.Released = append(done.Released, blobs[:min(len(blobs), MaxReleased-len(done.Released))]...)
	}
	return nil
}

// add makes the batch end with an entry's changes.
func (b *Batch) add(e Entry) {
	if len(e.Clears) > 0 { // a batch makes all its clears first
		b.Writes = slices.DeleteFunc(b.Writes, func(p Pair) bool { return within(e.Clears, p.Key) })
		b.Clears = append(b.Clears, e.Clears...)
	}
	b.Writes = append(b.Writes, e.Writes...)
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
		results[ids[i]], err = codec.Decode(value, codeResult)
		if err != nil {
			return nil, Head{}, err
		}
	}
	// Whoever published them may have failed, or died, before its Write had ended.
	if securer, has := c.kv.(Securer); has && len(results) > 0 {
		if err := securer.Secure(ctx, snapshot.Head); err != nil {
			return nil, Head{}, err
		}
	}
	return results, snapshot.Head, nil
}

// Securer is a KV whose Write, after it has published a head, does more that an acknowledgement must wait for.
type Securer interface {
	// Secure does that for a head that has been read.
	Secure(context.Context, Head) error
}

package catalog

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Judging is serial, and most of its time would go on reading. See journal/outcomes-in-the-log.md.
const (
	keysPerRead   = 128
	parallelReads = 16
)

// view is the catalog as it will be once a judge's entries are applied: the KV, overlaid with those entries.
//
// The KV moves on meanwhile. As long as it does so by these very entries, the overlay hides that. Any other
// state must not be read, for a verdict that rests on it could still win its number and count: think of
// the empty KV of a catalog that is being rebuilt. So every read fetches the head too, and fails unless it is one of ours.
// A state that is merely old does no harm: an entry that follows it finds its number taken, or fails to swap the head.
type view struct {
	kv KV
	// entries lead from start, which has been applied, to end.
	entries    []Entry
	start, end Head

	// The last read found this head, at this revision.
	seen     Head
	revision int64
}

func newView(kv KV, at Head) *view { return &view{kv: kv, start: at, end: at, seen: at} }

func (v *view) add(e Entry) {
	v.entries = append(v.entries, e)
	v.end.Position = v.end.After(e)
}

// dropApplied forgets the entries that the KV is known to hold. What was read before may lack them, and must be dropped too.
func (v *view) dropApplied() {
	v.entries = slices.Delete(v.entries, 0, int(v.seen.Number-v.start.Number))
	v.start = v.seen
}

// leadsThrough reports whether some of the leading entries, or none, give the catalog that head.
//
// Verdicts may have been published meanwhile, even by another leader. They change only an intent's own records. An entry
// whose commands read those cancels the intent, and then it is not sent, since this leader's own verdict fails.
func (v *view) leadsThrough(head Head) bool {
	at := v.start
	at.Verdicts = max(at.Verdicts, head.Verdicts)
	for i := 0; i < len(v.entries) && at.Number < head.Number; i++ {
		at.Position = at.After(v.entries[i])
	}
	return at == head
}

// changed returns what the entries leave under a key, if they change it.
func (v *view) changed(key string) (value []byte, changed bool) {
	for i := len(v.entries) - 1; i >= 0 && !changed; i-- {
		value, changed = v.entries[i].lookup(key)
	}
	return value, changed
}

// get reorders keys, and returns their values.
func (v *view) get(ctx context.Context, keys []string) ([][]byte, error) {
	values := make([][]byte, len(keys))
	readers := slices.Repeat([]view{*v}, 1+len(keys)/keysPerRead)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelReads)
	for i := range readers {
		from, to := i*len(keys)/len(readers), (i+1)*len(keys)/len(readers)
		reads.Go(func() error { return readers[i].read(ctx, keys[from:to], values[from:to]) })
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	*v = readers[0]
	return values, nil
}

func (v *view) read(ctx context.Context, keys []string, values [][]byte) error {
	slices.Sort(keys)
	var unchanged []string
	var places []int
	for i, key := range keys {
		var changed bool
		if values[i], changed = v.changed(key); !changed {
			unchanged = append(unchanged, key)
			places = append(places, i)
		}
	}
	stored, revision, err := v.kv.Peek(ctx, append(unchanged, headKey)...)
	if err != nil {
		return err
	}
	for i, place := range places {
		values[place] = stored[i]
	}
	head, err := ParseHead(stored[len(places)])
	if err != nil {
		return err
	}
	if !v.leadsThrough(head) {
		return ErrConflict
	}
	v.seen = head
	v.revision = revision
	return nil
}

// scan returns the first pairs that the KV holds of a range, for overlay. Several may run at once.
func (v *view) scan(ctx context.Context, r Range, limit int) (pairs []Pair, more bool, err error) {
	return v.kv.Scan(ctx, Query{Range: r, Limit: limit, Revision: v.revision, Head: v.seen.record()})
}

// overlay returns the records of a range, given all that the KV holds of it. A deleted one is nil.
func (v *view) overlay(r Range, stored []Pair) map[string][]byte {
	values := map[string][]byte{}
	for _, p := range stored {
		values[p.Key] = p.Value
	}
	for _, e := range v.entries {
		clearIn(values, e.Clears)
		for _, p := range e.writesIn(r) {
			values[p.Key] = p.Value
		}
	}
	return values
}

func clearIn(values map[string][]byte, ranges []Range) {
	if len(ranges) > 0 {
		maps.DeleteFunc(values, func(key string, _ []byte) bool { return within(ranges, key) })
	}
}

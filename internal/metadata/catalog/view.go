package catalog

import (
	"context"
	"maps"
	"slices"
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
func (v *view) leadsThrough(head Head) bool {
	at := v.start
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

// get reads keys that the entries do not change.
func (v *view) get(ctx context.Context, keys []string) ([][]byte, error) {
	values, revision, err := v.kv.Peek(ctx, append(slices.Clip(keys), headKey)...)
	if err != nil {
		return nil, err
	}
	head, err := parseHead(values[len(keys)])
	if err != nil {
		return nil, err
	}
	if !v.leadsThrough(head) {
		return nil, ErrConflict
	}
	v.seen = head
	v.revision = revision
	return values[:len(keys)], nil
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

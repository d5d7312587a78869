package store

// How a write that an agent repeats on another gateway takes effect once.
//
// A gateway commits nothing before it has asked the agent whether the write is still wanted, and with that question it
// tells the write's id. If the gateway then fails, the agent sends the request again, with that id. The next gateway
// first has the log recall the id (catalog.Recall). If the write has taken effect, the log gives its result,
// and the client is told that, whatever the key holds by now. Otherwise the log sees to it that the write
// never will, and the repeat goes on as a new write with an id of its own.

import (
	"context"
	"fmt"
	"slices"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
)

// Repeat says that the request repeats a write whose client was told that id, and reports whether that write has
// taken effect. If so, the request's change will only return its result. Of a DeleteMany it reports on the first key.
func (w *Write) Repeat(ctx context.Context, id catalog.CommandID) (tookEffect bool, _ error) {
	w.repeats = id
	results, err := w.recall(ctx, 1)
	if err != nil {
		return false, err
	}
	w.earlier = results[0]
	return w.earlier != nil, nil
}

// recall returns the results of the repeated write's ops, with nil for each that has not taken effect.
func (w *Write) recall(ctx context.Context, count int) ([]*catalog.Result, error) {
	commands, position, err := w.store.catalog.Draft(ctx, slices.Repeat([]catalog.Op{catalog.Recall{}}, count))
	if err != nil {
		return nil, err
	}
	for i := range commands {
		commands[i].First = w.repeats.Plus(i)
	}
	judged, err := w.store.log.CommitFenced(ctx, &catalog.Fence{Began: position, Wanted: position}, commitlog.Footing{}, commands)
	results := make([]*catalog.Result, count)
	for i, result := range judged {
		if result.Err() == nil {
			results[i] = &result
		} else if result.Refusal != object.ErrSuperseded {
			return nil, fmt.Errorf("%w: the log no longer knows what became of the first try", object.ErrUnavailable)
		}
	}
	return results, err
}

// withoutRepeats returns the ops, with nil in the place of each that has taken effect already.
func (w *Write) withoutRepeats(ctx context.Context, ops []catalog.Op) (_ []catalog.Op, err error) {
	earlier := []*catalog.Result{w.earlier}
	if w.repeats != (catalog.CommandID{}) && len(ops) > 1 {
		earlier, err = w.recall(ctx, len(ops))
	}
	left := slices.Clone(ops)
	for i, result := range earlier[:min(len(earlier), len(ops))] {
		if result != nil {
			left[i] = nil
			w.partlyMade = true
		}
	}
	return left, err
}

// MadeEarlier returns the size, digest and date of what the repeated write has made, if it has.
func (w *Write) MadeEarlier(key string) (v object.Version, made bool) {
	if w.earlier == nil || w.earlier.Copied == nil {
		return v, false
	}
	return object.Version{Key: key, Size: w.earlier.Copied.Size, Digest: w.earlier.Copied.Digest, Modified: w.earlier.Modified}, true
}

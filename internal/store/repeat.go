package store

// How a write that an agent repeats on another gateway takes effect once.
//
// A gateway commits nothing before it has asked the agent whether the write is still wanted, and with that question it
// tells the write's id. If the gateway then fails, the agent sends the request again, with that id. The next gateway
// first has the log recall the id (catalog.Recall). If the write has taken effect, the log gives its result,
// and the client is told that, whatever the key holds by now. Otherwise the log sees to it that the write
// never will, and the repeat goes on as a new write with an id of its own. A further repeat recalls both.

import (
	"context"
	"fmt"
	"slices"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
)

// Repeat marks the request as a repeat of earlier tries, whose ids their gateways told the client. If one of those has
// taken effect, this request changes nothing, and returns that try's result.
func (w *Write) Repeat(ctx context.Context, ids ...catalog.CommandID) error {
	w.repeats = ids
	_, err := w.recall(ctx, 1)
	return err
}

// TookEffectEarlier reports whether an earlier try is known to have taken effect. For a batch of deletes it speaks only
// of the first key, until DeleteMany has been called.
func (w *Write) TookEffectEarlier() bool { return w.earlier != nil }

// recall reports which of the repeated write's ops have taken effect.
func (w *Write) recall(ctx context.Context, count int) (made []bool, _ error) {
	made = make([]bool, count)
	for _, id := range w.repeats {
		commands, position, err := w.commandsFor(ctx, slices.Repeat([]catalog.Op{catalog.Recall{}}, count))
		if err != nil {
			return nil, err
		}
		for i := range commands {
			commands[i].First = id.Plus(i)
		}
		judged, err := w.store.log.CommitFenced(ctx, &catalog.Fence{Began: position, Wanted: position}, commitlog.BytesCheck{}, commands)
		if err != nil {
			return nil, err
		}
		for i, result := range judged {
			if result.Err() == nil {
				made[i] = true
				w.earlier = &result
			} else if result.Refusal != object.ErrSuperseded {
				return nil, fmt.Errorf("%w: the log no longer knows what became of an earlier try", object.ErrUnavailable)
			}
		}
	}
	return made, nil
}

// withoutRepeats returns the ops, with nil in the place of each that has taken effect already.
func (w *Write) withoutRepeats(ctx context.Context, ops []catalog.Op) (_ []catalog.Op, err error) {
	made := []bool{w.TookEffectEarlier()}
	if len(ops) != 1 {
		made, err = w.recall(ctx, len(ops))
	}
	left := slices.Clone(ops)
	for i := range made {
		if made[i] {
			left[i] = nil
		}
	}
	return left, err
}

// MadeEarlier returns the size, digest and date of the version that an earlier try made, if one did.
func (w *Write) MadeEarlier(key string) (v object.Version, made bool) {
	if w.earlier == nil || w.earlier.Copied == nil {
		return v, false
	}
	return object.Version{Key: key, Size: w.earlier.Copied.Size, Digest: w.earlier.Copied.Digest, Modified: w.earlier.Modified}, true
}

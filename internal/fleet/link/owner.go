package link

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// The calls in this file are for a slot's owner. An instance refuses those that
// change it unless they carry its newest generation.

const (
	// maxDrop chunk ids fit in one frame.
	maxDrop = 16 << 10
	// turnTimeout is how long an owner waits for a busy function. A healthy one
	// is rarely busy for long once the directory has stopped naming it.
	turnTimeout = 3 * time.Second
)

// Adopt gives a generation to whichever copy of the slot's function answers,
// starting one if need be, and returns it with its capacity. With ErrSuperseded it returns
// only the later generation that the copy has.
func (h *Hub) Adopt(ctx context.Context, slot wire.Slot, g wire.Generation) (wire.Instance, int64, error) {
	inst := wire.Instance{Slot: slot, Generation: g}
	woke, err := h.takeTurn(ctx, wire.Wake{Mode: wire.Adopt, Instance: inst})
	switch {
	case errors.Is(err, ErrExited):
		return wire.Instance{}, 0, ErrGone
	case err != nil:
		return wire.Instance{}, 0, err
	case woke.Generation != g:
		return wire.Instance{Generation: woke.Generation}, 0, ErrSuperseded
	}
	inst.Boot = woke.Boot
	h.learn(inst)
	return inst, woke.Capacity, nil
}

// KeepActive calls a slot's function and asks nothing of it. Lambda deactivates a function
// in a VPC after 14 days without a call, and then needs minutes to bring it back.
func (h *Hub) KeepActive(ctx context.Context, slot wire.Slot) error {
	_, err := h.takeTurn(ctx, wire.Wake{Instance: wire.Instance{Slot: slot}}) // no copy has boot id 0
	return err
}

// Duplicated reports whether this gateway has seen a second copy live beside the instance.
func (h *Hub) Duplicated(inst wire.Instance) bool {
	r := h.learn(inst)
	if r == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.history.duplicated
}

// Dismiss makes the copy that answers exit, unless its generation is newer. The platform
// then resets that copy, which comes back empty and with another boot id.
func (h *Hub) Dismiss(ctx context.Context, slot wire.Slot, g wire.Generation) error {
	_, err := h.takeTurn(ctx, wire.Wake{Mode: wire.Dismiss, Instance: wire.Instance{Slot: slot, Generation: g}})
	switch {
	case errors.Is(err, ErrExited):
		return nil
	case err == nil:
		return ErrSuperseded
	}
	return err
}

// takeTurn invokes a function, waiting a while if it is busy or was called too recently.
func (h *Hub) takeTurn(ctx context.Context, w wire.Wake) (wire.Woke, error) {
	ctx, cancel := context.WithTimeout(ctx, invokeTimeout)
	defer cancel()
	giveUp := time.Now().Add(turnTimeout)
	for pause := firstRetry; ; pause = min(2*pause, lastRetry) {
		woke, err := h.invoke(ctx, w)
		if !errors.Is(err, ErrBusy) && !errors.Is(err, ErrTooSoon) {
			return woke, err
		}
		if time.Now().After(giveUp) {
			return woke, ErrSilent
		}
		time.Sleep(pause)
	}
}

// Drop has the instance discard chunks. Even with no ids, it checks that the instance is alive, reachable and at the
// caller's generation, and keeps it warm.
func (h *Hub) Drop(ctx context.Context, inst wire.Instance, ids []stripe.ChunkID) error {
	for len(ids) > maxDrop {
		if err := h.Drop(ctx, inst, ids[:maxDrop]); err != nil {
			return err
		}
		ids = ids[maxDrop:]
	}
	_, err := h.order(ctx, inst, wire.KindDrop, wire.AppendChunkIDs(nil, ids...))
	return err
}

// Inventory lists the chunks that the instance says it holds.
func (h *Hub) Inventory(ctx context.Context, inst wire.Instance) ([]stripe.Chunk, error) {
	b, err := h.order(ctx, inst, wire.KindInventory, nil)
	if err != nil {
		return nil, err
	}
	defer h.buffers.Put(b)
	chunks, err := wire.DecodeChunks(b)
	if err != nil {
		return nil, ErrFailed
	}
	return chunks, nil
}

// Fill has the instance rebuild a chunk from the bucket, and waits until it has.
func (h *Hub) Fill(ctx context.Context, inst wire.Instance, fill wire.Fill) error {
	fill.Drop = fill.Drop[:min(len(fill.Drop), maxDrop/8)]
	meta, err := json.Marshal(fill)
	if err == nil {
		_, err = h.order(ctx, inst, wire.KindFill, meta)
	}
	if err == nil {
		h.billFill(fill)
	}
	return err
}

func (h *Hub) order(ctx context.Context, inst wire.Instance, kind wire.Kind, meta []byte) ([]byte, error) {
	s, err := h.wake(ctx, inst, probing)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	return s.await(ctx, wire.Header{Kind: kind, Generation: inst.Generation}, meta, &call{most: wire.MaxBody})
}

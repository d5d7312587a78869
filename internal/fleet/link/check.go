package link

// This file lets a store that calls no function notice that it could not, at no cost.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"mayfly/internal/fleet/wire"
)

const checkTimeout = 5 * time.Second

// Checker is an Invoker that can ask whether a call would be accepted, without running the function.
type Checker interface {
	// Check fails with the errors of Invoke, or with errors.ErrUnsupported.
	Check(ctx context.Context, slot wire.Slot) error
}

// Check implements Checker. A dry run needs only the right to invoke, and starts no instance.
func (l *Lambda) Check(ctx context.Context, slot wire.Slot) error {
	response, err := l.post(ctx, wire.Wake{Instance: wire.Instance{Slot: slot}}, "DryRun")
	if err != nil {
		return fmt.Errorf("%w: %v", ErrPlatform, err)
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(io.LimitReader(response.Body, maxAnswer)) // the status says enough
	switch {
	case response.StatusCode/100 == 2:
		return nil
	case response.StatusCode == http.StatusBadRequest:
		return errors.ErrUnsupported
	}
	return refusal(response, answer)
}

// Check brings Trouble up to date with whether a slot's function exists, and may be invoked.
func (h *Hub) Check(ctx context.Context, slot wire.Slot) {
	checker, ok := h.cfg.Invoker.(Checker)
	if !ok {
		return
	}
	asking, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if err := checker.Check(asking, slot); ctx.Err() == nil {
		h.trouble.checked(slot, err)
	}
}

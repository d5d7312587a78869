package link

import (
	"context"
	"time"

	"mayfly/internal/fleet/wire"
)

// The calls in this file let `mayfly doctor` measure the platform. None of them changes an instance.

// TimeWake is Wake, and also returns how long the platform took to wake the instance. That
// is 0 if it was awake already, or if others wanted it too.
func (h *Hub) TimeWake(ctx context.Context, inst wire.Instance) (*Session, time.Duration, error) {
	began := time.Now()
	s, err := h.wake(ctx, inst, unhurried)
	if err != nil {
		return nil, 0, err
	}
	r := s.remote
	r.mu.Lock()
	defer r.mu.Unlock()
	neverRefused := s.period.retry == refusedRetry && !s.period.limited
	invoked := s.period.invokeAt // by then the instance had not said that it was awake
	if !r.invoking || !neverRefused || s.period.users > 1 || invoked.Before(began) {
		return s, 0, nil
	}
	return s, max(0, s.period.started.Sub(invoked)), nil
}

// Socket names the connection that the session uses, or is "" if there is none.
func (s *Session) Socket() string {
	s.remote.mu.Lock()
	defer s.remote.mu.Unlock()
	if s.remote.socket == nil {
		return ""
	}
	return s.remote.socket.conn.RemoteAddr().String()
}

// InvokeEmpty invokes a slot's function once, and asks nothing of it. Its errors are those of an Invoker.
func (h *Hub) InvokeEmpty(ctx context.Context, slot wire.Slot) error {
	_, err := h.invoke(ctx, wire.Wake{Instance: wire.Instance{Slot: slot}}) // no copy has boot id 0
	return err
}

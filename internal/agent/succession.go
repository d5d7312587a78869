package agent

// This file keeps an agent's port in service across a restart. See connlimit.RunAlone for the steps of a stop.

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/connlimit"
	"mayfly/internal/protocol"
)

const (
	// successorHeader, on a request for ReadyPath, asks an agent that is stopping to free its port. Any other ignores it.
	// The answer has it too if the port is free, and its body ends once that agent has no early parts left to store.
	successorHeader = protocol.HeaderPrefix + "Successor"
	// successionLimit is how long a new agent tries to get its port.
	successionLimit = 2 * time.Second
	// briefTransfer is the most bytes that sockets take at once, however slow the client is.
	briefTransfer = 1 << 20
)

// inheritedPort was freed by an agent that may still be storing parts which it has answered early.
type inheritedPort struct {
	net.Listener
	predecessor <-chan struct{} // closed when it no longer is
}

// Listen opens the clients' port. If that is taken, it tries for so long to get it from an agent that is stopping.
func Listen(ctx context.Context, address string, limit time.Duration) (net.Listener, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var predecessor <-chan struct{}
	for {
		l, err := network.Listen(address)
		if err == nil {
			return inheritedPort{l, predecessor}, nil
		}
		if !errors.Is(err, syscall.EADDRINUSE) || ctx.Err() != nil {
			return nil, err
		}
		if ended := askForPort(ctx, address); ended != nil {
			predecessor = ended
		} else {
			sleep.For(ctx, 100*time.Millisecond)
		}
	}
}

// askForPort returns nil unless the port has been freed. The channel is closed when the answer ends.
func askForPort(ctx context.Context, address string) <-chan struct{} {
	listening, hangUp := context.WithTimeout(context.WithoutCancel(ctx), 2*drainLimit) // the other agent may be paused
	defer context.AfterFunc(ctx, hangUp)()
	r, err := http.NewRequestWithContext(listening, http.MethodGet, "http://"+address+ReadyPath, nil)
	if err != nil {
		hangUp()
		return nil
	}
	r.Host = "localhost" // see asksReadiness
	r.Header.Set(successorHeader, "1")
	answer, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(r)
	if err != nil || answer.Header.Get(successorHeader) == "" {
		hangUp()
		return nil
	}
	go func() {
		defer hangUp()
		_, _ = io.Copy(io.Discard, answer.Body) // an agent that has died stores nothing more either
	}()
	return listening.Done()
}

// yieldToSuccessor is the other side of askForPort. It reports whether it has answered.
func (a *Agent) yieldToSuccessor(w http.ResponseWriter, r *http.Request) bool {
	if r.Header.Get(successorHeader) == "" || a.serving.Err() == nil {
		return false
	}
	a.beginDrain()
	for !connlimit.YieldPort(r) { // the drain begins in a moment, and waits for this request
		if !sleep.For(r.Context(), time.Millisecond) {
			return false
		}
	}
	w.Header().Set(successorHeader, "1")
	_ = http.NewResponseController(w).Flush() // a dead connection ends the context
	select {
	case <-a.earlyPartsEnded:
	case <-r.Context().Done():
	}
	return true
}

// tooLateFor reports whether a transfer of that length, or -1 if unknown, must be left to the next agent. It may wait.
func tooLateFor(r *http.Request, length int64) bool {
	return (length < 0 || length > briefTransfer) && connlimit.TooLate(r)
}

func refuseAsTooLate(w http.ResponseWriter, r *http.Request) {
	refuse(w, r, http.StatusServiceUnavailable, "SlowDown", "The Mayfly agent is being restarted. Please try again.")
}

package agent

// This file keeps an agent's port in service across a restart. See connlimit.RunAlone for the steps of a stop.

import (
	"context"
	"errors"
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
	successorHeader = protocol.HeaderPrefix + "Successor"
	// successionLimit is how long a new agent tries to get its port.
	successionLimit = 2 * time.Second
	// briefTransfer is the most bytes that sockets take at once, however slow the client is.
	briefTransfer = 1 << 20
)

// Listen opens the clients' port. If that is taken, it tries for so long to get it from an agent that is stopping.
func Listen(ctx context.Context, address string, limit time.Duration) (net.Listener, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		l, err := network.Listen(address)
		if !errors.Is(err, syscall.EADDRINUSE) || ctx.Err() != nil {
			return l, err
		}
		if freed := askForPort(ctx, address); !freed {
			sleep.For(ctx, 100*time.Millisecond)
		}
	}
}

func askForPort(ctx context.Context, address string) (freed bool) {
	r, err := http.NewRequestWithContext(ctx, http.MethodHead, "http://"+address+ReadyPath, nil)
	if err != nil {
		return false
	}
	r.Host = "localhost" // see asksReadiness
	r.Header.Set(successorHeader, "1")
	answer, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(r)
	if err != nil {
		return false
	}
	answer.Body.Close()
	return answer.Header.Get(successorHeader) != ""
}

// yieldToSuccessor is the other side of askForPort.
func yieldToSuccessor(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get(successorHeader) != "" && connlimit.YieldPort(r) {
		w.Header().Set(successorHeader, "1")
	}
}

// tooLateFor reports whether a transfer of that length, or -1 if unknown, must be left to the next agent. It may wait.
func tooLateFor(r *http.Request, length int64) bool {
	return (length < 0 || length > briefTransfer) && connlimit.TooLate(r)
}

func refuseAsTooLate(w http.ResponseWriter, r *http.Request) {
	refuse(w, r, http.StatusServiceUnavailable, "SlowDown", "The Mayfly agent is being restarted. Please try again.")
}

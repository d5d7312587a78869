package fakelambda

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// silenceLasts is how long a silent death stays silent: longer than any sensible timeout.
	silenceLasts = 2 * time.Minute
	// mostSilentSockets fits in 20,000 descriptors beside three for each of 5,000 instances.
	mostSilentSockets = 3000
)

// silence holds the sockets of dead instances open, so that their peers get no hint.
type silence struct {
	mu      sync.Mutex
	sockets []silentSocket // oldest first
}

type silentSocket struct {
	fd    int
	since time.Time
}

func (s *silence) hold(fds []int) {
	s.mu.Lock()
	for _, fd := range fds {
		s.sockets = append(s.sockets, silentSocket{fd, time.Now()})
	}
	s.mu.Unlock()
	s.expire()
}

// expire closes the sockets that are too old or too many.
func (s *silence) expire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.sockets) > mostSilentSockets || len(s.sockets) > 0 && time.Since(s.sockets[0].since) > silenceLasts {
		unix.Close(s.sockets[0].fd)
		s.sockets = s.sockets[1:]
	}
}

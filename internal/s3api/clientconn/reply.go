package clientconn

import (
	"io"
	"sync/atomic"

	"mayfly/internal/protocol"
)

// replyCatcher takes an agent's replies out of what a connection receives. net/http goes on
// reading after a request's body, to notice a hang-up, and would take them for the next request.
type replyCatcher struct {
	expected atomic.Pointer[chan struct{}]
}

func (r *replyCatcher) ExpectReply() <-chan struct{} {
	replied := make(chan struct{})
	r.expected.Store(&replied)
	return replied
}

func (r *replyCatcher) read(from io.Reader, p []byte) (int, error) {
	for {
		n, err := from.Read(p)
		if n == 0 {
			return 0, err
		}
		replied := r.expected.Swap(nil)
		if replied == nil || p[0] != protocol.Waiting {
			return n, err
		}
		close(*replied)
		if n > 1 || err != nil {
			return copy(p, p[1:n]), err
		}
	}
}

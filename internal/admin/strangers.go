package admin

// This file bounds what callers without a login can hold.

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"time"

	"mayfly/internal/cluster/network/connlimit"
)

const (
	// maxLoggedIn is how many requests may have a login at once. Those last long, and must leave room for probes.
	maxLoggedIn    = 1024
	maxConnections = maxLoggedIn + 256
	strangerLimit  = 10 * time.Second
	maxGatherings  = 2
)

// asStranger gives a request little time, and lets its connection make room for others, until it is welcomed.
func asStranger(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		connlimit.Dismiss(r)
		setDeadline(w, time.Now().Add(strangerLimit))
		next.ServeHTTP(w, r)
	})
}

// limitLoggedIn is for requests that have shown a login.
func limitLoggedIn(next http.Handler) http.Handler {
	places := make(chan struct{}, maxLoggedIn)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case places <- struct{}{}:
			defer func() { <-places }()
			connlimit.Keep(r)
			setDeadline(w, time.Time{})
			next.ServeHTTP(w, r)
		default:
			http.Error(w, "too many commands are under way on this gateway", http.StatusServiceUnavailable)
		}
	})
}

func setDeadline(w http.ResponseWriter, at time.Time) {
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(at) // a dead connection fails its next use
	_ = control.SetWriteDeadline(at)
}

// inTurns lets few requests make their answers at once. TimeoutHandler sends an answer
// only when it is whole, so a caller that does not read holds no turn.
func inTurns(next http.Handler) http.Handler {
	turns := make(chan struct{}, maxGatherings)
	return http.TimeoutHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
			next.ServeHTTP(w, r)
		case <-r.Context().Done():
		}
	}), strangerLimit, "")
}

// secureListener hands out TLS connections in the form that connlimit needs. Each shakes hands at its first read.
type secureListener struct {
	net.Listener
	config *tls.Config
}

type secureConn struct{ *tls.Conn }

func (l secureListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return secureConn{tls.Server(conn, l.config)}, nil
}

func (c secureConn) ReadFrom(body io.Reader) (int64, error) { return io.Copy(c.Conn, body) }

package network

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// maxHandshakes bounds what strangers hold: up to about 200 kB each.
	maxHandshakes  = 256
	handshakeLimit = 5 * time.Second
	acceptPause    = 100 * time.Millisecond
)

// provenListener hands out only connections whose TLS handshake has succeeded, so a stranger never
// reaches a server. When too many handshakes are under way, the oldest makes room.
type provenListener struct {
	net.Listener
	config *tls.Config
	proven chan *tls.Conn
	closed context.Context

	mu       sync.Mutex
	unproven list.List // of net.Conn, the oldest first
}

func listenForProven(plain net.Listener, config *tls.Config) net.Listener {
	closed, end := context.WithCancel(context.Background())
	l := &provenListener{Listener: plain, config: config, proven: make(chan *tls.Conn), closed: closed}
	go func() {
		defer end()
		l.acceptAll()
	}()
	return l
}

func (l *provenListener) acceptAll() {
	for {
		conn, err := l.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // as when descriptors have run out
			time.Sleep(acceptPause)
			continue
		}
		l.mu.Lock()
		place := l.unproven.PushBack(conn)
		if l.unproven.Len() > maxHandshakes {
			l.unproven.Remove(l.unproven.Front()).(net.Conn).Close()
		}
		l.mu.Unlock()
		go l.prove(conn, place)
	}
}

func (l *provenListener) prove(plain net.Conn, place *list.Element) {
	ctx, cancel := context.WithTimeout(l.closed, handshakeLimit)
	defer cancel()
	conn := tls.Server(plain, l.config)
	err := conn.HandshakeContext(ctx)
	l.mu.Lock()
	l.unproven.Remove(place) // which does nothing if it has lost its place
	l.mu.Unlock()
	if err != nil { // the other end is told why
		plain.Close()
		return
	}
	select {
	case l.proven <- conn:
	case <-l.closed.Done():
		plain.Close()
	}
}

func (l *provenListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.proven:
		return conn, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

package direct

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"mayfly/internal/buffer"
	"mayfly/internal/network"
	"mayfly/internal/network/bulktls"
	"mayfly/internal/sleep"
	"mayfly/internal/stripe"
	"mayfly/internal/wire"
)

const (
	mostCallers = 4096
	// callLimit bounds the life of a connection, which is for one stripe.
	callLimit = 2 * time.Second
	// peerPatience is how long another agent may take over a stripe, beyond its slack. It
	// allows for that agent having to turn to a gateway.
	peerPatience = 400 * time.Millisecond
)

var errCorrupt = errors.New("a column failed its checksum")

// Listen returns a receiver that serves until ctx ends.
func Listen(ctx context.Context, cfg Config) (*Receiver, error) {
	r := &Receiver{
		cfg: cfg, ctx: ctx, buffers: buffer.Pool{Limit: cfg.Memory / 2}, freed: make(chan struct{}), lane: semaphore.NewWeighted(laneWidth),
		byStripe: map[stripe.Stripe]*fetch{}, byToken: map[wire.Token]*fetch{},
	}
	l, err := network.Listen(cfg.Address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { l.Close() })
	r.self.Address = l.Addr().String()
	callers := l
	if cfg.TLS {
		certificate, err := selfSigned()
		if err != nil {
			return nil, err
		}
		r.self.Certificate = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}))
		callers = bulktls.NewListener(l, &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true})
	}
	go r.accept(callers)
	return r, nil
}

// selfSigned returns a certificate that callers trust because a gateway hands it to them.
func selfSigned() (tls.Certificate, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{DNSNames: []string{wire.ReaderName}, NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

func (r *Receiver) accept(l net.Listener) {
	places := make(chan struct{}, mostCallers)
	for r.ctx.Err() == nil {
		conn, err := l.Accept()
		if err != nil {
			sleep.For(r.ctx, 100*time.Millisecond)
			continue
		}
		places <- struct{}{}
		go func() {
			r.serve(conn)
			<-places
		}()
	}
}

// serve gives nothing to, and takes nothing from, a caller that lacks the token of a fetch.
func (r *Receiver) serve(conn net.Conn) {
	defer hangUp(conn)
	_ = conn.SetDeadline(time.Now().Add(callLimit)) // a dead connection fails the read
	var greeting [wire.GreetingSize]byte
	if _, err := io.ReadFull(conn, greeting[:]); err != nil {
		return
	}
	f := r.find(wire.Token(greeting[:]))
	if f == nil {
		return
	}
	defer r.release(f)
	if column := greeting[len(greeting)-1]; column == wire.AllColumns {
		f.toPeer(conn)
	} else {
		f.listenToHolder(conn, int(column))
	}
}

// hangUp never blocks, whereas closing a TLS connection may. It ignores nil.
func hangUp(conn net.Conn) {
	if secured, ok := conn.(*bulktls.Conn); ok {
		conn = secured.NetConn()
	}
	if conn != nil {
		conn.Close()
	}
}

// toPeer sends each piece's data columns as soon as they are in hand.
func (f *fetch) toPeer(conn net.Conn) {
	for _, p := range f.pieces {
		if f.await(f.r.ctx, p) != nil {
			return
		}
		if _, err := buffer.Write(conn, slices.Clone(p.columns)); err != nil {
			return
		}
	}
}

func (f *fetch) fromPeer(peer wire.Reader) error {
	dialer := net.Dialer{Deadline: time.Now().Add(peerPatience + max(0, time.Until(f.due)))}
	conn, err := dialer.DialContext(f.r.ctx, "tcp", peer.Address)
	if err != nil {
		return err
	}
	defer conn.Close()
	_ = conn.SetDeadline(dialer.Deadline) // a dead connection fails the write
	if f.r.cfg.TLS {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM([]byte(peer.Certificate))
		conn = bulktls.Client(conn, &tls.Config{RootCAs: roots, ServerName: wire.ReaderName, MinVersion: tls.VersionTLS13}, &f.r.buffers)
	}
	if _, err := conn.Write(peer.Token.Greeting(wire.AllColumns)); err != nil {
		return err
	}
	for _, p := range f.pieces {
		columns := f.newColumns(p)
		if err := readColumns(conn, p.span, columns); err != nil {
			f.r.buffers.Put(columns...)
			return err
		}
		p.finish(columns)
		f.r.fromPeers.Add(int64(p.span.Size()))
	}
	return nil
}

func readColumns(from io.Reader, span stripe.Span, columns [][]byte) error {
	for column, b := range columns {
		if _, err := io.ReadFull(from, b); err != nil {
			return err
		}
		if !span.Verify(column, b) {
			return errCorrupt
		}
	}
	return nil
}

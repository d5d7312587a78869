package target

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"mayfly/internal/cluster/network"
)

const relayBuffer = 256 << 10

// Relay is a load.Store that shows the machine's limit for two hops over loopback: an origin
// sends objects from memory, and a relay passes them on, with no HTTP, checksum or lookup.
// Both run inside this process, on sockets tuned as a gateway's are. It serves only whole objects.
type Relay struct {
	origin, front net.Listener
	splice        bool
	objects       sync.Map // key to []byte
	idle          chan net.Conn
}

// StartRelay starts a relay that copies through a buffer of its own, as any proxy must that
// looks at the bytes; or, with splice, one that leaves them in the kernel.
func StartRelay(splice bool) (*Relay, error) {
	origin, err := network.Listen("127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	front, err := network.Listen("127.0.0.1:0")
	if err != nil {
		return nil, errors.Join(err, origin.Close())
	}
	r := &Relay{origin: origin, front: front, splice: splice, idle: make(chan net.Conn, 1024)}
	go accept(origin, r.serve)
	go accept(front, r.pass)
	return r, nil
}

func accept(listener net.Listener, handle func(net.Conn)) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			handle(conn)
		}()
	}
}

// serve answers each line, a key, with that object's bytes.
func (r *Relay) serve(conn net.Conn) {
	for keys := bufio.NewScanner(conn); keys.Scan(); {
		if _, err := conn.Write(r.object(keys.Text())); err != nil {
			return
		}
	}
}

// pass reports no errors: its client sees them, as a connection that ends.
func (r *Relay) pass(client net.Conn) {
	origin, err := net.Dial("tcp", r.origin.Addr().String())
	if err != nil {
		return
	}
	go func() {
		defer origin.Close()
		_, _ = io.Copy(origin, client)
	}()
	if r.splice {
		_, _ = io.Copy(client, origin)
		return
	}
	// The wrappers hide the methods through which io would splice.
	_, _ = io.CopyBuffer(struct{ io.Writer }{client}, struct{ io.Reader }{origin}, make([]byte, relayBuffer))
}

func (r *Relay) object(key string) []byte {
	found, _ := r.objects.Load(key)
	data, _ := found.([]byte)
	return data
}

// Close stops the relay. No read may be running.
func (r *Relay) Close() {
	r.front.Close()
	r.origin.Close()
	for len(r.idle) > 0 {
		(<-r.idle).Close()
	}
}

// Endpoints implements load.Store.
func (r *Relay) Endpoints() int { return 1 }

// Put implements load.Store, without using the network.
func (r *Relay) Put(_ context.Context, _ int, key string, body *io.SectionReader, _ int64) error {
	data := make([]byte, body.Size())
	_, err := io.ReadFull(body, data)
	r.objects.Store(key, data)
	return err
}

// Head implements load.Store, without using the network.
func (r *Relay) Head(_ context.Context, _ int, key string) (int64, error) {
	return int64(len(r.object(key))), nil
}

// Delete implements load.Store.
func (r *Relay) Delete(_ context.Context, _ int, key string) error {
	r.objects.Delete(key)
	return nil
}

// Get implements load.Store.
func (r *Relay) Get(_ context.Context, _ int, key, byteRange string) (_ io.ReadCloser, size int64, err error) {
	if byteRange != "" {
		return nil, 0, errors.New("the relay serves no ranges")
	}
	var conn net.Conn
	select {
	case conn = <-r.idle:
	default:
		if conn, err = net.Dial("tcp", r.front.Addr().String()); err != nil {
			return nil, 0, err
		}
	}
	if _, err := fmt.Fprintln(conn, key); err != nil {
		return nil, 0, errors.Join(err, conn.Close())
	}
	size = int64(len(r.object(key)))
	return &relayedBody{io.LimitedReader{R: conn, N: size}, conn, r.idle}, size, nil
}

type relayedBody struct {
	io.LimitedReader
	conn net.Conn
	idle chan<- net.Conn
}

func (b *relayedBody) Close() error {
	if b.N == 0 {
		select {
		case b.idle <- b.conn:
			return nil
		default:
		}
	}
	return b.conn.Close()
}

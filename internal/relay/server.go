package relay

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"mayfly/internal/base/sleep"
	"mayfly/internal/base/turns"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/nonblock"
)

// These are round numbers that were not measured.
const (
	// offerLife outlasts the home's record, and the wait for the home's answer.
	offerLife = 3 * time.Second
	// A stranger holds a descriptor and a goroutine for tokenWait at most. Connections beyond mostWaiting
	// or mostSending are closed at once, and their agents ask the home instead.
	tokenWait   = 200 * time.Millisecond
	mostWaiting = 256
	mostSending = 64
	// sendLimit ends a relay whose receiver does not keep up, before the table would.
	sendLimit = 2 * time.Second

	// These lead the answer to a token.
	noBytes, bytesFollow = 'n', 'y'
)

// Lend passes the bytes of an offer to give, in order. It calls found first, unless they are gone.
type Lend func(ctx context.Context, found func() error, give func([]byte) error) error

// Server passes an agent's blocks on to those who show the key of its offer.
type Server struct {
	listener         net.Listener
	cores            *turns.Line
	waiting, sending *semaphore.Weighted
	buffers          sync.Pool // of *[Frame]byte

	offers sync.Map // of offered, by token
}

type offered struct {
	key  Key
	lend Lend
}

// Listen opens the port. Nothing is served until Serve.
func Listen(address string, cores *turns.Line) (*Server, error) {
	l, err := network.Listen(address)
	return &Server{
		listener: l, cores: cores, waiting: semaphore.NewWeighted(mostWaiting), sending: semaphore.NewWeighted(mostSending),
		buffers: sync.Pool{New: func() any { return new([Frame]byte) }},
	}, err
}

// Offer makes some bytes available for a few seconds, under a new key.
func (s *Server) Offer(lend Lend) Offer {
	key := newKey()
	token := key.token()
	s.offers.Store(token, offered{key, lend})
	time.AfterFunc(offerLife, func() { s.offers.Delete(token) })
	return Offer{Port: s.listener.Addr().(*net.TCPAddr).AddrPort().Port(), Key: key}
}

// Serve answers until ctx ends, and then closes the port.
func (s *Server) Serve(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	context.AfterFunc(ctx, func() { s.listener.Close() })
	for ctx.Err() == nil {
		conn, err := s.listener.Accept()
		switch {
		case err != nil: // out of descriptors, perhaps
			sleep.For(ctx, tokenWait)
		case !s.waiting.TryAcquire(1):
			conn.Close()
		default:
			running.Go(func() { s.answer(ctx, conn) })
		}
	}
}

func (s *Server) answer(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	var shown token
	_ = conn.SetDeadline(time.Now().Add(tokenWait)) // a dead connection fails the read
	_, err := io.ReadFull(conn, shown[:])
	s.waiting.Release(1)
	if err != nil {
		return
	}
	o, known := s.offers.Load(shown)
	if !known || !s.sending.TryAcquire(1) {
		_, _ = conn.Write([]byte{noBytes}) // an agent that has left needs no answer
		return
	}
	defer s.sending.Release(1)
	if began := s.send(ctx, conn, o.(offered)); !began {
		_, _ = conn.Write([]byte{noBytes})
	}
}

func (s *Server) send(ctx context.Context, conn net.Conn, o offered) (began bool) {
	ctx, cancel := context.WithTimeout(ctx, sendLimit)
	defer cancel()
	_ = conn.SetDeadline(time.Now().Add(sendLimit)) // a dead connection fails the write
	network.LimitUnsent(conn, 2*Frame)
	receiver := nonblock.Wrap(conn, s.cores)
	sealed := s.buffers.Get().(*[Frame]byte)
	defer s.buffers.Put(sealed)
	cipher := o.key.cipher()
	// If this fails, the receiver finds the stream short, and asks the home.
	_ = o.lend(ctx, func() error {
		began = true
		_, err := receiver.Write([]byte{bytesFollow})
		return err
	}, func(plain []byte) error {
		s.cores.Do(turns.Serving, len(plain), func() { cipher.XORKeyStream(sealed[:], plain) })
		_, err := receiver.Write(sealed[:len(plain)])
		return err
	})
	return began
}

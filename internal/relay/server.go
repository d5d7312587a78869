package relay

import (
	"context"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mayfly/internal/base/sleep"
	"mayfly/internal/base/turns"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/nonblock"
)

// An agent has room for fanOut children in a third of its bytes. So it sends at most four thirds of what it
// takes, and a crowd has a third more places than it needs. See home.go, and journal/relays.md.
const (
	fanOut    = 4
	roomEvery = 3
)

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

// Lend passes the bytes of an offer to give, but for the first had. It calls found first, unless they are gone.
type Lend func(ctx context.Context, had int64, found func() error, give func([]byte) error) error

// Server passes an agent's blocks on to those who show the key of its offer.
type Server struct {
	listener         net.Listener
	cores            *turns.Line
	waiting, sending *semaphore.Weighted
	buffers          sync.Pool // of *[Frame]byte

	offers sync.Map // of offered, by token

	runs  [65]atomic.Int64 // that have been offered, by the bits of their length
	phase int64
}

type offered struct {
	key   Key
	slack time.Duration
	lend  Lend
}

// Listen opens the port. Nothing is served until Serve.
func Listen(address string, cores *turns.Line) (*Server, error) {
	l, err := network.Listen(address)
	return &Server{
		listener: l, cores: cores, waiting: semaphore.NewWeighted(mostWaiting), sending: semaphore.NewWeighted(mostSending),
		phase:   rand.Int64N(roomEvery), // so that agents differ in the blocks for which they have room
		buffers: sync.Pool{New: func() any { return new([Frame]byte) }},
	}, err
}

// Offer makes so many bytes available for a few seconds, under a new key. They let others pass for as long as slack.
func (s *Server) Offer(length int64, slack time.Duration, lend Lend) Offer {
	key := newKey()
	token := key.token()
	s.offers.Store(token, offered{key, slack, lend})
	time.AfterFunc(offerLife, func() { s.offers.Delete(token) })
	return Offer{Port: s.listener.Addr().(*net.TCPAddr).AddrPort().Port(), Key: key, Room: s.roomFor(length)}
}

// roomFor has room in every third run of about that length. One count for all lengths would
// give some agents only the long runs of a file that is read in ranges.
func (s *Server) roomFor(length int64) uint8 {
	class := bits.Len64(uint64(length - 1))
	if (s.runs[class].Add(1)+s.phase+int64(class))%roomEvery != 0 {
		return 0
	}
	return fanOut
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
	var shown hello
	_ = conn.SetDeadline(time.Now().Add(tokenWait)) // a dead connection fails the read
	err := binary.Read(conn, binary.BigEndian, &shown)
	s.waiting.Release(1)
	if err != nil {
		return
	}
	o, known := s.offers.Load(shown.Token)
	if !known || !startsFrame(shown.Had) || !s.sending.TryAcquire(1) {
		_, _ = conn.Write([]byte{noBytes}) // an agent that has left needs no answer
		return
	}
	defer s.sending.Release(1)
	if began := s.send(ctx, conn, o.(offered), shown.Had); !began {
		_, _ = conn.Write([]byte{noBytes})
	}
}

func (s *Server) send(ctx context.Context, conn net.Conn, o offered, had int64) (began bool) {
	ctx, cancel := context.WithTimeout(ctx, sendLimit)
	defer cancel()
	_ = conn.SetDeadline(time.Now().Add(sendLimit)) // a dead connection fails the write
	network.LimitUnsent(conn, 2*Frame)
	receiver := nonblock.Wrap(conn, s.cores)
	sealed := s.buffers.Get().(*[Frame]byte)
	defer s.buffers.Put(sealed)
	cipher := o.key.cipher(had)
	// If this fails, the receiver finds the stream short, and asks the home.
	_ = o.lend(ctx, had, func() error {
		began = true
		_, err := receiver.Write([]byte{bytesFollow})
		return err
	}, func(plain []byte) error {
		s.cores.Yield(ctx, time.Now().Add(o.slack))
		s.cores.Do(turns.Serving, len(plain), func() { cipher.XORKeyStream(sealed[:], plain) })
		_, err := receiver.Write(sealed[:len(plain)])
		return err
	})
	return began
}

package nonblock

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"mayfly/internal/base/buffer"
	"mayfly/internal/base/fair"
	"mayfly/internal/base/turns"
)

// maxVectors is how many buffers go into one system call. Their list then fits on the stack.
const maxVectors = 128

// freeBytes of each request or answer are sent without a turn. Beside a crowd one turn can take most of a
// second, and a small upload would need a dozen. See journal/small-calls-first.md.
const freeBytes = 256 << 10

// turnBytes is how much a user's connection may send for one wait in line. Otherwise one that sends in small steps, because
// its bytes are copied or its window is narrow, would wait forty times for a piece that others send in one turn.
// See journal/a-megabyte-for-each-wait.md.
const turnBytes = 1 << 20

// Conn is a TCP connection whose reads and writes are not announced to the runtime.
type Conn struct {
	*net.TCPConn
	raw      syscall.RawConn
	cores    *turns.Line
	writes   turns.Work
	sent     atomic.Int64 // bytes since any last arrived
	user     atomic.Pointer[fair.User]
	inLine   atomic.Bool               // see AwaitsCores
	sender   atomic.Pointer[Stopwatch] // see ReadInTurns
	turnLeft int                       // of turnBytes. It belongs to whoever has the socket's lock for writing
}

// AwaitsCores reports whether a write is waiting for its turn, or having it, and so is not waiting for the peer.
func AwaitsCores(conn net.Conn) bool {
	c, ok := conn.(*Conn)
	return ok && c.inLine.Load()
}

// ReadInTurns makes a connection's large Reads take turns while use runs. Copying from the socket is the largest part of an
// upload's work, so a flood of uploads would otherwise keep every thread busy. The stopwatch times
// the sender, and is stopped during each turn and the wait for it. It does nothing unless conn is a *Conn.
func ReadInTurns(conn net.Conn, sender Stopwatch, use func()) {
	if c, ok := conn.(*Conn); ok {
		c.sender.Store(&sender)
		defer c.sender.Store(nil)
	}
	use()
}

// Charge makes a connection's writes take their turns as a user's, from now on. It does nothing unless conn is a *Conn.
func Charge(conn net.Conn, user fair.User) {
	if c, ok := conn.(*Conn); ok {
		c.user.Store(&user)
	}
}

// Wrap returns a *Conn if it is given a TCP connection, and otherwise what it was given.
// Large writes beyond freeBytes, and large calls of ReadFull, take turns from cores, which may be nil. Read cannot
// know how much will come, and takes none outside ReadInTurns.
func Wrap(conn net.Conn, cores *turns.Line) net.Conn { return wrap(conn, cores, turns.Serving) }

// WrapDialled is Wrap for a connection on which this process makes requests. Its writes do not
// wait behind the answers to a crowd of readers, or the bucket would seem slow.
func WrapDialled(conn net.Conn, cores *turns.Line) net.Conn {
	return wrap(conn, cores, turns.Requesting)
}

func wrap(conn net.Conn, cores *turns.Line, writes turns.Work) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	if overNetwork(tcp) {
		resendPromptly(raw)
	}
	c := &Conn{TCPConn: tcp, raw: raw, cores: cores, writes: writes}
	c.user.Store(new(turns.Shared()))
	return c
}

// Read implements net.Conn.
func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	var r result
	err := c.raw.Read(func(fd uintptr) (done bool) {
		r = c.readOnce(fd, p)
		return r.errno != syscall.EAGAIN
	})
	if err != nil || r.errno != 0 {
		return 0, c.failure("read", err, r.errno)
	}
	if r.n == 0 {
		return 0, io.EOF
	}
	c.sent.Store(0)
	return r.n, nil
}

// readOnce makes one system call, in a turn if ReadInTurns has asked for that.
func (c *Conn) readOnce(fd uintptr, p []byte) (r result) {
	step := func() { r.n, r.errno = call(syscall.SYS_READ, fd, unsafe.Pointer(&p[0]), len(p)) }
	sender := c.sender.Load()
	if sender == nil {
		step()
		return r
	}
	(*sender).Stop()
	defer (*sender).Start()
	c.cores.DoFor(*c.user.Load(), turns.Coding, len(p), step)
	return r
}

// Write implements net.Conn.
func (c *Conn) Write(p []byte) (int, error) { return buffer.WriteOne(c, p) }

// WriteBuffers implements buffer.Writer.
func (c *Conn) WriteBuffers(buffers *net.Buffers) (int64, error) {
	var r result
	size := 0
	for _, b := range *buffers {
		size += len(b)
	}
	cores := c.cores
	sent := c.sent.Add(int64(size))
	if sent <= freeBytes {
		cores = nil
	}
	err := c.raw.Write(func(fd uintptr) (done bool) {
		r.errno = 0
		c.inLine.Store(true)
		defer c.inLine.Store(false)
		user, do := *c.user.Load(), cores.GoOnFor
		if c.turnLeft <= 0 || user == turns.Shared() {
			do = cores.DoFor
			c.turnLeft = turnBytes
		}
		do(user, c.writes, size-r.n, func() {
			for len(*buffers) > 0 && r.errno == 0 {
				var n int
				n, r.errno = writeSome(fd, buffers)
				r.n += n
				c.turnLeft -= n
			}
		})
		return r.errno != syscall.EAGAIN
	})
	if err != nil || r.errno != 0 {
		return int64(r.n), c.failure("write", err, r.errno)
	}
	return int64(r.n), nil
}

// TryWrite writes as much of p as the socket takes at once, which is nothing unless conn is a *Conn.
// No other write may be under way. It leaves any error for the next one to find.
func TryWrite(conn net.Conn, p []byte) (n int) {
	if c, ok := conn.(*Conn); ok {
		_ = c.raw.Control(func(fd uintptr) { n, _ = call(syscall.SYS_WRITE, fd, unsafe.Pointer(unsafe.SliceData(p)), len(p)) })
	}
	return n
}

// ReadFull is io.ReadFull for bytes that trickle in. If conn is a *Conn, the kernel wakes the
// reader only once all have come, and not for each packet.
func ReadFull(conn net.Conn, p []byte) (n int, _ error) {
	c, ok := conn.(*Conn)
	if !ok || len(p) == 0 {
		return io.ReadFull(conn, p)
	}
	var last result
	waited := false
	err := c.raw.Read(func(fd uintptr) (done bool) {
		c.cores.Do(turns.Serving, len(p), func() {
			for more := true; more; more = last.n > 0 && len(p) > 0 {
				last.n, last.errno = call(syscall.SYS_READ, fd, unsafe.Pointer(&p[0]), len(p))
				p = p[last.n:]
				n += last.n
			}
		})
		if last.errno != syscall.EAGAIN {
			return true
		}
		waited = true
		wakeAt(fd, len(p))
		return false
	})
	if waited {
		_ = c.raw.Control(func(fd uintptr) { wakeAt(fd, 1) }) // it fails only if the socket is closed
	}
	if err != nil || last.errno != 0 {
		return n, c.failure("read", err, last.errno)
	}
	if len(p) > 0 {
		return n, io.ErrUnexpectedEOF
	}
	return n, nil
}

// wakeAt sets how many bytes must have come before the socket counts as readable. Setting it
// cannot fail on an open TCP socket, and the kernel wakes the reader sooner if memory is short.
func wakeAt(fd uintptr, bytes int) {
	SetOption(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes)
}

// ReadFrom replaces the one of net.TCPConn, which would write in the ordinary way.
func (c *Conn) ReadFrom(body io.Reader) (int64, error) {
	return io.Copy(writerOnly{c}, body)
}

// writerOnly hides ReadFrom, which io.Copy would call again.
type writerOnly struct{ conn *Conn }

func (w writerOnly) Write(p []byte) (int, error) { return w.conn.Write(p) }

func (w writerOnly) WriteBuffers(buffers *net.Buffers) (int64, error) {
	return w.conn.WriteBuffers(buffers)
}

type result struct {
	n     int
	errno syscall.Errno
}

// writeSome makes one system call, and removes from buffers what it wrote.
func writeSome(fd uintptr, buffers *net.Buffers) (int, syscall.Errno) {
	var vectors [maxVectors]syscall.Iovec
	count := min(len(*buffers), maxVectors)
	for i, b := range (*buffers)[:count] {
		vectors[i].Base = unsafe.SliceData(b)
		vectors[i].SetLen(len(b))
	}
	n, errno := call(syscall.SYS_WRITEV, fd, unsafe.Pointer(&vectors), count)
	left := n
	for len(*buffers) > 0 && len((*buffers)[0]) <= left {
		left -= len((*buffers)[0])
		*buffers = (*buffers)[1:]
	}
	if left > 0 {
		(*buffers)[0] = (*buffers)[0][left:]
	}
	return n, errno
}

func call(number, fd uintptr, memory unsafe.Pointer, count int) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(number, fd, uintptr(memory), uintptr(count))
		if errno == 0 {
			return int(n), 0
		}
		if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// failure words an error as package net does, since net/http and the AWS SDK look inside.
// The cause is waitErr if waiting for the socket failed, and errno otherwise.
func (c *Conn) failure(op string, waitErr error, errno syscall.Errno) error {
	cause := os.NewSyscallError(op, errno)
	if waitErr != nil {
		cause = errors.Unwrap(waitErr)
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}

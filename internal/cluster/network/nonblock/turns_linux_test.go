package nonblock

import (
	"io"
	"testing"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/base/turns"
)

type stopwatch chan string

func (s stopwatch) Start() { s <- "start" }
func (s stopwatch) Stop()  { s <- "stop" }

func TestAReadInTurnsWaitsForTheCoresButNotOnItsSendersTime(t *testing.T) {
	near, far := pair(t)
	cores := &turns.Line{Width: 1}
	far.(*Conn).cores = cores
	cores.Enter(0)
	events := make(stopwatch, 16)
	go ReadInTurns(far, events, func() {
		far.Read(make([]byte, 1<<20))
		events <- "read"
	})
	first := <-events
	time.Sleep(20 * time.Millisecond)
	if first != "stop" || len(events) > 0 {
		t.Fatalf("without a turn came %q, and %d more events", first, len(events))
	}
	cores.Leave()
	if next := <-events; next != "start" {
		t.Fatalf("after the turn came %q", next)
	}
	cores.Enter(0) // a read that waits for its sender holds no turn
	cores.Leave()
	near.Write([]byte("x"))
	for <-events != "read" {
	}
}

func TestOnlyLargeTransfersWaitForATurn(t *testing.T) {
	plainNear, plainFar := pair(t)
	cores := &turns.Line{Width: 1}
	near := Wrap(plainNear.(*Conn).TCPConn, cores)
	cores.Enter(0)
	if _, err := near.Write([]byte("a lookup")); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadFull(plainFar, make([]byte, len("a lookup"))); err != nil {
		t.Fatal(err)
	}

	// It is far more than a socket holds, so the write must also give up its turn while it waits.
	large := make([]byte, 64<<20)
	written := make(chan error)
	go func() {
		_, err := near.Write(large)
		written <- err
	}()
	plainFar.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if n, _ := plainFar.Read(make([]byte, 1)); n > 0 {
		t.Fatal("a large write took no turn")
	}
	plainFar.SetReadDeadline(time.Time{})
	cores.Leave()
	if _, err := plainFar.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	cores.Enter(0)
	cores.Leave()
	if _, err := io.CopyN(io.Discard, plainFar, int64(len(large)-1)); err != nil {
		t.Fatal(err)
	}
	if err := <-written; err != nil {
		t.Fatal(err)
	}
}

func TestTheStartOfEachAnswerTakesNoTurn(t *testing.T) {
	plainNear, far := pair(t)
	cores := &turns.Line{Width: 1}
	near := Wrap(plainNear.(*Conn).TCPConn, cores)
	cores.Enter(0)
	defer cores.Leave()
	far.SetDeadline(time.Now().Add(20 * time.Second))
	go func() {
		for {
			if _, err := near.Read(make([]byte, 1)); err != nil {
				return
			}
			near.Write(make([]byte, 200<<10))
		}
	}()
	for range 3 {
		far.Write([]byte("?"))
		if _, err := io.CopyN(io.Discard, far, 200<<10); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAUsersSmallWritesWaitInLineOnlyOnceForEachMegabyte(t *testing.T) {
	plainNear, far := pair(t)
	cores, user := &turns.Line{Width: 1}, fair.User{Name: "ada", Weight: 1}
	near := Wrap(plainNear.(*Conn).TCPConn, cores)
	Charge(near, user)
	send := func(bytes int) {
		written := make(chan struct{})
		go func() {
			defer close(written)
			near.Write(make([]byte, bytes))
		}()
		io.CopyN(io.Discard, far, int64(bytes))
		<-written
	}
	awaitLine := func(length int) {
		for cores.Waiting(turns.Serving) < length {
			time.Sleep(time.Millisecond)
		}
	}
	const block = 16 << 10
	blockPasses := func() bool {
		cores.Enter(0)
		passed := make(chan bool, 1)
		go cores.DoFor(user, turns.Serving, turnBytes, func() { passed <- cores.Waiting(turns.Serving) == 0 })
		awaitLine(1)
		go func() {
			awaitLine(2)
			cores.Leave()
		}()
		send(block)
		return <-passed
	}
	send(freeBytes)
	if !blockPasses() {
		t.Error("a block waited in line although its connection's turn had not ended")
	}
	for sent := freeBytes + block; sent < turnBytes; sent += block {
		send(block)
	}
	if blockPasses() {
		t.Error("a block passed the line after its connection's turn had ended")
	}
}

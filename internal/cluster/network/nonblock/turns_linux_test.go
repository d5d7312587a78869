package nonblock

import (
	"testing"
	"time"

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

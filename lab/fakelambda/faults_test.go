package fakelambda

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"
)

func TestIdleInstancesAreReclaimedAndBusyOnesAreNot(t *testing.T) {
	s := start(t, "--time-scale=1200") // 400 to 600 ms
	s.begin(t.Context(), "mayfly-busy", order{Do: "sleep", N: 60_000})
	begun := time.Now()
	pid := s.invoke("mayfly-idle", order{}).PID
	eventually(t, "it is reclaimed", func() bool { return s.Stats().Reclaimed == 1 })
	within(t, "idle time", time.Since(begun), 400*time.Millisecond, never)
	equal(t, "state", state(pid), 'X')
	time.Sleep(300 * time.Millisecond)
	equal(t, "running", s.Stats().Running, 1)
	equal(t, "killed", s.Stats().Killed, 0)
}

func TestRandomKillsAndDuplicates(t *testing.T) {
	s := start(t, "--time-scale=36000", "--kill-rate=50") // a life of 200 ms, on average
	equal(t, "error", s.invoke("mayfly-a", order{Do: "sleep", N: 60_000}).ErrorType, "Runtime.ExitError")
	equal(t, "killed", s.Stats().Killed, 1)

	s = start(t, "--time-scale=36000", "--duplicate-rate=50")
	s.begin(t.Context(), "mayfly-a", order{Do: "sleep", N: 60_000})
	eventually(t, "a copy appears", func() bool { return s.Stats().Duplicates > 0 })
	equal(t, "cold starts", s.Stats().ColdStarts, 1)
}

func TestInvocationsLandOnEitherCopy(t *testing.T) {
	s := start(t)
	original := s.invoke("mayfly-a", order{}).PID
	s.inject("duplicate")
	landed := map[int]int{}
	for range 100 {
		landed[s.invoke("mayfly-a", order{}).PID]++
	}
	equal(t, "copies", len(landed), 2)
	within(t, "calls on the original", landed[original], 30, 70)
	s.undo("duplicate")
	equal(t, "alive", s.Stats().Alive, 2)
}

func TestACopyThatExitsIsResetAndStillTakesCalls(t *testing.T) {
	s := start(t)
	s.invoke("mayfly-a", order{})
	s.inject("duplicate")
	names := s.names()
	for range 10 {
		equal(t, "error", s.invoke("mayfly-a", order{Do: "exit"}).ErrorType, "Runtime.ExitError")
	}
	landed := map[int]bool{}
	for range 40 {
		landed[s.invoke("mayfly-a", order{}).PID] = true
	}
	equal(t, "the same copies", slices.Equal(s.names(), names), true)
	for _, in := range s.Instances() {
		equal(t, in.Name+" takes calls", landed[in.PID], true)
	}
	stats := s.Stats()
	equal(t, "resets, cold starts, killed", [...]int64{stats.Resets, stats.ColdStarts, stats.Killed}, [...]int64{10, 1, 0})
}

func TestAResetCopyStartsSlowlyAndIsReclaimedInTheEnd(t *testing.T) {
	s := start(t, "--profile=aws", "--time-scale=300") // reclaimed after about 2 s
	s.invoke("mayfly-a", order{Do: "exit"})
	within(t, "the next call", s.timed("mayfly-a", order{}), coldLeast, never)
	eventually(t, "it is reclaimed", func() bool { return s.Stats().Reclaimed > 0 && s.Stats().Alive == 0 })
}

func TestForgetDropsOpenFlowsForGoodAndLetsNewOnesPass(t *testing.T) {
	s := start(t)
	address, accept := listen(t)
	s.invoke("mayfly-a", order{Do: "tick", Address: address})
	old := accept()
	s.inject("forget")
	s.undo("forget")
	s.begin(t.Context(), "mayfly-a", order{Do: "receive", Address: address})
	fresh := accept()
	drain(old, 100*time.Millisecond)
	fresh.Write(make([]byte, 100))
	eventually(t, "the new flow carries bytes", func() bool { return s.Stats().BytesIn == 100 })
	eventually(t, "the old flow is counted", func() bool { return s.Stats().ForgottenFlows == 1 })
	s.inject("kill")
	n, closed := drain(old, 200*time.Millisecond)
	equal(t, "bytes on the old flow", n, 0)
	equal(t, "closed", closed, false)
}

func TestAboutHalfOfAllDeathsAreSilent(t *testing.T) {
	s := start(t)
	address, accept := listen(t)
	var conns []net.Conn
	for i := range 40 {
		s.invoke(fmt.Sprint("mayfly-", i), order{Address: address})
		conns = append(conns, accept())
	}
	victims := s.Instances()
	s.inject("kill")
	equal(t, "killed", s.Stats().Killed, 40)
	silent := 0
	for i, conn := range conns {
		equal(t, "state", state(victims[i].PID), 'X')
		if _, closed := drain(conn, 50*time.Millisecond); !closed {
			silent++
		}
	}
	within(t, "silent deaths", silent, 12, 28)
}

func TestPausedInstanceTakesCallsAndAnswersOnlyWhenResumed(t *testing.T) {
	s := start(t)
	pid := s.invoke("mayfly-a", order{}).PID
	eventually(t, "it is frozen", func() bool { return state(pid) == 'T' })
	s.inject("pause")
	done := s.begin(t.Context(), "mayfly-a", order{})
	time.Sleep(200 * time.Millisecond)
	equal(t, "answers while paused", len(done), 0)
	s.undo("pause")
	equal(t, "pid", (<-done).PID, pid)

	s.begin(t.Context(), "mayfly-a", order{Do: "sleep", N: 60_000})
	s.inject("pause")
	equal(t, "state in mid-invocation", state(pid), 'T')
}

func TestCutAndCorruptReachTheCard(t *testing.T) {
	s := start(t)
	address, accept := listen(t)
	s.invoke("mayfly-a", order{Do: "tick", Address: address})
	ticks := accept()
	s.inject("cut")
	done := s.begin(t.Context(), "mayfly-a", order{Do: "send", Address: address, N: 1})
	drain(ticks, 100*time.Millisecond)
	n, closed := drain(ticks, 200*time.Millisecond)
	equal(t, "bytes while cut", n, 0)
	equal(t, "closed", closed, false)

	s.inject("corrupt")
	s.undo("cut")
	block := make([]byte, 1<<20)
	_, err := io.ReadFull(accept(), block)
	must(t, err)
	<-done
	equal(t, "intact", bytes.Count(block, []byte{0}) == len(block), false)
	if s.control.Inject(t.Context(), "melt", nil) == nil {
		t.Error("an unknown fault was accepted")
	}
}

func TestInstancesDieWithTheSchedulerAndCountersDoNot(t *testing.T) {
	s := start(t)
	frozen := s.invoke("mayfly-frozen", order{Do: "sleep", N: 10}).PID
	eventually(t, "it is frozen", func() bool { return state(frozen) == 'T' })
	s.begin(t.Context(), "mayfly-busy", order{Do: "sleep", N: 60_000})

	must(t, s.process.Process.Signal(syscall.SIGSTOP))
	instances := s.Instances()
	equal(t, "listed while it is paused", len(instances), 2)
	must(t, s.process.Process.Kill())
	s.process.Wait()
	for _, in := range instances {
		eventually(t, in.Name+" dies", func() bool { return state(in.PID) == 'X' })
	}
	dead := s.Stats()
	equal(t, "alive, running, killed, invocations", [...]int64{dead.Alive, dead.Running, dead.Killed, dead.Invocations}, [...]int64{0, 0, 2, 2})
	within(t, "bill", dead.BilledGBSeconds, 0.015, 60)
	equal(t, "listed while it is dead", len(s.Instances()), 0)

	s = startOn(t, s.Ledger)
	equal(t, "counters after the restart", s.Stats(), dead)
	s.invoke("mayfly-frozen", order{})
	equal(t, "a name is reused", s.names()[0] == instances[0].Name, false)
}

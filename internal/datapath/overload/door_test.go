package overload

import (
	"slices"
	"testing"
	"time"
)

// doorway is a gateway that carries a byte in each nanosecond. Its transfers take turns, so that no turn waits long.
type doorway struct {
	door    Door
	backlog time.Duration
	waiting []knocking
	now     time.Duration
	agents  bool // the transfers are writes through agents
}

type knocking struct {
	at     time.Duration
	answer <-chan bool
}

type passage struct{ done, refused, longestBacklog, longestWait, slowestRefusal time.Duration }

const transfer = Period / 10

func (g *doorway) load() Load {
	return Load{Full: g.backlog > 0, UnderWay: int64(g.backlog), Rate: 1e9}
}

// offer brings so many times the work that the gateway can do.
func (g *doorway) offer(times float64, length time.Duration, begun bool) (p passage) {
	hear := func(k knocking) (answered bool) {
		if len(k.answer) == 0 {
			return false
		}
		if <-k.answer {
			g.backlog += transfer
			p.longestWait = max(p.longestWait, g.now-k.at)
		} else {
			p.refused += transfer
			p.slowestRefusal = max(p.slowestRefusal, g.now-k.at)
		}
		return true
	}
	for range length / Period {
		for range int(times * 10) {
			if k := (knocking{g.now, g.door.Knock(g.load(), Transfer{Bytes: int64(transfer), Begun: begun, InAgent: g.agents})}); !hear(k) {
				g.waiting = append(g.waiting, k)
			}
		}
		p.longestBacklog = max(p.longestBacklog, g.backlog)
		p.done += min(g.backlog, Period)
		g.backlog -= min(g.backlog, Period)
		g.now += Period
		g.door.Look(g.load(), min(g.backlog, 200*time.Millisecond))
		g.waiting = slices.DeleteFunc(g.waiting, hear)
	}
	return p
}

func TestFromItsFirstSecondAnOverloadIsKeptOutsideWithoutLosingThroughput(t *testing.T) {
	for _, times := range []float64{2, 4, 10} {
		var g doorway
		if p := g.offer(times, time.Minute, false); p.longestBacklog > credit+Period || p.done < time.Minute || p.longestWait+credit > 3*time.Second {
			t.Errorf("in the first minute at %v times: %+v", times, p)
		}
		if p := g.offer(times, time.Minute, false); p.longestBacklog > credit+Period || p.done < time.Minute || p.longestWait > time.Second || p.slowestRefusal > Period {
			t.Errorf("in the second minute at %v times: %+v", times, p)
		}
		g.offer(0.3, 3*time.Second, false)
		if p := g.offer(0.3, time.Second, false); p.refused > 0 || p.longestWait > 0 || p.longestBacklog > Period {
			t.Errorf("3 s after %v times: %+v", times, p)
		}
	}
}

func TestABurstWaitsAtTheDoorAndIsNotRefused(t *testing.T) {
	var g doorway
	burst, rest := g.offer(10, 400*time.Millisecond, false), g.offer(0, 10*time.Second, false)
	if burst.refused+rest.refused > 0 || burst.done+rest.done != 4*time.Second || rest.longestWait < 2*time.Second || !g.door.IsIdle() {
		t.Errorf("a burst gave %+v, and the time after it %+v", burst, rest)
	}
}

func TestATransferThatHasBegunWaitsWhereANewOneIsRefused(t *testing.T) {
	var g doorway
	g.offer(4, time.Minute, false)
	if p := g.offer(4, 500*time.Millisecond, true); p.slowestRefusal > 0 || len(g.door.Knock(g.load(), Transfer{Bytes: smallTransfer, Begun: true})) > 0 || <-g.door.Knock(g.load(), Transfer{Bytes: smallTransfer}) {
		t.Errorf("later parts gave %+v", p)
	}
}

func TestABacklogIsNoOverloadIfItDoesNotWaitForTheGateway(t *testing.T) {
	var d Door
	idle := Load{UnderWay: 60e9, Rate: 1e9}
	for range time.Minute / Period {
		d.Look(idle, 0)
		if answer := d.Knock(idle, Transfer{Bytes: 1e7}); len(answer) == 0 || !<-answer {
			t.Fatal("a slow bucket keeps transfers out")
		}
	}
}

func TestAGatewayThatIsOnlyFillingKeepsTransfersWaitingAndRefusesNone(t *testing.T) {
	var d Door
	filling := Load{Filling: true, UnderWay: 2e9, Rate: 1e9}
	answer := d.Knock(filling, Transfer{Bytes: 1e7})
	for range time.Minute / Period {
		d.Look(filling, 0)
	}
	if len(answer) > 0 {
		t.Fatalf("it was answered with %v", <-answer)
	}
	if d.Look(Load{Rate: 1e9}, 0); !<-answer {
		t.Error("it was refused")
	}
}

func TestAFewWritesAreNotRefusedForALinkThatReadsFill(t *testing.T) {
	var d Door
	few, many := Load{Full: true, UnderWay: 1e6, Rate: 1e8}, Load{Full: true, UnderWay: 1e8, Rate: 1e8}
	for range 10 * time.Second / Period {
		d.Look(few, 2*time.Second)
	}
	passed := 0
	for ; <-d.Knock(many, Transfer{Bytes: 3e5}) && passed < 1000; passed++ {
	}
	if passed != 20 || !<-d.Knock(few, Transfer{Bytes: 3e5}) {
		t.Errorf("%d small writes entered, where 20 take smallCredit; beyond that they must be refused only if they have no credit", passed)
	}
}

func TestTransfersThatAreNotUnderWayYetUseUpCredit(t *testing.T) {
	var d Door
	unseen, entered := Load{Full: true, Rate: 1e9}, 0
	for range 200 {
		entered += len(d.Knock(unseen, Transfer{Bytes: 1e7}))
	}
	if entered > 61 {
		t.Errorf("%d entered at once, where the credit is for 60", entered)
	}
}

func TestWhoeverJoinsTheLineOfASheddingGatewayIsNotRefusedWhenItsRateDips(t *testing.T) {
	var g doorway
	g.offer(4, time.Minute, false)
	for range time.Second / Period {
		g.door.Look(Load{Full: true, UnderWay: 1e9, Rate: 3e8}, 0)
	}
	if i := slices.IndexFunc(g.waiting, func(k knocking) bool { return len(k.answer) > 0 }); len(g.waiting) == 0 || i >= 0 {
		t.Errorf("number %d of %d in line was refused late", i, len(g.waiting))
	}
}

func TestAWriteJoinsAFewLongOnesThatFillTheGateway(t *testing.T) {
	var d Door
	long := Load{Full: true, Few: true, UnderWay: 2e8, Rate: 1e8}
	for range 10 * time.Second / Period {
		d.Look(long, 2*time.Second)
	}
	if !<-d.Knock(long, Transfer{Bytes: 8e6}) || <-d.Knock(long, Transfer{Bytes: 8e6}) {
		t.Error("the first newcomer must enter, and one right behind it must not")
	}
	if d.Look(Load{Rate: 1e8}, 0); !d.IsBehind(false) {
		t.Error("a moment's calm lets reads take the gateway from writes that are being refused")
	}
}

func TestWritesThroughAgentsWaitOutAnOverloadThatGetsOthersRefused(t *testing.T) {
	direct, agents := doorway{}, doorway{agents: true}
	if p := direct.offer(1.3, 12*time.Second, false); p.refused < 2*time.Second {
		t.Errorf("direct writes gave %+v", p)
	}
	if p := agents.offer(1.3, 12*time.Second, false); p.refused > 0 || p.longestBacklog > credit+Period {
		t.Errorf("writes through agents gave %+v", p)
	}
	if p := agents.offer(1.3, time.Minute, false); p.refused == 0 || p.slowestRefusal > 0 || p.longestWait > agentsLine+2*Period {
		t.Errorf("a minute more of those gave %+v", p)
	}
	if p := agents.offer(1.3, 2*time.Second, true); p.refused > 0 {
		t.Errorf("later parts gave %+v", p)
	}
}

func TestAFloodThroughAgentsGetsAShortLineAndIsSoonOver(t *testing.T) {
	g := doorway{agents: true}
	g.offer(10, 10*time.Second, false)
	if p := g.offer(10, time.Minute, false); p.done < time.Minute || p.longestWait > time.Second || p.slowestRefusal > 0 {
		t.Errorf("the flood gave %+v", p)
	}
	g.offer(0.3, 3*time.Second, false)
	if p := g.offer(0.3, time.Second, false); p.refused > 0 || p.longestWait > 0 {
		t.Errorf("3 s after it: %+v", p)
	}
}

func TestAWriteThroughAnAgentWaitsAtAnEmptyDoorHoweverLateTheWorkInsideIs(t *testing.T) {
	var d Door
	long := Load{Full: true, UnderWay: 2e8, Rate: 1e8}
	for range 10 * time.Second / Period {
		d.Look(long, 2*time.Second)
	}
	answer := d.Knock(long, Transfer{Bytes: 8e6, InAgent: true})
	for range agentsWait / Period {
		d.Look(long, 2*time.Second)
	}
	if len(answer) > 0 {
		t.Fatalf("it was answered with %v", <-answer)
	}
	if d.Look(long, 2*time.Second); len(answer) == 0 || <-answer {
		t.Error("its wait has no end")
	}
}

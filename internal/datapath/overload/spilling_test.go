package overload

import (
	"testing"
	"time"
)

const bestRate = 3e9

type spillingGateway struct {
	Spilling
	total int64
}

func (g *spillingGateway) carry(rate float64, lateness, length time.Duration) {
	for range length / Period {
		g.total += int64(rate * Period.Seconds())
		g.Note(lateness, g.total, Period)
	}
}

// spillsBehind is for a read behind others of its own kind.
func (g *spillingGateway) spillsBehind(bytes int64, large bool) bool {
	return g.Spills(bytes, bytes, bestRate, large)
}

func TestAGatewayThatWasIdleKeepsWhatItCanCarryAndSpillsLargeDownloadsFirst(t *testing.T) {
	var g spillingGateway
	g.carry(0, 0, time.Minute)
	if g.spillsBehind(550e6, false) || !g.spillsBehind(650e6, false) || g.spillsBehind(650e6, true) || !g.spillsBehind(700e6, true) {
		t.Error("of a crowd that comes at once, it must take what it could carry in about 0.2 s")
	}
	g.carry(3e9, time.Millisecond, 3*Period)
	if g.spillsBehind(400e6, true) || !g.spillsBehind(500e6, true) || g.spillsBehind(500e6, false) || !g.spillsBehind(700e6, false) {
		t.Errorf("at 3 GB/s the capacity is %.3g", g.capacity)
	}
	g.carry(1e8, time.Millisecond, 3*time.Second) // writes have taken the cores
	if !g.spillsBehind(30e6, false) {
		t.Errorf("at 0.1 GB/s the capacity is %.3g", g.capacity)
	}
	g.carry(0, 0, Period)
	if !g.spillsBehind(30e6, false) {
		t.Error("a moment without a line has let in a crowd")
	}
}

func TestALowDemandIsNotTakenForALowCapacity(t *testing.T) {
	var g spillingGateway
	g.carry(3e9, time.Millisecond, 4*Period)
	for range 30 {
		g.carry(3e8, 0, 3*Period)
		g.carry(3e8, time.Millisecond, Period)
		if g.spillsBehind(400e6, true) {
			t.Fatalf("after one burst, and with a short line now and then, the capacity is %.3g", g.capacity)
		}
	}
}

func TestASmallReadPassesLargeDownloadsUnlessTheyAreOverdue(t *testing.T) {
	var g spillingGateway
	g.carry(1e9, time.Millisecond, time.Second)
	if g.Spills(900e6, 100e6, bestRate, false) || !g.Spills(900e6, 100e6, bestRate, true) {
		t.Error("only the large download must spill")
	}
	g.carry(1e9, time.Second, Period)
	if !g.Spills(900e6, 100e6, bestRate, false) {
		t.Error("the small read waits behind bytes that are overdue")
	}
}

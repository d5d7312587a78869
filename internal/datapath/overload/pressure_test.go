package overload

import (
	"testing"
	"time"
)

type watched struct {
	Pressure
	moved int64
}

func (w *watched) carry(rate float64, inLine bool, length time.Duration) {
	for range length / Period {
		w.moved += int64(rate * Period.Seconds())
		w.Note(inLine, w.moved, Period)
	}
}

func TestOnlyALineThatStandsIsPressure(t *testing.T) {
	w := watched{Pressure: Pressure{Memory: 500 * time.Millisecond}}
	for range 20 {
		w.carry(3e9, true, 2*Period)
		w.carry(0, false, Period)
		if w.Stands() {
			t.Fatal("a line that comes and goes is pressure")
		}
	}
	w.carry(3e9, true, 3*Period)
	w.carry(3e9, false, pressureMemory/2)
	if !w.Stands() {
		t.Error("a moment without a line has ended the pressure")
	}
	w.carry(3e9, false, pressureMemory)
	if w.Stands() {
		t.Error("the pressure outlasts the line")
	}
}

func TestAGatewayThatWasIdleKeepsWhatItCanCarryAndSpillsLargeDownloadsFirst(t *testing.T) {
	w := watched{Pressure: Pressure{Memory: 500 * time.Millisecond}}
	w.carry(0, false, time.Minute)
	if w.Spills(800e6, 3e9, false) || !w.Spills(1e9, 3e9, false) {
		t.Error("of a crowd that comes at once, it must take what it could carry in 0.3 s")
	}
	w.carry(3e9, true, 3*Period)
	if w.Spills(400e6, 3e9, true) || !w.Spills(500e6, 3e9, true) || w.Spills(500e6, 3e9, false) || !w.Spills(700e6, 3e9, false) {
		t.Errorf("at 3 GB/s the rate is %.3g", w.Rate())
	}
	w.carry(1e8, true, 3*time.Second) // writes have taken the cores
	if !w.Spills(30e6, 3e9, false) {
		t.Errorf("at 0.1 GB/s the rate is %.3g", w.Rate())
	}
}

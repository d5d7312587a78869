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

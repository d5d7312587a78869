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
	var w watched
	for range 20 {
		w.carry(3e9, true, 2*Period)
		w.carry(0, false, Period)
		if w.Rate() != 0 {
			t.Fatal("a line that comes and goes is pressure")
		}
	}
	w.carry(3e9, true, 3*Period)
	w.carry(3e9, false, pressureMemory/2)
	if w.Rate() == 0 {
		t.Error("a moment without a line has ended the pressure")
	}
	w.carry(3e9, false, pressureMemory)
	if w.Rate() != 0 {
		t.Error("the pressure outlasts the line")
	}
}

func TestAGatewayThatWasIdleKeepsWhatItCanCarryAndSpillsLargeDownloadsFirst(t *testing.T) {
	var w watched
	w.carry(0, false, time.Minute)
	w.carry(3e9, true, 3*Period)
	if Spills(400e6, w.Rate(), true) || !Spills(500e6, w.Rate(), true) || Spills(500e6, w.Rate(), false) || !Spills(700e6, w.Rate(), false) {
		t.Errorf("at 3 GB/s the rate is %.3g", w.Rate())
	}
	w.carry(1e8, true, 3*time.Second) // writes have taken the cores
	if !Spills(30e6, w.Rate(), false) {
		t.Errorf("at 0.1 GB/s the rate is %.3g", w.Rate())
	}
}

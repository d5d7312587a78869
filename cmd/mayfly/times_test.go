package main

import (
	"testing"
	"time"
)

func TestHoursAreGivenInHoursOrDays(t *testing.T) {
	for text, want := range map[string]hours{"6h": 6, "120m": 2, "2d": 48, "90m": 0, "1.5d": 0, "d": 0, "6": 0} {
		var got hours
		if err := got.UnmarshalText([]byte(text)); got != want || (err != nil) != (want == 0) {
			t.Errorf("%s is %d hours: %v", text, got, err)
		}
	}
}

func TestAMomentIsADateOrATime(t *testing.T) {
	newYear := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for text, want := range map[string]time.Time{"2027-01-01": newYear, "2027-01-01T02:00:00+02:00": newYear, "January": {}} {
		var got moment
		if err := got.UnmarshalText([]byte(text)); !got.Equal(want) || (err != nil) != want.IsZero() {
			t.Errorf("%s is %v: %v", text, got, err)
		}
	}
}

package datapath_test

import (
	"errors"
	"io"
	"slices"
	"testing"

	"mayfly/internal/datapath/reading"
)

func TestMemoryIsShortOnlyWhileARequestWaitsForIt(t *testing.T) {
	const readers, size = 40, 2_600_000
	o := usual()
	o.memory = 128 << 20
	r := newRig(t, o, slices.Repeat([]int64{size}, readers)...)
	opened := make(chan *reading.Stream)
	open := func(i int64) {
		s, err := r.Reader.Open(t.Context(), r.blobs, i*size, size, reading.Intent{})
		if err != nil {
			t.Error(err)
		}
		opened <- s
	}
	finish := func(s *reading.Stream) {
		_, err := s.WriteTo(io.Discard)
		r.must(errors.Join(err, s.Close()))
	}

	go open(0)
	alone := <-opened
	if r.ShortOfMemory() {
		t.Error("memory is short with one reader")
	}
	finish(alone)

	for i := range int64(readers) {
		go open(i)
	}
	r.eventually("memory is short", r.ShortOfMemory)
	for range readers {
		finish(<-opened)
	}
	if r.ShortOfMemory() {
		t.Error("memory is short after the last reader has left")
	}
}

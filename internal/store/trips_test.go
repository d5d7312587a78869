package store_test

import (
	"strings"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/object"
)

// tripsOf returns for how many requests in a row a write waits at a slowBucket. A trip that is begun counts whole.
func tripsOf(write func()) int {
	began := time.Now()
	write()
	return int((time.Since(began) + trip - time.Nanosecond) / trip)
}

func (f fixture) either(direct, witnessed int) int {
	if f.direct {
		return direct
	}
	return witnessed
}

// Each case prepares a write, and returns it.
func TestEachWriteWaitsForSoManyTripsToTheBucket(t *testing.T) {
	for _, c := range []struct {
		name    string
		prepare func(f fixture) func()
	}{
		{"a tiny PUT", func(f fixture) func() { return func() { f.write("k", []byte("x")) } }},
		{"a delete", func(f fixture) func() { return func() { f.remove("k") } }},
		{"a PUT", func(f fixture) func() { return func() { f.write("k", large(1)) } }},
		{"a PUT of several segments", func(f fixture) func() { return func() { f.write("k", fullPart(1)) } }},
		{"a PUT over one that is just ahead of it", func(f fixture) func() {
			f.write("k", large(1))
			return func() { f.write("k", large(2)) }
		}},
		{"a part that is sent again", func(f fixture) func() {
			u := f.upload()
			u.send(1, large(1))
			return func() { u.send(1, large(2)) }
		}},
		{"the start of an upload", func(f fixture) func() {
			f.remove("other")
			return func() { f.upload() }
		}},
		{"the start of an upload in an idle store", func(f fixture) func() {
			time.Sleep(time.Second)
			return func() { f.upload() }
		}},
		{"a part", func(f fixture) func() {
			u := f.upload()
			return func() { u.send(1, fullPart(1)) }
		}},
		{"a Complete just behind its part", func(f fixture) func() {
			u := f.upload()
			part := u.send(1, large(1))
			time.Sleep(time.Millisecond) // the answer goes to the client, and its next request comes back
			return func() { u.completes(nil, part) }
		}},
		{"a Complete of a small upload, beside other writes", func(f fixture) func() {
			u := f.upload()
			part := u.send(1, large(1))
			f.remove("other")
			time.Sleep(4 * trip)
			return func() { u.completes(nil, part) }
		}},
		{"a Complete of an older part", func(f fixture) func() {
			u := f.upload()
			part := u.send(1, large(1))
			time.Sleep(time.Second)
			return func() { u.completes(nil, part) }
		}},
		{"a copy", func(f fixture) func() {
			f.write("source", large(1))
			return func() {
				_, err := f.Copy(f.t.Context(), f.b, "k", object.Condition{}, object.Copy{From: f.b, FromKey: "source"})
				f.want(err, nil)
			}
		}},
		{"a copy over a version", func(f fixture) func() {
			f.write("source", large(1))
			f.write("k", []byte("x"))
			return func() {
				_, err := f.Copy(f.t.Context(), f.b, "k", object.Condition{}, object.Copy{From: f.b, FromKey: "source"})
				f.want(err, nil)
			}
		}},
		{"a Complete over a version", func(f fixture) func() {
			f.write("k", []byte("x"))
			u := f.upload()
			part := u.send(1, large(1))
			return func() { u.completes(nil, part) }
		}},
		{"a PUT of a key that has been deleted", func(f fixture) func() {
			f.write("k", large(1))
			f.remove("k")
			return func() { f.write("k", large(2)) }
		}},
	} {
		run(t, func(f fixture) {
			f.slowBucket(backingtest.None, backingtest.None)
			want := f.either(1, 2)
			if strings.Contains(c.name, " over ") { // the claim of an overwrite is always logged
				want = 2
			}
			if got := tripsOf(c.prepare(f)); got != want {
				f.t.Errorf("%s takes %d trips, want %d", c.name, got, want)
			}
			f.rest()
		})
	}
}

package backingtest

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/backing"
)

// Conformance checks everything that the store assumes of a bucket. Each case
// works under a fresh prefix, and removes what it wrote.
func Conformance(t *testing.T, b backing.Bucket) {
	for name, check := range map[string]func(suite){
		"put replaces":             suite.putReplaces,
		"missing key":              suite.missingKey,
		"ranges":                   suite.ranges,
		"one racing creator wins":  suite.racingCreators,
		"lists and deletes a page": suite.paging,
		"presigned range":          suite.presignedRange,
	} {
		t.Run(name, func(t *testing.T) {
			s := suite{t, b, rand.Text() + "/"}
			check(s)
			s.must(b.Delete(t.Context(), s.keys()...))
			if left := s.keys(); len(left) > 0 {
				t.Errorf("%d keys survived deletion", len(left))
			}
		})
	}
}

type suite struct {
	*testing.T
	bucket backing.Bucket
	prefix string
}

func (s suite) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s suite) expect(got []byte, err error, want string) {
	s.Helper()
	if err != nil || string(got) != want {
		s.Errorf("got %q, %v; want %q", got, err, want)
	}
}

func (s suite) keys() (keys []string) {
	s.must(backing.Walk(s.Context(), s.bucket, s.prefix, "", func(e backing.Entry) error {
		keys = append(keys, e.Key)
		return nil
	}))
	return keys
}

func (s suite) putReplaces() {
	for want, body := range map[string][][]byte{"": nil, "one": {[]byte("one")}, "in parts": {[]byte("in "), nil, []byte("parts")}} {
		s.must(s.bucket.Put(s.Context(), s.prefix+"key", backing.AnyEncryption, body...))
		got, err := s.bucket.Get(s.Context(), s.prefix+"key")
		s.expect(got, err, want)
		if size, err := s.bucket.Head(s.Context(), s.prefix+"key", backing.AnyEncryption); size != int64(len(want)) || err != nil {
			s.Errorf("Head gives %d, %v; want %d", size, err, len(want))
		}
	}
}

func (s suite) missingKey() {
	_, getErr := s.bucket.Get(s.Context(), s.prefix+"absent")
	_, rangeErr := s.bucket.GetRange(s.Context(), s.prefix+"absent", 0, 1)
	_, headErr := s.bucket.Head(s.Context(), s.prefix+"absent", backing.AnyEncryption)
	if !errors.Is(getErr, backing.ErrNotFound) || !errors.Is(rangeErr, backing.ErrNotFound) || !errors.Is(headErr, backing.ErrNotFound) {
		s.Errorf("Get: %v; GetRange: %v; Head: %v; want ErrNotFound", getErr, rangeErr, headErr)
	}
	s.must(s.bucket.Delete(s.Context(), s.prefix+"absent"))
}

func (s suite) ranges() {
	key := s.prefix + "digits"
	s.must(s.bucket.Put(s.Context(), key, backing.AnyEncryption, []byte("0123456789")))
	for want, span := range map[string][2]int64{"0": {0, 1}, "3456": {3, 4}, "89": {8, 100}} {
		body, err := s.bucket.GetRange(s.Context(), key, span[0], span[1])
		s.must(err)
		got, err := io.ReadAll(body)
		s.expect(got, errors.Join(err, body.Close()), want)
	}
	if _, err := s.bucket.GetRange(s.Context(), key, 10, 1); !errors.Is(err, backing.ErrPastEnd) {
		s.Errorf("range past the end: %v; want ErrPastEnd", err)
	}
}

func (s suite) racingCreators() {
	key := s.prefix + "contested"
	var winners, winner atomic.Int32
	var racers sync.WaitGroup
	for i := range int32(16) {
		racers.Go(func() {
			if s.bucket.Create(s.Context(), key, fmt.Append(nil, i)) == nil {
				winners.Add(1)
				winner.Store(i)
			}
		})
	}
	racers.Wait()
	if winners.Load() != 1 {
		s.Fatalf("%d creators won", winners.Load())
	}
	if err := s.bucket.Create(s.Context(), key, []byte("late")); !errors.Is(err, backing.ErrExists) {
		s.Errorf("late creator: %v; want ErrExists", err)
	}
	got, err := s.bucket.Get(s.Context(), key)
	s.expect(got, err, fmt.Sprint(winner.Load()))
}

func (s suite) paging() {
	want := make([]string, backing.MaxKeys+5)
	for i := range want {
		want[i] = fmt.Sprintf("%s%04d", s.prefix, i)
	}
	var writers sync.WaitGroup
	for share := range slices.Chunk(want, 20) {
		writers.Go(func() {
			for _, key := range share {
				if err := s.bucket.Put(s.Context(), key, backing.AnyEncryption, []byte("abc")); err != nil {
					s.Error(err)
				}
			}
		})
	}
	writers.Wait()
	if got := s.keys(); !slices.Equal(got, want) {
		s.Errorf("listed %d keys; want %d, in order", len(got), len(want))
	}
	page, err := s.bucket.List(s.Context(), s.prefix, want[len(want)-2])
	s.must(err)
	if len(page.Entries) != 1 || page.More || page.Entries[0].Size != 3 || time.Since(page.Entries[0].Modified).Abs() > time.Hour {
		s.Errorf("last page: %+v", page)
	}
}

func (s suite) presignedRange() {
	key := s.prefix + "shared"
	s.must(s.bucket.Put(s.Context(), key, backing.AnyEncryption, []byte("0123456789")))
	url, err := s.bucket.Presign(s.Context(), key, time.Minute)
	s.must(err)
	request, err := http.NewRequestWithContext(s.Context(), http.MethodGet, url, nil)
	s.must(err)
	request.Header.Set("Range", "bytes=2-4")
	response, err := http.DefaultClient.Do(request)
	s.must(err)
	defer response.Body.Close()
	got, err := io.ReadAll(response.Body)
	s.expect(got, err, "234")
}

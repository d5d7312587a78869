package writes

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mayfly/lab/bench/load"
	"mayfly/lab/bench/payload"
	"mayfly/lab/bench/report"
)

// memory is a store of small objects, which can be made to give wrong answers.
type memory struct {
	Store
	flipsBits, ignoresDeletes, listsTooLittle bool

	mu       sync.Mutex
	objects  map[string][]byte
	requests int
}

// begin counts a request, and returns the function that ends it.
func (m *memory) begin() func() {
	m.mu.Lock()
	m.requests++
	return m.mu.Unlock
}

func (m *memory) Endpoints() int { return 2 }

func (m *memory) Put(_ context.Context, _ int, key string, body *io.SectionReader, _ int64) (err error) {
	defer m.begin()()
	if m.objects == nil {
		m.objects = map[string][]byte{}
	}
	m.objects[key], err = io.ReadAll(body)
	if m.flipsBits {
		m.objects[key][0]++
	}
	return err
}

func (m *memory) Get(_ context.Context, _ int, key, _ string) (io.ReadCloser, int64, error) {
	defer m.begin()()
	return io.NopCloser(bytes.NewReader(m.objects[key])), int64(len(m.objects[key])), nil
}

func (m *memory) Head(_ context.Context, _ int, key string) (int64, error) {
	defer m.begin()()
	object, found := m.objects[key]
	if !found {
		return 0, load.ErrNoSuchKey
	}
	return int64(len(object)), nil
}

func (m *memory) Delete(_ context.Context, _ int, key string) error {
	defer m.begin()()
	if !m.ignoresDeletes {
		delete(m.objects, key)
	}
	return nil
}

func (m *memory) List(context.Context, int, string) ([]string, error) {
	defer m.begin()()
	keys := slices.Sorted(maps.Keys(m.objects))
	if m.listsTooLittle {
		return keys[1:], nil
	}
	return keys, nil
}

// playOnce plays one operation of the named row, and returns its error, or else the check's.
func playOnce(t *testing.T, name string, store Store, afterPlay func()) error {
	rows := Rows(1)
	player := NewPlayer(rows[slices.IndexFunc(rows, func(r Row) bool { return r.Name == name })], store, 1, time.Millisecond)
	if err := player.Prepare(t.Context()); err != nil {
		t.Fatal(err)
	}
	samples := player.Play(t.Context())
	afterPlay()
	return errors.Join(samples[0].Err, player.Check(t.Context()))
}

func TestATaskHasTwelveFilesAndThirtyTwoRequests(t *testing.T) {
	store := &memory{}
	err := playOnce(t, "task", store, func() {
		if len(store.objects) != 12 || store.requests != 32 {
			t.Errorf("%d files and %d requests", len(store.objects), store.requests)
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func TestWrongAnswersAreCaught(t *testing.T) {
	for row, store := range map[string]*memory{"put.1kB": {flipsBits: true}, "delete": {ignoresDeletes: true}, "task": {listsTooLittle: true}} {
		if err := playOnce(t, row, store, func() {}); !errors.Is(err, payload.ErrWrongBytes) {
			t.Errorf("%s: %v", row, err)
		}
	}
}

func TestTheSummaryFitsInTwoThousandCharacters(t *testing.T) {
	r := Report{Rows: Rows(100)}
	for way, ms := range []float64{1000, 12000, 12000} {
		run := Run{Way: []string{Bare, Gateways, Agents}[way], Results: map[string]Result{}}
		for _, row := range r.Rows {
			run.Results[row.Name] = Result{Waits: report.Waits{Count: 3000, P50: ms, P99: ms}, Puts: 400}
		}
		r.Runs = append(r.Runs, run)
	}
	var out strings.Builder
	if err := r.Print(&out); err != nil {
		t.Fatal(err)
	}
	if _, summary, _ := strings.Cut(out.String(), "=="); len(summary) > 1990 || strings.Count(summary, "12.00") != 4*len(r.Rows) {
		t.Errorf("%d characters:\n%s", len(summary), summary)
	}
}

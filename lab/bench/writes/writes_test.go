package writes

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mayfly/lab/bench/load"
	"mayfly/lab/bench/payload"
	"mayfly/lab/bench/pipeline"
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
	err := playOnce(t, "task.1", store, func() {
		if len(store.objects) != 12 || store.requests != 32 {
			t.Errorf("%d files and %d requests", len(store.objects), store.requests)
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func TestWrongAnswersAreCaught(t *testing.T) {
	for row, store := range map[string]*memory{"put.1kB": {flipsBits: true}, "delete": {ignoresDeletes: true}, "task.1": {listsTooLittle: true}} {
		if err := playOnce(t, row, store, func() {}); !errors.Is(err, payload.ErrWrongBytes) {
			t.Errorf("%s: %v", row, err)
		}
	}
}

func TestTheSummaryFitsInTwoThousandCharacters(t *testing.T) {
	r := Report{Rows: Rows(100, 200)}
	for way, ms := range []float64{1000, 12000, 12000} {
		run := Run{Way: []string{Bare, Gateways, Agents}[way], Results: map[string]Result{}}
		for _, row := range r.Rows {
			run.Results[row.Name] = Result{Waits: report.Waits{Count: 3000, P50: ms, P99: ms}, Puts: 400, FloorMS: 500, Bytes: 1e9}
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

func TestFloorsFollowTheirDerivation(t *testing.T) {
	const part, segmentMS, md5MS = load.CLIPart, 46.6, 15.0
	for name, c := range map[string]struct {
		floors
		upload pipeline.Upload
		size   int64
		wantMS float64
	}{
		"a small PUT":                {floors{}, pipeline.SinglePut, 900 * kB, 55 + 10},
		"a PUT that its MD5 slows":   {floors{}, pipeline.S5cmd, 42 * mb, 55 + 75},
		"one round of parts":         {floors{}, pipeline.CLI, 10 * part, 55 + segmentMS + 55},
		"three rounds":               {floors{}, pipeline.CLI, 21 * part, 3*(55+segmentMS) + 55},
		"three rounds, early":        {floors{earlyParts: true}, pipeline.CLI, 21 * part, 2*md5MS + 55 + segmentMS + 55},
		"parts that the link limits": {floors{earlyParts: true}, pipeline.CRT, 2000 * mb, 640 + 55 + 55},
	} {
		if got := c.write(c.upload, c.size).Seconds() * 1000; math.Abs(got-c.wantMS) > 0.1 {
			t.Errorf("%s: %.1f ms, want %.1f", name, got, c.wantMS)
		}
	}
}

func TestThePeaksFeesGrowWithTheBytesButForTheLog(t *testing.T) {
	twoPutsAndALog := Result{Bytes: 8 * mb, Puts: 3, LogPuts: 1}
	run := Run{Results: map[string]Result{smallUploads: twoPutsAndALog, largeUploads: twoPutsAndALog}}
	if got, want := run.peakFees(), (1500+115)*3600*0.005/1000; math.Abs(got-want) > 0.01 {
		t.Errorf("$%.2f an hour, want %.2f", got, want)
	}
}

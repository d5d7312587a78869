package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"os"
	"sync"
	"time"
)

// Recorder collects a History from many goroutines, and is their clock.
type Recorder struct {
	start time.Time

	mu      sync.Mutex
	history History
}

// NewRecorder starts the clock.
func NewRecorder(seed uint64) *Recorder {
	start := time.Now()
	return &Recorder{start: start, history: History{Seed: seed, Start: start.UTC().Format(time.RFC3339Nano)}}
}

// Now reads the clock.
func (r *Recorder) Now() Time { return time.Since(r.start) }

// At converts a time of the wall clock.
func (r *Recorder) At(wall time.Time) Time { return wall.Sub(r.start) }

// Update gives change the record to itself.
func (r *Recorder) Update(change func(*History)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.history)
}

// EndPhase records a phase that ends now.
func (r *Recorder) EndPhase(phase Phase) {
	phase.To = r.Now()
	r.Update(func(h *History) { h.Phases = append(h.Phases, phase) })
}

// History returns the record, once nothing adds to it any more.
func (r *Recorder) History() *History { return &r.history }

// Save writes gzipped JSON lines: one for all but the operations, then one for each.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // the level is valid
	lines := json.NewEncoder(zipped)
	err = lines.Encode(h)
	for i := 0; i < len(h.Ops) && err == nil; i++ {
		err = lines.Encode(h.Ops[i])
	}
	return errors.Join(err, zipped.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	lines, h := json.NewDecoder(zipped), new(History)
	for err = lines.Decode(h); err == nil; {
		var op Op
		if err = lines.Decode(&op); err == nil {
			h.Ops = append(h.Ops, op)
		}
	}
	if err != io.EOF {
		return nil, err
	}
	return h, nil
}

package pipeline

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/lab/bench/load"
	"mayfly/lab/bench/payload"
)

func TestPlansFollowTheirSeedAndRate(t *testing.T) {
	for _, pattern := range []Pattern{ScatterGather, SharedFile, Handover} {
		plan := Plan{Seed: 1, Pattern: pattern, Duration: 10 * time.Minute, ReadRate: 1000 * mb}
		pipelines := plan.Draw()
		if !reflect.DeepEqual(pipelines, plan.Draw()) {
			t.Errorf("pattern %d: one seed gave two plans", pattern)
		}
		plan.Seed++
		if reflect.DeepEqual(pipelines, plan.Draw()) {
			t.Errorf("pattern %d: two seeds gave one plan", pattern)
		}
		var firstMinute, lastFiveMinutes int64
		for _, p := range pipelines {
			if p.Start < time.Minute {
				firstMinute += p.BytesRead()
			} else if p.Start > 5*time.Minute {
				lastFiveMinutes += p.BytesRead()
			}
		}
		if rate := firstMinute / 60; rate > 400*mb {
			t.Errorf("pattern %d: the load does not rise, but starts at %d bytes a second", pattern, rate)
		}
		if rate := lastFiveMinutes / 300; rate < 850*mb || rate > 1150*mb {
			t.Errorf("pattern %d: the full load is %d bytes a second", pattern, rate)
		}
	}
}

func TestTasksReadOnlyWhatEarlierStagesWrote(t *testing.T) {
	for _, pattern := range []Pattern{ScatterGather, SharedFile, Handover} {
		var longest time.Duration
		for _, p := range (Plan{Seed: 1, Pattern: pattern, Duration: 10 * time.Minute, ReadRate: 1000 * mb}).Draw() {
			var written []File
			for _, stage := range p.Stages {
				earlier := slices.Clone(written)
				for _, task := range stage {
					longest = max(longest, task.Lag)
					for _, input := range task.Inputs {
						if !slices.Contains(earlier, input) || input.Size < Smallest || input.Size > Largest {
							t.Fatalf("pattern %d reads %+v", pattern, input)
						}
					}
					written = append(written, task.Outputs...)
				}
			}
		}
		if longest < 50*time.Second || longest > time.Minute {
			t.Errorf("pattern %d: the longest lag is %v", pattern, longest)
		}
	}
}

// slowStore takes a second for a write and two for a read, and can spoil the last byte of each read.
type slowStore struct {
	load.Store
	lies    bool
	objects sync.Map
}

func (*slowStore) Endpoints() int { return 2 }

func (s *slowStore) PutParts(_ context.Context, _ int, key string, body *io.SectionReader, _ int64, _ int) error {
	time.Sleep(time.Second)
	data, err := io.ReadAll(body)
	s.objects.Store(key, data)
	return err
}

func (s *slowStore) Get(_ context.Context, _ int, key, _ string) (io.ReadCloser, int64, error) {
	stored, found := s.objects.Load(key)
	if !found {
		return nil, 0, errors.New("no such key")
	}
	time.Sleep(2 * time.Second)
	data := bytes.Clone(stored.([]byte))
	if s.lies {
		data[len(data)-1]++
	}
	return io.NopCloser(bytes.NewReader(data)), int64(len(data)), nil
}

func threeStages() []Pipeline {
	first, second := File{Seed: 1, Size: load.CLIPart, Upload: CLI}, File{Seed: 2, Size: 1000, Upload: Htslib}
	return []Pipeline{{Start: time.Minute, Stages: []Stage{
		{{Outputs: []File{first}}},
		{{Lag: time.Minute, Inputs: []File{first}, Outputs: []File{second}}, {Lag: time.Minute, Machine: 1, Inputs: []File{first}}},
		{{Inputs: []File{first, second}}},
	}}}
}

func TestAPipelinesTimeIsItsWaitForTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		record := NewPlayer(&slowStore{}, load.Shape{}).Play(t.Context(), threeStages())
		// A write, then a read and a write, then two reads at once.
		if want := []time.Duration{6 * time.Second}; !slices.Equal(record.Pipelines, want) {
			t.Errorf("the pipeline took %v, want %v", record.Pipelines, want)
		}
		if took := time.Since(record.Began); took != 2*time.Minute+6*time.Second {
			t.Errorf("with its start and its lag, the pipeline took %v", took)
		}
		for _, op := range record.Operations {
			if want := map[bool]time.Duration{true: time.Second, false: 2 * time.Second}[op.Write]; op.Err != nil || op.Wait != want {
				t.Errorf("%+v", op)
			}
		}
	})
}

func TestOneWrongByteEndsAPipeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		record := NewPlayer(&slowStore{lies: true}, load.Shape{}).Play(t.Context(), threeStages())
		last := record.Operations[len(record.Operations)-1]
		if len(record.Pipelines) != 0 || !errors.Is(last.Err, payload.ErrWrongBytes) {
			t.Errorf("%+v", record)
		}
	})
}

func TestStagedFilesHaveTheSizesOfRealWorkflows(t *testing.T) {
	var files, tinyFiles, written, inDataFiles, read float64
	for _, p := range (Plan{Seed: 1, Pattern: Staging, Duration: 10 * time.Minute, ReadRate: 1000 * mb}).Draw() {
		read += float64(p.BytesRead())
		for _, task := range p.Stages[0] {
			size := float64(task.Outputs[0].Size)
			files++
			written += size
			if size < Tiny {
				tinyFiles++
			} else if size >= Smallest {
				inDataFiles += size
			}
		}
	}
	near := func(what string, got, want, margin float64) {
		if got < want-margin || got > want+margin {
			t.Errorf("%s is %.3f, want %v", what, got, want)
		}
	}
	near("the share of files under 1 MB", tinyFiles/files, 0.88, 0.01)
	near("the share of bytes in files of 10 MB or more", inDataFiles/written, 0.78, 0.02)
	near("the bytes read for each that is written", read/written, 2.5, 0.2)
}

func TestWorkflowsHaveTheFilesOfRealOnesAndReadOnlyWhatWasWritten(t *testing.T) {
	for _, testData := range []bool{false, true} {
		var files, tinyFiles float64
		for _, p := range (Workflows{Upload: CRT, TestData: testData}).Draw(1, 300) {
			var written []File
			for _, stage := range p.Stages {
				earlier := len(written)
				for _, task := range stage {
					for _, input := range task.Inputs {
						if !slices.Contains(written[:earlier], input) {
							t.Fatalf("no earlier stage wrote %+v", input)
						}
					}
					written = append(written, task.Outputs...)
				}
			}
			files += float64(len(written))
			tinyFiles += float64(len(slices.DeleteFunc(written, func(f File) bool { return f.Size >= Tiny })))
		}
		if share := tinyFiles / files; share < 0.87 || share > 0.89 {
			t.Errorf("with test data %v, %.3f of the files are under 1 MB", testData, share)
		}
	}
}

// timedRanges notes when each request begins. Each takes a second.
type timedRanges struct {
	load.Store
	object load.Object
	began  time.Time

	mu       sync.Mutex
	inSecond [10]int
}

func (s *timedRanges) wait() {
	s.mu.Lock()
	s.inSecond[time.Since(s.began)/time.Second]++
	s.mu.Unlock()
	time.Sleep(time.Second)
}

func (s *timedRanges) Head(context.Context, int, string) (int64, error) {
	s.wait()
	return s.object.Size, nil
}

func (s *timedRanges) Get(_ context.Context, _ int, _, byteRange string) (io.ReadCloser, int64, error) {
	s.wait()
	var first, last int64
	_, err := fmt.Sscanf(byteRange, "bytes=%d-%d", &first, &last)
	return io.NopCloser(s.object.Content.Section(first, last+1-first)), last + 1 - first, err
}

func TestClientsReadInTheirOwnRounds(t *testing.T) {
	for shape, want := range map[load.Shape][10]int{load.AsTheCLI(): {1, 10, 3}, AsS5cmd(): {1, 1, 2}, AsTheCRT(): {1, 12}, AllRangesAtOnce(): {13}} {
		synctest.Test(t, func(t *testing.T) {
			store := &timedRanges{object: load.NewObject(1, 101<<20), began: time.Now()}
			if _, err := load.NewReader(store).Read(t.Context(), 0, store.object, shape); err != nil || store.inSecond != want {
				t.Errorf("%s sent %v requests in its rounds, want %v (%v)", shape.Name, store.inSecond, want, err)
			}
		})
	}
}

package export

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/object"
)

// renaming is a Target that has every version, and calls rename once the export has begun.
type renaming struct {
	Target
	rename func()
	seen   chan string
}

func (r renaming) Has(_ context.Context, v object.Version) (bool, error) {
	if v.Key == "000000" {
		r.rename()
	}
	r.seen <- v.Key
	return true, nil
}

func TestAnExportHasAnObjectThatIsRenamedToAKeyThatItHasPassed(t *testing.T) {
	t.Parallel()
	ctx, bucket := t.Context(), backingtest.New()
	withObject := func(key string, stamp uint64) func(context.Context, func(catalog.Pair) error) error {
		record := catalog.VersionRecord("b", object.Version{Key: key, Stamp: stamp})
		return func(ctx context.Context, visit func(catalog.Pair) error) error {
			if key < "0" {
				return errors.Join(visit(record), manyRecords(ctx, visit))
			}
			return errors.Join(manyRecords(ctx, visit), visit(record))
		}
	}
	must(t, history.WriteCheckpoint(ctx, bucket, catalog.Position{Number: 1, Stamp: 1}, withObject("work", 1)))
	must(t, history.Mark{Number: 1}.Write(ctx, bucket))
	tables := slices.DeleteFunc(bucket.Keys(), func(key string) bool { return !strings.Contains(key, "-parts/") })
	// The export stands still until somebody takes what it has seen.
	renamed := make(chan error, 1)
	target := renaming{seen: make(chan string), rename: func() {
		renamed <- errors.Join(history.WriteCheckpoint(ctx, bucket, catalog.Position{Number: 2, Stamp: 2}, withObject("-done", 2)), bucket.Delete(ctx, tables...))
	}}
	var err error
	go func() {
		defer close(target.seen)
		err = Run(ctx, Config{Store: bucket, Bucket: "b", Target: target, Progress: &Progress{}})
	}()
	must(t, <-renamed)
	times := map[string]int{}
	visits := 0
	for key := range target.seen {
		times[key]++
		visits++
	}
	if err != nil || times["-done"] != 1 || len(times) != many+1 || visits != many+1 {
		t.Errorf("%d visits of %d keys, and %d of the renamed object: %v", visits, len(times), times["-done"], err)
	}
}

// walk reads one key at a time, from the state that stateAt gives for each step.
func walk(stateAt func(step int) (checkpoint.Manifest, map[string]uint64)) (visited []string, _ error) {
	way := newLaps("b", catalog.VersionRecords("b", ""))
	for step := 0; way.rest().From < way.rest().To; step++ {
		base, stamps := stateAt(step)
		var page []catalog.Pair
		for key, stamp := range stamps {
			if p := catalog.VersionRecord("b", object.Version{Key: key, Stamp: stamp}); way.rest().Contains(p.Key) {
				page = append(page, p)
			}
		}
		slices.SortFunc(page, func(a, b catalog.Pair) int { return strings.Compare(a.Key, b.Key) })
		end := way.rest().To
		if len(page) > 1 {
			page, end = page[:1], page[1].Key
		}
		page, err := way.take(page, end, base)
		if err != nil {
			return visited, err
		}
		for _, p := range page {
			visited = append(visited, p.Key[len(p.Key)-1:])
		}
	}
	return visited, nil
}

func TestLaterLapsVisitOnlyWhatHasChangedAndFollowAnObjectThatKeepsMoving(t *testing.T) {
	visited, err := walk(func(step int) (checkpoint.Manifest, map[string]uint64) {
		switch {
		case step < 3: // e is newer than the checkpoint, and never changes
			return checkpoint.Manifest{Folder: "1", Position: catalog.Position{Stamp: 5}}, map[string]uint64{"b": 1, "c": 2, "e": 6, "x": 3, "z": 4}
		case step < 5: // z has become d
			return checkpoint.Manifest{Folder: "2", Position: catalog.Position{Stamp: 7}}, map[string]uint64{"b": 1, "c": 2, "d": 7, "e": 6, "x": 3}
		}
		// d has replaced b
		return checkpoint.Manifest{Folder: "3", Position: catalog.Position{Stamp: 8}}, map[string]uint64{"b": 8, "c": 2, "e": 6, "x": 3}
	})
	if got := strings.Join(visited, ""); err != nil || got != "bcexb" {
		t.Errorf("visited %q: %v", got, err)
	}
}

func TestAnExportThatFindsNoOneStateSaysSo(t *testing.T) {
	visited, err := walk(func(step int) (checkpoint.Manifest, map[string]uint64) {
		return checkpoint.Manifest{Folder: fmt.Sprint(step), Position: catalog.Position{Stamp: 3}}, map[string]uint64{"a": 1, "b": 2, "c": 3}
	})
	if got := strings.Join(visited, ""); !errors.Is(err, ErrNoOneState) || got != "abc" {
		t.Errorf("visited %q: %v", got, err)
	}
}

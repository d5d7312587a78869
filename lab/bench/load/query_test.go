package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"mayfly/lab/bench/payload"
)

// queriedStore serves fixed objects, and notes each GET.
type queriedStore struct {
	Store
	objects  map[string]Object
	requests []string
}

func (s *queriedStore) Get(_ context.Context, _ int, key, byteRange string) (io.ReadCloser, int64, error) {
	s.requests = append(s.requests, key+" "+byteRange)
	object, found := s.objects[key]
	if !found {
		return nil, 0, ErrNoSuchKey
	}
	var offset int64
	_, _ = fmt.Sscanf(byteRange, "bytes=%d-", &offset) // without a range it stays 0
	return io.NopCloser(object.Content.Section(offset, object.Size-offset)), object.Size - offset, nil
}

func TestAQueryAsksAsSamtoolsDoesAndChecksEachAnswer(t *testing.T) {
	bam, index := Object{Key: "a", Size: 1_000_000, Content: 1}, Object{Key: "i", Size: 5000, Content: 2}
	query := func(objects map[string]Object) ([]string, error) {
		store := &queriedStore{objects: objects}
		_, err := NewReader(store).Query(t.Context(), 0, bam, index, []int64{7, 500_000})
		return store.requests, err
	}
	requests, err := query(map[string]Object{"a": bam, "i": index})
	want := []string{"a ", "a bytes=999972-", "a ", "a.bam.csi ", "a.csi ", "i ", "a bytes=7-", "a bytes=500000-"}
	if err != nil || !slices.Equal(requests, want) {
		t.Errorf("it asked for %q (%v)", requests, err)
	}
	for lie, objects := range map[string]map[string]Object{
		"another BAM":             {"a": {Size: bam.Size, Content: 3}, "i": index},
		"another index":           {"a": bam, "i": {Size: index.Size, Content: 3}},
		"a key that nobody wrote": {"a": bam, "i": index, "a.csi": index},
	} {
		if _, err := query(objects); !errors.Is(err, payload.ErrWrongBytes) {
			t.Errorf("%s: %v", lie, err)
		}
	}
}

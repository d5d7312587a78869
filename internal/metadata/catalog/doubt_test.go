package catalog_test

import (
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// A rebuild leaves a placeholder, and the fence, where an acknowledged write has lost its bytes.
func TestALateDeleteDoesNotTakeAKeyThatALaterWriteLeftInDoubt(t *testing.T) {
	log := newChain(t)
	late := log.command(catalog.Delete{Bucket: bucket, Key: "k"})
	late.Fence = &catalog.Fence{Began: 1, Wanted: 1}
	write := log.command(catalog.Put{Bucket: bucket, Version: object.Placeholder("k", time.Now())})
	write.Fence = late.Fence
	log.add(write)
	log.add(late)
	if got := log.entries[len(log.entries)-1].Verdicts[0].Result.Err(); got != object.ErrOvertaken {
		t.Errorf("the late delete got %v", got)
	}
}

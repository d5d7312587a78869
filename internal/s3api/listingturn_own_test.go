package s3api

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
)

func TestAListingDoesNotWaitBehindACrowdThatListsTheSamePrefix(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		const crowd, scan = 150, 500 * time.Millisecond
		turns := newListingTurns()
		for range crowd {
			go func() {
				defer turns.enter(nil, "bkt", "runs/")()
				time.Sleep(scan)
			}()
		}
		synctest.Wait()
		began := time.Now()
		turns.enter(nil, "bkt", "runs/")()
		if waited := time.Since(began); waited > 3*time.Second {
			failure = fmt.Errorf("it waited for %v", waited)
		}
		time.Sleep(crowd * scan)
	})
	knownissue.Expect(t, "bug-listing-waits-behind-its-own-prefix.md", failure)
}

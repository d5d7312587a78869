package blocks

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"mayfly/internal/base/knownissue"
)

func TestDownloadsLeaveUploadsTheirShareOfTheTable(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		table := newTable(t, 16*mib)
		reader := table.Open(Download{Object: "o", To: 16 * mib})
		defer reader.Close()
		if claim := reader.Claim(0, 16*mib, false, quick(new(atomic.Int64))); claim != nil {
			defer claim.Release()
		}
		if table.Borrow(mib) == nil {
			failure = errors.New("the only upload has no room for its body")
		}
	})
	knownissue.Expect(t, "bugs/downloads-leave-uploads-unprotected.md", failure)
}

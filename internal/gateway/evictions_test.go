package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/protocol"
	"mayfly/internal/stripe"
)

func TestAnAgentHearsOfEachEvictedContentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log evictionLog
		want := map[uint64]bool{}
		for range 2*protocol.EvictionsPage + 1 {
			content := stripe.NewContentID()
			want[protocol.ContentTag(content)] = true
			for i := range uint32(3) {
				log.note(stripe.ID{Content: content, Index: i})
			}
		}
		time.Sleep(time.Minute)
		for page := log.after(0); len(page.Contents) > 0; page = log.after(page.Last) {
			for _, e := range page.Contents {
				if !want[e.Content] || e.AgeMs < 59_000 || e.AgeMs > 60_000 || len(page.Contents) > protocol.EvictionsPage {
					t.Fatalf("a page of %d has %+v", len(page.Contents), e)
				}
				delete(want, e.Content)
			}
		}
		if len(want) > 0 {
			t.Errorf("%d contents were not told", len(want))
		}
	})
}

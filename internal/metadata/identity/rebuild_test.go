package identity_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
)

func TestARebuildBelievesNoServerThatLacksItsLabel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, own := newStore(t), backingtest.New()
		second := startServer(t, own)
		addresses := []*address{addressOf(startServer(t, first)), addressOf(second)}
		member := startNode(t, addresses...)
		bucket, folder := member.ForRebuild(member.Bucket), ""
		for i := 0; backing.PlaceOf(member.Bucket, folder) != 1; i++ {
			folder = fmt.Sprintf("%02x/", i)
		}
		expect := func(when string, believed bool) {
			t.Helper()
			time.Sleep(2 * time.Second)
			_, asked := bucket.Head(t.Context(), folder+"segment", backing.AnyEncryption)
			_, listed := bucket.List(t.Context(), folder, "")
			if errors.Is(asked, backing.ErrNotFound) != believed || (listed == nil) != believed {
				t.Errorf("%s: a HEAD gets %v, and a listing %v", when, asked, listed)
			}
		}
		expect("before any gateway has started", true)
		must(t, startNode(t, addresses...).Label(t.Context()))
		second.disk.Store(backingtest.New())
		expect("on an empty folder", false)
		second.disk.Store(own)
		expect("with its disk back", true)
		second.disk.Store(backingtest.New())
		for _, key := range first.Keys() {
			if strings.HasPrefix(key, "probe/server-") {
				must(t, first.Delete(t.Context(), key))
			}
		}
		expect("once its data is given up", true)
	})
}

package store_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
)

func TestALateWriteIsRefusedByHowItsLagDiffersFromTheWriteBefore(t *testing.T) {
	type request struct{ signed, arrived int64 }
	for name, c := range map[string]struct {
		first, second request
		level         uint64
		want          error
	}{
		"held, behind a prompt call of its second":  {request{0, 1}, request{0, 4}, 1, object.ErrSuperseded},
		"held, behind a held call of the next":      {request{1, 9}, request{0, 9}, 1, object.ErrSuperseded},
		"slightly late, behind a call of 2 s later": {request{2, 2}, request{0, 2}, 1, object.ErrSuperseded},
		"the same in an upgrade":                    {request{2, 2}, request{0, 3}, 0, object.ErrSuperseded},
		"a slow clock's next call":                  {request{0, 60}, request{0, 61}, 1, nil},
		"a clock that is 1.5 s behind":              {request{0, 1}, request{0, 2}, 1, nil},
		"the same beside a clock that is right":     {request{1, 1}, request{0, 2}, 1, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			_, err := s.CommitLog.CommitAll(t.Context(), []catalog.Op{catalog.RaiseLevel{To: c.level}})
			must(t, err)
			start := time.Now().Unix()
			send := func(r request) *store.Write {
				origin := catalog.Origin{Signer: 1, Signed: uint64(start + r.signed)}
				return s.NewWrite(storetest.Client(func() error { return nil }), origin, time.Unix(start+r.arrived, 0))
			}
			must(t, deleting("k")(send(c.first), s))
			if err := putting("k", 3)(send(c.second), s); !errors.Is(err, c.want) {
				t.Errorf("%s: got %v", name, err)
			}
		})
	}
}

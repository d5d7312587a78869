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

func TestTheLaterAWriteIsTheLessItsDateNeedDiffer(t *testing.T) {
	type request struct{ signed, arrived int64 }
	for name, c := range map[string]struct {
		first, second request
		want          error
	}{
		"held, behind a call of the next second":    {request{1, 1}, request{0, 4}, object.ErrSuperseded},
		"a date that is used again":                 {request{0, 0}, request{0, 90}, nil},
		"held, behind a held call of the next":      {request{1, 9}, request{0, 9}, object.ErrSuperseded},
		"slightly late, behind a call of 2 s later": {request{2, 2}, request{0, 2}, object.ErrSuperseded},
		"a slow clock's next call":                  {request{0, 60}, request{0, 61}, nil},
		"a clock that is 1.5 s behind":              {request{0, 1}, request{0, 2}, nil},
		"the same beside a clock that is right":     {request{1, 1}, request{0, 2}, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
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

package linked

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/object"
)

// pacedSource takes so long for each read.
type pacedSource time.Duration

func (s pacedSource) Read(p []byte) (int, error) {
	time.Sleep(time.Duration(s))
	return len(p), nil
}

func TestACopyUnderItsKeysLockFreesThatBeforeOthersAreRefused(t *testing.T) {
	const steps = 100
	for name, c := range map[string]struct {
		inLine, takes, freedBy time.Duration
		want                   error
	}{
		"quick":                     {0, 10 * time.Second, 11 * time.Second, nil},
		"on a slow link":            {0, 40 * time.Second, 4 * time.Second, object.ErrBusy},
		"with a source that stalls": {0, steps * 20 * time.Second, 3 * time.Second, object.ErrBusy},
		"behind another copy":       {10 * time.Second, 10 * time.Second, 13 * time.Second, object.ErrBusy},
	} {
		synctest.Test(t, func(t *testing.T) {
			rig := newTurnRig(t, c.inLine, 0)
			r := Request{Method: http.MethodPut, Key: "k", Header: http.Header{"If-Match": {"1"}}}
			time.AfterFunc(c.freedBy, func() {
				if !(<-rig.holds).released.Load() {
					t.Errorf("%s: the key is still locked after %v", name, c.freedBy)
				}
			})
			err := rig.InTurn(t.Context(), r, patientClient(), func(client Client) error {
				_, err := rig.Change(t.Context(), r, bodyOf(io.LimitReader(pacedSource(c.takes/steps), steps*step), steps*step), client)
				return err
			})
			if !errors.Is(err, c.want) {
				t.Errorf("%s: got %v, and not %v", name, err, c.want)
			}
		})
	}
}

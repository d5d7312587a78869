package gateway

import (
	"math"
	"strings"
	"testing"
)

func TestAFlagThatIsNoFiniteNumberIsRefused(t *testing.T) {
	var c Config
	c.MemoryLimit, c.Functions.InstanceMemory, c.Tuning.Window = 1<<30, 1<<30, 1
	flags := []*float64{&c.NetworkGbit, &c.Tuning.SweepLimit, &c.Tuning.TimeScale, &c.Tuning.RecoveryReads}
	for i, flag := range flags {
		for _, bad := range []float64{math.NaN(), math.Inf(1)} {
			for _, other := range flags {
				*other = 1
			}
			*flag = bad
			if err := c.check(); err == nil || !strings.Contains(err.Error(), "finite") {
				t.Errorf("flag %d as %v: got %v", i, bad, err)
			}
		}
	}
}

package catalog

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAMissingKeyIsForgottenAfterAWeek(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, name := newState(context.Background(), &view{}), missingKey("b", "k")
		s.intents = &intents{missing: map[string]time.Time{name: time.Now()}}
		for days := 1; days <= 8; days++ {
			time.Sleep(24 * time.Hour)
			s.forgetLongMissing()
			if _, deleted := s.writes[name]; deleted != (days == 8) {
				t.Errorf("after %d days, its deletion is %t", days, deleted)
			}
		}
	})
}

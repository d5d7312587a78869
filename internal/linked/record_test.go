package linked

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAChangeIsSentBesideItsRecordButKeepsItsLockAndItsAnswerUntilThatIsMade(t *testing.T) {
	for _, fault := range []error{nil, errors.New("no leader")} {
		synctest.Test(t, func(t *testing.T) {
			rig := newTurnRig(t, 0, time.Second)
			client := patientClient()
			client.Record = func([]string) error {
				time.Sleep(2 * time.Second)
				return fault
			}
			start := time.Now()
			outcome := rig.put(client)
			time.Sleep(1900 * time.Millisecond)
			if hold := <-rig.holds; hold.released.Load() || len(outcome) > 0 {
				t.Error("the key was freed, or the client answered, before the record was made")
			}
			if err := <-outcome; err != fault || time.Since(start) != 2*time.Second {
				t.Errorf("got %v after %v, want %v after 2 s", err, time.Since(start), fault)
			}
		})
	}
}

func TestARecordThatHasFailedIsMadeAgainBeforeItsChangeIsSent(t *testing.T) {
	for failures, succeeds := range map[int]bool{1: true, 2: false} {
		synctest.Test(t, func(t *testing.T) {
			b, changes := hangingBucket(t, time.Second)
			client := patientClient()
			client.Record = func([]string) error {
				if failures--; failures >= 0 {
					return errors.New("no leader")
				}
				return nil
			}
			_ = putAndBatch["put"](t.Context(), b, client) // the bucket never answers it
			if sent := changes.Load() > 0; sent != succeeds {
				t.Errorf("sent is %v, want %v", sent, succeeds)
			}
		})
	}
}

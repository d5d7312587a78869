package store

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/stripe"
)

func TestALeaseRunsOutOnlyWhileItsAgentIsHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{})
		const life = 15 * time.Minute
		agents := []string{"running", "paused", "gone", ""}
		for i, agent := range agents {
			s.Lease(agent, Excerpt{Blobs: []stripe.Blob{{Content: stripe.ContentID{byte(i)}}}}, life)
		}
		expect := func(after time.Duration, polling string, want ...string) {
			t.Helper()
			for end := time.Now().Add(after); time.Now().Before(end); time.Sleep(time.Second / 2) {
				s.HeardFrom(polling)
			}
			contents, _ := s.InUse(t.Context())
			var got []string
			for _, content := range contents {
				got = append(got, agents[content[0]])
			}
			slices.Sort(got)
			if !slices.Equal(got, want) {
				t.Errorf("%q have leases, want %q", got, want)
			}
		}
		expect(5*time.Minute, "running", "gone", "paused")
		expect(leaseTime-2*time.Second, "paused", "gone", "paused")
		expect(5*time.Second, "paused", "gone")
		expect(life, "running")
	})
}

func TestALeaseOutlastsARestartWhileItsAgentIsPaused(t *testing.T) {
	content := stripe.ContentID{1}
	var shared Config // all that a gateway's processes have in common
	New(shared).Lease("paused", Excerpt{Blobs: []stripe.Blob{{Content: content}}}, time.Hour)
	contents, err := New(shared).InUse(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Contains(contents, content) {
		err = errors.New("the restarted gateway does not know of the lease")
	}
	knownissue.Expect(t, "bug-lease-lost-in-a-pause.md", err)
}

package store

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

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
				s.HeardFrom(polling, 0)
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

func TestAnInheritedLeaseRunsOutLikeAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ended, heir := New(Config{}), New(Config{})
		for i, agent := range []string{"running", "paused"} {
			ended.Lease(agent, Excerpt{Blobs: []stripe.Blob{{Content: stripe.ContentID{byte(i)}}}}, time.Hour)
		}
		heir.InheritLeases(ended.SavedLeases())
		expect := func(after time.Duration, want ...stripe.ContentID) {
			t.Helper()
			for end := time.Now().Add(after); time.Now().Before(end); time.Sleep(time.Second / 2) {
				heir.HeardFrom("running", 0)
			}
			if got, _ := heir.InUse(t.Context()); !slices.Equal(got, want) {
				t.Errorf("%v have leases, want %v", got, want)
			}
		}
		expect(time.Hour, stripe.ContentID{1})
		expect(savedLifeStep)
		if heir.SavedLeases() != nil {
			t.Error("there is something to save")
		}
	})
}

func TestRestartsDoNotProlongAnInheritedLeaseWithoutEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{})
		s.Lease("gone", Excerpt{Blobs: []stripe.Blob{{}}}, time.Hour)
		for minutes := 0; s.SavedLeases() != nil; minutes++ {
			if minutes > 80 {
				t.Fatal("a lease of an hour is still there")
			}
			heir := New(Config{})
			heir.InheritLeases(s.SavedLeases())
			s = heir
			time.Sleep(time.Minute)
			if minutes < 59 && s.SavedLeases() == nil {
				t.Fatalf("it has ended after %d minutes", minutes)
			}
		}
	})
}

func TestALeaseRunsOutOnTimeForAnAgentThatPollsRarelyAndNoSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{})
		s.Lease("agent", Excerpt{Blobs: []stripe.Blob{{}}}, time.Hour)
		for _, want := range []int{1, 1, 0} {
			time.Sleep(12 * time.Second)
			s.HeardFrom("agent", time.Minute) // more than has passed
			if contents, _ := s.InUse(t.Context()); len(contents) != want {
				t.Fatalf("%d leases, want %d", len(contents), want)
			}
		}
	})
}

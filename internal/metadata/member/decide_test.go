package member

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/identity"
)

func idle(name string) Status { return Status{Name: name, Boot: name + "-boot"} }

func learner(name string, epoch uint64) Status {
	s := idle(name)
	s.Epoch, s.Highest = epoch, epoch
	return s
}

func voter(name string, epoch uint64) Status {
	s := learner(name, epoch)
	s.Voter = true
	return s
}

func led(name string, epoch uint64) Status {
	s := voter(name, epoch)
	s.Led = true
	return s
}

func founding(s Status, names ...string) Status {
	s.Record = &EpochRecord{Epoch: s.Epoch, Founders: map[string]string{}}
	for _, name := range names {
		s.Record.Founders[name] = idle(name).Boot
	}
	return s
}

// firstStep shows d the same statuses, its own first, for up to a minute.
func firstStep(d *decider, all ...Status) string {
	for waited := time.Duration(0); waited < time.Minute; waited += time.Second {
		switch s := d.next(all[0], all[1:], time.Second); {
		case s.join != nil:
			return fmt.Sprintf("join %d after %v", s.join.Epoch, waited)
		case s.adopt != nil:
			return fmt.Sprintf("adopt %d after %v", s.adopt.Epoch, waited)
		case s.found:
			return fmt.Sprintf("found after %v", waited)
		}
	}
	return "stay"
}

func TestDecisions(t *testing.T) {
	restarted := idle("b")
	restarted.Boot = "another"
	spent := idle("b")
	spent.Highest = 2

	for name, c := range map[string]struct {
		all  []Status
		want string
	}{
		"all fresh":                       {[]Status{idle("a"), idle("b"), idle("c")}, "found after 0s"},
		"all fresh, not first":            {[]Status{idle("c"), idle("a"), idle("b")}, "found after 4s"},
		"alone":                           {[]Status{idle("a")}, "stay"},
		"alone with the data":             {[]Status{voter("a", 1)}, "stay"},
		"one restarted":                   {[]Status{idle("a"), led("b", 1)}, "join 1 after 0s"},
		"catching up":                     {[]Status{learner("a", 1), led("b", 1)}, "stay"},
		"healthy":                         {[]Status{led("a", 1), idle("b"), led("c", 1)}, "stay"},
		"two restarted":                   {[]Status{voter("a", 1), idle("b"), idle("c")}, "found after 0s"},
		"one restarted, one silent":       {[]Status{idle("a"), voter("b", 1)}, "found after 3s"},
		"an election that never ends":     {[]Status{voter("a", 1), voter("b", 1)}, "found after 10s"},
		"deaf to the leader":              {[]Status{voter("a", 1), led("b", 1)}, "join 1 after 6s"},
		"woken in a dead epoch":           {[]Status{led("a", 1), led("b", 2)}, "join 2 after 0s"},
		"invited":                         {[]Status{voter("b", 1), founding(voter("a", 2), "a", "b")}, "adopt 2 after 0s"},
		"invited, but healthy again":      {[]Status{led("b", 1), founding(voter("a", 2), "a", "b")}, "stay"},
		"founded in vain":                 {[]Status{founding(voter("a", 2), "a", "b"), led("b", 1)}, "join 1 after 0s"},
		"waiting for the other founders":  {[]Status{founding(voter("a", 2), "a", "b"), idle("b"), idle("c")}, "found after 10s"},
		"a restarted founder is no more":  {[]Status{restarted, founding(led("a", 2), "a", "b", "c")}, "join 2 after 0s"},
		"an identity is never used twice": {[]Status{spent, founding(led("a", 2), "a", "b", "c")}, "join 2 after 0s"},
	} {
		if got := firstStep(&decider{size: 3}, c.all...); got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

func TestAWokenLeaderOfADeadEpochIsNotFollowed(t *testing.T) {
	d := &decider{size: 3}
	firstStep(d, led("a", 2))
	if got := firstStep(d, voter("a", 2), led("c", 1)); strings.HasPrefix(got, "join") {
		t.Error(got)
	}
}

func TestTimeAloneDoesNotCountAgainstAnElection(t *testing.T) {
	d := &decider{size: 3}
	firstStep(d, voter("a", 1))
	if got := firstStep(d, voter("a", 1), voter("b", 1), voter("c", 1)); got != "found after 10s" {
		t.Error(got)
	}
}

// recordEpoch takes the steps of Member.recordEpoch that involve the last epoch record.
func recordEpoch(ctx context.Context, bucket backing.Bucket, draft EpochRecord, takeOver bool) (*EpochRecord, error) {
	epochs, err := identity.ReadEpochs(ctx, bucket)
	if err == nil {
		err = mayFollow(epochs.Last, draft, takeOver)
	}
	if err != nil {
		return nil, err
	}
	return epochs.Append(ctx, bucket, draft)
}

func TestClaimsRiseThroughEveryFailure(t *testing.T) {
	for _, fault := range []backingtest.Fault{backingtest.Fail, backingtest.LoseReply} {
		for n := 1; n <= 8; n++ {
			bucket, last := backingtest.New(), uint64(0)
			bucket.SetHook(backingtest.Nth(n, fault))
			for range 12 {
				if c, err := recordEpoch(t.Context(), bucket, EpochRecord{}, false); err == nil {
					if c.Epoch <= last {
						t.Fatalf("epoch %d after %d", c.Epoch, last)
					}
					last = c.Epoch
				}
			}
			if last < 11 {
				t.Errorf("one fault stopped the claims at %d", last)
			}
		}
	}
}

func TestOtherMembersNeedTheOperatorsWord(t *testing.T) {
	bucket, strangers := backingtest.New(), EpochRecord{Members: []string{"x"}}
	if _, err := recordEpoch(t.Context(), bucket, EpochRecord{Members: []string{"a", "b", "c"}}, false); err != nil {
		t.Fatal(err)
	}
	if _, err := recordEpoch(t.Context(), bucket, strangers, false); err == nil {
		t.Error("a second catalog was let in beside the first")
	}
	if _, err := recordEpoch(t.Context(), bucket, strangers, true); err != nil {
		t.Error(err)
	}
}

func TestTheSameNamesDoNotMakeTheSameCatalog(t *testing.T) {
	first := Config{Members: map[string]string{"a": "10.0.0.1:2380"}, Secret: "production"}
	bucket := backingtest.New()
	original, err := recordEpoch(t.Context(), bucket, first.draft(), false)
	if err != nil {
		t.Fatal(err)
	}
	for name, twin := range map[string]Config{
		"address": {Members: map[string]string{"a": "10.0.1.1:2380"}, Secret: first.Secret},
		"secret":  {Members: first.Members, Secret: "staging"},
	} {
		if _, err := recordEpoch(t.Context(), bucket, twin.draft(), false); !errors.Is(err, errSecondCatalog) {
			t.Errorf("with another %s: %v", name, err)
		}
	}
	if again, err := recordEpoch(t.Context(), bucket, first.draft(), false); err != nil || again.Store != original.Store {
		t.Errorf("the same catalog got %+v, %v", again, err)
	}
}

func TestWhoYieldsWhenMembersHaveDifferentBuckets(t *testing.T) {
	production, staging := identity.Store{ID: "P", Bucket: "production"}, identity.Store{Bucket: "staging"}
	in := func(store identity.Store, s Status) Status {
		s.Store = store
		return s
	}
	for name, c := range map[string]struct {
		all     []Status
		fellows int
		yields  bool
	}{
		"a newcomer":                  {[]Status{in(staging, idle("a")), in(production, led("b", 1))}, 0, true},
		"two newcomers":               {[]Status{in(staging, idle("a")), in(staging, idle("b")), in(production, voter("c", 1))}, 1, true},
		"the one that they find":      {[]Status{in(production, voter("c", 1)), in(staging, idle("a")), in(staging, idle("b"))}, 0, false},
		"all new, outnumbered":        {[]Status{in(staging, idle("a")), in(production, idle("b")), in(production, idle("c"))}, 0, true},
		"all new, one against one":    {[]Status{in(staging, idle("a")), in(production, idle("b"))}, 0, false},
		"a copy of the bucket":        {[]Status{in(identity.Store{ID: "P", Bucket: "copy"}, idle("a")), in(production, led("b", 1))}, 0, true},
		"another endpoint":            {[]Status{in(identity.Store{ID: "P", Bucket: "production", Endpoint: "e"}, idle("a")), in(production, led("b", 1))}, 1, false},
		"the bucket has not answered": {[]Status{in(identity.Store{Bucket: "production"}, idle("a")), in(production, led("b", 1))}, 1, false},
	} {
		if fellows, rightful := sortOut(c.all[0], c.all[1:], 3); len(fellows) != c.fellows || (rightful != nil) != c.yields {
			t.Errorf("%s: %d fellows, and yields to %v", name, len(fellows), rightful)
		}
	}
}

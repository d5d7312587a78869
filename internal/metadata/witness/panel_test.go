package witness_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/commitlog/continuity"
	"mayfly/internal/metadata/witness"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

const trip = 30 * time.Millisecond

// A member that gives no answer fails, or is silent.
const fails, silent witness.Answer = "fails", "silent"

// catalog has members whose answers are fixed. The first leads.
type catalog struct {
	answers []witness.Answer
	looks   [3]atomic.Int64
	gateway witness.Gateway
}

func newCatalog(answers ...witness.Answer) *catalog {
	c := &catalog{answers: answers}
	panel := &witness.Panel{Own: c.member(0)}
	for i := 1; i < len(answers); i++ {
		panel.Followers = append(panel.Followers, storetest.Ask(c.member(i)))
	}
	c.gateway.Leader = storetest.Ask(panel.Decide)
	return c
}

func (c *catalog) member(i int) func(context.Context, witness.Question) (witness.Answer, error) {
	return func(ctx context.Context, _ witness.Question) (witness.Answer, error) {
		c.looks[i].Add(1)
		time.Sleep(trip)
		switch c.answers[i] {
		case silent:
			<-ctx.Done()
			return "", ctx.Err()
		case fails:
			return "", errors.New("no answer")
		}
		return c.answers[i], nil
	}
}

func (c *catalog) segments(t *testing.T) error {
	return c.gateway.ConfirmSegments(t.Context(), stripe.Blob{Size: 1}, true)
}

func (c *catalog) entry(t *testing.T) error {
	return c.gateway.ConfirmCommands(t.Context(), []continuity.Command{{Entry: 1}}, 0)
}

func (c *catalog) looked() string {
	return fmt.Sprint(c.looks[0].Load(), c.looks[1].Load(), c.looks[2].Load())
}

func TestAWriteIsConfirmedPromptlyIfAMajorityFindsItAndOtherwiseNever(t *testing.T) {
	all := []witness.Answer{witness.Found, witness.Missing, witness.Throttled, fails, silent}
	for n := range 5 * 5 * 5 {
		answers := []witness.Answer{all[n%5], all[n/5%5], all[n/25]}
		finders := 0
		for _, answer := range answers {
			if answer == witness.Found {
				finders++
			}
		}
		expect := func(what string, ask func(*catalog, *testing.T) error, confirmed bool) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				err := ask(newCatalog(answers...), t)
				limit := map[bool]time.Duration{true: 200 * time.Millisecond, false: 8 * time.Second}[confirmed]
				if (err == nil) != confirmed || time.Since(began) > limit {
					t.Errorf("%s, with %v: %v after %v", what, answers, err, time.Since(began))
				}
				time.Sleep(time.Second) // for the looks under way
			})
		}
		expect("an entry", (*catalog).entry, finders >= 2)
		expect("segments", (*catalog).segments, finders >= 2 && answers[0] == witness.Found)
	}
}

func TestOneFollowerLooksBesideTheLeaderAndNobodyWaitsTwiceForASilentOne(t *testing.T) {
	for first, wantLooks := range map[witness.Answer]string{witness.Found: "3 3 0", silent: "3 1 3"} {
		synctest.Test(t, func(t *testing.T) {
			c := newCatalog(witness.Found, first, witness.Found)
			err := c.segments(t)
			began := time.Now()
			err = errors.Join(err, c.entry(t), c.segments(t))
			if took := time.Since(began); err != nil || took != 2*trip || c.looked() != wantLooks {
				t.Errorf("the first follower is %s: %v after %v, and the members looked %s times", first, err, took, c.looked())
			}
		})
	}
}

func TestARefusalSaysWhetherTheWriteIsMissingOrTheBucketIsAtItsRateLimit(t *testing.T) {
	for answer, want := range map[witness.Answer]error{witness.Missing: witness.ErrMissing, witness.Throttled: backing.ErrThrottled} {
		synctest.Test(t, func(t *testing.T) {
			if err := newCatalog(witness.Found, witness.Missing, answer).segments(t); !errors.Is(err, want) {
				t.Errorf("with %s: %v", answer, err)
			}
		})
	}
}

func TestOnlyTheLeaderLooksForAGatewayAtS3OrInACatalogOfOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		atS3 := newCatalog(witness.Found, silent, silent)
		atS3.gateway.AtS3 = true
		for _, c := range []*catalog{atS3, newCatalog(witness.Found)} {
			if err := errors.Join(c.segments(t), c.entry(t)); err != nil || c.looked() != "1 0 0" {
				t.Errorf("with %d members: %v, and they looked %s times", len(c.answers), err, c.looked())
			}
		}
	})
}

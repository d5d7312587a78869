package s3api_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
)

// sharing starts a gateway that issues keys, and shares the removals of users as a real one does.
func (s *site) sharing(adjust ...func(*s3api.Config)) client {
	c := s.gateway(append(adjust, issuesKeys)...)
	revocations := c.server.Users().Revocations
	must(s.t, revocations.Recall(s.t.Context(), s.store.Notes))
	var running sync.WaitGroup
	running.Go(func() { _ = revocations.Share(s.t.Context(), s.store) })
	s.t.Cleanup(running.Wait)
	return c
}

func (c client) readsUsers(text string) {
	c.server.Users().Update([]byte(text), nil, time.Now())
}

func (c client) removesAdaForASecond() {
	c.readsUsers(onlyBob)
	time.Sleep(time.Second)
	c.readsUsers(adaAndBob)
}

const (
	onlyBob   = `[{"name": "bob", "access_key": "bob", "secret_key": "bob-secret"}]`
	adaAndBob = `[{"name": "ada", "access_key": "ada", "secret_key": "ada-secret"}, {"name": "bob", "access_key": "bob", "secret_key": "bob-secret"}]`
)

func withoutAda(c *s3api.Config) { c.Users = c.Users[1:] }

func TestAUserWhoIsPutBackRevivesNoExpiringKey(t *testing.T) {
	for name, removeAndPutBack := range map[string]func(*site, client) client{
		"at a running gateway": func(_ *site, c client) client {
			c.readsUsers(onlyBob)
			c.readsUsers(adaAndBob)
			return c
		},
		"with a restart for the return": func(s *site, c client) client {
			c.readsUsers(onlyBob)
			time.Sleep(time.Second)
			return s.sharing()
		},
		"at another gateway, while this one was paused": func(s *site, c client) client {
			other := s.sharing()
			other.readsUsers(onlyBob)
			time.Sleep(5 * time.Second)
			return c
		},
		"with a restart for each": func(s *site, _ client) client {
			s.sharing(withoutAda)
			time.Sleep(time.Second)
			return s.sharing()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, _ := withBucket(t)
				first := s.sharing()
				issued, bobs := first.assume(""), first.as("bob").assume("")
				time.Sleep(time.Second)
				now := removeAndPutBack(s, first)
				issued.at(now).do("GET /bkt", "").is("403 InvalidAccessKeyId")
				now.assume("").do("GET /bkt", "").is("200")
				bobs.at(now).do("GET /", "").is("200")
			})
		})
	}
}

func TestAUserWhoIsPutBackRevivesNoWriteOfAnExpiringKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := withBucket(t)
		ada := s.sharing()
		ada.assume("").doLate("PUT /bkt/k", "x", ada.removesAdaForASecond).is("503 ServiceUnavailable")
		ada.do("GET /bkt/k", "").is("404 NoSuchKey")
		ada.assume("").do("PUT /bkt/k", "x").is("200")
	})
}

func TestAUserWhoIsPutBackRevivesNoDownloadOfAnExpiringKey(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		s, _ := withBucket(t)
		ada := s.sharing(servesAgents)
		ada.do("PUT /bkt/k", strings.Repeat("x", 100_000)).is("200")
		ticket := ada.assume("").do("GET /bkt/k", "", protocol.HolderHeader+": bob").is("200").header.Get(protocol.TicketHeader)
		ada.removesAdaForASecond()
		if got := ada.as("bob").do("POST "+protocol.ResumePath, ticket, fromTheStart); got.status != http.StatusForbidden {
			failure = fmt.Errorf("the revoked key's ticket got %d", got.status)
		}
	})
	knownissue.Expect(t, "bugs/restored-user-revives-a-download.md", failure)
}

func TestNeitherAFileThatIsBehindNorABrokenOneEndsAKeyForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := withBucket(t)
		ahead, behind := s.sharing(), s.sharing(withoutAda)
		time.Sleep(time.Second)
		issued := ahead.assume("")
		time.Sleep(time.Second)
		issued.at(behind).do("GET /bkt", "").is("403 InvalidAccessKeyId")
		behind.as("bob").assume("") // which has it read the note
		time.Sleep(time.Second)
		behind.readsUsers(adaAndBob)
		for range 2 {
			time.Sleep(time.Minute)
			ahead.readsUsers(onlyBob + "{")
		}
		issued.do("GET /bkt", "").is("403 InvalidAccessKeyId")
		ahead.readsUsers(adaAndBob)
		time.Sleep(time.Second)
		for _, gateway := range []client{ahead, behind, s.sharing()} {
			issued.at(gateway).do("GET /bkt", "").is("200")
		}
	})
}

func TestAGatewayThatHasNeverReadTheRemovalsAcceptsNoExpiringKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := withBucket(t, issuesKeys)
		issued, revocations := c.assume(""), c.server.Users().Revocations
		away := func(context.Context, ...string) (map[string]string, error) { return nil, object.ErrUnavailable }
		_ = revocations.Recall(t.Context(), away)
		issued.do("GET /bkt", "").is("503 ServiceUnavailable")
		c.do("GET /bkt", "").is("200")
		must(t, revocations.Recall(t.Context(), s.store.Notes))
		_ = revocations.Recall(t.Context(), away)
		issued.do("GET /bkt", "").is("200")
	})
}

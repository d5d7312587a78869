package s3api_test

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/clock"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
	"mayfly/internal/s3api/session"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/store"
)

const fromTheStart = protocol.OffsetHeader + ": 0"

func servesAgents(c *s3api.Config) {
	c.Agents = s3api.AgentConfig{Tickets: ticket.Sealer{Secret: "secret"}, Status: func() protocol.Status { return protocol.Status{} }}
}

// ticketForBob returns bob's ticket for a read that ada signed.
func ticketForBob(c client) string {
	c.do("PUT /bkt", "").is("200")
	c.do("PUT /bkt/k", strings.Repeat("x", 100_000)).is("200")
	return c.do("GET /bkt/k", "", protocol.HolderHeader+": bob").is("200").header.Get(protocol.TicketHeader)
}

func TestRenewingATicketDoesNotProlongIt(t *testing.T) {
	c, sealer := newSite(t).gateway(servesAgents), ticket.Sealer{Secret: "secret"}
	issued, err := sealer.Open(ticketForBob(c), "bob", time.Now())
	must(t, err)
	if life := time.Until(issued.Expires); life > 15*time.Minute+time.Second {
		t.Errorf("a ticket for 100 kB lasts %v", life)
	}
	aged := func(by time.Duration) string {
		older := issued
		older.Expires = issued.Expires.Add(-by)
		text, err := sealer.Seal(older, "bob")
		must(t, err)
		return text
	}
	bob := c.as("bob")
	text := bob.do("POST "+protocol.RenewPath, aged(10*time.Minute)).is("200").header.Get(protocol.TicketHeader)
	renewed, err := sealer.Open(text, "bob", time.Now())
	if want := issued.Expires.Add(-10 * time.Minute); err != nil || !renewed.Expires.Equal(want) {
		t.Errorf("the renewed ticket ends at %v, want %v: %v", renewed.Expires, want, err)
	}
	bob.do("POST "+protocol.RenewPath, aged(16*time.Minute)).is("403 AccessDenied")
	bob.do("POST "+protocol.ResumePath, aged(16*time.Minute), fromTheStart).is("403 AccessDenied")
}

func TestATicketEndsWithTheKeyThatSignedItsRead(t *testing.T) {
	s := newSite(t)
	text := ticketForBob(s.gateway(servesAgents))
	for _, c := range []struct {
		change func(*s3api.Config)
		want   string
	}{
		{func(*s3api.Config) {}, "200"},
		{func(c *s3api.Config) { c.Users = c.Users[1:] }, "403 AccessDenied"},
		{func(c *s3api.Config) { c.Users[0].SecretKey = "replaced" }, "403 AccessDenied"},
	} {
		bob := s.gateway(servesAgents, c.change).as("bob")
		bob.do("POST "+protocol.RenewPath, text).is(c.want)
		bob.do("POST "+protocol.ResumePath, text, fromTheStart).is(c.want)
	}
}

// The budget has room for 64 of the largest tickets.
func TestResumedReadsHoldNoneOfTheBudgetForDocuments(t *testing.T) {
	s := newSite(t)
	c := s.gateway(servesAgents)
	sealer, text := ticket.Sealer{Secret: "secret"}, ticketForBob(c)
	padded, err := sealer.Open(text, "bob", time.Now())
	must(t, err)
	padded.Origin.Subject = strings.Repeat("x", (protocol.MaxTicket-len(text))*3/4-8) // base64 adds a third
	text, err = sealer.Seal(padded, "bob")
	must(t, err)
	if len(text) < protocol.MaxTicket-100 {
		t.Fatalf("the ticket has only %d bytes", len(text))
	}
	opened := make(chan struct{}, 65)
	s.tier.open.Store(new(opener(func(ctx context.Context, _ bool) (store.Stream, error) {
		opened <- struct{}{}
		<-ctx.Done()
		return nil, io.ErrUnexpectedEOF
	})))
	for i := range cap(opened) {
		go c.http.Do(c.as("bob").request("POST "+protocol.ResumePath, text, fromTheStart).WithContext(t.Context()))
		select {
		case <-opened:
		case <-time.After(20 * time.Second):
			t.Fatalf("%d resumed reads left no room for another", i)
		}
	}
}

func TestACrowdOfReadsIsTurnedAwayWith421(t *testing.T) {
	s, c := withBucket(t, servesAgents)
	c.do("PUT /bkt/k", strings.Repeat("x", protocol.UsualBlock)).is("200")
	fail := opener(func(context.Context, bool) (store.Stream, error) { return nil, object.ErrBusy }) // sooner than the bytes would go
	s.tier.open.Store(&fail)
	for range 10_000 {
		got := c.do("GET /bkt/k", "", protocol.HolderHeader+": ada", protocol.CrowdHeader+": 1")
		if got.status == http.StatusMisdirectedRequest {
			return
		}
	}
	t.Fatal("no read was turned away")
}

func TestATicketIsGoodOnAGatewayWhoseClockIsFarFromItsIssuers(t *testing.T) {
	s := newSite(t)
	withBucketAhead := func(ahead time.Duration) client {
		return s.gateway(servesAgents, func(c *s3api.Config) { c.Clock = backingtest.ClockAhead(t, ahead) })
	}
	sealer := ticket.Sealer{Secret: "secret"}
	issued, err := sealer.Open(ticketForBob(withBucketAhead(10*time.Minute)), "bob", time.Now())
	must(t, err)
	// All gateways here have one clock. To one that is 20 minutes further on, the ticket looks so.
	issued.Expires = issued.Expires.Add(-20 * time.Minute)
	fast := withBucketAhead(-10 * time.Minute).as("bob")
	for age, want := range map[time.Duration]string{0: "200", 13 * time.Minute: "200", 16 * time.Minute: "403 AccessDenied"} {
		older := issued
		older.Expires = issued.Expires.Add(-age)
		text, err := sealer.Seal(older, "bob")
		must(t, err)
		fast.do("POST "+protocol.ResumePath, text, fromTheStart).is(want)
	}
}

func TestARefusedPollIsLoggedAsAPoll(t *testing.T) {
	lines := make(chan s3api.Served, 1)
	c := newSite(t).gateway(servesAgents, func(c *s3api.Config) { c.Audit = func(s s3api.Served) { lines <- s } })
	c.as("revoked").do("GET "+protocol.StatusPath, "").is("403 InvalidAccessKeyId")
	if line := <-lines; line.Operation != "PollStatus" {
		t.Errorf("it was logged as %s", line.Operation)
	}
}

func TestASlowDownloadCanBeResumedAfterItsTicketsTime(t *testing.T) {
	c, sealer := newSite(t).gateway(servesAgents), ticket.Sealer{Secret: "secret"}
	text, bob := ticketForBob(c), c.as("bob")
	pass := func(by time.Duration) {
		held, err := sealer.Open(text, "bob", time.Time{})
		must(t, err)
		held.Expires = held.Expires.Add(-by)
		held.Bound = held.Bound.Add(-by)
		text, err = sealer.Seal(held, "bob")
		must(t, err)
	}
	const prolong, step = protocol.ProlongHeader + ": 1", 11 * time.Minute
	for range protocol.LongestDownload / step {
		pass(step)
		text = bob.do("POST "+protocol.RenewPath, text, prolong).is("200").header.Get(protocol.TicketHeader)
	}
	bob.do("POST "+protocol.ResumePath, text, fromTheStart).is("200").has("Content-Length: 100000")
	pass(step)
	bob.do("POST "+protocol.RenewPath, text, prolong).is("403 AccessDenied")
	bob.do("POST "+protocol.ResumePath, text, fromTheStart).is("403 AccessDenied")
}

func TestAGatewayProvesItselfToAnAgentWhoseKeyHasEnded(t *testing.T) {
	sealer := session.Sealer{Secret: "secret"}
	c := newSite(t).gateway(servesAgents, func(c *s3api.Config) { c.Sessions = sealer })
	key, err := sealer.Issue(session.Session{Expires: time.Now().Add(-time.Hour)})
	must(t, err)
	c.expiring.AccessKeyID, c.expiring.SecretAccessKey, c.expiring.SessionToken = key.AccessKeyID, key.SecretAccessKey, key.SessionToken
	proof := c.do("GET "+protocol.StatusPath+"?challenge=x", "").is("400 ExpiredToken").header.Get(protocol.ProofHeader)
	if proof != protocol.ProofOfEnd(c.expiring.SecretAccessKey, "x", "") {
		t.Errorf("the proof is %q", proof)
	}
}

func TestAGuestsTicketEndsWithItsGrant(t *testing.T) {
	for change, want := range map[string]string{"GET /bkt/k": "200", "PUT /bkt/k": "200", "DELETE /bkt/k": "200", "PUT /bkt/k?acl": "403 AccessDenied"} {
		t.Run(change, func(t *testing.T) {
			_, ada := withBucket(t, servesAgents)
			bob := ada.as("bob")
			ada.do("PUT /bkt/k", strings.Repeat("x", 100_000), "X-Amz-Grant-Read: id=bob").is("200")
			text := bob.do("GET /bkt/k", "", protocol.HolderHeader+": bob").is("200").header.Get(protocol.TicketHeader)
			ada.do(change, "", "X-Amz-Acl: private")
			bob.do("POST "+protocol.RenewPath, text).is(want)
			bob.do("POST "+protocol.ResumePath, text, fromTheStart).is(want)
		})
	}
}

func TestATicketEndsOnAGatewayThatHasNotHeardTheBucketsTime(t *testing.T) {
	c := newSite(t).gateway(servesAgents, func(c *s3api.Config) { c.Clock = new(clock.Clock) })
	sealer := ticket.Sealer{Secret: "secret"}
	text := ticketForBob(c)
	c.as("bob").do("POST "+protocol.RenewPath, text).is("200")
	issued, err := sealer.Open(text, "bob", time.Now())
	must(t, err)
	issued.Expires = time.Now().Add(-time.Minute)
	text, err = sealer.Seal(issued, "bob")
	must(t, err)
	c.as("bob").do("POST "+protocol.RenewPath, text, protocol.ProlongHeader+": 1").is("403 AccessDenied")
}

// guestsTicket returns bob's ticket for /bkt/k, which ada writes with a grant.
func guestsTicket(ada client, grant string) string {
	ada.do("PUT /bkt/k", strings.Repeat("x", 100_000), grant).is("200")
	return ada.as("bob").do("GET /bkt/k", "", protocol.HolderHeader+": bob").is("200").header.Get(protocol.TicketHeader)
}

func TestAGuestsTicketStaysEndedOnceItsVersionIsGone(t *testing.T) {
	const toBob, ofItself = "X-Amz-Grant-Read: id=bob", "X-Amz-Copy-Source: /bkt/k"
	const anew = "X-Amz-Metadata-Directive: REPLACE"
	changes := map[string]struct {
		request string
		headers []string
		renews  bool // before the version goes
		want    string
	}{
		"made private":          {"PUT /bkt/k?acl", []string{"X-Amz-Acl: private"}, false, "403 AccessDenied"},
		"given to another":      {"PUT /bkt/k?acl", []string{"X-Amz-Grant-Read: id=ada"}, false, "403 AccessDenied"},
		"copied without grants": {"PUT /bkt/k", []string{ofItself, anew}, false, "403 AccessDenied"},
		"copied with the grant": {"PUT /bkt/k", []string{ofItself, anew, toBob}, false, "200"},
		"granted again":         {"PUT /bkt/k?acl", []string{toBob}, false, "200"},
		"granted more, unseen":  {"PUT /bkt/k?acl", []string{"X-Amz-Grant-Full-Control: id=bob"}, false, "200"},
		"left only its ACL":     {"PUT /bkt/k?acl", []string{"X-Amz-Grant-Read-Acp: id=bob"}, false, "403 AccessDenied"},
		"granted more":          {"PUT /bkt/k?acl", []string{toBob, "X-Amz-Grant-Read-Acp: id=bob"}, true, "200"},
	}
	for name, change := range changes {
		for _, end := range []string{"PUT /bkt/k", "DELETE /bkt/k", "PUT /bkt/k,PUT /bkt/k?acl", "DELETE /bkt/k,DELETE /bkt,PUT /bkt"} {
			t.Run(name+", "+end, func(t *testing.T) {
				_, ada := withBucket(t, servesAgents)
				bob, text := ada.as("bob"), guestsTicket(ada, toBob)
				ada.do(change.request, "", change.headers...).is("200")
				if change.renews {
					text = bob.do("POST "+protocol.RenewPath, text).is("200").header.Get(protocol.TicketHeader)
				}
				for request := range strings.SplitSeq(end, ",") {
					switch {
					case strings.HasPrefix(request, "DELETE"):
						ada.do(request, "").is("204")
					case strings.HasSuffix(request, "?acl"):
						ada.do(request, "", "X-Amz-Acl: private").is("200")
					default:
						ada.do(request, "", toBob).is("200")
					}
				}
				bob.do("POST "+protocol.RenewPath, text, protocol.ProlongHeader+": 1").is(change.want)
				bob.do("POST "+protocol.ResumePath, text, fromTheStart).is(change.want)
			})
		}
	}
}

func TestATicketOfThePublicStaysEndedOncePublicACLsAreOff(t *testing.T) {
	s, ada := withBucket(t, servesAgents, allowPublic)
	text := guestsTicket(ada, "X-Amz-Acl: public-read")
	ada.do("DELETE /bkt/k", "").is("204")
	ada.as("bob").do("POST "+protocol.RenewPath, text).is("200")
	s.gateway(servesAgents).as("bob").do("POST "+protocol.RenewPath, text).is("403 AccessDenied")
}

func TestAGuestsTicketDoesNotEndAndReviveWithALaterObjectOfTheSameContent(t *testing.T) {
	for returnsAs, want := range map[string]string{"X-Amz-Acl: private": "403 AccessDenied", "X-Amz-Grant-Read: id=bob": "200"} {
		for leaves, status := range map[string]string{"DELETE /bkt/k": "204", "PUT /bkt/k": "200"} {
			t.Run(leaves+", "+returnsAs, func(t *testing.T) {
				_, ada := withBucket(t, servesAgents)
				bob, text := ada.as("bob"), guestsTicket(ada, "X-Amz-Grant-Read: id=bob")
				first := text
				renew := func(want string) {
					text = cmp.Or(bob.do("POST "+protocol.RenewPath, text).is(want).header.Get(protocol.TicketHeader), text)
				}
				ada.do("PUT /bkt/away", "", "X-Amz-Copy-Source: /bkt/k").is("200")
				ada.do(leaves, "").is(status)
				renew("200")
				ada.do("PUT /bkt/k", "", "X-Amz-Copy-Source: /bkt/away", returnsAs).is("200")
				renew(want)
				ada.do("DELETE /bkt/k", "").is("204")
				renew(want)
				bob.do("POST "+protocol.ResumePath, text, fromTheStart).is(want)
				bob.do("POST "+protocol.ResumePath, first, fromTheStart).is(want)
			})
		}
	}
}

func TestAGuestsTicketOutlastsAnotherGuestsLossAndItsVersion(t *testing.T) {
	_, ada := withBucket(t, servesAgents, allowPublic)
	text := guestsTicket(ada, "X-Amz-Grant-Read: id=bob, uri=http://acs.amazonaws.com/groups/global/AllUsers")
	ada.do("PUT /bkt/k?acl", "", "X-Amz-Grant-Read: id=bob").is("200")
	ada.do("DELETE /bkt/k", "").is("204")
	ada.as("bob").do("POST "+protocol.RenewPath, text).is("200")
}

func TestTheLastACLOfAVersionThatIsGoneDecidesAGuestsTicket(t *testing.T) {
	const bob, all, private = "X-Amz-Grant-Read: id=bob", "X-Amz-Acl: public-read", "X-Amz-Acl: private"
	for _, k := range []struct {
		changes          []string
		want, unlessOpen string
	}{
		{[]string{all}, "200", denied},
		{[]string{all, bob}, "200", "200"},
		{[]string{all, bob, private}, denied, denied},
		{[]string{all, bob, "X-Amz-Grant-Read-Acp: id=bob"}, denied, denied},
	} {
		s, ada := withBucket(t, servesAgents, allowPublic)
		text := guestsTicket(ada, bob)
		for _, change := range k.changes {
			ada.do("PUT /bkt/k?acl", "", change).is("200")
		}
		ada.do("DELETE /bkt/k", "").is("204")
		ada.as("bob").do("POST "+protocol.RenewPath, text).is(k.want)
		s.gateway(servesAgents).as("bob").do("POST "+protocol.RenewPath, text).is(k.unlessOpen)
	}
}

func TestAGuestsTicketThatIsRenewedAsItsObjectReturnsStaysEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meanwhile atomic.Pointer[func()]
		ada := newSite(t).gateway(servesAgents, func(c *s3api.Config) {
			c.AllowWrite = func() error { // which is last asked between a write's staging and its resolution
				if hook := meanwhile.Load(); hook != nil {
					(*hook)()
				}
				return nil
			}
		})
		ada.do("PUT /bkt", "").is("200")
		bob, text := ada.as("bob"), guestsTicket(ada, "X-Amz-Grant-Read: id=bob")
		ada.do("PUT /bkt/away", "", "X-Amz-Copy-Source: /bkt/k").is("200")
		ada.do("DELETE /bkt/k", "").is("204")
		meanwhile.Store(new(func() {
			time.Sleep(100 * time.Millisecond) // for the intent to be published
			text = bob.do("POST "+protocol.RenewPath, text).is("200").header.Get(protocol.TicketHeader)
		}))
		ada.do("PUT /bkt/k", "", "X-Amz-Copy-Source: /bkt/away", "X-Amz-Acl: private").is("200")
		meanwhile.Store(nil)
		bob.do("POST "+protocol.ResumePath, text, fromTheStart).is("403 AccessDenied")
		ada.do("DELETE /bkt/k", "").is("204")
		bob.do("POST "+protocol.ResumePath, text, fromTheStart).is("403 AccessDenied")
	})
}

package agent_test

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/agent"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/stripe"
)

// momentToOvertake is how long a test gives a request that ought to be waiting. Only a wrong agent needs it.
const momentToOvertake = 200 * time.Millisecond

// earlySite has an open upload of /bkt/k.
type earlySite struct {
	*site
	upload string
}

func newEarlySite(t *testing.T, o options) earlySite {
	o.earlyParts = true
	s := newSite(t, o)
	return earlySite{s, s.openUpload("/bkt/k")}
}

// holdNextBody keeps the next body from becoming durable until end is called with the outcome. Later bodies get theirs from then.
func (s *site) holdNextBody(then func() error) (end func(error)) {
	outcome := make(chan error, 1)
	var bodies atomic.Int64
	s.tier.afterBody.Store(new(func(stripe.Blob) error {
		if bodies.Add(1) == 1 {
			return <-outcome
		}
		return then()
	}))
	var once sync.Once
	end = func(err error) { once.Do(func() { outcome <- err }) }
	s.t.Cleanup(func() { end(nil) })
	return end
}

func stored() error { return nil }

func (s earlySite) part(number int, data []byte, headers ...string) answer {
	s.t.Helper()
	return s.do(fmt.Sprint("PUT ", s.upload, "&partNumber=", number), data, headers...)
}

func (s earlySite) complete(data []byte) answer {
	s.t.Helper()
	return s.do("POST "+s.upload, fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum(data)))
}

func (a answer) isEarly(want bool) answer {
	a.t.Helper()
	if got := a.is(200).Header.Get(protocol.NotDurableHeader) != ""; got != want {
		a.t.Fatalf("the answer is early: %v, want %v", got, want)
	}
	return a
}

func TestAnEarlyPartHasItsTrueAnswerAndItsCompleteAndListingWait(t *testing.T) {
	data := random(200_000)
	sum := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)))
	for name, next := range map[string]func(earlySite){
		"a Complete": func(s earlySite) {
			s.complete(data).is(200)
			s.do("GET /bkt/k", nil).is(200).holds(data)
		},
		"a listing": func(s earlySite) { s.do("GET "+s.upload, nil).is(200).mentions(fmt.Sprintf("%x", md5.Sum(data))) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newEarlySite(t, options{gateways: 2})
			end := s.holdNextBody(stored)
			got := s.part(1, data, "Expect: 100-continue", "X-Amz-Checksum-Crc32: "+sum).isEarly(true).Header
			if got.Get("ETag") != fmt.Sprintf(`"%x"`, md5.Sum(data)) || got.Get("X-Amz-Checksum-Crc32") != sum || got.Get("X-Amz-Request-Id") == "" {
				t.Errorf("the answer has %v", got)
			}
			s.do("GET /bkt/k", nil).is(404) // on the same connection
			time.AfterFunc(momentToOvertake, func() { end(nil) })
			next(s)
		})
	}
}

func TestAPartInSignedChunksIsAnsweredEarly(t *testing.T) {
	s := newEarlySite(t, options{gateways: 1})
	data, end := random(200_000), s.holdNextBody(stored)
	s.putInSignedChunks(s.upload+"&partNumber=1", "ada", data, false).isEarly(true)
	end(nil)
	s.complete(data).is(200)
}

func TestABadPartIsRefusedAtOnceAndSpoilsNothing(t *testing.T) {
	s := newEarlySite(t, options{gateways: 1})
	data := random(200_000)
	s.part(1, data, "X-Amz-Checksum-Crc32: AAAAAA==").is(400).mentions("BadDigest")
	s.part(1, data, "As: bob").is(403)
	s.do("PUT /bkt/k?uploadId=none&partNumber=1", data).is(404)
	end := s.holdNextBody(stored)
	s.part(1, data).isEarly(true)
	end(nil)
	s.complete(data).is(200)
}

func TestAnEarlyPartOutlivesItsGateway(t *testing.T) {
	s := newEarlySite(t, options{gateways: 2})
	var first atomic.Pointer[gateway]
	for _, g := range s.gateways {
		g.relayed.Store(func(data []byte) {
			if bytes.HasPrefix(data, []byte("HTTP/1.1 102")) {
				first.CompareAndSwap(nil, g)
			}
		})
	}
	data, end := random(200_000), s.holdNextBody(stored)
	s.part(1, data, "Expect: 100-continue").isEarly(true)
	first.Load().kill()
	end(object.ErrUnavailable)
	s.complete(data).is(200)
	s.do("GET /bkt/k", nil).is(200).holds(data)
}

// Its client would have tried again after each 503, so the agent must.
func TestAnEarlyPartOutlastsAnOutageOfTheBucket(t *testing.T) {
	s := newEarlySite(t, options{gateways: 1})
	var refusals atomic.Int64
	data, end := random(200_000), s.holdNextBody(func() error {
		if refusals.Add(1) <= 4 {
			return object.ErrUnavailable
		}
		return nil
	})
	s.part(1, data).isEarly(true)
	end(object.ErrUnavailable)
	s.eventually("the part is stored", func() bool { return s.count("UploadPart OK") > 0 })
	s.complete(data).is(200)
}

func TestALaterTryOfAnEarlyPartIsLoggedWithTheIDThatItsClientHas(t *testing.T) {
	s := newEarlySite(t, options{gateways: 2})
	end := s.holdNextBody(stored)
	id := s.part(1, random(200_000)).isEarly(true).Header.Get("X-Amz-Request-Id")
	end(object.ErrUnavailable)
	s.eventually("the try that succeeded names the first", func() bool { return s.count(id+" OK") == 1 })
	s.eventually("the try that failed says that it was answered", func() bool { return s.count(id+" Service Unavailable") == 1 })
}

func TestALostPartFailsEveryRequestUntilItIsStoredAndNoLaterPartIsEarly(t *testing.T) {
	s := newEarlySite(t, options{gateways: 1})
	data, end := random(200_000), s.holdNextBody(stored)
	s.part(1, data).isEarly(true)
	end(object.ErrTooLarge)
	s.eventually("the agent has given up", func() bool { return strings.Contains(s.log.String(), "is lost") })
	s.do("GET "+strings.Replace(s.upload, "bkt", "elsewhere", 1), nil, "As: nobody").is(400)
	s.part(1, data, "As: bob").is(403)
	s.part(2, data).is(400).mentions("part 1 was not stored")
	s.do("GET "+s.upload, nil).is(400).mentions("part 1 was not stored")
	s.complete(data).is(400).mentions("InvalidPart")
	s.part(1, data).isEarly(false)
	s.complete(data).is(200)
}

func TestAnEarlyPartDoesNotUndoItsReplacement(t *testing.T) {
	s := newEarlySite(t, options{gateways: 1})
	end := s.holdNextBody(stored)
	s.part(1, random(200_000)).isEarly(true)
	time.AfterFunc(momentToOvertake, func() { end(object.ErrUnavailable) })
	data := random(200_000)
	s.part(1, data).is(200)
	s.complete(data).is(200)
	s.do("GET /bkt/k", nil).is(200).holds(data)
}

// The part is stored, but its answer is lost, and the agent's one gateway has no other to repeat it at.
func TestAnEarlyPartThatHasLandedDoesNotLandAgainOverAnothersPart(t *testing.T) {
	s := newEarlySite(t, options{gateways: 1})
	g, theirs := s.gateways[0], random(200_000)
	direct := earlySite{&site{t: t, http: s.http, url: "http://" + g.address}, s.upload}
	var once sync.Once
	replaced := make(chan struct{})
	g.answersWrite.Store(func(data []byte) {
		if bytes.HasPrefix(data, []byte("HTTP/1.1 200")) {
			once.Do(func() {
				defer close(replaced)
				direct.part(1, theirs).is(200)
				g.hangUp()
			})
		}
	})
	end := s.holdNextBody(stored)
	s.part(1, random(200_000)).isEarly(true)
	end(nil)
	<-replaced
	s.do("GET "+s.upload, nil).is(200).mentions(fmt.Sprintf("%x", md5.Sum(theirs)))
}

func TestAnAbortDoesNotWaitAndNoEarlyPartRevivesItsUpload(t *testing.T) {
	s := newEarlySite(t, options{gateways: 1})
	data, end := random(200_000), s.holdNextBody(stored)
	s.part(1, data).isEarly(true)
	s.do("DELETE "+s.upload, nil).is(204)
	end(nil)
	s.do("GET "+s.upload, nil).is(404).mentions("NoSuchUpload")
	s.complete(data).is(404)
}

func TestAPartIsNotEarlyWithoutTheSwitchTheBucketOrMemory(t *testing.T) {
	notEarly := func(s earlySite, data []byte, headers ...string) {
		s.tier.afterBody.Store(new(func(stripe.Blob) error {
			time.Sleep(momentToOvertake)
			return nil
		}))
		s.part(1, data, headers...).isEarly(false)
	}
	t.Run("the switch", func(t *testing.T) {
		s := newSite(t, options{gateways: 1})
		notEarly(earlySite{s, s.openUpload("/bkt/k")}, random(200_000))
	})
	t.Run("htslib", func(t *testing.T) {
		notEarly(newEarlySite(t, options{gateways: 1}), random(200_000), "User-Agent: htslib/1.16 libcurl/8")
	})
	t.Run("the bucket", func(t *testing.T) {
		s := newEarlySite(t, options{gateways: 1})
		s.gateways[0].lostBucket.Store(true)
		notEarly(s, random(200_000))
	})
	// Uploads can then borrow 21 MiB, of which early parts may hold 13.
	for name, size := range map[string]int{"room to wait in": 14 << 20, "room for a copy": 22 << 20} {
		t.Run(name, func(t *testing.T) {
			notEarly(newEarlySite(t, options{gateways: 1, memory: 128 << 20}), make([]byte, size))
		})
	}
}

// A client that completed what it was shown would otherwise publish an object without the parts that died with the first agent.
func TestAnotherAgentDoesNotListAnUploadWhosePartsMayHaveBeenEarly(t *testing.T) {
	s := newEarlySite(t, options{gateways: 1})
	data, end := random(200_000), s.holdNextBody(stored)
	s.part(1, data).isEarly(true)
	successor := earlySite{&site{t: t, http: s.http, url: s.startAgent("ada")}, s.upload}
	successor.awaitReady(1)
	successor.do("GET "+s.upload, nil).is(400).mentions("may be missing")
	end(nil)
	s.do("GET "+s.upload, nil).is(200)
	successor.complete(data).is(200)
}

func TestAnAgentWithoutEarlyPartsListsOnlyUploadsThatCannotHaveHadAny(t *testing.T) {
	s := newEarlySite(t, options{gateways: 1})
	data, end := random(200_000), s.holdNextBody(stored)
	s.part(1, data).isEarly(true)
	end(object.ErrTooLarge)
	s.config.EarlyParts = false
	plain, err := agent.New(s.config, slog.New(slog.DiscardHandler))
	must(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = plain.Serve(t.Context(), l) })
	successor := &site{t: t, http: s.http, url: "http://" + l.Addr().String()}
	successor.awaitReady(1)
	successor.do("GET "+s.upload, nil).is(400).mentions("may be missing")

	// An upload that was begun elsewhere gets no early answer, so any agent without the flag may list it.
	direct := &site{t: t, http: s.http, url: "http://" + s.gateways[0].address}
	s.upload = direct.openUpload("/bkt/k")
	s.tier.afterBody.Store(new(func(stripe.Blob) error {
		time.Sleep(momentToOvertake)
		return nil
	}))
	s.part(1, data).isEarly(false)
	successor.do("GET "+s.upload, nil).is(200).mentions(fmt.Sprintf("%x", md5.Sum(data)))
}

func TestAStoppingAgentStoresItsEarlyParts(t *testing.T) {
	s := newEarlySite(t, options{gateways: 1})
	stopping, err := agent.New(s.config, slog.New(slog.DiscardHandler))
	must(t, err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	ended := make(chan error)
	go func() { ended <- stopping.Serve(ctx, l) }()
	through := earlySite{&site{t: t, http: s.http, url: "http://" + l.Addr().String()}, s.upload}
	through.awaitReady(1)

	data, end := random(200_000), s.holdNextBody(stored)
	through.part(1, data).isEarly(true)
	stop()
	time.AfterFunc(momentToOvertake, func() { end(object.ErrUnavailable) })
	must(t, <-ended)
	s.complete(data).is(200)
}

func TestASuccessorHoldsACompleteBackWhileTheOldAgentStoresItsPart(t *testing.T) {
	for _, answersEarly := range []bool{true, false} {
		t.Run(fmt.Sprint("the successor answers early: ", answersEarly), func(t *testing.T) { completeAtASuccessor(t, answersEarly) })
	}
}

func completeAtASuccessor(t *testing.T, answersEarly bool) {
	s := newEarlySite(t, options{gateways: 1})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	start := func(ctx context.Context, address string) (earlySite, string) {
		a, err := agent.New(s.config, slog.New(slog.DiscardHandler))
		must(t, err)
		l, err := agent.Listen(t.Context(), address, 20*time.Second)
		must(t, err)
		running.Go(func() { _ = a.Serve(ctx, l) })
		through := earlySite{&site{t: t, http: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, url: "http://" + l.Addr().String()}, s.upload}
		through.awaitReady(1)
		return through, l.Addr().String()
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	old, address := start(ctx, "127.0.0.1:0")
	data, end := random(200_000), s.holdNextBody(stored)
	old.part(1, data).isEarly(true)
	stop()
	s.config.EarlyParts = answersEarly
	successor, _ := start(t.Context(), address)
	time.AfterFunc(momentToOvertake, func() { end(object.ErrUnavailable) })
	successor.complete(data).is(200)
}

func TestAnEarlyAnswerClaimsNoEncryption(t *testing.T) {
	s := newEarlySite(t, options{gateways: 1, underKMS: true})
	s.upload = s.openUpload("/bkt/k", "X-Amz-Server-Side-Encryption: aws:kms")
	data, end := random(200_000), s.holdNextBody(stored)
	if got := s.part(1, data).isEarly(true).Header.Get("X-Amz-Server-Side-Encryption"); got != "" {
		t.Errorf("the bucket has seen none of the part, but its answer claims %s", got)
	}
	end(nil)
	s.do("GET "+s.upload, nil).is(200)
}

func TestOnlyTheLaterPartsOfALargeUploadGetLargeSegments(t *testing.T) {
	s := newEarlySite(t, options{gateways: 1})
	var large atomic.Int64
	s.tier.afterBody.Store(new(func(blob stripe.Blob) error {
		if blob.Shape.LargeSegments {
			large.Add(blob.Size)
		}
		return nil
	}))
	s.part(319, random(200_000)).is(200)
	s.part(320, random(200_001)).is(200)
	s.do("GET "+s.upload, nil).is(200)
	if large.Load() != 200_001 {
		t.Errorf("%d bytes are in large segments", large.Load())
	}
}

package agent_test

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/protocol"
)

const (
	// long has ten blocks, which an agent asks for at once. It is twice what an agent with
	// littleMemory reads ahead, so the rest is more than the sockets on the way hold.
	long         = 90<<20 + 12345
	littleMemory = 128 << 20
)

func eachTransport(t *testing.T, test func(t *testing.T, tls bool)) {
	t.Parallel()
	eachTransportInTurn(t, test)
}

func eachTransportInTurn(t *testing.T, test func(t *testing.T, tls bool)) {
	t.Run("plain", func(t *testing.T) { test(t, false) })
	t.Run("tls", func(t *testing.T) { test(t, true) })
}

// This counts requests and connections, and a slow read rightly takes more of both. So the clock stands still here.
func TestBodiesOfEverySizeArriveWhole(t *testing.T) {
	eachTransport(t, func(t *testing.T, tls bool) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) { readBodiesOfEverySize(t, tls) })
	})
}

func readBodiesOfEverySize(t *testing.T, tls bool) {
	const frame = 256 << 10
	data := newPattern(16<<20 + 3*frame + 1)
	s := startFrozenSite(t, options{gateways: 1, tls: tls}, data)
	for _, size := range []int64{1, protocol.SmallBody, protocol.SmallBody + 1, frame, 16<<20 - 1, 16 << 20} {
		s.expect(s.open("GET /bkt/k", fmt.Sprint("Range: bytes=7-", 7+size-1)), 206, data.cut(7, 7+size))
	}
	s.expect(s.open("GET /bkt/k", "Range: bytes=100-"), 206, data.cut(100, data.to))
	whole := s.open("GET /bkt/k")
	s.expect(whole, 200, data)
	for name := range whole.Header {
		if strings.HasPrefix(name, protocol.HeaderPrefix) {
			t.Errorf("the client was given %s", name)
		}
	}
	const blocks, plannedReads = 2, 3
	// One more asked the seed.
	if n := s.gateways[0].connections(); n > blocks+1 {
		t.Errorf("%d connections were made: they were not reused", n)
	}
	s.eventually("every block has been reported", func() bool { return s.count("ResumeRead OK") >= plannedReads*blocks })
	if n := s.count("ResumeRead OK"); n > plannedReads*blocks {
		t.Errorf("%d blocks were asked for, and nothing failed", n)
	}
}

func TestAReadOutlivesItsGatewayAndItsKey(t *testing.T) {
	t.Parallel()
	ownBlocks := map[string]int{"in blocks": 5} // of the other gateway
	for name, fault := range map[string]func(*gateway){"killed": (*gateway).kill, "paused": (*gateway).pause} {
		for shape, header := range map[string]string{"in blocks": "Accept: */*", "in one piece": "Range: bytes=0-"} {
			t.Run(name+", "+shape, func(t *testing.T) {
				eachTransport(t, func(t *testing.T, tls bool) {
					s := newSite(t, options{gateways: 2, tls: tls, memory: littleMemory})
					data := s.putLong("/bkt/k", long)
					home := s.homeOf("/bkt/k")
					response, sender := s.openAndFindSender("GET /bkt/k", header)
					if shape == "in one piece" {
						home = sender // on a starved machine the agent may have passed over the home
					}
					s.do("PUT /bkt/k", random(100_000)).is(200)
					s.do("DELETE /bkt/k", nil).is(204)
					fault(home)
					s.expect(response, response.StatusCode, data)
					s.eventually("another gateway reports that it resumed the read", func() bool {
						// If the two writes took seconds, the agent has taken this client for slow, and asks for the rest in one piece.
						other := s.gateways[1-slices.Index(s.gateways, home)]
						return other.count("ResumeRead OK") > ownBlocks[shape] || other.sentRest.Load()
					})
					s.do("GET /bkt/k", nil).is(404)
				})
			})
		}
	}
}

// The fault above may come when its victim has sent its blocks whole. This one comes within the first.
func TestAReadGoesOnInTheMiddleOfABlock(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	data := s.putLong("/bkt/k", 12<<20)
	var killed atomic.Bool
	for _, g := range s.gateways {
		var passed atomic.Int64
		g.relayed.Store(func(data []byte) {
			if passed.Add(int64(len(data))) > 2<<20 && !killed.Swap(true) {
				g.kill()
			}
		})
	}
	s.expect(s.open("GET /bkt/k"), 200, data)
	if !killed.Load() {
		t.Error("no gateway was killed")
	}
}

// openAndFindSender begins a long download, and returns the gateway that has sent the most of it.
func (s *site) openAndFindSender(request, header string) (response *http.Response, sender *gateway) {
	passed := map[*gateway]*atomic.Int64{}
	for _, g := range s.gateways {
		count := new(atomic.Int64)
		passed[g] = count
		g.relayed.Store(func(data []byte) { count.Add(int64(len(data))) })
	}
	response = s.open(request, header)
	s.eventually("a gateway sends the body", func() bool {
		sender = slices.MaxFunc(s.gateways, func(a, b *gateway) int { return cmp.Compare(passed[a].Load(), passed[b].Load()) })
		return passed[sender].Load() > 128<<10
	})
	return response, sender
}

// A gateway whose link is full sends the head of its answer at once, and the body in its turn.
func TestABlockKeepsItsPlaceInAQueueThatOutlastsTheHedge(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	data := s.putLong("/bkt/k", 12<<20)
	s.tier.queue.Store(int64(3 * time.Second))
	response := s.open("GET /bkt/k")
	defer time.AfterFunc(20*time.Second, func() { response.Body.Close() }).Stop()
	s.expect(response, 200, data)
}

func TestASlowGatewayIsNotTakenForASlowClient(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	data := s.putLong("/bkt/k", 12<<20)
	s.tier.queue.Store(int64(2 * time.Second))
	s.expect(s.open("GET /bkt/k"), 200, data)
	s.eventually("both blocks have been reported", func() bool { return s.count("ResumeRead OK") >= 2 })
	if n := s.count("ResumeRead OK"); n > 2 {
		t.Errorf("two blocks took %d requests", n)
	}
}

func TestReadAheadIsNotKeptWhileAGatewayStallsTheDownload(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	data, start := s.putLong("/bkt/k", 12<<20), make(chan struct{})
	s.tier.start.Store(&start)
	response := s.open("GET /bkt/k")
	s.eventually("the second block has been read ahead", func() bool { return s.count("ResumeRead OK") == 1 })
	time.Sleep(3 * time.Second)
	close(start)
	s.expect(response, 200, data)
	s.eventually("the second block has been asked for again", func() bool { return s.count("ResumeRead OK") >= 3 })
}

func TestAReadThatHasNotBegunMovesOn(t *testing.T) {
	s := newSite(t, options{gateways: 3})
	s.do("PUT /bkt/k", []byte("small")).is(200)
	s.homeOf("/bkt/k").kill()
	s.do("GET /bkt/k", nil).is(200).holds([]byte("small"))
	s.homeOf("/bkt/k").pause()
	s.do("GET /bkt/k", nil).is(200).holds([]byte("small"))
}

func TestADownloadKeepsItsBytesFromTheCollectorOnTwoGateways(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	s.putLong("/bkt/k", long)
	s.open("GET /bkt/k", "Range: bytes=0-") // from one gateway, so that only a renewal can tell the other
	s.eventually("both gateways say that the content is in use", func() bool {
		return !slices.ContainsFunc(s.gateways, func(g *gateway) bool {
			used, err := g.store.InUse(t.Context())
			return err != nil || len(used) == 0
		})
	})
}

func TestAStalledClientGivesUpItsBlocksAndStillGetsEverything(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	data := s.putLong("/bkt/k", long)
	response := s.open("GET /bkt/k")
	s.eventually("all ten blocks have been had or dropped", func() bool { return s.count("ResumeRead OK") == 10 })
	// Large sockets can take in all ten, so that alone does not show that the agent has given them up.
	s.eventually("the rest has been asked for in one piece", func() bool { return s.tier.rests.Load() > 0 })
	s.expect(response, response.StatusCode, data)
}

func TestAClientThatHangsUpStopsTheRead(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	s.putLong("/bkt/k", long)
	response := s.open("GET /bkt/k", "Range: bytes=0-")
	_, err := io.CopyN(io.Discard, response.Body, 1000)
	must(t, err)
	response.Body.Close()
	s.eventually("the gateway's answer has ended", func() bool { return s.count("GetObject Partial Content") == 1 })
	time.Sleep(200 * time.Millisecond)
	if n := s.count("ResumeRead OK"); n > 0 {
		t.Errorf("the hang-up was taken for the gateway's failure, %d times", n)
	}
}

func TestADownloadIsSpreadOverAllGateways(t *testing.T) {
	s := newSite(t, options{gateways: 5})
	data := s.putLong("/bkt/k", long)
	s.expect(s.open("GET /bkt/k"), 200, data)
	s.eventually("every gateway has served its two blocks", func() bool {
		return !slices.ContainsFunc(s.gateways, func(g *gateway) bool { return g.count("ResumeRead OK") < 2 })
	})
}

func TestRangesMeetAndObjectsSpreadAndACrowdSpills(t *testing.T) {
	s := newSite(t, options{gateways: 3, atOnce: true})
	const size = 12 << 20
	s.putLong("/bkt/k", size)
	home := s.homeOf("/bkt/k")
	for i := range 10 {
		s.do("GET /bkt/k", nil, fmt.Sprintf("Range: bytes=%d-%d", i<<19, i<<19+50_000)).is(206)
	}
	s.eventually("one gateway has served all ranges of a block", func() bool { return home.count("GetObject Partial Content") == 10 })

	homes := map[*gateway]bool{}
	for i := range 50 {
		homes[s.homeOf(fmt.Sprint("/bkt/", i))] = true
	}
	if len(homes) != len(s.gateways) {
		t.Errorf("50 objects went to only %d gateways", len(homes))
	}

	s.putLong("/bkt/crowded", 8<<20)
	home = s.homeOf("/bkt/crowded")
	before := s.count("GetObject Partial Content") - home.count("GetObject Partial Content")
	s.eventually("a crowd has spilled to another gateway", func() bool {
		for range 20 {
			s.open("GET /bkt/crowded", "Range: bytes=0-").Body.Close() // in one piece, so without the table
		}
		return s.count("GetObject Partial Content")-home.count("GetObject Partial Content") > before
	})
}

func TestACrowdOnABlockSpillsAndGetsItsBytes(t *testing.T) {
	s := newSite(t, options{gateways: 3, atOnce: true})
	data := s.putLong("/bkt/k", 12<<20) // two blocks, so one gateway is home to neither
	s.eventually("every gateway has served a block", func() bool {
		for range 20 {
			s.open("GET /bkt/k").Body.Close()
		}
		s.expect(s.open("GET /bkt/k"), 200, data)
		return !slices.ContainsFunc(s.gateways, func(g *gateway) bool { return g.count("ResumeRead OK") == 0 })
	})
}

func TestGatewaysAreFollowedAsTheyComeAndGo(t *testing.T) {
	s := newSite(t, options{gateways: 3})
	home := s.homeOf("/bkt/k")
	for _, unfit := range []func(bool){home.draining.Store, home.outOfTouch.Store, func(foreign bool) {
		home.cluster.Store(map[bool]string{true: "another", false: "ours"}[foreign])
	}} {
		unfit(true)
		s.awaitReady(2)
		if s.homeOf("/bkt/k") == home {
			t.Error("a request went to a gateway that is not fit for it")
		}
		unfit(false)
		s.awaitReady(3)
		if s.homeOf("/bkt/k") != home {
			t.Error("a gateway that came back did not get its share again")
		}
	}
}

// It has the process to itself, so that the time which it measures is the agent's and not a neighbour's.
func TestWithNoGatewayEveryRequestGets503InTime(t *testing.T) {
	for name, fault := range map[string]func(*gateway){"killed": (*gateway).kill, "paused": (*gateway).pause} {
		for _, line := range []string{"GET /bkt/k", "PUT /bkt/k"} {
			t.Run(name+" "+line, func(t *testing.T) {
				s := newSite(t, options{gateways: 2})
				for _, g := range s.gateways {
					fault(g)
				}
				began := time.Now()
				s.do(line, nil).is(503)
				if took := time.Since(began); took > 10*time.Second {
					t.Errorf("the 503 took %v", took)
				}
				if log := s.log.String(); !strings.Contains(log, "answering 503") || !strings.Contains(log, "127.0.0.1") {
					t.Errorf("the log does not say why:\n%s", log)
				}
			})
		}
	}
}

func TestATicketGivesOnlyWhatItsReadWasGiven(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	data := random(100_000)
	s.do("PUT /bkt/k", data).is(200)
	first, other := "http://"+s.gateways[0].address, "http://"+s.gateways[1].address
	ask := func(headers ...string) answer {
		return s.do("GET "+first+"/bkt/k", nil, append(headers, "Range: bytes=1000-50999")...)
	}
	if stranger := ask("As: bob", protocol.HolderHeader+": bob").is(403); stranger.Header.Get(protocol.TicketHeader) != "" {
		t.Fatal("a refused read was given a ticket")
	}
	ticket := []byte(ask(protocol.HolderHeader + ": ada").is(206).Header.Get(protocol.TicketHeader))
	resume := func(ticket []byte, user string, offset int) answer {
		return s.do("POST "+other+protocol.ResumePath, ticket, "As: "+user, fmt.Sprint(protocol.OffsetHeader, ": ", offset))
	}
	resume(ticket, "ada", 10).is(200).holds(data[1010:51000])
	part := func(offset, length int) answer {
		return s.do("POST "+other+protocol.ResumePath, ticket, fmt.Sprint(protocol.OffsetHeader, ": ", offset), fmt.Sprint(protocol.LengthHeader, ": ", length))
	}
	part(10, 20).is(200).holds(data[1010:1030])
	part(10, 49_991).is(400)
	part(10, 0).is(400)
	resume(ticket, "ada", -1).is(400)
	resume(ticket, "ada", 50_000).is(400)
	resume(ticket, "bob", 0).is(403)
	resume(ticket, "nobody", 0).is(403)
	resume(ticket[:len(ticket)-4], "ada", 0).is(403)
	s.do("GET "+other+protocol.StatusPath, nil, "As: nobody").is(403)
}

func TestAControlCharacterInAnAnswersHeaderHarmsNobody(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	s.do("PUT /bkt/k", []byte("x")).is(200)
	got := s.do("GET /bkt/k?response-content-disposition=a%01b%7Fc", nil).is(200).Header.Get("Content-Disposition")
	if got != "a b c" {
		t.Errorf("the header is %q", got)
	}
}

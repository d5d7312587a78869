package relay

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lukechampine.com/blake3"
)

var block = Block{Account: "ada", ID: "x", Length: 2*Frame + 5}

func agent(n int) Request {
	return Request{Block: block, From: netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}), Offer: Offer{Port: 1, Key: Key{byte(n >> 8), byte(n)}}}
}

// begin has agents 0 and 1 read from the home, for small downloads.
func begin(t *testing.T, h *Home) *Tee {
	t.Helper()
	var tee *Tee
	for n := range 2 {
		r := agent(n)
		r.Small = true
		_, hashes := h.Refer(context.Background(), r)
		if tee = h.Send(r); hashes != nil || (tee != nil) != (n == 1) {
			t.Fatalf("reader %d has the hashes %v and the tee %v", n, hashes, tee)
		}
	}
	return tee
}

func referred(h *Home, r Request) bool {
	_, hashes := h.Refer(context.Background(), r)
	return hashes != nil
}

// 400 agents ask for twelve blocks within 20 ms, in the same order for each. The bytes come after 30 ms.
func TestACrowdFormsAShallowTreeWithoutCycles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const agents, blocks = 400, 12
		h, dice := NewHome(true, nil), rand.New(rand.NewPCG(1, 2))
		var mu sync.Mutex
		parents := map[Source]Source{}
		var asking sync.WaitGroup
		var requests []Request
		for n := range agents {
			time.Sleep(50 * time.Microsecond)
			server := &Server{phase: dice.Int64N(roomEvery)}
			for b := range blocks {
				r := agent(n)
				r.Offset, r.Offer.Key[2], r.Offer.Room = int64(b), byte(b), server.roomFor(r.Length)
				requests = append(requests, r)
				asking.Go(func() {
					if from, hashes := h.Refer(t.Context(), r); hashes != nil {
						mu.Lock()
						defer mu.Unlock()
						parents[r.source()] = from
					} else if tee := h.Send(r); tee != nil {
						time.Sleep(30 * time.Millisecond)
						_, _ = tee.To(io.Discard).Write(make([]byte, r.Length))
					}
				})
			}
		}
		asking.Wait()
		sent, deepest, most := map[netip.AddrPort]int{}, 0, 0
		for child, parent := range parents {
			sent[parent.Address]++
			deepest, most = max(deepest, depthOf(t, child, parents)), max(most, sent[parent.Address])
		}
		if len(parents) != (agents-1)*blocks || deepest > 7 || most > 20 {
			t.Errorf("%d were referred, up to %d deep, and one agent sends %d blocks", len(parents), deepest, most)
		}
		for _, r := range requests { // each asks again, and must not be sent to one that is waiting for it
			delete(parents, r.source())
			if from, hashes := h.place(r); hashes != nil {
				parents[r.source()] = from
			}
			depthOf(t, r.source(), parents)
		}
	})
}

func depthOf(t *testing.T, s Source, parents map[Source]Source) (depth int) {
	for found := true; found; s, found = parents[s] {
		if depth++; depth > len(parents)+1 {
			t.Fatalf("%v is waiting for itself", s)
		}
	}
	return depth
}

func blockAndHashes() (data, hashes []byte) {
	data = bytes.Repeat([]byte("0123456"), 3*Frame/7)[:block.Length]
	for frame := range slices.Chunk(data, Frame) {
		sum := blake3.Sum256(frame)
		hashes = append(hashes, sum[:]...)
	}
	return data, hashes
}

func TestHashesFollowTheBytesHoweverTheyAreCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewHome(true, nil)
		tee := begin(t, h)
		data, want := blockAndHashes()
		var got []byte
		go func() {
			defer tee.Close()
			for piece := range slices.Chunk(data, 100_003) {
				time.Sleep(time.Millisecond)
				_, _ = tee.To(io.Discard).Write(piece)
			}
		}()
		_, hashes := h.Refer(context.Background(), agent(2))
		err := hashes.Copy(t.Context(), 0, nil, func(sums []byte) error { got = append(got, sums...); return nil })
		if err != nil || !bytes.Equal(got, want) {
			t.Errorf("got %x, %v", got, err)
		}
	})
}

func TestAnAgentThatStallsItsOwnReadHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewHome(true, nil)
		data, want := blockAndHashes()
		unread, socket := io.Pipe()
		defer unread.Close()
		go begin(t, h).To(socket).Write(data[:Frame+9])
		_, hashes := h.Refer(t.Context(), agent(2))
		began := time.Now()
		var got []byte
		err := hashes.Copy(t.Context(), 0, func(_ context.Context, offset int64, to io.Writer) error {
			_, err := to.Write(data[offset:])
			return err
		}, func(sums []byte) error { got = append(got, sums...); return nil })
		if err != nil || !bytes.Equal(got, want) || time.Since(began)+frameLimit > 100*time.Millisecond {
			t.Errorf("after %v: %x, %v", time.Since(began), got, err)
		}
	})
}

func TestHashesThatCannotBeMadeEndAndTheNextReaderBeginsAnew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewHome(true, nil)
		begin(t, h).Close()
		_, hashes := h.Refer(t.Context(), agent(2))
		fail := func(context.Context, int64, io.Writer) error { return io.ErrUnexpectedEOF }
		if err := hashes.Copy(t.Context(), 0, fail, nil); !errors.Is(err, errNoHashes) {
			t.Error(err)
		}
		if referred(h, agent(2)) || h.Send(agent(2)) == nil || !referred(h, agent(3)) {
			t.Error("the next reader does not take its place")
		}
	})
}

func TestWhoIsNoSource(t *testing.T) {
	for name, c := range map[string]struct {
		keep   bool
		after  time.Duration
		change func(*Request)
		want   bool
	}{
		"one that may keep its blocks is": {true, time.Second, func(*Request) {}, true},
		"one that may not is, at once":    {false, time.Millisecond, func(*Request) {}, true},
		"but not later":                   {false, time.Second, func(*Request) {}, false},
		"nor a small download's at once":  {false, time.Millisecond, func(r *Request) { r.Small = true }, false},
		"nor any after two seconds":       {true, 2 * time.Second, func(*Request) {}, false},
		"nor another user's":              {true, 0, func(r *Request) { r.Account = "bob" }, false},
		"nor one with other bytes":        {true, 0, func(r *Request) { r.Offset++ }, false},
		"nor a far one for a near one":    {true, 0, func(r *Request) { r.From = netip.IPv6Loopback() }, false},
		"nor any for who wants none":      {true, 0, func(r *Request) { r.Offer.Direct = true }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := NewHome(c.keep, nil)
			_, _ = begin(t, h).To(io.Discard).Write(make([]byte, block.Length))
			h.Sent(agent(0))
			h.Sent(agent(1))
			time.Sleep(c.after)
			r := agent(2)
			if c.change(&r); referred(h, r) != c.want {
				t.Error(name)
			}
		})
	}
}

func TestAReaderIsSentToTheAgentThatIsStillGettingTheBlock(t *testing.T) {
	for finished := range 2 {
		synctest.Test(t, func(t *testing.T) {
			h := NewHome(false, nil)
			_, _ = begin(t, h).To(io.Discard).Write(make([]byte, int64(finished)*block.Length))
			h.Sent(agent(finished))
			time.Sleep(time.Second)
			if from, _ := h.Refer(t.Context(), agent(2)); from != agent(1-finished).source() {
				t.Errorf("agent %d has long finished, and the source is %v", finished, from)
			}
		})
	}
}

// Old hashes would make each frame overdue before the home has fetched it again.
func TestReadersWhoComeAfterAllOthersHaveFinishedGetNewHashes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewHome(false, nil)
		for range 2 {
			_, _ = begin(t, h).To(io.Discard).Write(make([]byte, block.Length))
			h.Sent(agent(0))
			h.Sent(agent(1))
			time.Sleep(time.Second)
		}
	})
}

func TestOneOfAFewReadersIsReferredBeforeTheBytesHaveCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, began := NewHome(false, nil), time.Now()
		begin(t, h)
		if !referred(h, agent(2)) || time.Since(began) > leastLeafWait {
			t.Errorf("it was not, or only after %v", time.Since(began))
		}
	})
}

func TestALargeDownloadsBlockIsHashedOnlyIfASecondReaderComesBeforeItLeaves(t *testing.T) {
	for _, inTime := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			h := NewHome(false, nil)
			data, want := blockAndHashes()
			tee := h.Send(agent(0))
			if inTime && !referred(h, agent(1)) {
				t.Error("the second reader was not sent to the first")
			}
			_, _ = tee.To(io.Discard).Write(data[:Frame])
			if !inTime {
				want = nil
				if referred(h, agent(1)) || h.Send(agent(1)) == nil || !referred(h, agent(2)) {
					t.Error("a second reader who comes late does not have the bytes hashed for a third")
				}
			}
			_, _ = tee.To(io.Discard).Write(data[Frame:])
			if got := tee.hashes.sums; !bytes.Equal(got, want) {
				t.Errorf("with inTime %v, the first reader's bytes have the hashes %x", inTime, got)
			}
		})
	}
}

func TestABranchThatBreaksAfterTheOthersHaveFinishedFormsANewTree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const agents = 80
		h, parents := NewHome(false, nil), map[Source]Source{}
		_, _ = begin(t, h).To(io.Discard).Write(make([]byte, block.Length))
		for n := 2; n < agents; n++ {
			parents[agent(n).source()], _ = h.place(agent(n))
		}
		h.Sent(agent(0))
		h.Sent(agent(1))
		time.Sleep(frameLimit)
		sent := 0
		for _, n := range rand.Perm(agents - 2) {
			r := agent(2 + n)
			r.Offer.Had, r.Failed.Address = Frame, parents[r.source()].Address
			delete(parents, r.source())
			if from, hashes := h.Refer(t.Context(), r); hashes != nil {
				parents[r.source()] = from
			} else {
				h.Send(r)
				sent++
			}
			depthOf(t, r.source(), parents)
		}
		if sent > 3 { // the first one's two children do not try it again
			t.Errorf("the home sent the rest %d times", sent)
		}
	})
}

func TestNobodyIsSentToAnAgentThatWaitsForTheSourceWhichHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewHome(true, nil)
		h.Send(agent(0))
		stalled, sibling := agent(1), agent(2)
		stalled.Offer.Room, sibling.Offer.Room = fanOut, fanOut
		for _, r := range []Request{stalled, sibling, agent(3)} {
			h.place(r)
		}
		r := agent(3)
		r.Failed.Address = stalled.source().Address
		if from, _ := h.place(r); from != agent(0).source() {
			t.Errorf("sent to %v", from)
		}
	})
}

func TestAnAgentThatIsBlamedIsPassedOverForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewHome(true, nil)
		r := agent(9)
		r.Failed = Failure{Address: agent(0).source().Address, Blame: true}
		h.Refer(context.Background(), r)
		for _, want := range []int{1, 0} {
			begin(t, h)
			if from, _ := h.Refer(context.Background(), agent(2)); from != agent(want).source() {
				t.Errorf("sent to %v, not to agent %d", from, want)
			}
			time.Sleep(longestExclusion)
		}
	})
}

func TestACrowdWhoseAgentsAreAllShunnedStillRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, sent := NewHome(true, nil), 0
		for n := range 100 {
			r := agent(n)
			r.Failed = Failure{Address: agent(n).source().Address, Blame: true}
			h.Refer(t.Context(), r)
		}
		for n := range 100 {
			r := agent(n)
			r.Offer.Room = fanOut
			if !referred(h, r) {
				h.Send(r)
				sent++
			}
		}
		if sent != mostSent {
			t.Errorf("the home sent the block %d times", sent)
		}
	})
}

func TestAnExclusionGrowsOnlyForAnAgentThatKeepsFailing(t *testing.T) {
	for name, c := range map[string]struct {
		gap   time.Duration // from each exclusion's end to the next failure
		tries int
		want  time.Duration
	}{
		"it fails a crowd at once":     {50 * time.Millisecond, 100, longestExclusion},
		"it fails each of few readers": {time.Minute, 1, longestExclusion},
		"it is only late now and then": {time.Second, 10, firstExclusion},
	} {
		e := exclusion{until: time.Unix(1, 0)}
		for range 10 {
			e.tries = c.tries
			now := e.until.Add(c.gap)
			e.blame(now)
			e.blame(now.Add(time.Millisecond))
		}
		if e.length != c.want {
			t.Errorf("%s: it is excluded for %v, not %v", name, e.length, c.want)
		}
	}
}

package relay

import (
	"bytes"
	"errors"
	"io"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lukechampine.com/blake3"
)

var block = Block{Account: "ada", ID: "x", Length: 2*Frame + 5}

func agent(n int) Request {
	return Request{Block: block, From: netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}), Offer: Offer{Port: 1, Key: Key{byte(n >> 8), byte(n)}}}
}

// begin has agents 0 and 1 read from the home.
func begin(t *testing.T, h *Home) *Tee {
	t.Helper()
	var tee *Tee
	for n := range 2 {
		_, hashes := h.Refer(agent(n))
		if tee = h.Send(agent(n)); hashes != nil || (tee != nil) != (n == 1) {
			t.Fatalf("reader %d has the hashes %v and the tee %v", n, hashes, tee)
		}
	}
	return tee
}

func referred(h *Home, r Request) bool {
	_, hashes := h.Refer(r)
	return hashes != nil
}

func TestACrowdFormsAShallowTreeWithoutCycles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewHome(true, nil)
		begin(t, h)
		depth, sent := map[Source]int{agent(0).source(): 1, agent(1).source(): 1}, map[Source]int{}
		for n := 2; n < 400; n++ {
			from, _ := h.Refer(agent(n))
			sent[from]++
			depth[agent(n).source()] = depth[from] + 1
			if depth[from] == 0 || depth[from] > 7 || sent[from] > children {
				t.Fatalf("agent %d is sent to %v, at depth %d, as its child number %d", n, from, depth[from], sent[from])
			}
		}
		if referred(h, agent(2)) {
			t.Error("an agent that asks again is sent to one that may be waiting for it")
		}
	})
}

func TestHashesFollowTheBytesHoweverTheyAreCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewHome(true, nil)
		tee := begin(t, h)
		data := bytes.Repeat([]byte("0123456"), 3*Frame/7)[:block.Length]
		var want, got []byte
		for frame := range slices.Chunk(data, Frame) {
			sum := blake3.Sum256(frame)
			want = append(want, sum[:]...)
		}
		go func() {
			defer tee.Close()
			for piece := range slices.Chunk(data, 100_003) {
				time.Sleep(time.Millisecond)
				_, _ = tee.To(io.Discard).Write(piece)
			}
		}()
		_, hashes := h.Refer(agent(2))
		err := hashes.Copy(t.Context(), func(sums []byte) error { got = append(got, sums...); return nil })
		if err != nil || !bytes.Equal(got, want) {
			t.Errorf("got %x, %v", got, err)
		}
	})
}

func TestAnAgentThatStallsItsOwnReadHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewHome(true, nil)
		unread, socket := io.Pipe()
		defer unread.Close()
		go begin(t, h).To(socket).Write(make([]byte, Frame))
		_, hashes := h.Refer(agent(2))
		began := time.Now()
		if err := hashes.Copy(t.Context(), nil); !errors.Is(err, errNoHashes) || time.Since(began)+frameLimit > 100*time.Millisecond {
			t.Errorf("after %v: %v", time.Since(began), err)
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
		"nor any after two seconds":       {true, 2 * time.Second, func(*Request) {}, false},
		"nor another user's":              {true, 0, func(r *Request) { r.Account = "bob" }, false},
		"nor one with other bytes":        {true, 0, func(r *Request) { r.Offset++ }, false},
		"nor a far one for a near one":    {true, 0, func(r *Request) { r.From = netip.IPv6Loopback() }, false},
		"nor any for who wants none":      {true, 0, func(r *Request) { r.Offer.Direct = true }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := NewHome(c.keep, nil)
			_, _ = begin(t, h).To(io.Discard).Write(make([]byte, block.Length))
			time.Sleep(c.after)
			r := agent(2)
			if c.change(&r); referred(h, r) != c.want {
				t.Error(name)
			}
		})
	}
}

func TestAnAgentThatIsBlamedIsPassedOverForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := NewHome(true, nil)
		r := agent(9)
		r.Failed = Failure{Address: agent(0).source().Address, Blame: true}
		h.Refer(r)
		for _, want := range []int{1, 0} {
			begin(t, h)
			if from, _ := h.Refer(agent(2)); from != agent(want).source() {
				t.Errorf("sent to %v, not to agent %d", from, want)
			}
			time.Sleep(shunFor)
		}
	})
}

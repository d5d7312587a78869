package agent

import (
	"bufio"
	"encoding/json"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/agent/route"
	"mayfly/internal/protocol"
)

func TestOnlyALargeDownloadFromAnotherMachineIsPacedToTheLink(t *testing.T) {
	const size = 9_000_000 // a second's worth of the usable share of 0.08 Gbit/s
	for _, c := range []struct {
		name  string
		slack time.Duration
		local bool
		want  time.Duration
	}{
		{"large", time.Second, false, time.Second},
		{"small", 0, false, 0},
		{"large, on loopback", time.Second, true, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			readPaced(t, &block{Agent: newPacedAgent(t), ctx: t.Context(), slack: c.slack, end: size}, c.local)
			if took := time.Since(start); took.Round(100*time.Millisecond) != c.want {
				t.Errorf("%s: it took %v, not %v", c.name, took, c.want)
			}
		})
	}
}

func newPacedAgent(t *testing.T) *Agent {
	config := Config{Gateway: []*url.URL{{Scheme: "http", Host: "gateway"}}, NetworkGbit: 0.08, MemoryLimit: leastMemory, BlockMemory: leastBlockMemory}
	a, err := New(config, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return a
}

// readPaced reads a block from a gateway that sends at once.
func readPaced(t *testing.T, b *block, local bool) {
	ours, gateways := net.Pipe()
	defer gateways.Close()
	go gateways.Write(make([]byte, b.end-b.next))
	b.source = &answer{conn: &conn{Conn: ours, socket: new(net.TCPConn), in: bufio.NewReader(ours), local: local}}
	for buffer := make([]byte, largeBuffer); !b.done(); {
		if _, err := b.read(buffer, true); err != nil {
			t.Error(err)
			return
		}
	}
}

func TestALargeDownloadsBlocksComeInTheOrderOfNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, count = 9_000_000, 6 // a second each
		d := &download{Agent: newPacedAgent(t), slack: time.Minute}
		start, ended := time.Now(), make([]time.Duration, count)
		var reading sync.WaitGroup
		for i := range count {
			b := d.fetchAt(route.Key{}, float64(i)/count)(t.Context(), 0, size).(countedSource).Source.(*block)
			reading.Go(func() {
				readPaced(t, b, false)
				ended[i] = time.Since(start)
			})
		}
		reading.Wait()
		if !slices.IsSorted(ended) || ended[0] > 2200*time.Millisecond {
			t.Errorf("they ended after %v", ended)
		}
	})
}

func TestSpilledBlocksAreAskedForNoFasterThanTheLinkCarriesThem(t *testing.T) {
	const size, count = 900_000, 6 // a tenth of a second each
	// No client can use this address, so a block leaves the bucket at the moment when it asks.
	addresses, _ := json.Marshal(protocol.Spill{Length: size, Addresses: []protocol.Address{{URL: "nothing://bucket/segment", Length: size}}})
	for slack, want := range map[time.Duration]time.Duration{time.Second: 500 * time.Millisecond, 0: 0} {
		synctest.Test(t, func(t *testing.T) {
			a, start := newPacedAgent(t), time.Now()
			var asking sync.WaitGroup
			for range count {
				b := &block{Agent: a, ctx: t.Context(), slack: slack, end: size}
				asking.Go(func() { _ = b.followSpill(&answer{whole: addresses}, true) })
			}
			asking.Wait()
			if took := time.Since(start); took.Round(100*time.Millisecond) != want {
				t.Errorf("with a slack of %v, the last was asked for after %v, not %v", slack, took, want)
			}
		})
	}
}

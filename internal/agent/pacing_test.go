package agent

import (
	"bufio"
	"log/slog"
	"net"
	"net/url"
	"testing"
	"testing/synctest"
	"time"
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
			config := Config{Gateway: []*url.URL{{Scheme: "http", Host: "gateway"}}, NetworkGbit: 0.08, MemoryLimit: leastMemory, BlockMemory: leastBlockMemory}
			a, err := New(config, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			ours, gateways := net.Pipe()
			defer gateways.Close()
			go gateways.Write(make([]byte, size))
			source := &answer{conn: &conn{Conn: ours, socket: new(net.TCPConn), in: bufio.NewReader(ours), local: c.local}}
			b, start := &block{Agent: a, ctx: t.Context(), slack: c.slack, end: size, source: source}, time.Now()
			for buffer := make([]byte, largeBuffer); !b.done(); {
				if _, err := b.read(buffer, true); err != nil {
					t.Fatal(err)
				}
			}
			if took := time.Since(start); took.Round(100*time.Millisecond) != c.want {
				t.Errorf("%s: it took %v, not %v", c.name, took, c.want)
			}
		})
	}
}

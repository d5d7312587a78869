package partition

import (
	"io"
	"net"
	"os"
	"testing"
)

// BenchmarkHealthyLink shows what each kind of Network costs while nothing is cut.
func BenchmarkHealthyLink(b *testing.B) {
	relays := NewRelays()
	defer relays.Close()
	b.Run("relays", func(b *testing.B) { benchmarkLink(b, relays) })
	b.Run("filters", func(b *testing.B) {
		self := func() []int { return []int{os.Getpid()} }
		filters, err := NewFilters(Processes{All: self, Listening: self})
		if err != nil {
			b.Skip(err)
		}
		defer filters.Close()
		benchmarkLink(b, filters)
	})
}

func benchmarkLink(b *testing.B, network Network) {
	exchange := func(b *testing.B, size int) {
		near, far := connect(b, newNode(b, network), newNode(b, network), patience)
		go answerEach(far, size)
		request, reply := make([]byte, size), make([]byte, 1)
		b.SetBytes(int64(size))
		for b.Loop() {
			near.Write(request)
			if _, err := near.Read(reply); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.Run("round trip", func(b *testing.B) { exchange(b, 1) })
	b.Run("1 MiB", func(b *testing.B) { exchange(b, 1<<20) })
}

func answerEach(conn net.Conn, size int) {
	for request := make([]byte, size); ; conn.Write(request[:1]) {
		if _, err := io.ReadFull(conn, request); err != nil {
			return
		}
	}
}

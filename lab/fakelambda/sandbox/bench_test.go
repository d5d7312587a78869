package sandbox

import (
	"context"
	"io"
	"net"
	"syscall"
	"testing"
	"time"
)

// BenchmarkChunk asks an uncapped instance for 1 MiB at a time: on a bare socket, through the
// card, and through a relay, which is the other place where a cap could be enforced.
func BenchmarkChunk(b *testing.B) {
	bare := new(net.Dialer).DialContext
	b.Run("bare", func(b *testing.B) { fetchChunks(b, bare) })
	b.Run("card", func(b *testing.B) { fetchChunks(b, runningCard(0).Dial) })
	b.Run("relay", func(b *testing.B) {
		fetchChunks(b, func(ctx context.Context, network, address string) (net.Conn, error) {
			near, inward := connect(b, bare)
			outward, err := bare(ctx, network, address)
			go io.Copy(outward, inward) // splices: the cheapest that a relay can be
			go io.Copy(inward, outward)
			return near, err
		})
	})
}

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

func connect(b *testing.B, dial dialFunc) (dialled, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer listener.Close()
	if dialled, err = dial(b.Context(), "tcp", listener.Addr().String()); err != nil {
		b.Fatal(err)
	}
	if accepted, err = listener.Accept(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { dialled.Close(); accepted.Close() })
	return dialled, accepted
}

func fetchChunks(b *testing.B, dial dialFunc) {
	instance, gateway := connect(b, dial)
	go func() {
		chunk := random(1 << 20)
		for _, err := instance.Read(chunk[:1]); err == nil; _, err = instance.Read(chunk[:1]) {
			instance.Write(chunk)
		}
	}()
	chunk, before := make([]byte, 1<<20), cpuTime()
	b.SetBytes(1 << 20)
	for b.Loop() {
		gateway.Write(chunk[:1])
		if _, err := io.ReadFull(gateway, chunk); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(b.N), "cpu-µs/op")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

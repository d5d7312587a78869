package utilisation

import (
	"io"
	"math"
	"net"
	"runtime"
	"testing"
)

func TestTheScarcestResourceDecides(t *testing.T) {
	machine := Capacity{Cores: 8, Link: 1000}
	for _, c := range []struct {
		name string
		used Usage
		want float64
	}{
		{"no time", Usage{}, 0},
		{"processor", Usage{Seconds: 10, ProcessorSeconds: 40, Sent: 1000, ShortSeconds: 1}, 0.5},
		{"sending", Usage{Seconds: 10, ProcessorSeconds: 8, Sent: 6000, Received: 5000}, 0.6},
		{"receiving", Usage{Seconds: 10, ProcessorSeconds: 8, Sent: 5000, Received: 7000}, 0.7},
		{"memory", Usage{Seconds: 10, ProcessorSeconds: 8, Sent: 1000, ShortSeconds: 9}, 0.9},
	} {
		if got := c.used.Shares(machine).Utilisation(); math.Abs(got-c.want) > 1e-9 {
			t.Errorf("%s: %v; want %v", c.name, got, c.want)
		}
	}
}

func TestTheWantedGatewaysStayUnderTheTargetWhenOneDies(t *testing.T) {
	for total := 0.0; total < 30; total += 0.13 {
		survivors := float64(Wanted(total) - 1)
		if survivors < 1 || total/survivors > Target {
			t.Errorf("%v is too much for %v survivors", total, survivors)
		}
		if survivors > 1 && total/(survivors-1) <= Target {
			t.Errorf("%v needs fewer than %v survivors", total, survivors)
		}
	}
}

func TestTheMeterForgetsWhatIsOlderThanItsWindow(t *testing.T) {
	m := NewMeter(1000, runtime.NumCPU, nil)
	var total Usage
	play := func(samples int, bytesASecond float64, short bool) Shares {
		for range samples {
			total.Seconds += samplePeriod.Seconds()
			total.Sent += bytesASecond * samplePeriod.Seconds()
			m.add(total, short)
		}
		return m.Shares()
	}
	expect := func(got Shares, network, memory float64) {
		t.Helper()
		if math.Abs(got.Network-network) > 1e-6 || math.Abs(got.Memory-memory) > 1e-6 {
			t.Errorf("%+v; want network %v and memory %v", got, network, memory)
		}
	}
	third := int(period / samplePeriod / 3)
	expect(m.Shares(), 0, 0)
	expect(play(5*third, 900, true), 0.9, 1)
	expect(play(third, 0, false), 0.6, 2.0/3)
	expect(play(2*third, 0, false), 0, 0)
}

func TestTheKernelCountsSocketsAndProcessorTime(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux counts a process's bytes")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	const size = 64 << 20
	before := processUsage()
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		halves := net.Buffers{make([]byte, size/2), make([]byte, size/2)}
		halves.WriteTo(conn) // the data path writes like this, with writev
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := io.Copy(io.Discard, conn); err != nil {
		t.Fatal(err)
	}
	used := processUsage().minus(before)
	if min(used.Sent, used.Received) < size || max(used.Sent, used.Received) > 1.01*size || used.ProcessorSeconds <= 0 {
		t.Errorf("%+v for %d bytes each way", used, size)
	}
}

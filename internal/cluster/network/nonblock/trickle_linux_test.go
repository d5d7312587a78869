package nonblock

import (
	"fmt"
	"io"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// BenchmarkTrickle receives replies of 256 KiB that come at an instance's 75 MB/s, in packets as
// a network would bring them. It reports the processor time of all threads but the sender's.
func BenchmarkTrickle(b *testing.B) {
	const replySize, rate = 256 << 10, 75e6
	readers := map[string]func(net.Conn, []byte) (int, error){
		"ReadFull":    ReadFull,
		"io.ReadFull": func(c net.Conn, p []byte) (int, error) { return io.ReadFull(c, p) },
	}
	for _, packet := range []int{8 << 10, 64 << 10} {
		for name, read := range readers {
			b.Run(fmt.Sprintf("%d/%s", packet, name), func(b *testing.B) {
				near, far := pair(b)
				senderUsed := make(chan time.Duration)
				go func() {
					runtime.LockOSThread()
					start, began, p := used(unix.CLOCK_THREAD_CPUTIME_ID), time.Now(), make([]byte, packet)
					for sent := 0; sent < b.N*replySize; sent += packet {
						for time.Since(began).Seconds() < float64(sent)/rate {
							syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0)
						}
						near.Write(p)
					}
					senderUsed <- used(unix.CLOCK_THREAD_CPUTIME_ID) - start
				}()
				start, reply := used(unix.CLOCK_PROCESS_CPUTIME_ID), make([]byte, replySize)
				for range b.N {
					if _, err := read(far, reply); err != nil {
						b.Fatal(err)
					}
				}
				sender := <-senderUsed
				receiver := used(unix.CLOCK_PROCESS_CPUTIME_ID) - start - sender
				b.ReportMetric(receiver.Seconds()/float64(b.N*replySize)*1e9, "cpu-s/GB")
			})
		}
	}
}

func used(clock int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(clock, &t) // these clocks always exist
	return time.Duration(t.Nano())
}

//go:build ignore

// This trial finds what one loopback socket can carry to curl, from a file in the page cache, with and without the
// disk cache's check of each cell. Run it with: go run journal/trials/socket-ceiling/main.go
package main

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const size, cell, step = 500_000_000, 16 << 10, 1 << 20

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var sum uint64

func check(p []byte) {
	for c := range slices.Chunk(p, cell) {
		sum += xxh3.Hash(c)
	}
}

func sendfile(socket int, file *os.File, at, end int64) {
	for at < end {
		if _, err := unix.Sendfile(socket, int(file.Fd()), &at, int(end-at)); err != nil && err != unix.EINTR {
			panic(err)
		}
	}
}

func main() {
	file := must(os.CreateTemp("", "ceiling"))
	defer os.Remove(file.Name())
	must(io.CopyN(file, rand.Reader, size))
	must(0, file.Sync())
	senders := []struct {
		name string
		send func(socket *os.File)
	}{
		{"one buffer again and again", func(s *os.File) {
			buffer := make([]byte, 256<<10)
			for at := 0; at < size; at += len(buffer) {
				must(s.Write(buffer[:min(len(buffer), size-at)]))
			}
		}},
		{"sendfile, no check", func(s *os.File) { sendfile(int(s.Fd()), file, 0, size) }},
		{"map, check ahead, sendfile", func(s *os.File) {
			checked := make(chan int64, 4)
			go func() {
				defer close(checked)
				mapped := must(unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED))
				defer unix.Munmap(mapped)
				for at := int64(0); at < size; at += step {
					check(mapped[at:min(at+step, size)])
					checked <- at
				}
			}()
			for at := range checked {
				sendfile(int(s.Fd()), file, at, min(at+step, size))
			}
		}},
		{"read and check ahead, write", func(s *os.File) {
			free, checked := make(chan []byte, 4), make(chan []byte, 4)
			for range cap(free) {
				free <- make([]byte, 256<<10)
			}
			go func() {
				defer close(checked)
				for at := int64(0); at < size; at += 256 << 10 {
					p := (<-free)[:min(256<<10, size-at)]
					must(file.ReadAt(p, at))
					check(p)
					checked <- p
				}
			}()
			for p := range checked {
				must(s.Write(p))
				free <- p
			}
		}},
	}
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	for _, sender := range senders {
		for _, tuning := range []string{"default", "4 MiB buffer", "reno"} {
			var took []time.Duration
			for range 5 {
				curl := exec.Command("curl", "-fsS", "-o", "/dev/null", "http://"+l.Addr().String())
				began := time.Now()
				must(0, curl.Start())
				c := must(l.Accept()).(*net.TCPConn)
				must(http.ReadRequest(bufio.NewReader(c)))
				socket := must(c.File())
				switch tuning {
				case "4 MiB buffer":
					must(0, c.SetWriteBuffer(4<<20))
				case "reno":
					must(0, unix.SetsockoptString(int(socket.Fd()), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
				}
				must(0, unix.SetNonblock(int(socket.Fd()), false))
				fmt.Fprintf(socket, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n", size)
				sender.send(socket)
				must(0, curl.Wait())
				took = append(took, time.Since(began))
				socket.Close()
				c.Close()
				if len(took) == 5 {
					slices.Sort(took)
					fmt.Printf("%-28s %-12s %3d %3d %3d ms, curl's core %d\n", sender.name, tuning, took[0].Milliseconds(), took[2].Milliseconds(), took[4].Milliseconds(),
						(curl.ProcessState.SystemTime() + curl.ProcessState.UserTime()).Milliseconds())
				}
			}
		}
	}
}

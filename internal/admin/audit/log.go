package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mayfly/internal/base/sleep"
)

// See journal/audit-and-encryption.md.
const (
	// maxWaiting bounds the bytes of the lines that wait for the disk. As much again may be on its way there.
	maxWaiting  = 8 << 20
	writePeriod = 100 * time.Millisecond
	// lastWriteLimit is how long a stuck disk may delay the end of the process.
	lastWriteLimit = 2 * time.Second
	warningPeriod  = time.Minute
)

// Log is a gateway's access log. Requests leave their lines in memory, and Run writes them out.
type Log struct {
	out     io.Writer
	gateway string
	logger  *slog.Logger
	lost    atomic.Int64

	mu          sync.Mutex
	waiting     []byte
	lastWarning time.Time

	// These belong to Run.
	admitted int64 // the lost lines that the log has told of
	torn     bool  // a write ended in the middle of a line
}

// NewLog registers the count of lost lines.
func NewLog(out io.Writer, gateway string, registry prometheus.Registerer, logger *slog.Logger) *Log {
	l := &Log{out: out, gateway: gateway, logger: logger}
	registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "mayfly_access_log_lost_lines_total", Help: "Requests that the access log lacks, because its disk was full, broken or too slow.",
	}, func() float64 { return float64(l.lost.Load()) }))
	return l
}

// Add never waits for the disk.
func (l *Log) Add(e Entry) {
	line := encode(e)
	room := maxWaiting
	if e.User == "" { // anybody can cause such lines, so they must leave room for those of users
		room /= 2
	}
	l.mu.Lock()
	fits := len(l.waiting)+len(line) <= room
	if fits {
		l.waiting = append(l.waiting, line...)
	}
	l.mu.Unlock()
	if !fits {
		l.lose(1, "the disk is stuck or too slow")
	}
}

func encode(line any) []byte {
	text, _ := json.Marshal(line) // it holds only strings, numbers and the time of day
	return append(text, '\n')
}

func (l *Log) lose(lines int, cause string) {
	total := l.lost.Add(int64(lines))
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.lastWarning) > warningPeriod {
		l.lastWarning = time.Now()
		go l.logger.Error("the access log is losing lines", "cause", cause, "lost", total) // it may share the stuck disk
	}
}

// Run writes lines out until ctx ends, and then those that are left.
func (l *Log) Run(ctx context.Context) error {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for sleep.For(ctx, writePeriod) {
			l.writeWaiting()
		}
		l.writeWaiting()
	}()
	<-ctx.Done()
	select {
	case <-finished:
	case <-time.After(lastWriteLimit):
		l.logger.Error("the access log's last lines are lost, because its disk is stuck")
	}
	return nil
}

func (l *Log) writeWaiting() {
	l.mu.Lock()
	lines := l.waiting
	l.waiting = nil
	l.mu.Unlock()

	if lost := l.lost.Load(); lost > l.admitted {
		if _, err := l.write(encode(gap{Time: time.Now().UTC(), Gateway: l.gateway, Lost: lost - l.admitted})); err == nil {
			l.admitted = lost
		}
	}
	if len(lines) == 0 {
		return
	}
	if n, err := l.write(lines); err != nil {
		l.lose(bytes.Count(lines[n:], []byte("\n")), err.Error())
	}
}

// write first ends a torn line, so that it does not spoil the next.
func (l *Log) write(lines []byte) (int, error) {
	if l.torn {
		if _, err := l.out.Write([]byte("\n")); err != nil {
			return 0, err
		}
	}
	n, err := l.out.Write(lines)
	l.torn = n > 0 && lines[n-1] != '\n'
	return n, err
}

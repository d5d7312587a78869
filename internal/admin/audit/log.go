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
	// stuckAfter is how long one write may take before the disk counts as stuck.
	stuckAfter = 800 * time.Millisecond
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
	lastTaken   time.Time // when Run last emptied waiting
	lastWarning time.Time

	// These belong to Run.
	admitted int64 // the lost lines that the log has told of
	torn     bool  // a write ended in the middle of a line
}

// NewLog registers the count of lost lines.
func NewLog(out io.Writer, gateway string, registry prometheus.Registerer, logger *slog.Logger) *Log {
	l := &Log{out: out, gateway: gateway, logger: logger, lastTaken: time.Now()}
	registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "mayfly_access_log_lost_lines_total", Help: "Requests that the access log lacks, because its disk was full, broken or too slow.",
	}, func() float64 { return float64(l.lost.Load()) }))
	return l
}

// Add queues a line for the log.
//
// It never waits for a disk that is stuck. But if lines come faster than a working disk takes them,
// a user's line waits for room, or a user could choose to leave none.
func (l *Log) Add(e Entry) {
	line := encode(e)
	stranger := e.User == ""
	room := maxWaiting
	if stranger { // anybody can cause such lines, so they must leave room for those of users
		room /= 2
	}
	for {
		added, stuck := l.tryAdd(line, room)
		if added {
			return
		}
		if stuck || stranger {
			l.lose(1, "the disk is stuck or too slow")
			return
		}
		time.Sleep(writePeriod / 10)
	}
}

// tryAdd lets the last line pass the limit, so that short ones cannot starve a long one.
func (l *Log) tryAdd(line []byte, room int) (added, stuck bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) >= room {
		return false, time.Since(l.lastTaken) > stuckAfter
	}
	l.waiting = append(l.waiting, line...)
	return true, false
}

func encode(line any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false) // which would make a key up to six times as long
	_ = encoder.Encode(line)     // it holds only strings, numbers and the time of day
	return text.Bytes()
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
	l.waiting = make([]byte, 0, len(lines)) // to grow by steps would allocate five times as much
	l.lastTaken = time.Now()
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

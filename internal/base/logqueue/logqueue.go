// Package logqueue keeps a node working while nobody reads its log.
//
// It guarantees that a line holds up its writer for a moment at most, that lines stay in order, and that those
// which find no room are counted. While the log is being read, a line has been passed on when Write returns, so
// a crash loses none.
package logqueue

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	lineWait = 20 * time.Millisecond
	maxLines = 4096
)

// Writer is a bounded queue of lines in front of another writer. It is safe for concurrent use.
type Writer struct {
	lines   chan line
	behind  atomic.Bool // a line was slow, and the queue has not emptied since
	dropped atomic.Int64
}

type line struct {
	text    []byte
	written chan struct{}
}

// New passes lines on to out. After a loss, it calls lost once it has caught up. That may write a line too.
func New(out io.Writer, lost func(lines int64)) *Writer {
	w := &Writer{lines: make(chan line, maxLines)}
	go w.pass(out, lost)
	return w
}

func (w *Writer) pass(out io.Writer, lost func(lines int64)) {
	for l := range w.lines {
		_, _ = out.Write(l.text) // there is nowhere to report that the log failed
		close(l.written)
		if len(w.lines) > 0 {
			continue
		}
		w.behind.Store(false)
		dropped := w.dropped.Swap(0)
		if dropped > 0 {
			go lost(dropped)
		}
	}
}

// Write takes one line, and never fails.
func (w *Writer) Write(text []byte) (int, error) {
	written := w.enqueue(text)
	if w.behind.Load() {
		return len(text), nil
	}
	select {
	case <-written:
	case <-time.After(lineWait):
		w.behind.Store(true)
	}
	return len(text), nil
}

// Flush waits until the lines so far have been passed on, but no longer than limit.
func (w *Writer) Flush(limit time.Duration) {
	select {
	case <-w.enqueue(nil):
	case <-time.After(limit):
	}
}

// enqueue returns a channel that is closed once the line has been passed on. It is nil if there was no room.
func (w *Writer) enqueue(text []byte) <-chan struct{} {
	l := line{bytes.Clone(text), make(chan struct{})}
	select {
	case w.lines <- l:
		return l.written
	default:
		w.dropped.Add(1)
		return nil
	}
}

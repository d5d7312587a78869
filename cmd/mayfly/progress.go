package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"mayfly/internal/base/sleep"
)

const progressLogInterval = 5 * time.Second

// progressLine reports on long work, on standard error: in place on a
// terminal, and otherwise as a line every few seconds.
type progressLine struct {
	terminal bool
	last     time.Time
}

func newProgressLine() *progressLine {
	info, err := os.Stderr.Stat()
	return &progressLine{terminal: err == nil && info.Mode()&os.ModeCharDevice != 0, last: time.Now()}
}

func (p *progressLine) show(format string, args ...any) {
	if p.terminal {
		fmt.Fprintf(os.Stderr, "\r\033[K"+format, args...)
	} else if time.Since(p.last) >= progressLogInterval {
		p.last = time.Now()
		fmt.Fprintf(os.Stderr, format+"\n", args...)
	}
}

func (p *progressLine) end() {
	if p.terminal {
		fmt.Fprint(os.Stderr, "\r\033[K")
	}
}

// showProgress keeps a progressLine up to date until stop is called.
func showProgress(describe func() string) (stop func()) {
	line := newProgressLine()
	ctx, cancel := context.WithCancel(context.Background())
	var showing sync.WaitGroup
	showing.Go(func() {
		for sleep.For(ctx, time.Second/4) {
			line.show("%s", describe())
		}
		line.end()
	})
	return func() {
		cancel()
		showing.Wait()
	}
}

package logqueue

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

type stuckLog struct {
	read chan struct{}
	text strings.Builder
}

func (s *stuckLog) Write(line []byte) (int, error) {
	<-s.read
	return s.text.Write(line)
}

func TestAStuckLogHoldsUpNobodyAndEveryLineIsAccountedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = maxLines + 101
		log, lost := &stuckLog{read: make(chan struct{})}, make(chan int64)
		w := New(log, func(n int64) { lost <- n })
		defer close(w.lines)
		began := time.Now()
		for i := range lines {
			fmt.Fprintln(w, i)
		}
		if took := time.Since(began); took > lineWait {
			t.Errorf("the writer waited for %v", took)
		}
		close(log.read)
		missing := <-lost
		fmt.Fprintln(w, "last")
		got := strings.Fields(log.text.String())
		if missing != 100 || len(got) != lines-100+1 || got[maxLines] != fmt.Sprint(maxLines) || got[len(got)-1] != "last" {
			t.Errorf("%d lines were written, and %d were said to be lost", len(got), missing)
		}
	})
}

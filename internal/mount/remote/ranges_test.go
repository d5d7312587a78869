package remote

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyIdleRangesAreBrokenOffAndOnlyAmongMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var senders []*io.PipeWriter
		source := newOpenRanges().counting(func(context.Context, int64, int64) (io.ReadCloser, error) {
			body, sender := io.Pipe()
			senders = append(senders, sender)
			return body, nil
		})
		var bodies []io.ReadCloser
		for range 3 * fewRanges {
			body, _ := source(t.Context(), 0, 1)
			bodies = append(bodies, body)
		}
		waiting := make(chan error)
		go func() { _, err := bodies[0].Read(make([]byte, 1)); waiting <- err }()
		time.Sleep(idleAfter)
		_, _ = source(t.Context(), 0, 1)

		for _, sender := range senders {
			sender.Close()
		}
		if err := <-waiting; err != io.EOF {
			t.Errorf("a range that was being read ends with %v", err)
		}
		open := 0
		for _, body := range bodies {
			_, err := body.Read(make([]byte, 1))
			if _, mayPass := judge(err); err == io.EOF {
				open++
			} else if !mayPass {
				t.Fatalf("a read would not be repeated after %v", err)
			}
		}
		if open != fewRanges {
			t.Errorf("%d ranges are open", open)
		}
	})
}

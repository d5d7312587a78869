package function

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStormOfDialsMakesOneQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queries atomic.Int64
		var failure error
		lookup := func(context.Context, string) ([]string, error) {
			queries.Add(1)
			time.Sleep(time.Millisecond)
			if failure != nil {
				return nil, failure
			}
			return []string{"192.0.2.1", "192.0.2.2"}, nil
		}
		connect := func(_ context.Context, _, address string) (net.Conn, error) {
			if address != "192.0.2.2:443" {
				return nil, errors.New("refused")
			}
			return nil, nil
		}
		r := newResolver(connect, lookup)
		storm := func(when string, want int64) {
			var dials sync.WaitGroup
			for range 100 {
				dials.Go(func() {
					if _, err := r.dial(t.Context(), "tcp", "bucket.example:443"); err != nil {
						t.Errorf("%s: %v", when, err)
					}
				})
			}
			dials.Wait()
			if queries.Load() != want {
				t.Errorf("%s: %d queries in all, want %d", when, queries.Load(), want)
			}
		}
		storm("at first", 1)
		time.Sleep(answerLifetime / 2)
		storm("while the answer is fresh", 1)
		time.Sleep(answerLifetime)
		storm("once it has expired", 2)
		time.Sleep(answerLifetime)
		failure = errors.New("no answer")
		storm("while the DNS server is overloaded", 3)
	})
}

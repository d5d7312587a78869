package clientconn

import (
	"math/rand/v2"
	"testing"
	"time"
)

// believedAt plays the attempts at a call whose dates are a minute behind, and returns the number of the first that is
// believed, or 0. next is given an attempt's date and the time of its refusal, and returns the next one's date and arrival.
func believedAt(start time.Time, attempts uint64, next func(number uint64, signed, refused time.Time) (time.Time, time.Time)) uint64 {
	refusals := NewRefusals()
	signed, arrived := start.Add(-time.Minute), start
	for number := uint64(1); number <= attempts; number++ {
		a := refusals.Follow(Attempt{Call: 7, Number: number, Signed: signed.Unix(), Arrived: arrived})
		if a.IsClockSkew() {
			return number
		}
		refused := arrived.Add(a.Hold())
		refusals.Add(a, refused)
		signed, arrived = next(number, signed, refused)
	}
	return 0
}

// These are the longest first backoffs of AWS's SDKs after a 503.
const (
	javasFirst  = 100 * time.Millisecond
	boto3sFirst = time.Second
	gosFirst    = 2 * time.Second
)

func backoff(random *rand.Rand, first time.Duration, number uint64) time.Duration {
	return time.Duration(random.Int64N(int64(first) << (number - 1)))
}

func TestASlowClockIsBelievedAtItsFourthAttempt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		got := believedAt(time.Unix(1e9, random.Int64N(1e9)), 4, func(number uint64, _, refused time.Time) (time.Time, time.Time) {
			sent := refused.Add(backoff(random, javasFirst, number))
			return sent.Add(-time.Minute), sent
		})
		if got != 4 {
			t.Fatalf("believed at attempt %d", got)
		}
	}
}

func TestAttemptsThatTimedOutBehindAProxyAreNeverBelieved(t *testing.T) {
	proxies := map[string]func(signed, refused time.Time) time.Time{
		"delays each by a minute":                func(signed, _ time.Time) time.Time { return signed.Add(time.Minute) },
		"sends each as the last one is answered": func(_, refused time.Time) time.Time { return refused },
	}
	random := rand.New(rand.NewPCG(1, 2))
	for name, arrival := range proxies {
		for call := range 30_000 {
			timeout := time.Duration(random.Int64N(int64(10 * time.Second)))
			first := []time.Duration{javasFirst, boto3sFirst, gosFirst}[call%3]
			got := believedAt(time.Unix(1e9, random.Int64N(1e9)), 10, func(number uint64, signed, refused time.Time) (time.Time, time.Time) {
				signed = signed.Add(timeout + backoff(random, first, number))
				return signed, arrival(signed, refused)
			})
			if got != 0 {
				t.Fatalf("a proxy that %s: attempt %d of a client with a timeout of %v was believed", name, got, timeout)
			}
		}
	}
}

func TestRequestsThatNameNoCallDoNotVouchForEachOther(t *testing.T) {
	refusals, now := NewRefusals(), time.Unix(1e9, 0)
	for number := range uint64(10) {
		a := refusals.Follow(Attempt{Number: number, Signed: now.Unix() - 60, Arrived: now})
		if a.IsClockSkew() || a.Hold() != ProvingTime {
			t.Fatalf("request %d is in step", number)
		}
		now = now.Add(a.Hold())
		refusals.Add(a, now)
	}
}

package fakes3

import (
	"maps"
	"strings"
	"sync"
	"time"
)

// S3's numbers, from its performance guidelines.
const (
	minWait                  = 30 * time.Millisecond
	maxWait                  = 80 * time.Millisecond
	writesPerSecond          = 3500
	readsPerSecond           = 5500
	connectionBytesPerSecond = 90e6
)

// In the rough profile this share of requests waits so much longer. It is our own guess.
const (
	slowShare   = 0.01
	minSlowWait = 200 * time.Millisecond
	maxSlowWait = time.Second
)

// It also does these things, which S3's reference allows, to these shares of requests. Both are our own guesses.
const (
	// hollowShare get a 200 and have no effect. The body is empty, or ends after XML's declaration, or is an error.
	hollowShare = 0.003
	// shortPageShare of listings end after a few keys.
	shortPageShare = 0.1
)

const (
	// requestBurst is how far ahead of its rate a prefix may run.
	requestBurst = 100 * time.Millisecond
	// pacerSlack is how much lateness a transfer may make up for, so that late timers on a
	// busy machine do not lower its rate.
	pacerSlack = 20 * time.Millisecond
	// forgetPrefixesAt bounds the table of prefixes.
	forgetPrefixesAt = 1 << 16
)

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// pacer hands out time on a link.
type pacer struct {
	mu   sync.Mutex
	free time.Time // when all that was reserved so far will have passed
}

// reserve returns when n more bytes will have passed at the given rate.
func (p *pacer) reserve(now time.Time, n int64, bytesPerSecond float64) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.free.IsZero() {
		p.free = now
	}
	p.free = later(p.free, now.Add(-pacerSlack)).Add(seconds(float64(n) / bytesPerSecond))
	return p.free
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// limits holds the request rates of all prefixes.
type limits struct {
	shared bool
	mu     sync.Mutex
	spent  map[lane]time.Time // up to when the lane's allowance is used
	latest time.Time          // of all requests
}

type lane struct {
	bucket, prefix string
	write          bool
}

func newLimits(shared bool) *limits { return &limits{shared: shared, spent: map[lane]time.Time{}} }

// lane puts all keys without a slash under one prefix, the least kind reading.
func (l *limits) lane(bucket, key string, write bool) lane {
	prefix, _, found := strings.Cut(key, "/")
	if l.shared || !found {
		prefix = ""
	}
	return lane{bucket, prefix, write}
}

// admit says whether a request may go on, and if so charges it once for every key. A
// multi-delete is admitted whole, and leaves its prefixes in debt.
func (l *limits) admit(now time.Time, bucket string, keys []string, write bool, factor float64) bool {
	rate := readsPerSecond * factor
	if write {
		rate = writesPerSecond * factor
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	// A request that was held up on its way here must not take those that passed it for a burst.
	now = later(now, l.latest)
	l.latest = now
	for _, key := range keys {
		if l.spent[l.lane(bucket, key, write)].After(now.Add(requestBurst)) {
			return false
		}
	}
	if len(l.spent) >= forgetPrefixesAt {
		maps.DeleteFunc(l.spent, func(_ lane, until time.Time) bool { return until.Before(now) })
	}
	for _, key := range keys {
		lane := l.lane(bucket, key, write)
		l.spent[lane] = later(l.spent[lane], now).Add(seconds(1 / rate))
	}
	return true
}

package pool

import "time"

// See journal/recovery-source.md for usersShare and planned.
const (
	// burst is how much of a second's allowance can be saved up.
	burst = 0.25
	// minBurst lets the dearest single rebuild through, however small the share.
	minBurst = 32
	// usersShare is the most of the allowance that users' misses can take. Recovery
	// keeps the rest, because it is what ends the misses.
	usersShare = 0.75
	// planned is the part of the allowance that is shared out. The rest covers shards
	// that have not heard of each other yet, and restores that fall back on the bucket.
	planned = 0.9
	step    = 25 * time.Millisecond
	// joining is the time for the others to hear of a shard, and for what they have spent until then to pass.
	joining = 1500 * time.Millisecond
)

// budget is this shard's part of the fleet's allowance of bucket reads for
// recovery: a token bucket that users' own reads drain, and SlowDown halves.
type budget struct {
	fleet   float64 // requests a second
	spare   float64 // this shard's even part of what is not planned
	sharers int
	fewer   int // sharers from fewerAt on, if not zero
	fewerAt time.Duration
	factor  float64 // of the share; below 1 after a SlowDown
	tokens  float64
	owed    float64 // users' reads, to be paid out of future tokens
	at      time.Duration
	nextCut time.Duration
	// The shard last had work at wanted, and is new to the others until joined.
	wanted, joined time.Duration
	recent         lastSecond
}

// lastSecond counts requests in steps of time, enough of them to cover any second.
type lastSecond struct {
	steps [time.Second/step + 1]int
	at    int // the number of the current step
	total int
}

func (l *lastSecond) advance(now time.Duration) {
	to := int(now / step)
	for l.at = max(l.at, to-len(l.steps)); l.at < to; {
		l.at++
		oldest := &l.steps[l.at%len(l.steps)]
		l.total -= *oldest
		*oldest = 0
	}
}

func (l *lastSecond) add(requests int) {
	l.steps[l.at%len(l.steps)] += requests
	l.total += requests
}

func newBudget(cfg Config) budget {
	return budget{fleet: planned * cfg.RecoveryReads, spare: (1 - planned) * cfg.RecoveryReads / float64(cfg.Shards), sharers: cfg.Shards, factor: 1}
}

// Share tells the pool how many shards, itself included, are drawing on the
// fleet's recovery budget. Until it is told, it assumes that all are.
//
// A smaller share holds at once. A larger one waits a second, for what the others
// have spent of it to pass, unless there are no others.
func (p *Pool) Share(shards int) {
	switch b := &p.budget; {
	case shards <= 1 || shards >= b.sharers:
		b.sharers = max(1, shards)
		b.fewer = 0
	case b.fewer == 0:
		b.fewer = shards
		b.fewerAt = p.now + time.Second
	default:
		b.fewer = shards
	}
}

func (b *budget) rate() float64 { return b.fleet / float64(b.sharers) * b.factor }

func (b *budget) advance(now time.Duration) {
	if b.fewer > 0 && now >= b.fewerAt {
		b.sharers = b.fewer
		b.fewer = 0
	}
	elapsed := (now - b.at).Seconds()
	earned := elapsed * b.rate()
	paid := min(b.owed, earned*usersShare)
	b.at = now
	b.owed -= paid
	b.tokens = min(b.tokens+earned-paid, max(b.rate()*burst, minBurst))
	b.factor = min(1, b.factor+elapsed/10)
}

func (b *budget) has(now time.Duration, requests int) bool {
	b.advance(now)
	// What was saved up may bring requests forward, but not add to a second's share.
	b.recent.advance(now)
	if now-b.wanted > time.Second {
		b.joined = now + joining
	}
	b.wanted = now
	share := b.fleet / float64(b.sharers)
	if now < b.joined && b.sharers > 1 { // the others may have all that is planned
		share = b.spare
	}
	fits := b.recent.total == 0 || float64(b.recent.total+requests) <= share
	return fits && b.tokens >= min(float64(requests), minBurst)
}

func (b *budget) spend(requests int) {
	b.tokens -= float64(requests)
	b.recent.add(requests)
}

// yield counts requests that a user makes because memory missed.
func (b *budget) yield(now time.Duration, requests int) {
	b.advance(now)
	b.owed = min(b.owed+float64(requests), b.rate())
}

// slowDown halves the rate, once for all the requests that were under way.
func (b *budget) slowDown(now time.Duration) {
	b.advance(now)
	b.tokens = min(b.tokens, 0)
	if now >= b.nextCut {
		b.factor = max(b.factor/2, 1.0/64)
		b.nextCut = now + 250*time.Millisecond
	}
}

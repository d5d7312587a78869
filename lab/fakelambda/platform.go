package fakelambda

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

// The platform's numbers. A kinder one makes every result worthless: changing one needs a
// journal entry with a source.
const (
	warmMedian     = 13 * time.Millisecond
	warmP99        = 50 * time.Millisecond
	coldLeast      = 80 * time.Millisecond
	coldMost       = 250 * time.Millisecond
	idleLeast      = 8 * time.Minute
	idleMost       = 12 * time.Minute
	longestTimeout = 900 * time.Second
	// A function in a VPC goes inactive after inactiveAfter without a call. AWS does not
	// say how long it then takes to come back, beyond "minutes".
	inactiveAfter = 14 * 24 * time.Hour
	reactivation  = 3 * time.Minute
	// settling is how long it takes to create or update a function in a VPC. On AWS the first in a subnet takes minutes.
	settling = 2 * time.Second
	// moment is how long the calls of the rough profile share half the variance of their delay.
	moment = 50 * time.Millisecond

	instanceBandwidth   = 75_000_000 // bytes a second
	vpcBandwidth        = 20 << 30   // of all the functions in a zone, in the bursts profile
	instanceDescriptors = 1024
	mibPerCore          = 1769
	payloadLimit        = 6 << 20

	invokesPerUnit   = 10 // a second, per unit of concurrency
	controlPlaneRate = 15 // calls a second
	leastUnreserved  = 100
)

// never is further off than any run lasts.
const never = 100 * 365 * 24 * time.Hour

// UsualKillRate is the percentage of instances that a profile kills in a platform hour.
func UsualKillRate(profile string) float64 {
	if profile == "rough" {
		return 50
	}
	return 3.5
}

// platform makes the seeded draws: how long things take, and what befalls an instance.
type platform struct {
	slow                    bool // any profile but brief
	rough                   bool
	timeScale               float64
	killRate, duplicateRate float64

	mu sync.Mutex
	// Two streams, so that the amount of traffic does not change the instances' fates.
	traffic, fate *rand.Rand
	// In the rough profile, the calls that arrive before momentEnds share momentLuck.
	momentLuck float64
	momentEnds time.Time
}

func newPlatform(c *Command) *platform {
	return &platform{
		slow: c.Profile != "brief", rough: c.Profile == "rough",
		timeScale: c.TimeScale, killRate: *c.KillRate, duplicateRate: c.DuplicateRate,
		traffic: rand.New(rand.NewPCG(uint64(c.Seed), 1)),
		fate:    rand.New(rand.NewPCG(uint64(c.Seed), 2)),
	}
}

func (p *platform) draw(distribution func() float64) float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return distribution()
}

func (p *platform) bandwidth() int64 {
	if !p.slow {
		return 0
	}
	return instanceBandwidth
}

func (p *platform) warmDelay() time.Duration {
	if !p.slow {
		return 0
	}
	const z99 = 2.326348
	sigma := math.Log(float64(warmP99)/float64(warmMedian)) / z99
	return time.Duration(float64(warmMedian) * math.Exp(sigma*p.draw(p.callLuck)))
}

// callLuck draws from the standard normal distribution. The caller holds the lock.
func (p *platform) callLuck() float64 {
	own := p.traffic.NormFloat64()
	if !p.rough {
		return own
	}
	if now := time.Now(); !now.Before(p.momentEnds) {
		p.momentLuck = p.traffic.NormFloat64()
		p.momentEnds = now.Add(moment)
	}
	return (own + p.momentLuck) / math.Sqrt2
}

func (p *platform) coldDelay() time.Duration {
	if !p.slow {
		return 0
	}
	return p.between(coldLeast, coldMost)
}

func (p *platform) idleLimit() time.Duration {
	return time.Duration(float64(p.between(idleLeast, idleMost)) / p.timeScale)
}

func (p *platform) between(least, most time.Duration) time.Duration {
	return least + time.Duration(p.draw(p.traffic.Float64)*float64(most-least))
}

// choose picks one of n copies.
func (p *platform) choose(n int) int { return int(p.draw(p.traffic.Float64) * float64(n)) }

func (p *platform) untilKill() time.Duration      { return p.until(p.killRate) }
func (p *platform) untilDuplicate() time.Duration { return p.until(p.duplicateRate) }

// until draws the wait for something that befalls a percentage of instances every hour.
func (p *platform) until(percent float64) time.Duration {
	if percent == 0 {
		return never
	}
	hours := p.draw(p.fate.ExpFloat64) / (percent / 100) / p.timeScale
	return time.Duration(min(hours*float64(time.Hour), float64(never)))
}

// diesSilently reports whether an instance's sockets will stay open after its death.
func (p *platform) diesSilently() bool { return p.draw(p.fate.Float64) < 0.5 }

package link

// This file keeps the functions' bill within a budget.
//
// A gateway earns its share of the budget as time passes, and pays for each invocation when that ends.
// It can save only a little, but a debt stands until it is paid, so the average is exact. As the savings
// fall, the work that is worth least stops first. The hub itself refuses nothing: its callers ask
// Affords, and go to the bucket instead. Probes, evictions and reads that the bucket
// has failed go on regardless, and are paid for too. See journal/function-budget.md.

import (
	"sync"
	"time"

	"mayfly/internal/base/bill"
)

// Dollars is the bill for some use of Lambda, at its list prices on x86 in the US.
func Dollars(gbSeconds, invocations float64) float64 {
	return bill.Counts{GBSeconds: gbSeconds, Invocations: invocations}.Dollars()
}

// Budget limits what one gateway spends on instances. The zero value is no limit.
type Budget struct {
	DollarsPerHour float64    // for all gateways together
	Gateways       func() int // how many share it
	InstanceMemory int64
}

// Work is something that wakes instances, and that the store can do without.
// Its value is the part of the greatest savings that must be there for it.
type Work float64

// A read is worth most, since it repays a placement. A repair costs a read of the bucket as well.
const (
	Reading   Work = 0
	Placing   Work = 0.5
	Repairing Work = 0.9
)

const (
	// savedFor is the time whose earnings can be saved.
	savedFor = 2 * time.Second
	// cappedFor is how long the budget counts as reached after a read or a placement had to do without.
	cappedFor = 10 * time.Second
)

// budgetBalance is what is left of a Budget.
type budgetBalance struct {
	mu       sync.Mutex
	spent    float64 // dollars short of the greatest savings, as of at
	at       time.Time
	cappedAt time.Time
}

func (b Budget) perSecond() float64 {
	return b.DollarsPerHour / time.Hour.Seconds() / float64(max(1, b.Gateways()))
}

func (p *budgetBalance) earn(perSecond float64) {
	now := time.Now()
	p.spent = max(0, p.spent-now.Sub(p.at).Seconds()*perSecond)
	p.at = now
}

func (p *budgetBalance) covers(work Work, perSecond float64) bool {
	return p.spent < (1-float64(work))*savedFor.Seconds()*perSecond
}

// pay puts an invocation that ran for so long on the bill, and takes it out of the budget.
func (h *Hub) pay(ran time.Duration) {
	b, p := h.cfg.Budget, &h.budgetBalance
	cost := bill.Invocation(ran, b.InstanceMemory)
	h.bill.Add(cost)
	if b.DollarsPerHour == 0 {
		return
	}
	perSecond := b.perSecond()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.earn(perSecond)
	p.spent += cost.Dollars()
}

// Affords reports whether the budget has room for more of some work now.
func (h *Hub) Affords(work Work) bool {
	b, p := h.cfg.Budget, &h.budgetBalance
	if b.DollarsPerHour == 0 {
		return true
	}
	perSecond := b.perSecond()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.earn(perSecond)
	affords := p.covers(work, perSecond)
	if !affords && work != Repairing {
		p.cappedAt = p.at
	}
	return affords
}

// AtBudget reports whether the budget has lately kept reads or new data from the instances, or would keep a read from them now.
func (h *Hub) AtBudget() bool {
	b, p := h.cfg.Budget, &h.budgetBalance
	if b.DollarsPerHour == 0 {
		return false
	}
	perSecond := b.perSecond()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.earn(perSecond)
	return !p.covers(Reading, perSecond) || time.Since(p.cappedAt) < cappedFor
}

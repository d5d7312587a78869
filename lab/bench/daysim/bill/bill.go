// Package bill prices a simulated day: everything that Larkspur would pay for Mayfly, and for
// the same requests on plain S3, on S3 Express, and on ElastiCache in front of S3.
//
// It does no I/O but printing. Each input is of one of four kinds: counted by the simulation
// (Usage), measured on real processes (measured.go), a price (prices.go), or an assumption
// that a flag can change (Terms). docs/guide/cost.md explains the result.
package bill

import (
	"slices"
	"time"

	"mayfly/internal/admin/utilisation"
)

// scaleInMinutes is how long docs/guide/deploy.md says to keep a gateway after it was last wanted.
const scaleInMinutes = 10

// Terms are the assumptions that matter most. They are flags of `mayfly-lab simulate`.
type Terms struct {
	Keep         time.Duration `default:"24h" help:"How long an object is stored before it is deleted. Only the bill heeds it."`
	GatewayPrice float64       `default:"0.70" help:"Dollars an hour for a gateway of 8 cores and 25 Gbit/s."`
	TimeError    float64       `default:"1.4" help:"Real instances are billed for this many times the model's time."`
}

// Usage is what the simulation counted in some time.
type Usage struct {
	Seconds           float64
	ReadGB, WrittenGB float64
	// MissedGB is the part of ReadGB that was not in memory.
	MissedGB float64

	// Objects were written, in so many Stripes. Commits counts the commands that this put in the log.
	Objects, Stripes, Commits float64
	// ClientWrites and ClientReads are the clients' requests, which S3 would charge for.
	ClientWrites, ClientReads float64

	InstanceGBSeconds float64
	// Calls ran. RefusedCalls are free, but their bytes cross the same endpoint.
	Calls, RefusedCalls                 float64
	SegmentPuts, MissGets, RecoveryGets float64
}

// Add adds so many times v.
func (u *Usage) Add(v Usage, times float64) {
	u.Seconds += times * v.Seconds
	u.ReadGB += times * v.ReadGB
	u.WrittenGB += times * v.WrittenGB
	u.MissedGB += times * v.MissedGB
	u.Objects += times * v.Objects
	u.Stripes += times * v.Stripes
	u.Commits += times * v.Commits
	u.ClientWrites += times * v.ClientWrites
	u.ClientReads += times * v.ClientReads
	u.InstanceGBSeconds += times * v.InstanceGBSeconds
	u.Calls += times * v.Calls
	u.RefusedCalls += times * v.RefusedCalls
	u.SegmentPuts += times * v.SegmentPuts
	u.MissGets += times * v.MissGets
	u.RecoveryGets += times * v.RecoveryGets
}

func (u Usage) movedGB() float64 { return u.ReadGB + u.WrittenGB }

func (u Usage) hours() float64 { return u.Seconds / time.Hour.Seconds() }

// Minute is one minute of the day.
type Minute struct {
	Usage
	AtPeak bool
}

// Dollars is what something costs.
type Dollars struct {
	// PeakHour is the mean rate, for an hour, in the minutes that were at the peak.
	PeakHour float64
	// Day is the sum over all that was played.
	Day float64
}

// Item is one line of a bill.
type Item struct {
	Name string
	Dollars
}

// Offer is the bill of one store.
type Offer struct {
	Name  string
	Items []Item
	Total Dollars
}

// Bill is all the stores' bills for one day.
type Bill struct {
	// PeakReadGBs and PeakWrittenGBs are the traffic that PeakHour pays for, in GB a second.
	PeakReadGBs, PeakWrittenGBs float64
	// Gateways is how many are paid for in each hour: as many as its busiest minute wants.
	Gateways []int
	// Offers starts with Mayfly's.
	Offers []Offer
	// Avoidable is what a deployment pays besides, if it ignores the advice of docs/guide/deploy.md.
	Avoidable []Item
	// Savings are what other choices would take off Mayfly's total. Each has a catch: see docs/guide/cost.md.
	Savings []Item
}

// period is a minute, with what is paid for by the hour.
type period struct {
	Terms
	Usage
	atPeak bool
	// gateways are paid for in this hour. An autoscaler would be running gatewaysNow.
	gateways, gatewaysNow int
	// storedGB and storedSegments are what the bucket holds, once as much is deleted as written.
	storedGB, storedSegments float64
}

// charge is the dollars for one item in one period.
type charge struct {
	name    string
	dollars float64
}

// Price returns the bill for consecutive minutes, the first of which starts an hour.
func (t Terms) Price(minutes []Minute) Bill {
	var all, peak Usage
	wanted := make([]int, len(minutes))
	for i, m := range minutes {
		wanted[i] = m.gatewaysWanted()
		all.Add(m.Usage, 1)
		if m.AtPeak {
			peak.Add(m.Usage, 1)
		}
	}
	var b Bill
	for hour := range slices.Chunk(wanted, 60) {
		b.Gateways = append(b.Gateways, slices.Max(hour))
	}
	if peak.Seconds > 0 {
		b.PeakReadGBs = peak.ReadGB / peak.Seconds
		b.PeakWrittenGBs = peak.WrittenGB / peak.Seconds
	}
	kept := t.Keep.Seconds() / all.Seconds
	periods := make([]period, len(minutes))
	for i, m := range minutes {
		periods[i] = period{
			Terms: t, Usage: m.Usage, atPeak: m.AtPeak,
			gateways: b.Gateways[i/60], gatewaysNow: slices.Max(wanted[max(0, i-scaleInMinutes) : i+1]),
			storedGB: kept * all.WrittenGB, storedSegments: kept * all.SegmentPuts,
		}
	}
	for _, store := range stores() {
		offer := Offer{Name: store.name, Items: sumUp(periods, peak.hours(), store.charges)}
		for _, item := range offer.Items {
			offer.Total.PeakHour += item.PeakHour
			offer.Total.Day += item.Day
		}
		b.Offers = append(b.Offers, offer)
	}
	b.Avoidable = sumUp(periods, peak.hours(), period.avoidable)
	b.Savings = sumUp(periods, peak.hours(), period.savings)
	return b
}

// sumUp expects the same charges, in the same order, for every period.
func sumUp(periods []period, peakHours float64, charges func(period) []charge) (items []Item) {
	for _, p := range periods {
		for i, c := range charges(p) {
			if i == len(items) {
				items = append(items, Item{Name: c.name})
			}
			items[i].Day += c.dollars
			if p.atPeak {
				items[i].PeakHour += c.dollars / peakHours
			}
		}
	}
	return items
}

// gatewaysWanted applies the rule that `mayfly status` does. Waits for memory are not modelled.
func (u Usage) gatewaysWanted() int {
	used := utilisation.Usage{
		Seconds: u.Seconds, ProcessorSeconds: u.movedGB() * gatewayCoreSecondsPerGB, Sent: u.movedGB() * gatewaySentGBPerGB * 1e9,
	}
	return utilisation.Wanted(used.Shares(utilisation.Capacity{Cores: gatewayCores, Link: gatewayLink}).Utilisation())
}

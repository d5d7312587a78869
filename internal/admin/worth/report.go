package worth

import (
	"fmt"
	"math"
	"time"

	"mayfly/internal/admin/health"
	"mayfly/internal/base/bill"
	"mayfly/internal/datapath/trace"
)

// Prices are in dollars an hour. They are flags of `mayfly report`.
type Prices struct {
	Task    float64 `json:"task" name:"task-price" default:"0.20" placeholder:"DOLLARS" help:"An hour of the machine that one task holds while it waits. The default, 0.20, is for four cores."`
	Gateway float64 `json:"gateway" name:"gateway-price" default:"0.70" placeholder:"DOLLARS" help:"An hour of one gateway's machine. The default, 0.70, is for 25 Gbit/s."`
	Member  float64 `json:"member" name:"member-price" default:"0.20" placeholder:"DOLLARS" help:"An hour of one catalog member's machine (default: 0.20)."`
}

// ListPrices are the defaults of those flags.
var ListPrices = Prices{Task: 0.20, Gateway: 0.70, Member: 0.20}

func (p Prices) valid() bool {
	return min(p.Task, p.Gateway, p.Member) >= 0 && p.Task+p.Gateway+p.Member < math.MaxFloat32
}

// Report is what a run, or the whole store, has gained and cost.
type Report struct {
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to,omitzero"`

	Requests     int64   `json:"requests"`
	Refused      int64   `json:"refused_requests"`
	BytesRead    int64   `json:"bytes_read"`
	BytesWritten int64   `json:"bytes_written"`
	Sources      Sources `json:"bytes_by_source"`

	SecondsWaited float64 `json:"seconds_waited"`
	// EstimatedSeconds is what they would have waited on a Bucket like this.
	EstimatedSeconds float64 `json:"estimated_seconds_on_s3"`
	Bucket           Bucket  `json:"estimate_rests_on"`

	Mayfly Bill   `json:"dollars"`
	S3     Bill   `json:"estimated_dollars_on_s3"`
	Prices Prices `json:"prices_per_hour"`
	// StandingDollars is what the store's machines cost an hour, also while no run uses them.
	StandingDollars float64 `json:"machines_dollars_per_hour"`

	Paid    bool   `json:"paid"`
	Verdict string `json:"verdict"`
	// Gaps say what the figures may lack.
	Gaps []string `json:"gaps"`
}

// Sources add up to the bytes read.
type Sources struct {
	// Agents are the clients' own machines: their caches on disk, and blocks that tasks or agents shared.
	Agents    int64 `json:"agents"`
	Gateways  int64 `json:"gateways"`
	Instances int64 `json:"instances"`
	Bucket    int64 `json:"bucket"`
}

// Bill is in dollars.
type Bill struct {
	Functions float64 `json:"functions"`
	Requests  float64 `json:"bucket_requests"`
	Storage   float64 `json:"storage"`
	Zones     float64 `json:"traffic_between_zones"`
	Machines  float64 `json:"store_machines"`
	Tasks     float64 `json:"waiting_tasks"`
	Total     float64 `json:"total"`
}

func (b Bill) totalled() Bill {
	b.Total = b.Functions + b.Requests + b.Storage + b.Zones + b.Machines + b.Tasks
	return b
}

// machines is how many ran, on average.
type machines struct{ gateways, members float64 }

// newReport charges a run for its share of what the store spent meanwhile on all its work.
func newReport(run Tally, all Slot, when span, bucket Bucket, m machines, prices Prices) Report {
	r := Report{
		Requests: run.Requests, Refused: run.Refused, BytesRead: run.BytesRead, BytesWritten: run.BytesWritten, Sources: sourcesOf(run),
		SecondsWaited: run.Wait.Seconds, EstimatedSeconds: run.Wait.On(bucket), Bucket: bucket, Prices: prices,
	}
	if when.To.UnixMilli() == 0 {
		r.Verdict = "No request was counted."
		return r
	}
	r.From, r.To = when.From.UTC().Truncate(time.Second), when.To.UTC().Truncate(time.Second)
	length := when.To.Sub(when.From)
	// What was written is kept for half of the run, on average. From then on it costs the same in both.
	storage := bill.Storage(run.BytesWritten, length/2).Dollars()
	spent, share := all.Spent.Total(), 1.0
	if run.load() < all.Tally.load() {
		spent, share = all.Spent.ShareOf(run.Work, all.Tally.Work), run.load()/all.Tally.load()
	}
	r.StandingDollars = m.gateways*prices.Gateway + m.members*prices.Member
	perSecond := prices.Task / time.Hour.Seconds()
	r.Mayfly = Bill{
		Functions: spent.MemoryDollars(), Requests: spent.RequestDollars(), Storage: storage,
		Zones:    health.CrossingCost(float64(run.CrossingBytes)) / time.Hour.Seconds(),
		Machines: share * r.StandingDollars * length.Hours(), Tasks: perSecond * r.SecondsWaited,
	}.totalled()
	r.S3 = Bill{
		Requests: bill.Counts{BucketReads: float64(run.S3Reads), BucketWrites: float64(run.S3Writes)}.Dollars(), Storage: storage,
		Tasks: perSecond * r.EstimatedSeconds,
	}.totalled()
	r.Paid = r.Mayfly.Total < r.S3.Total
	r.Verdict = r.verdict()
	return r
}

// sourcesOf gives agents what gateways did not send. Where those sent more than was read, as to a client that hung up, it scales that down.
func sourcesOf(run Tally) Sources {
	scale := min(1, float64(run.BytesRead)/float64(max(1, run.Sent.Total())))
	from := func(source trace.Source) int64 { return int64(scale * float64(run.Sent[source])) }
	s := Sources{Gateways: from(trace.FromGateway), Instances: from(trace.FromInstances), Bucket: from(trace.FromBucket)}
	if rest := run.BytesRead - s.Gateways - s.Instances - s.Bucket; scale == 1 {
		s.Agents = rest
	} else {
		s.Gateways += rest // of rounding
	}
	return s
}

func (r Report) verdict() string {
	saved, extra := r.EstimatedSeconds-r.SecondsWaited, r.Mayfly.Total-r.S3.Total
	time := fmt.Sprintf("tasks waited about %s less than on plain S3", Seconds(saved))
	if saved < 0 {
		time = fmt.Sprintf("tasks waited about %s more than on plain S3", Seconds(-saved))
	}
	switch {
	case r.Requests == 0:
		return fmt.Sprintf("Mayfly did not pay: it served no request, and cost %s.", Dollars(extra))
	case r.Paid:
		return fmt.Sprintf("Mayfly paid: %s, and it cost about %s less.", time, Dollars(-extra))
	case saved <= 0:
		return fmt.Sprintf("Mayfly did not pay: %s, and it cost about %s more.", time, Dollars(extra))
	}
	evenAt := r.Prices.Task + extra/saved*3600
	return fmt.Sprintf("Mayfly did not pay: %s, but it cost about %s more. It pays if an hour of a task's waiting is worth over %s.", time, Dollars(extra), Dollars(evenAt))
}

// Dollars shows cents, or two digits of an amount below ten cents.
func Dollars(amount float64) string {
	digits := 2
	if amount >= 1e-7 {
		digits = min(max(digits, 1-int(math.Floor(math.Log10(amount)))), 7)
	}
	return fmt.Sprintf("$%.*f", digits, amount)
}

// Seconds shows tenths of a short time.
func Seconds(s float64) string {
	if s < 100 {
		return fmt.Sprintf("%.1f s", s)
	}
	return fmt.Sprintf("%.0f s", s)
}

package worth

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mayfly/internal/admin/status"
	"mayfly/internal/backing"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/timing"
)

const (
	askFound   rpc.Method[string, Found]   = "FindTally"
	askBetween rpc.Method[span, Slot]      = "SumSlots"
	givePages  rpc.Method[Pages, struct{}] = "TakeBook"

	askLimit = 2 * time.Second
	// recent is what a report of the whole store covers.
	recent = time.Hour
)

type span struct{ From, To time.Time }

// Config is what a Survey needs.
type Config struct {
	Book   *Book
	Roster *membership.Roster
	Server *rpc.Server
	Client *rpc.Client
	// Bucket is the store's own, without hedges or retries.
	Bucket  backing.Bucket
	Members int // of the catalog
}

// Survey makes reports from all gateways' books.
type Survey struct {
	cfg   Config
	gauge gauge
}

// NewSurvey also makes the server answer other gateways' surveys.
func NewSurvey(c Config) *Survey {
	s := &Survey{cfg: c, gauge: gauge{bucket: c.Bucket}}
	askFound.Handle(c.Server, s.found)
	askBetween.Handle(c.Server, s.between)
	givePages.Handle(c.Server, func(_ context.Context, pages *Pages) (*struct{}, error) {
		c.Book.addPages(*pages)
		return nil, nil
	})
	return s
}

func (s *Survey) found(_ context.Context, prefix *string) (*Found, error) {
	return new(s.cfg.Book.find(*prefix)), nil
}

func (s *Survey) between(_ context.Context, when *span) (*Slot, error) {
	return new(s.cfg.Book.between(when.From, when.To)), nil
}

// HandOver gives this gateway's book to another that stays, so that a run's report outlasts the gateways that served its peak.
func (s *Survey) HandOver(ctx context.Context) error {
	members := s.cfg.Roster.Members()
	heir := slices.IndexFunc(members, func(m membership.Gateway) bool { return !m.Draining && m.Name != s.cfg.Roster.Self().Name })
	if heir < 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	_, err := givePages.Call(ctx, s.cfg.Client, members[heir].Peer, new(s.cfg.Book.takePages()))
	return err
}

// Question asks for a report of the objects under a prefix, or without a Bucket, of the whole store's last hour.
type Question struct {
	Bucket string `json:"bucket"`
	Prefix string `json:"prefix"`
	Prices Prices `json:"prices"`
}

// Answer fails only if the question is wrong. What it cannot find out is among the report's gaps.
func (s *Survey) Answer(ctx context.Context, q Question) (Report, error) {
	name := q.Bucket + "/" + q.Prefix
	switch {
	case len(name) > timing.MaxName:
		return Report{}, fmt.Errorf("requests are counted by the first %d bytes of their bucket and key, so give a shorter prefix", timing.MaxName)
	case !q.Prices.valid():
		return Report{}, errors.New("a price must be a number of dollars, and not negative")
	}
	run, began, gaps := s.find(ctx, name)
	now := time.Now()
	when := span{time.UnixMilli(run.First), time.UnixMilli(run.Last)}
	if q.Bucket == "" {
		when = span{now.Add(-recent), now}
		if began.After(when.From) {
			when.From = began
		}
	}
	var all Slot
	_, slots := status.AskAll(ctx, s.cfg.Roster, s.cfg.Client, askLimit, askBetween, &when, s.between)
	for _, slot := range slots {
		if slot != nil {
			all.add(slot)
		}
	}
	if q.Bucket == "" {
		run = all.Tally
	}
	bucket := usualBucket
	if run.Requests > 0 { // so that an open dashboard costs an idle store nothing
		bucket = s.gauge.read(ctx)
	}
	// The slots reach a little beyond the run, and the last may not be over.
	slotsFrom := when.From.Truncate(SlotLength)
	slotsSeconds := min(when.To.Truncate(SlotLength).Add(SlotLength).Sub(slotsFrom), now.Sub(slotsFrom), now.Sub(began)).Seconds()
	r := newReport(run, all, when, bucket, machines{all.GatewaySeconds / max(slotsSeconds, 1), float64(s.cfg.Members)}, q.Prices)
	r.Gaps = gaps
	return r, nil
}

// find sums a prefix over the gateways. It also returns when the oldest book began, and what may be missing.
func (s *Survey) find(ctx context.Context, prefix string) (run Tally, began time.Time, gaps []string) {
	members, answers := status.AskAll(ctx, s.cfg.Roster, s.cfg.Client, askLimit, askFound, &prefix, s.found)
	var unsure, lost int64
	began, gaps = time.Now(), []string{}
	for i, found := range answers {
		if found == nil {
			gaps = append(gaps, fmt.Sprintf("%s did not answer, so its requests are missing.", members[i].Name))
			continue
		}
		run.add(&found.Tally)
		unsure += found.Unsure
		lost += found.Lost
		if found.Began.Before(began) {
			began = found.Began
		}
	}
	for i, found := range answers {
		if found != nil && run.Requests > 0 && found.Began.After(time.UnixMilli(run.First).Add(2*settlePeriod)) {
			gaps = append(gaps, fmt.Sprintf("%s started after the run began. If it had crashed, its earlier requests are missing.", members[i].Name))
		}
	}
	if unsure > 0 && prefix != "/" {
		gaps = append(gaps, fmt.Sprintf("%d more requests are kept only under a shorter prefix, and may belong to this one.", unsure))
	}
	if lost > 0 {
		gaps = append(gaps, fmt.Sprintf("Overloaded gateways have not counted %d requests, of any prefix.", lost))
	}
	return run, began, gaps
}

package agent

import (
	"context"
	"fmt"
	"time"

	"mayfly/internal/agent/route"
)

// lookAgain is how often a request that waits looks at the gateways' health.
const lookAgain = 50 * time.Millisecond

// attempt asks one gateway. Once it has returned, the end of its ctx must not harm its answer.
type attempt func(ctx context.Context, address string) (*answer, error)

// search asks gateways until one answers. It does the I/O, and its route.Search decides whom to ask, and when. It is for
// one goroutine.
type search struct {
	monitor *monitor
	plan    route.Search
	hedged  bool // it has asked a second gateway beside the first, and so counts in monitor.hedged
	// elapsed is as it was at the moment looked. See now.
	elapsed time.Duration
	looked  time.Time

	ctx      context.Context
	cancel   context.CancelFunc
	outcomes chan outcome
}

type outcome struct {
	address string
	answer  *answer
	err     error
}

func (a *Agent) newSearch(ctx context.Context, plan route.Search) *search {
	s := &search{monitor: a.monitor, plan: plan, looked: time.Now(), outcomes: make(chan outcome)}
	s.ctx, s.cancel = context.WithCancel(ctx)
	return s
}

// now returns how long the search has run, not counting pauses of the agent, for which no gateway is to blame. It is
// called every lookAgain, so a much longer gap must be such a pause.
func (s *search) now() time.Duration {
	now := time.Now()
	s.elapsed += min(now.Sub(s.looked), route.Tick)
	s.looked = now
	return s.elapsed
}

// start runs one attempt. If the search has ended by the time that it does, its answer is dropped.
func (s *search) start(address string, try attempt) {
	if !s.hedged && len(s.plan.Running()) > 0 {
		s.hedged = true
		s.monitor.hedged.Add(1)
		context.AfterFunc(s.ctx, func() { s.monitor.hedged.Add(-1) })
	}
	s.plan.Started(address, s.now())
	go func() {
		o := outcome{address: address}
		o.answer, o.err = try(s.ctx, address)
		select {
		case s.outcomes <- o:
		case <-s.ctx.Done():
			o.answer.close()
		}
	}()
}

// run returns the first answer that is not a 500 or a 503. If there is none, it returns the last 500 or 503, or else an
// error.
func (s *search) run(try attempt) (*answer, error) {
	defer s.cancel()
	ticker := time.NewTicker(lookAgain)
	defer ticker.Stop()
	var refused *answer
	var failure error
	s.monitor.await(s.plan.Running()...) // a source that has fallen quiet
	for s.ctx.Err() == nil {
		s.plan.Sparing = !s.hedged && s.monitor.hedged.Load() >= route.MostHedged
		address, giveUp := s.plan.Next(s.monitor.view(), s.now())
		if giveUp {
			return s.giveUp(refused, failure)
		}
		if address != "" {
			s.start(address, try)
			continue
		}
		select {
		case <-s.ctx.Done():
		case <-ticker.C:
			s.monitor.await(s.plan.Running()...)
		case o := <-s.outcomes:
			if o.err != nil || o.answer.refused() {
				s.monitor.await(o.address)
			}
			if o.err != nil {
				failure = o.err
				s.plan.Failed(o.address, s.now())
				continue
			}
			refused.close()
			if !o.answer.refused() {
				return o.answer, nil
			}
			refused = o.answer
			s.plan.Refused(o.address, s.now())
		}
	}
	refused.close()
	return nil, s.ctx.Err()
}

func (s *search) giveUp(refused *answer, failure error) (*answer, error) {
	if refused != nil {
		return refused, nil
	}
	if failure == nil {
		failure = s.monitor.lastProblem()
	}
	return nil, fmt.Errorf("no gateway answered in %v: %w", s.elapsed.Round(time.Second), failure)
}

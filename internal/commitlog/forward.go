package commitlog

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/catalog"
	"mayfly/internal/object"
)

const (
	here = "" // stands for this gateway among the peers
	// maxPassedOver bounds the wait of a gateway that can reach none of many.
	maxPassedOver = 2
)

// Peers is how a gateway reaches the appenders that rank above it.
type Peers interface {
	// Ahead lists them, best first. Gateways may disagree.
	Ahead() []string
	// Forward calls Append on one.
	Forward(ctx context.Context, peer string, commands []catalog.Command) ([]catalog.Result, error)
}

// Leads reports whether this gateway believes itself the first choice of appender.
func (l *Log) Leads() bool { return len(l.ahead()) == 0 }

func (l *Log) ahead() []string {
	if l.cfg.Peers == nil {
		return nil
	}
	return l.cfg.Peers.Ahead()
}

type answer struct {
	from    string
	asked   time.Time
	results []catalog.Result
	err     error
}

// deliver offers commands to the best appender, and to the next whenever one
// fails or is slow, until one answers. Their ids make that safe.
func (l *Log) deliver(ctx context.Context, commands []catalog.Command) ([]catalog.Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, doubts, asked := make(chan answer), make(chan struct{}, 1), map[string]time.Time{}
	for {
		target := l.choose()
		if asked[target].IsZero() || l.standings.overtaken(target, asked[target]) { // then it was lost on the way
			asked[target] = time.Now()
			go l.ask(ctx, target, commands, answers)
		}
		select {
		case a := <-answers:
			if ctx.Err() != nil && a.err != nil {
				return nil, unconfirmed(ctx.Err())
			}
			if a.err == nil || a.from == here || errors.Is(a.err, object.ErrBusy) {
				l.standings.answered(a.from, a.asked, a.err == nil)
				return a.results, a.err
			}
			if time.Since(a.asked) < patience { // a later error may be only the commit's own deadline
				l.standings.suspect(a.from)
			}
			delete(asked, a.from)
		case <-time.After(pingAfter):
			go l.examine(ctx, target, asked[target], doubts)
		case <-doubts:
		case <-ctx.Done():
			return nil, unconfirmed(ctx.Err())
		}
	}
}

func (l *Log) ask(ctx context.Context, target string, commands []catalog.Command, answers chan<- answer) {
	a := answer{from: target, asked: time.Now()}
	if target == here {
		a.results, a.err = l.appender.submit(ctx, commands, false)
	} else {
		a.results, a.err = l.cfg.Peers.Forward(ctx, target, commands)
	}
	select {
	case answers <- a:
	case <-ctx.Done():
	}
}

// examine decides whether to pass over a peer that has kept a commit since asked.
func (l *Log) examine(ctx context.Context, peer string, asked time.Time, doubts chan<- struct{}) {
	if peer == here {
		return
	}
	replied := make(chan bool, 1)
	go func() { replied <- l.ping(ctx, peer) }()
	silent := false
	if time.Since(asked) < patience {
		select {
		case ok := <-replied:
			silent = !ok
		case <-time.After(pingLimit):
			silent = true
		}
	}
	if ctx.Err() == nil && l.standings.judge(peer, time.Since(asked), silent) {
		signal(doubts)
	}
}

// ping forwards no commands. It waits even for a late reply, which is a sign of starvation.
func (l *Log) ping(ctx context.Context, peer string) bool {
	sent := time.Now()
	_, err := l.cfg.Peers.Forward(ctx, peer, nil)
	if err == nil {
		l.standings.replied(peer, time.Since(sent))
	}
	return err == nil
}

func (l *Log) choose() string {
	ahead := l.ahead()
	for _, peer := range ahead[:min(len(ahead), maxPassedOver)] {
		if !l.standings.suspected(peer) {
			return peer
		}
	}
	return here
}

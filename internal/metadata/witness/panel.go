package witness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// patience is for how long a second look may lag behind the first, which took so long, before the other follower is asked.
// A further look for an entry costs one request for all its writes, so it is sent sooner than one for segments.
// See journal/majority-of-witnesses.md.
func patience(q Question, took time.Duration) time.Duration {
	if len(q.Commands) > 0 {
		return max(10*time.Millisecond, took/2)
	}
	return max(100*time.Millisecond, took)
}

// Panel is the leader's count of the members' looks.
//
// A look costs a request for each segment, so the leader asks only one follower. It asks the other as soon as an answer
// is not Found, or is late, and then prefers whichever follower completed the majority. So a follower that is dead, slow
// or led astray delays only the writes that are under way.
type Panel struct {
	// Own is the leader's look.
	Own func(context.Context, Question) (Answer, error)
	// Followers reach Member.Look in each of the other members. There are two, or none in a catalog of one member.
	Followers []Call

	preferred atomic.Int32 // an index into Followers
}

const (
	majority = 2
	// leader is the voter that is no follower.
	leader = -1
)

type vote struct {
	voter  int // leader, or an index into Panel.Followers
	answer Answer
	err    error
}

func (v vote) isLeaders() bool { return v.voter == leader }

// Decide returns Found only if a majority of the members has found what the question asks for.
func (p *Panel) Decide(ctx context.Context, q Question) (Answer, error) {
	alone := len(p.Followers) == 0
	switch {
	case alone && len(q.Commands) > 0:
		return Found, nil // the only member has stored their entries itself
	case alone, q.AtS3:
		return p.Own(ctx, q)
	}
	// A rebuild goes by the segments that the leader sees, so the leader must be among those who find them. Any two
	// members will do for an entry, so that a leader which can write the log but not read it stops no write.
	needsLeader := len(q.Commands) == 0

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	votes := make(chan vote, 1+len(p.Followers))
	began := time.Now()
	first := int(p.preferred.Load())
	go p.ask(ctx, leader, q, votes)
	go p.ask(ctx, first, q, votes)
	spare := time.AfterFunc(answerWithin, func() { p.ask(ctx, 1-first, q, votes) })
	defer spare.Stop()

	var found, against []vote
	for {
		var v vote
		select {
		case v = <-votes:
		case <-ctx.Done():
			return "", ctx.Err()
		}
		var wait time.Duration
		if v.answer == Found {
			wait = patience(q, time.Since(began))
			found = append(found, v)
		} else {
			against = append(against, v)
		}
		switch {
		case len(found) >= majority && (!needsLeader || slices.ContainsFunc(found, vote.isLeaders)):
			p.preferred.Store(int32(slices.DeleteFunc(found, vote.isLeaders)[0].voter))
			return Found, nil
		case needsLeader && v.isLeaders() && v.answer != Found:
			return v.answer, v.err
		case len(against) >= majority:
			return refusal(against)
		case needsLeader && len(found) > 0 && !found[0].isLeaders(): // only the leader's look is wanting
		case spare.Stop():
			spare.Reset(wait)
		}
	}
}

func (p *Panel) ask(ctx context.Context, voter int, q Question, votes chan<- vote) {
	if voter == leader {
		answer, err := p.Own(ctx, q)
		votes <- vote{voter, answer, err}
		return
	}
	answer, err := p.Followers[voter](ctx, q.encoded)
	if err != nil {
		votes <- vote{voter: voter, err: err}
		return
	}
	votes <- vote{voter: voter, answer: Answer(answer)}
}

// refusal is Missing only if all those votes are. A member that gave no answer may yet complete a majority, so an error
// has the gateway ask again.
func refusal(against []vote) (Answer, error) {
	var failures error
	for _, v := range against {
		if v.answer == Throttled {
			return Throttled, nil
		}
		failures = errors.Join(failures, v.err)
	}
	if failures != nil {
		return "", fmt.Errorf("too few members have found the write: %w", failures)
	}
	return Missing, nil
}

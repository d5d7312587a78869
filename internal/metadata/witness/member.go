package witness

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/commitlog/continuity"
	"mayfly/internal/stripe"
)

const (
	// headsPerQuestion bounds the requests that one question makes a member send at once.
	headsPerQuestion = 768
	// findWithin leaves a member time to say that the bucket is at its rate limit.
	findWithin = answerWithin - time.Second
)

// Member looks for writes by one member's own address for the bucket.
type Member struct {
	servers backing.Bucket
	atS3    bool
	log     continuity.Checker
}

// NewMember returns a witness that looks for segments on servers, and for entries through unguarded. That is the same
// bucket without its guard, whose check would cost a trip: finding a command's own id in an entry proves more.
func NewMember(servers, unguarded backing.Bucket, atS3 bool) *Member {
	return &Member{servers: servers, atS3: atS3, log: continuity.Checker{Bucket: unguarded}}
}

// Look answers a question for this member alone.
func (m *Member) Look(ctx context.Context, q Question) (Answer, error) {
	if len(backing.Servers(m.servers)) != q.Servers {
		return Missing, nil
	}
	if q.Direct && m.atS3 {
		return Found, nil
	}
	found, err := m.find(ctx, q)
	switch {
	case errors.Is(err, backing.ErrThrottled):
		return Throttled, nil
	case err != nil:
		return "", err
	case found:
		return Found, nil
	}
	return Missing, nil
}

func (m *Member) find(ctx context.Context, q Question) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, findWithin)
	defer cancel()
	if len(q.Commands) > 0 {
		m.log.Adopt(q.Since)
		return m.log.Reaches(ctx, q.Commands)
	}
	lacking, err := backing.Lacking(ctx, m.servers, []stripe.Blob{*q.Blob}, headsPerQuestion)
	return len(lacking) == 0, err
}

// TrySegments fails unless each server of bucket answers when it is asked for a segment, as Look would ask it.
func TrySegments(ctx context.Context, bucket backing.Bucket) error {
	key := stripe.Blob{Size: 1, Shape: stripe.Shape{Data: 1, Rows: 1}}.SegmentKeys()[0]
	var group errgroup.Group
	for _, server := range backing.Servers(bucket) {
		group.Go(func() error { return backing.AnswersFor(ctx, server, key) })
	}
	return group.Wait()
}

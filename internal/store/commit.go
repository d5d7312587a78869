package store

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// maxOvertaken is how often a write may be overtaken before its client is told to try again.
// The appender lets a loser go first at its next try, so a second time already takes a delay.
// It is a round number that was not measured.
const maxOvertaken = 16

type waitingKey struct{}

// WithWaiting returns a context for the writes of a client that may give them up. Before each
// commit the store calls waiting, which may return nil only if the client was still waiting
// for its answer at some moment during that call.
//
// Without it, the client is the one who called the store, and waits until the call returns.
func WithWaiting(ctx context.Context, waiting func() error) context.Context {
	return context.WithValue(ctx, waitingKey{}, waiting)
}

func checkWaiting(ctx context.Context) error {
	waiting, given := ctx.Value(waitingKey{}).(func() error)
	if !given {
		return nil
	}
	if err := waiting(); err != nil {
		return fmt.Errorf("%w: the client may have given up: %w", object.ErrUnavailable, err)
	}
	return nil
}

// commitAll commits a client's ops, each by itself, so that none can take effect after a write
// that was sent once the client had given up. catalog/fence.go explains why that holds.
func (s *Store) commitAll(ctx context.Context, ops []catalog.Op) ([]catalog.Result, error) {
	if err := s.checkDate(ctx, ops...); err != nil {
		return nil, err
	}
	results := make([]catalog.Result, len(ops))
	places := make([]int, len(ops)) // in results, of the ops that are still to be sent
	for i := range places {
		places[i] = i
	}
	fence := catalog.Fence{Origin: &requestOf(ctx).origin}
	var dated time.Time
	for try := 0; len(ops) > 0 && try < maxOvertaken; try++ {
		// The order matters: the position is read first, and the client is asked afterwards.
		commands, position, err := s.catalog.Draft(ctx, ops)
		if err != nil {
			return nil, err
		}
		if err := checkWaiting(ctx); err != nil {
			return nil, err
		}
		fence.Wanted = position
		if try == 0 {
			fence.Began = position
			dated = s.now() // after the position was read. Every try has this date, so that salvage sees one version
		}
		for i := range commands {
			commands[i].Date(fence.Began, dated)
		}
		judged, err := s.log.CommitFenced(ctx, &fence, commands)
		if err != nil {
			return nil, err
		}
		var overtaken []catalog.Op
		var theirPlaces []int
		for i, result := range judged {
			results[places[i]] = result
			if result.Refusal == object.ErrOvertaken {
				overtaken = append(overtaken, ops[i])
				theirPlaces = append(theirPlaces, places[i])
			}
		}
		ops = overtaken
		places = theirPlaces
	}
	return results, nil
}

func (s *Store) commitOne(ctx context.Context, op catalog.Op) (catalog.Result, error) {
	results, err := s.commitAll(ctx, []catalog.Op{op})
	if err != nil {
		return catalog.Result{}, err
	}
	return results[0], results[0].Err()
}

func (s *Store) commit(ctx context.Context, op catalog.Op) error {
	_, err := s.commitOne(ctx, op)
	return err
}

// commitVersion commits an op that makes v, and gives v the date that the catalog settled on.
func (s *Store) commitVersion(ctx context.Context, op catalog.Op, v *object.Version) error {
	result, err := s.commitOne(ctx, op)
	v.Modified = cmp.Or(result.Modified, s.now()) // a repeated Complete has none
	return err
}

package store

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
)

// maxOvertaken is how often a write may be overtaken before its client is told to try again.
// The appender lets a loser go first at its next try, so a second time already takes a delay.
// It is a round number that was not measured.
const maxOvertaken = 16

func (w *Write) checkWanted() error {
	err := w.client.Allowed()
	if err == nil {
		err = w.client.Waiting()
	}
	if err != nil {
		return fmt.Errorf("%w: the client may have given up: %w", object.ErrUnavailable, err)
	}
	return nil
}

// commitAll commits a client's ops, each by itself, so that none can take effect after a write
// that was sent once the client had given up. catalog/fence.go explains why that holds.
func (w *Write) commitAll(ctx context.Context, ops []catalog.Op, bytes commitlog.Footing) ([]catalog.Result, error) {
	if err := w.checkDate(ctx, ops...); err != nil {
		return nil, err
	}
	results := make([]catalog.Result, len(ops))
	places := make([]int, len(ops)) // in results, of the ops that are still to be sent
	for i := range places {
		places[i] = i
	}
	var fence catalog.Fence
	var dated time.Time
	for try := 0; len(ops) > 0 && try < maxOvertaken; try++ {
		// The order matters: the position is read first, and the client is asked afterwards.
		commands, position, err := w.store.catalog.Draft(ctx, ops)
		if err != nil {
			return nil, err
		}
		if err := w.checkWanted(); err != nil {
			return nil, err
		}
		fence.Wanted = position
		fence.Origin = w.currentOrigin()
		if try == 0 {
			fence.Began = position
			dated = w.store.now() // after the position was read. Every try has this date, so that salvage sees one version
		}
		for i := range commands {
			commands[i].Date(fence.Began, dated)
		}
		judged, err := w.store.log.CommitFenced(ctx, &fence, bytes, commands)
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

func (w *Write) commitOne(ctx context.Context, op catalog.Op, bytes commitlog.Footing) (catalog.Result, error) {
	results, err := w.commitAll(ctx, []catalog.Op{op}, bytes)
	if err != nil {
		return catalog.Result{}, err
	}
	return results[0], results[0].Err()
}

func (w *Write) commit(ctx context.Context, op catalog.Op) error {
	_, err := w.commitOne(ctx, op, commitlog.Footing{})
	return err
}

// commitVersion commits an op that makes v, and gives v the date that the catalog settled on.
func (w *Write) commitVersion(ctx context.Context, op catalog.Op, bytes commitlog.Footing, v *object.Version) error {
	result, err := w.commitOne(ctx, op, bytes)
	v.Modified = cmp.Or(result.Modified, w.store.now()) // a repeated Complete has none
	return err
}

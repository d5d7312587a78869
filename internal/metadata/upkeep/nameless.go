package upkeep

import (
	"context"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/history"
)

// nameSearch is a gateway's way through the log that it found when it first led.
type nameSearch struct {
	begun         bool
	reached, last uint64
}

func (s *nameSearch) ended() bool { return s.begun && s.reached >= s.last }

// saveIfNameless reads the next few entries, and writes a checkpoint if one is nameless (history.AnyNameless).
func (k *Keeper) saveIfNameless(ctx context.Context, s *nameSearch, snapshot *catalog.Snapshot) error {
	if !s.begun && snapshot.Head.Level == 0 {
		s.last = snapshot.Head.Number
	}
	s.begun = true
	if s.ended() {
		return nil
	}
	newest, err := history.NewestCheckpoint(ctx, k.cfg.Bucket)
	if err != nil {
		return err
	}
	s.reached = max(s.reached, newest.Position.Number)
	next := min(s.reached+history.NamesAtOnce, s.last)
	found, err := history.AnyNameless(ctx, k.cfg.Bucket, s.reached+1, next)
	if err == nil && found {
		err = k.CheckNotPutBack(ctx)
	}
	if err == nil && found {
		_, err = k.checkpoint(ctx, snapshot, newest, nil, k.CheckNotPutBack)
	}
	if err == nil {
		s.reached = next
	}
	return err
}

package upkeep

import (
	"context"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
)

// inheritWithin is how long a new leader may take to apply what the last one had on its way.
const inheritWithin = 10 * time.Second

// nameSearch is a gateway's way through the entries of the catalog's earlier leaders.
type nameSearch struct {
	term          uint64
	began         time.Time // when it learnt of that term
	reached, last uint64
}

// due extends the search to a head if the gateway has only just met its leader. It reports whether entries are left to read.
func (s *nameSearch) due(term uint64, head catalog.Head) bool {
	if s.began.IsZero() || term != s.term {
		s.term = term
		s.began = time.Now()
	}
	if head.Level == 0 && time.Since(s.began) < inheritWithin {
		s.last = head.Number
	}
	return s.reached < s.last
}

// saveIfNameless reads the next few entries, and writes a checkpoint if one is nameless (history.AnyNameless).
func (k *Keeper) saveIfNameless(ctx context.Context, s *nameSearch, snapshot *catalog.Snapshot) error {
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

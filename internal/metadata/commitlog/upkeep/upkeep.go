// Package upkeep keeps the bucket fit for a rebuild, and that rebuild short. One gateway, the leading one,
//
//   - has a checkpoint written when enough has been logged, and deletes what that replaces (truncate.go);
//   - finds objects of the log or the checkpoint that the bucket has lost, and replaces them while it still has the catalog (repair.go);
//   - does neither to a bucket that was put back to an earlier state (putback.go).
//
// Choosing one gateway only saves work: every step may be repeated, abandoned, or taken by two at once.
package upkeep

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/commitlog/history"
)

// See journal/checkpoints.md.
const defaultCheckpointEvery = 20_000

// Config is what a Keeper needs.
type Config struct {
	Catalog *catalog.Catalog
	Log     *commitlog.Log
	// Bucket and Unguarded are as in commitlog.Config.
	Bucket, Unguarded backing.Bucket
	// Leads reports whether this gateway believes itself the first. Gateways may disagree. Nil means that this one is alone.
	Leads  func() bool
	Logger *slog.Logger
	// Backlogged reports whether clients' uploads are queueing at the bucket. Nil means that they never do.
	Backlogged func() bool
	// CheckpointEvery is the least replay work, in commands, that is worth a checkpoint. Zero is the default.
	CheckpointEvery uint64
}

// Keeper is one gateway's part in the upkeep.
type Keeper struct {
	cfg       Config
	atRisk    atomic.Bool
	repairs   atomic.Int64
	rotation  history.Rotation
	positions chan catalog.Position // for makeRoom
}

// New returns a Keeper that does nothing by itself until Run is called.
func New(cfg Config) *Keeper {
	cfg.CheckpointEvery = cmp.Or(cfg.CheckpointEvery, defaultCheckpointEvery)
	cfg.Unguarded = cmp.Or(cfg.Unguarded, cfg.Bucket)
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.Leads == nil {
		cfg.Leads = func() bool { return true }
	}
	if cfg.Backlogged == nil {
		cfg.Backlogged = func() bool { return false }
	}
	return &Keeper{cfg: cfg, positions: make(chan catalog.Position)}
}

// Leads reports whether this gateway does the upkeep.
func (k *Keeper) Leads() bool { return k.cfg.Leads() }

// Run works until ctx ends, whenever this gateway leads.
func (k *Keeper) Run(ctx context.Context) error {
	var duties sync.WaitGroup
	duties.Go(func() { k.keepCheckpoints(ctx) })
	duties.Go(func() { k.makeRoom(ctx) })
	duties.Wait()
	return nil
}

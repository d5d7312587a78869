package replica

// This file is a member's part in opening and saving checkpoints.

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
)

// checkpointKey is that of a batch's first write if the batch names a checkpoint. The value is its folder.
const checkpointKey = "\x00checkpoint"

// OpenCheckpoint implements catalog.Opener.
func (r *Replica) OpenCheckpoint(ctx context.Context, folder string, b catalog.Batch) error {
	b.Writes = slices.Concat([]catalog.Pair{{Key: checkpointKey, Value: []byte(folder)}}, b.Writes)
	return r.Write(ctx, b)
}

// checkpointNamed ends the use of the present tables.
type checkpointNamed struct {
	folder string
	rest   catalog.Batch
	at     tables.Position
}

func (n checkpointNamed) Error() string { return "the tables were replaced by those of " + n.folder }

func stopAtCheckpoint(b catalog.Batch, at tables.Position) error {
	if len(b.Writes) == 0 || b.Writes[0].Key != checkpointKey {
		return nil
	}
	folder := string(b.Writes[0].Value)
	b.Writes = b.Writes[1:]
	return checkpointNamed{folder, b, at}
}

func (r *Replica) open(ctx context.Context, named checkpointNamed) (*tables.Tables, error) {
	m, err := checkpoint.InFolder(ctx, r.cfg.Bucket, named.folder)
	if err != nil {
		return nil, err
	}
	parent, name := filepath.Split(r.cfg.Dir)
	t, err := tables.OpenCheckpoint(r.alive, parent+rand.Text()+"-"+name, r.cfg.Bucket, m)
	if err != nil {
		return nil, err
	}
	if err := t.Apply(named.rest, named.at); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

// download brings t to full speed. If this member cannot, and another has, it gives t up for a copy of that one's.
func (r *Replica) download(ctx context.Context, t *tables.Tables) {
	size, _ := t.Missing()
	if size == 0 {
		return
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watching.Go(func() {
		for sleep.For(ctx, tidyEvery) {
			_, failing := t.Missing()
			if _, found := r.cfg.Source(true); failing && found {
				t.Fail(errors.New("this member cannot download the checkpoint"))
			} else if !found && r.replaced(ctx, t) {
				r.giveUp(errReplaced)
			}
		}
	})
	began := time.Now()
	t.Download(ctx, func(err error) {
		r.cfg.Logger.Error("cannot download all of the checkpoint yet, so some keys get no answer", "error", err)
	})
	if r.Missing() == 0 && t.Err() == nil {
		r.cfg.Logger.Info("downloaded the checkpoint", "bytes", size, "took", time.Since(began))
	}
}

// errReplaced ends this member's part in the catalog. The others lack the same parts, so they all rebuild it from the newer checkpoint.
var errReplaced = errors.New("a newer checkpoint has replaced tables that this member has yet to download")

// replaced reports whether t lacks a part of a table that the newest checkpoint does without. The writer of that may have
// drafted it before this catalog began, and so have deleted the table. Or a salvage has given the table up.
func (r *Replica) replaced(ctx context.Context, t *tables.Tables) bool {
	losses := t.Losses()
	if len(losses) == 0 {
		return false
	}
	newest, err := history.NewestCheckpoint(ctx, r.cfg.Bucket)
	for _, table := range newest.Tables {
		delete(losses, table.Prefix)
	}
	return err == nil && newest.Position.Number > t.Base().Position.Number && len(losses) > 0
}

// Loss names a part of the checkpoint that neither the bucket nor a member with whole tables can give, or returns "".
func (r *Replica) Loss() string {
	t := r.state.Load().tables
	if _, found := r.cfg.Source(true); t == nil || found {
		return ""
	}
	losses := t.Losses()
	if len(losses) == 0 {
		return ""
	}
	return losses[slices.Min(slices.Collect(maps.Keys(losses)))].Error()
}

// Missing returns the bytes of a checkpoint that the member has yet to download.
func (r *Replica) Missing() (bytes int64) {
	if t := r.state.Load().tables; t != nil {
		bytes, _ = t.Missing()
	}
	return bytes
}

// Upload stores those of the tables that the request's base lacks. It returns a manifest that is yet to be written.
func (r *Replica) Upload(ctx context.Context, request checkpoint.Request) (m checkpoint.Manifest, err error) {
	sound, err := request.Reusable(ctx, r.cfg.Bucket)
	if err != nil {
		return m, err
	}
	t, err := r.current(ctx)
	if err != nil {
		return m, err
	}
	return t.Save(ctx, r.cfg.Bucket, sound)
}

package upkeep

// This file finds, makes and loads checkpoints. Package checkpoint says what one is, and truncate.go when one is due.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
)

type manifest = checkpoint.Manifest

// draft prepares a checkpoint that holds at least the snapshot. It shares the tables of base that are named in none of the faults.
func (k *Keeper) draft(ctx context.Context, snapshot *catalog.Snapshot, base manifest, faults []string) (manifest, error) {
	member, hasTables := k.cfg.Catalog.KV().(checkpoint.Saver)
	if !hasTables {
		return history.PrepareCheckpoint(ctx, k.cfg.Bucket, history.PartPrefix, snapshot.Head.Position, snapshot.Records)
	}
	request := checkpoint.Request{Token: checkpoint.NewToken(), Base: base.Folder}
	for _, table := range base.Tables {
		if slices.ContainsFunc(faults, func(fault string) bool { return strings.Contains(fault, table.Prefix) }) {
			request.Damaged = append(request.Damaged, table.Hash)
		}
	}
	if err := k.cfg.Bucket.Put(ctx, request.Token, backing.AnyEncryption); err != nil {
		return manifest{}, err
	}
	defer k.cfg.Bucket.Delete(ctx, request.Token) // or else a later truncation does
	folder, err := member.Save(ctx, request)
	if err != nil {
		return manifest{}, err
	}
	// That may have taken long, and we must not go on to act for a catalog that has been replaced meanwhile.
	now, err := k.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return manifest{}, err
	}
	if now.Head.Opening != snapshot.Head.Opening {
		return manifest{}, catalog.ErrNotReady
	}
	m, err := checkpoint.InFolder(ctx, k.cfg.Bucket, folder)
	if err == nil && m.Position.Number < snapshot.Head.Number {
		err = fmt.Errorf("the member's tables end at entry %d, before %d", m.Position.Number, snapshot.Head.Number)
	}
	return m, err
}

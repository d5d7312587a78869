package commitlog

// This file finds, makes and loads checkpoints. Package checkpoint says what one is, and truncate.go when one is due.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/checkpoint"
	"mayfly/internal/metadata/history"
)

type manifest = checkpoint.Manifest

// WriteCheckpoint stores the records that a catalog had at a position.
func WriteCheckpoint(ctx context.Context, bucket backing.Bucket, at catalog.Position, records catalog.Records) error {
	m, err := history.PrepareCheckpoint(ctx, bucket, history.PartPrefix, at, records)
	if err != nil {
		return err
	}
	return m.Publish(ctx, bucket)
}

// draft prepares a checkpoint that holds at least the snapshot. It shares the tables of base that are named in none of the faults.
func (l *Log) draft(ctx context.Context, snapshot *catalog.Snapshot, base manifest, faults []string) (manifest, error) {
	member, hasTables := l.cfg.Catalog.KV().(checkpoint.Saver)
	if !hasTables {
		return history.PrepareCheckpoint(ctx, l.cfg.Bucket, history.PartPrefix, snapshot.Head.Position, snapshot.Records)
	}
	request := checkpoint.Request{Token: checkpoint.NewToken(), Base: base.Folder}
	for _, table := range base.Tables {
		if slices.ContainsFunc(faults, func(fault string) bool { return strings.Contains(fault, table.Prefix) }) {
			request.Damaged = append(request.Damaged, table.Hash)
		}
	}
	if err := l.cfg.Bucket.Put(ctx, request.Token); err != nil {
		return manifest{}, err
	}
	defer l.cfg.Bucket.Delete(ctx, request.Token) // or else a later truncation does
	folder, err := member.Save(ctx, request)
	if err != nil {
		return manifest{}, err
	}
	// That may have taken long, and we must not go on to act for a catalog that has been replaced meanwhile.
	now, err := l.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return manifest{}, err
	}
	if now.Head.Opening != snapshot.Head.Opening {
		return manifest{}, catalog.ErrNotReady
	}
	m, err := checkpoint.InFolder(ctx, l.cfg.Bucket, folder)
	if err == nil && m.Position.Number < snapshot.Head.Number {
		err = fmt.Errorf("the member's tables end at entry %d, before %d", m.Position.Number, snapshot.Head.Number)
	}
	return m, err
}

// load gives a checkpoint's records to an empty catalog, and moves its head.
func load(ctx context.Context, bucket backing.Bucket, m manifest, c *catalog.Catalog, from, to catalog.Head) error {
	if err := m.CheckWhole(ctx, bucket); err != nil {
		return err
	}
	if opener, hasTables := c.KV().(catalog.Opener); hasTables {
		return opener.OpenCheckpoint(ctx, m.Folder, catalog.SwapHead(from, to))
	}
	if err := tables.Read(ctx, bucket, m, func(page []catalog.Pair) error { return c.Load(ctx, from, page) }); err != nil {
		return err
	}
	return c.Move(ctx, from, to)
}

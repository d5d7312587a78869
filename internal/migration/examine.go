package migration

import (
	"context"
	"encoding/json"
	"errors"
	"hash/crc32"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/migration/oldcatalog"
)

// The epoch record cannot tell whether a store has been migrated, since it is raised first. So the history itself is asked.

type age int

const (
	current age = iota // or damaged beyond telling
	old
	blank // nothing was ever committed, nor noted by a rebuild
)

const (
	lastOldManifest = 4
	// entriesSampled is how many damaged entries are passed over.
	entriesSampled = 16
)

// manifest is that of an old checkpoint. The zero manifest stands for the start of the log.
type manifest struct {
	Format   int                 `json:"format"`
	Position oldcatalog.Position `json:"position"`
	Folder   string              `json:"folder"`
	Parts    int                 `json:"parts"`
	CRC      uint32              `json:"crc"` // of this JSON with a CRC of 0
}

// parseManifest reads only the format of a later one.
func parseManifest(data []byte) (m manifest, err error) {
	var head struct{ Format int }
	if json.Unmarshal(data, &head) == nil && head.Format > lastOldManifest {
		return manifest{Format: head.Format}, nil
	}
	if err := json.Unmarshal(data, &m); err != nil {
		return m, err
	}
	unsummed := m
	unsummed.CRC = 0
	data, _ = json.Marshal(unsummed) // only numbers and strings
	if m.Format == 0 || m.CRC != crc32.ChecksumIEEE(data) {
		return m, errors.New("it fails its checksum")
	}
	return m, nil
}

// finding is what examine has found.
type finding struct {
	age      age
	newest   string // the key of the newest manifest, or ""
	manifest manifest
	damage   error // of that manifest
}

// examine takes two trips in the usual case, which every rebuild waits for.
func examine(ctx context.Context, bucket backing.Bucket) (f finding, err error) {
	const emptiedEntries = history.MaxDepth + 1 // which truncation leaves at the start of the log
	prefixes := [...]string{history.LogPrefix, history.CopyPrefix, history.StartPrefix}
	least := [...]int{entriesSampled + emptiedEntries, entriesSampled + emptiedEntries, 1}
	var pages [len(prefixes)][]backing.Entry
	var listings errgroup.Group
	listings.Go(func() (err error) {
		f.newest, err = history.NewestKey(ctx, bucket)
		return err
	})
	for i, prefix := range prefixes {
		listings.Go(func() (err error) {
			pages[i], err = backing.ListAtLeast(ctx, bucket, prefix, "", least[i])
			return err
		})
	}
	if err := listings.Wait(); err != nil {
		return f, err
	}
	entries := append(pages[0], pages[1]...)
	starts := pages[2]
	if f.newest != "" {
		f.manifest, err = readEither(ctx, bucket, f.newest, parseManifest)
		if !errors.Is(err, rebuild.ErrIncomplete) {
			if err == nil && f.manifest.Format <= lastOldManifest {
				f.age = old
			}
			return f, err
		}
		f.damage = err
	}
	f.age, err = ageOf(ctx, bucket, entries)
	if err != nil || f.age != blank {
		return f, err
	}
	checkpointed, err := newestParts(ctx, bucket)
	switch {
	case checkpointed > 0:
		f.age = old
	case len(starts) > 0, f.newest != "":
		f.age = current
	}
	return f, err
}

// ageOf goes by the first entry that is sound.
func ageOf(ctx context.Context, bucket backing.Bucket, entries []backing.Entry) (_ age, failure error) {
	sampled := 0
	for _, e := range entries {
		if e.Size == 0 || sampled == entriesSampled {
			continue
		}
		sampled++
		data, err := bucket.Get(ctx, e.Key)
		if err != nil && !errors.Is(err, backing.ErrNotFound) {
			failure = err
			if !backing.MayBeDamage(ctx, err) {
				break
			}
		}
		if _, err := catalog.DecodeEntry(data); err == nil {
			return current, nil
		}
		if _, err := oldcatalog.DecodeEntry(data); err == nil || string(data) == seal {
			return old, nil
		}
	}
	return blank, failure
}

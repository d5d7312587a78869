package uploadnotes

// This file removes the notes of uploads that have ended at their buckets, as by a lifecycle rule.
//
// The catalog keeps only a hash of a note's name. So an upload with notes also has a label, whose text says which it is.

import (
	"context"
	"fmt"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/linked"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/store"
)

const (
	sweepPeriod = time.Hour
	labelFormat = "upload %q %q %q"
)

// An upload has the first label once a part has been asked for, and the second once its bucket has taken a request for it.
// Only that shows that the earlier release's notes of its id are not those of another key.
func (u Upload) askedLabel() string { return u.name("asked") }
func (u Upload) takenLabel() string { return u.name("taken") }

func (u Upload) labelText() string { return fmt.Sprintf(labelFormat, u.Bucket, u.Key, u.ID) }

// label writes one of the two, unless the upload has that or the second.
func (u Upload) label(ctx context.Context, name string) error {
	found, err := u.Store.Notes(ctx, name, u.takenLabel())
	if err != nil || len(found) > 0 {
		return err
	}
	return u.Store.SetLinkedSource(ctx, name, u.labelText())
}

// Sweeper is one gateway's sweep.
type Sweeper struct {
	Catalog *catalog.Catalog
	Store   *store.Store
	Links   *linked.Set

	missed map[Upload]bool // those that their buckets did not know at the last pass
}

// Run returns when ctx ends.
func (s *Sweeper) Run(ctx context.Context) {
	for sleep.For(ctx, sweepPeriod) {
		_ = s.Pass(ctx) // the catalog's outages are reported elsewhere
	}
}

// Pass forgets the uploads that their buckets know neither now nor at the last pass. S3 may not list one while it
// joins its parts, and that may yet fail.
func (s *Sweeper) Pass(ctx context.Context) error {
	uploads, err := s.labelled(ctx)
	if err != nil {
		return err
	}
	before := s.missed
	s.missed = map[Upload]bool{}
	for u := range uploads {
		s.missed[u], _ = u.Link.LacksUpload(ctx, u.Key, u.ID) // without an answer, it is not missed
		if s.missed[u] && before[u] {
			u.ForgetUnknown(ctx)
		}
	}
	return nil
}

// labelled leaves out the uploads of buckets that this gateway does not link.
func (s *Sweeper) labelled(ctx context.Context) (map[Upload]bool, error) {
	snapshot, err := s.Catalog.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	uploads := map[Upload]bool{}
	return uploads, snapshot.NoteTexts(ctx, func(text string) {
		u := Upload{Store: s.Store}
		_, err := fmt.Sscanf(text, labelFormat, &u.Bucket, &u.Key, &u.ID)
		if u.Link = s.Links.Find(u.Bucket); err == nil && u.Link != nil {
			uploads[u] = true
		}
	})
}

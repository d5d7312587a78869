package store

import (
	"context"
	"fmt"
	"strings"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
)

// logPromised logs the command that an upload's id of release 62376a93 carries after a dot, unless the log has judged it.
// If that release's nodes were all stopped just after the Create, only the id still has the upload. See catalog/promised.go.
func (s *Store) logPromised(ctx context.Context, b object.BucketRef, key, id string) error {
	name, sealed, dotted := strings.Cut(id, ".")
	if _, wellFormed := object.UploadContent(id); !wellFormed || !dotted || s.ids.Secret == "" {
		return nil
	}
	plain, err := s.ids.Open(sealed, fmt.Sprintf("%x %x %s %s/%s", s.catalog.Store(), b.Incarnation, name, b.Name, key))
	if err != nil {
		return nil // the cluster's secret may have changed, so the upload's record decides
	}
	command, err := catalog.DecodePromised(plain, b, key, id)
	if err != nil {
		return err
	}
	pending, err := s.catalog.IsPending(ctx, command.ID)
	if pending {
		_, err = s.log.CommitFenced(ctx, nil, commitlog.BytesCheck{}, []catalog.Command{command})
	}
	return err
}

package member

import (
	"context"
	"errors"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
)

const levelEvery = time.Second

// watchLevel ends the process if the store's level is above this build's, since it could not lead. See catalog/level.go.
func (l *incarnation) watchLevel(ctx context.Context, s *server) {
	records := catalog.New(s.records)
	for sleep.For(ctx, levelEvery) {
		if _, err := records.Head(ctx); errors.Is(err, catalog.ErrLaterLevel) {
			l.member.fail(err)
		}
	}
}

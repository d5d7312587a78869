package commitlog

import (
	"context"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/metadata/catalog"
)

// A gateway has at most maxBackground commits under way that nobody waits for, and as many
// more queued. That is enough for 10,000 a second while commits take 100 ms.
const maxBackground = 1024

// CommitInBackground starts to commit op, and returns at once. Nobody learns the result,
// and the op is dropped if too many are waiting, so no promise may depend on it.
func (l *Log) CommitInBackground(op catalog.Op) {
	select {
	case l.background <- op:
	default:
	}
}

func (l *Log) serveBackground(ctx context.Context) {
	var commits errgroup.Group
	commits.SetLimit(maxBackground)
	defer commits.Wait()
	for {
		select {
		case op := <-l.background:
			commits.Go(func() error {
				_, err := l.Commit(ctx, op)
				return err
			})
		case <-ctx.Done():
			return
		}
	}
}

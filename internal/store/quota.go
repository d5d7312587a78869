package store

import (
	"context"

	"mayfly/internal/metadata/catalog"
)

// leastBodyTried is the size from which it is cheaper to ask for room than to send the body in vain.
const leastBodyTried = 1 << 20

// tryQuota refuses early what a quota would refuse at its commit. The log judges afresh whatever passes.
func (s *Store) tryQuota(ctx context.Context, write catalog.TryQuota) error {
	near, err := s.catalog.NearQuota(ctx, write)
	if near {
		_, err = s.log.Commit(ctx, write)
	}
	return err
}

// tryQuotaForBody is tryQuota before a body is read.
func (s *Store) tryQuotaForBody(ctx context.Context, write catalog.TryQuota) error {
	if write.Size < leastBodyTried {
		return nil
	}
	return s.tryQuota(ctx, write)
}

// Accounts returns what each bucket and user stores, and may store.
func (s *Store) Accounts(ctx context.Context) ([]catalog.Account, error) {
	snapshot, err := s.catalog.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	return snapshot.Accounts(ctx)
}

// ChangeQuota sets the limits of a bucket or a user. It deletes nothing, even if more is stored already.
func (w *Write) ChangeQuota(ctx context.Context, quota catalog.SetQuota) error {
	return w.commit(ctx, quota)
}

// SetQuota is ChangeQuota for an operator who waits for as long as ctx lasts.
func (s *Store) SetQuota(ctx context.Context, quota catalog.SetQuota) error {
	return s.NewWrite(operator(ctx.Err), catalog.Origin{}, s.now()).ChangeQuota(ctx, quota)
}

// operator is a Client that has left once the function fails.
type operator func() error

func (operator) Allowed() error                    { return nil }
func (o operator) Waiting(catalog.CommandID) error { return o() }

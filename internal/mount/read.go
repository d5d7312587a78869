package mount

// This file reads an open file: its local bytes from its scratch file, and its inherited ones from its base.

import (
	"context"
	"errors"
	"syscall"

	"mayfly/internal/mount/ahead"
	"mayfly/internal/mount/draft"
	"mayfly/internal/mount/remote"
)

// mostRenewals is how often one read opens a version anew because its base has failed.
const mostRenewals = 2

// errMoved says that a read must begin again, because the file's bytes are no longer where it has looked for them.
var errMoved = errors.New("the file has another base")

// openToRead sends a GET even if the mount has the bytes already. A lookup's HEAD does not show that they may still be
// read, as when their KMS key has been disabled.
func (f *file) openToRead(ctx context.Context) error {
	asked := false
	err := f.openBase(ctx, nil, func(ctx context.Context, key string) (*remote.Open, error) {
		asked = true
		return f.tree.bucket.Open(ctx, key)
	})
	if asked || f.version().Size == 0 || f.isUnlinked() {
		return err
	}
	again, err := f.tree.bucket.Open(ctx, f.name())
	if err == nil {
		again.Close()
	}
	return err
}

// openBase sees to it that the inherited bytes can be read, from another base than one that has failed.
func (f *file) openBase(ctx context.Context, failed *remote.Open, open func(context.Context, string) (*remote.Open, error)) error {
	key, unlock := f.lockName()
	defer unlock()
	f.mu.Lock()
	needed := f.base == failed && f.draft.Inherited(draft.Range{To: draft.MostBytes}) != nil
	f.mu.Unlock()
	if !needed {
		return nil
	}
	base, err := open(ctx, key)
	if err != nil {
		return err
	}
	if !f.takeBase(base, failed) {
		return errReplaced
	}
	return nil
}

// takeBase closes the new base if it is of no use, and reports whether it has the right bytes.
func (f *file) takeBase(open, failed *remote.Open) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	right := open.Exists() && (open.ETag == f.published.ETag || made(f.doubts, open.Version))
	if right && f.base == failed {
		f.base, open = open, failed
	}
	if open != nil {
		open.Close()
	}
	return right
}

// read returns the file's bytes from an offset on, as many as p could hold. There are fewer only at its end.
func (f *file) read(ctx context.Context, p []byte, offset int64) (ahead.Bytes, error) {
	f.settled.RLock()
	defer f.settled.RUnlock()
	return f.readUnsettled(ctx, p, offset)
}

func (f *file) readUnsettled(ctx context.Context, p []byte, offset int64) (ahead.Bytes, error) {
	renewals := 0
	for {
		if got, err := f.tryToRead(ctx, p, offset, &renewals); err != errMoved {
			return got, err
		}
	}
}

// tryToRead takes the base at the same moment as the ranges that it is to supply, since a later base may be shorter.
func (f *file) tryToRead(ctx context.Context, p []byte, offset int64, renewals *int) (ahead.Bytes, error) {
	f.mu.Lock()
	p = p[:max(0, min(int64(len(p)), f.draft.Size()-offset))]
	inherited := f.draft.Inherited(draft.Range{From: offset, To: offset + int64(len(p))})
	local, base := f.scratch, f.base
	f.mu.Unlock()

	if len(inherited) == 1 && inherited[0].To-inherited[0].From == int64(len(p)) {
		return f.readInherited(ctx, base, p, offset, renewals)
	}
	if _, err := local.ReadAt(p, offset); err != nil {
		return ahead.Bytes{}, err
	}
	for _, run := range inherited {
		into := p[run.From-offset : run.To-offset]
		got, err := f.readInherited(ctx, base, into, run.From, renewals)
		if err != nil {
			return ahead.Bytes{}, err
		}
		copy(into, got.Data)
		got.Done()
	}
	return ahead.Bytes{Data: p}, nil
}

// readInherited opens the published version anew if its base fails. The agent may have been restarted, or the key with
// which the base was opened may have been withdrawn.
func (f *file) readInherited(ctx context.Context, base *remote.Open, p []byte, offset int64, renewals *int) (ahead.Bytes, error) {
	if base != nil {
		mayRenew := *renewals < mostRenewals
		got, err := base.Read(ctx, p, offset, func() bool { return mayRenew && f.openBase(ctx, base, f.tree.bucket.OpenAtOnce) == nil })
		f.mu.Lock()
		isCurrent := f.base == base
		f.mu.Unlock()
		isRefused := errors.Is(err, syscall.ESTALE) || errors.Is(err, syscall.EACCES)
		if err == nil || isCurrent && !(isRefused && mayRenew) {
			return got, err
		}
		*renewals++
	}
	if err := f.openBase(ctx, base, f.tree.bucket.Open); err != nil {
		return ahead.Bytes{}, err
	}
	return ahead.Bytes{}, errMoved
}

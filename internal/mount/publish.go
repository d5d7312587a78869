package mount

// This file makes a file's present state the key's version.
//
// Only one request takes effect: a PUT, a Complete, or a copy that changes attributes alone. So others never see a
// mixture. It names the version that the file was opened from or last published as, so it overwrites nobody's work.

import (
	"context"
	"errors"
	"syscall"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/mount/draft"
	"mayfly/internal/mount/remote"
)

// mostCatchUps is how often a file is published anew because its version's tags or grants have changed meanwhile.
const mostCatchUps = 3

// publish returns once the file's present state is durable. The caller must be one of its users.
func (f *file) publish(ctx context.Context) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	return f.publishLocked(ctx)
}

func (f *file) publishLocked(ctx context.Context) error {
	if !f.changed() {
		return nil
	}
	err := f.failure
	if !errors.Is(err, syscall.ESTALE) {
		err = f.tryToPublish(ctx)
		if remote.PartsLost(err) { // the scratch file still has them
			err = f.tryToPublish(ctx)
		}
		for i := 0; i < mostCatchUps && errors.Is(err, syscall.ESTALE) && !errors.Is(err, errReplaced); i++ {
			if err = f.catchUp(ctx); err == nil {
				err = f.tryToPublish(ctx)
			}
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unlinked {
		return nil
	}
	f.untried = false
	f.failure = err
	f.disowned = f.disowned || errors.Is(err, syscall.ESTALE)
	return err
}

// catchUp goes on from the key's version if that is the published one with other tags or grants, or if a write of this
// file's that seemed to fail has made it. What the draft takes for published has not changed since before that write,
// and so is the same in that version.
func (f *file) catchUp(ctx context.Context) error {
	key, unlock := f.lockName()
	defer unlock()
	latest, err := f.tree.bucket.Head(ctx, key)
	if err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	ours := made(f.doubts, latest) || f.published.IsSameWrite(latest)
	if !ours {
		return errReplaced
	}
	f.published = latest
	return nil
}

// checkStillNew covers what no condition on a new file's key can. A failed write may have created the file, and somebody
// may have deleted that since. Or another machine may have made a folder of its name, which the file would hide.
func (f *file) checkStillNew(ctx context.Context) error {
	if f.version().Exists() {
		return nil
	}
	for _, w := range f.doubts {
		created, err := f.tree.bucket.MayHaveTakenEffect(ctx, w)
		if err != nil {
			return err
		}
		if created {
			return f.catchUp(ctx)
		}
	}
	clashes, err := f.tree.clashes(ctx, f.name())
	if clashes {
		return errReplaced
	}
	return err
}

func (f *file) newWrite() remote.Write {
	f.mu.Lock()
	defer f.mu.Unlock()
	return remote.NewWrite(f.key, f.published, f.attributes)
}

func (f *file) isUnlinked() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.unlinked
}

func (f *file) isDiscarded() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.discarded
}

func (f *file) tryToPublish(ctx context.Context) error {
	if f.isUnlinked() || f.spoilt != nil {
		return f.spoilt
	}
	if err := f.checkStillNew(ctx); err != nil {
		return err
	}
	if f.newBytes {
		err := f.publishBytes(ctx)
		f.upload.abandon()
		f.upload = nil
		if err != nil {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.draft.Abandon()
			return err
		}
	}
	if !f.newAttributes {
		return nil
	}
	w := f.newWrite()
	return f.commit(ctx, w, func() (remote.Version, error) { return f.tree.bucket.SetAttributes(ctx, w) })
}

func (f *file) publishBytes(ctx context.Context) error {
	f.mu.Lock()
	parts, size, short := f.draft.Parts(), f.draft.Size(), f.draft.Uneven()
	f.mu.Unlock()
	if size > 0 {
		if err := f.needScratch(); err != nil {
			return err
		}
	}
	local := f.scratch

	if len(parts) == 0 || len(parts) == 1 && parts[0].State != draft.Sent {
		if err := f.fetch(ctx, draft.Range{To: size}); err != nil {
			return err
		}
		w := f.newWrite()
		return f.commit(ctx, w, func() (remote.Version, error) { return f.tree.bucket.Put(ctx, w, local, size) })
	}

	if f.upload.hasFailed() { // it may have been aborted, or never have begun
		f.upload.abandon()
		f.upload = nil
	}
	u := f.startUpload(ctx)
	etags := make([]string, len(parts))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(mostPartsUnderWay)
	for i, part := range parts {
		group.Go(func() (err error) {
			if part.State != draft.Published {
				err = f.fetch(groupCtx, part.Range)
			}
			if err == nil {
				etags[i], err = u.finish(groupCtx, part, local)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return f.commit(ctx, u.write, func() (remote.Version, error) { return u.complete(etags, size, short) })
}

// fetch makes a range local, so that it can be sent.
func (f *file) fetch(ctx context.Context, wanted draft.Range) error {
	f.mu.Lock()
	runs := f.draft.Inherited(wanted)
	f.mu.Unlock()
	for _, run := range runs {
		buffer := make([]byte, min(run.To-run.From, draft.FirstPart))
		for at := run.From; at < run.To; at += int64(len(buffer)) {
			got, err := f.readUnsettled(ctx, buffer[:min(run.To-at, int64(len(buffer)))], at)
			if err != nil {
				return err
			}
			_, err = f.scratch.WriteAt(got.Data, at)
			got.Done()
			if err != nil {
				return err
			}
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.draft.Fetched(wanted)
	return nil
}

// commit sends the request that takes effect, and notes its outcome before a lookup of the name can see that.
func (f *file) commit(ctx context.Context, w remote.Write, send func() (remote.Version, error)) error {
	key, unlock := f.lockName()
	defer unlock()
	if f.isUnlinked() {
		return nil
	}
	v, err := send()
	var unchecked error
	if err == nil && !w.Over.Exists() {
		if unchecked = f.tree.withdrawIfClashing(ctx, key, v); unchecked == errReplaced {
			return errReplaced
		}
	}
	if err == nil {
		f.tree.name(key, f) // a new file loses its name while another machine has a file there
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		if !errors.Is(err, syscall.ESTALE) {
			f.doubts = append(f.doubts, w)
		}
		return err
	}
	f.published = v
	f.draft.Publish()
	f.newBytes = false
	f.failure = nil
	f.doubts = nil
	f.disowned = false
	// An upload's attributes were fixed when it began. Only those that a program has set since are worth another request.
	f.newAttributes = f.attributes.Mode != w.Mode || f.dated && !f.attributes.Modified.Equal(w.Modified)
	if !f.newAttributes {
		f.attributes = w.Attributes
	}
	return unchecked
}

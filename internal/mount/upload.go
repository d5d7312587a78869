package mount

import (
	"context"
	"io"
	"sync"
	"sync/atomic"

	"mayfly/internal/mount/draft"
	"mayfly/internal/mount/remote"
)

// mostPartsUnderWay bounds the parts that all files are sending early, and those that one close sends or copies. An
// agent can keep so many for a repeat.
const mostPartsUnderWay = 24

// upload is the parts of a file's next version.
//
// Sending a part early only saves time: the scratch file keeps its bytes, and a part that fails or changes is sent
// again when the file is published. The tries of one part never overlap, so the last one counts.
type upload struct {
	tree   *tree
	ctx    context.Context
	cancel context.CancelFunc
	write  remote.Write
	begun  func() (*remote.Upload, error)
	// continues says that it keeps published parts. Such a file will probably be synced again soon.
	continues bool
	kept      map[remote.KeptPart]string // the ETags of the published parts that it began with; set by begun

	early     map[int32]*earlyPart // the latest try of each
	failed    atomic.Bool          // one of those has, or its beginning
	completed bool
}

type earlyPart struct {
	done chan struct{}
	etag string // empty if it failed
}

// adoptParts lets a long file go on from the parts that it has in the store. It comes before each change of the bytes,
// and needs changing. A shorter file is sent again whole, since one PUT is quicker than the requests that would continue it.
func (f *file) adoptParts(ctx context.Context) {
	published := f.version()
	if f.askedForParts || f.newBytes || published.Size <= draft.FirstPart {
		return
	}
	f.askedForParts = true
	sizes := f.tree.bucket.PartSizes(ctx, f.name(), published)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.draft.Adopt(sizes)
}

// startUpload returns the file's upload, which it begins in the background if need be. It needs changing.
func (f *file) startUpload(ctx context.Context) *upload {
	if f.upload == nil {
		u := &upload{tree: f.tree, write: f.newWrite(), early: map[int32]*earlyPart{}}
		u.ctx, u.cancel = context.WithCancel(ctx)
		f.mu.Lock()
		u.continues = f.draft.KeepsParts()
		f.mu.Unlock()
		u.begun = sync.OnceValues(func() (*remote.Upload, error) {
			begun, err := u.tree.bucket.Begin(ctx, u.write)
			if err == nil && u.continues {
				u.keepPublished(begun)
			}
			return begun, err
		})
		go func() {
			if _, err := u.begun(); err != nil {
				u.failed.Store(true)
			}
		}()
		f.upload = u
	}
	return f.upload
}

// keepPublished only saves work. If it fails, finish copies each part that is needed, and meets any lasting error.
func (u *upload) keepPublished(begun *remote.Upload) {
	var err error
	if u.kept, err = begun.KeepAll(u.ctx); err != nil {
		u.tree.logger.Debug("the published parts will be copied one by one", "key", u.write.Key, "error", err)
	}
}

// sendEarly returns once the part is on its way. So a tool that writes faster than the store takes it is slowed down.
func (u *upload) sendEarly(part draft.Part, file io.ReaderAt) {
	if u.failed.Load() {
		return
	}
	u.tree.partSlots <- struct{}{}
	earlier, try := u.early[part.Number], &earlyPart{done: make(chan struct{})}
	u.early[part.Number] = try
	go func() {
		defer func() { <-u.tree.partSlots }()
		defer close(try.done)
		earlier.await()
		begun, err := u.begun()
		if err == nil {
			try.etag, err = begun.Send(u.ctx, part.Number, file, part.From, part.To, u.continues)
		}
		if err != nil {
			u.tree.logger.Debug("a part will be sent at the close", "key", u.write.Key, "part", part.Number, "error", err)
			u.failed.Store(true)
		}
	}()
}

// hasFailed may be called on nil.
func (u *upload) hasFailed() bool { return u != nil && u.failed.Load() }

// await may be called on nil.
func (p *earlyPart) await() (etag string) {
	if p == nil {
		return ""
	}
	<-p.done
	return p.etag
}

// finish returns the ETag of a part that has the file's present bytes.
func (u *upload) finish(ctx context.Context, part draft.Part, file io.ReaderAt) (string, error) {
	if etag := u.early[part.Number].await(); etag != "" && part.State == draft.Sent {
		return etag, nil
	}
	begun, err := u.begun()
	if err != nil {
		return "", err
	}
	if part.State != draft.Published {
		return begun.Send(ctx, part.Number, file, part.From, part.To, true)
	}
	if etag, kept := u.kept[remote.KeptPart{Number: part.Number, From: part.From, To: part.To}]; kept {
		return etag, nil
	}
	return begun.Keep(ctx, part.Number, part.From, part.To)
}

func (u *upload) complete(etags []string, size int64, short bool) (remote.Version, error) {
	begun, _ := u.begun() // it has parts
	v, err := begun.Complete(u.ctx, etags, size, short)
	u.completed = err == nil
	return v, err
}

// abandon frees the parts in the background, unless they have been published. It may be called on nil.
func (u *upload) abandon() {
	if u == nil {
		return
	}
	u.cancel()
	if u.completed {
		return
	}
	u.tree.chores.Go(func() {
		if begun, err := u.begun(); err == nil {
			err = begun.Abort(context.WithoutCancel(u.ctx))
			u.tree.logger.Debug("aborted an upload", "key", u.write.Key, "error", err)
		}
	})
}

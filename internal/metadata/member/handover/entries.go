package handover

// A path that drops large packets, or a proxy's limit on bodies, may stop a leader's entries and let a small trial through.
// So while an entry is overdue, trials are as large as that entry, and smaller writes do not clear the leader.

import (
	"context"
	"strings"
	"sync"
	"time"

	"mayfly/internal/backing"
)

const (
	// An entry is overdue from overdueAfter its first try, until one as large is stored or forgottenAfter its last try.
	overdueAfter   = 700 * time.Millisecond
	forgottenAfter = 10 * time.Second
	// smallestTrial fits one packet, and stands for any entry that is no larger.
	smallestTrial = 1 << 10
	// LargestTrial is more than any entry has.
	LargestTrial = 4 << 20
)

// unstored is the largest entry that has been sent to one folder since the folder has taken one as large.
type unstored struct {
	mu                sync.Mutex
	size              int
	firstTry, lastTry time.Time
}

func (u *unstored) noteTry(size int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	if u.size == 0 || now.Sub(u.lastTry) > forgottenAfter {
		u.size = 0
		u.firstTry = now
	}
	if size >= u.size {
		u.size = size
		u.lastTry = now
	}
}

func (u *unstored) noteStored(size int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if size >= u.size {
		u.size = 0
	}
}

func (u *unstored) overdueSize() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Since(u.firstTry) < overdueAfter || time.Since(u.lastTry) > forgottenAfter {
		return 0
	}
	return u.size
}

// Create implements backing.Bucket.
func (w *Watch) Create(ctx context.Context, key string, body ...[]byte) error {
	size := 0
	for _, part := range body {
		size += len(part)
	}
	for i, folder := range folders() {
		if name, isInFolder := strings.CutPrefix(key, folder); isInFolder {
			if name != trialName && size > smallestTrial {
				w.unstored[i].noteTry(size)
			}
			err := w.Watched.Create(ctx, key, body...)
			if backing.IsServed(err) {
				w.unstored[i].noteStored(size)
			}
			return err
		}
	}
	return w.Watched.Create(ctx, key, body...)
}

// overdueSize returns the size of the largest entry that is overdue, or 0.
func (w *Watch) overdueSize() int {
	return max(w.unstored[0].overdueSize(), w.unstored[1].overdueSize())
}

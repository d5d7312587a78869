package member

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"mayfly/internal/base/sleep"
)

// An etcd whose disk hangs stops voting, but goes on naming the last leader that it knew. Its peers
// would take that for a live epoch, and try to join it for ever where they should found the next.
// So such a member gives no status, and they treat it as they do one that is paused.

const (
	diskProbeEvery = 500 * time.Millisecond
	diskHangsAfter = 3 * time.Second
)

// watchDisk keeps writing one byte beside etcd's files.
func (m *Member) watchDisk(ctx context.Context) {
	for sleep.For(ctx, diskProbeEvery) {
		m.probingDisk.Store(new(time.Now()))
		m.touchDisk()
		m.probingDisk.Store(nil)
	}
}

// touchDisk is called only to be timed. Tables that get an error from the disk fail by themselves.
func (m *Member) touchDisk() {
	if probe, err := os.OpenFile(filepath.Join(m.scratch, "probe"), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = probe.Write([]byte{0})
		probe.Close()
	}
}

func (m *Member) diskHangs() bool {
	began := m.probingDisk.Load()
	return began != nil && time.Since(*began) > diskHangsAfter
}

//go:build linux

package member_test

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/identity/lineage"
)

// While a file of this suffix is beside a member's directory, the syncs of its note fail.
const faultySuffix = ".faulty"

func failSyncsOnDemand(b *lineage.Notebook, dir string) {
	syncFile := b.SyncFile
	b.SyncFile = func(f *os.File) error {
		if _, err := os.Stat(dir + faultySuffix); err == nil {
			return syscall.EIO
		}
		return syncFile(f)
	}
}

func TestAMemberWhoseDiskGivesErrorsDoesNotCountAsSynced(t *testing.T) {
	c := startCluster(t)
	records := catalog.New(remotekv.New(c.client(0, 1, 2)))
	head := catalog.Head{Ready: true, Opening: catalog.Opening{Nonce: 1}}
	acknowledged := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), patience/6)
		defer cancel()
		from, err := records.Head(ctx)
		head.Number = from.Number + 1
		return err == nil && records.Move(ctx, from, head) == nil
	}
	c.await("an entry is acknowledged", acknowledged)
	c.must(os.WriteFile(c.nodes[0].Dir+faultySuffix, nil, 0o600))
	c.must(os.WriteFile(c.nodes[1].Dir+hungSuffix, nil, 0o600))
	var failure error
	for began := time.Now(); failure == nil && time.Since(began) < patience; time.Sleep(10 * time.Millisecond) {
		if acknowledged() {
			failure = errors.New("an entry is acknowledged that only one member has synced")
		}
	}
	c.must(os.Remove(c.nodes[1].Dir + hungSuffix))
	c.must(failure)
}

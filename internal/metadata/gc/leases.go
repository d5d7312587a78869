package gc

// A gateway's leases would end with its process, and an agent that is paused or cut off cannot renew
// them elsewhere. So each gateway keeps its leases in the bucket too, and the one that collects
// takes over those of a process that has ended. From then on they run out like its own.

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/stripe"
)

const (
	leasePrefix = "leases/"
	bootLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567" // as in rand.Text
	bootLength  = 26
	// leaseCheck is how often the leases are looked at, and leaseRest how long they are left after a write.
	leaseCheck = 100 * time.Millisecond
	leaseRest  = time.Second
)

// Leases is what a gateway keeps for agents' downloads.
type Leases interface {
	// SavedLeases returns the same bytes while little has changed, and none if there is no lease.
	SavedLeases() []byte
	// InheritLeases adds another process's, and returns their contents.
	InheritLeases(saved []byte) []stripe.ContentID
}

// leaseRecord is a gateway's object under leasePrefix.
type leaseRecord struct {
	mu     sync.Mutex
	stored []byte
	unsure bool // the last write failed, and may have taken effect
}

// keepLeasesSaved runs until ctx ends.
func (c *Collector) keepLeasesSaved(ctx context.Context) {
	for pause := leaseCheck; sleep.For(ctx, pause); {
		pause = leaseCheck
		tried, _ := c.saveLeases(ctx) // it tries again after the rest
		if tried {
			pause = leaseRest
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
	defer cancel()
	_, _ = c.saveLeases(ctx) // failing that, an earlier record is inherited
}

func (c *Collector) saveLeases(ctx context.Context) (tried bool, err error) {
	r := &c.leaseRecord
	r.mu.Lock()
	defer r.mu.Unlock()
	leases := c.cfg.Leases.SavedLeases()
	switch key := leasePrefix + c.cfg.Self.Boot; {
	case !r.unsure && bytes.Equal(leases, r.stored):
		return false, nil
	case len(leases) == 0:
		err = c.cfg.Bucket.Delete(ctx, key)
	default:
		err = c.cfg.Bucket.Put(ctx, key, backing.AnyEncryption, leases)
	}
	r.stored = leases
	r.unsure = err != nil
	return true, err
}

// inherit takes over the leases of the gateways that have neither answered nor are silent, and adds them to count.
func (c *Collector) inherit(ctx context.Context, count *contentsInUse, silent []string) error {
	var left []string
	err := backing.Walk(ctx, c.cfg.Bucket, leasePrefix, "", func(e backing.Entry) error {
		boot := strings.TrimPrefix(e.Key, leasePrefix)
		stray := len(boot) != bootLength || strings.Trim(boot, bootLetters) != ""
		if stray || boot == c.cfg.Self.Boot || count.answered[boot] || slices.Contains(silent, boot) {
			return nil
		}
		saved, err := backing.GetUnlessForgone(ctx, c.cfg.Bucket, e.Key)
		if err != nil && !errors.Is(err, backing.ErrNotFound) {
			return err
		}
		for _, content := range c.cfg.Leases.InheritLeases(saved) {
			count.used[content] = true
		}
		left = append(left, e.Key)
		return nil
	})
	if err != nil || len(left) == 0 {
		return err
	}
	if _, err := c.saveLeases(ctx); err != nil {
		return err
	}
	return c.cfg.Bucket.Delete(ctx, left...)
}

package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/identity"
)

// These are round numbers that were not measured.
const (
	askAgainAfter = 100 * time.Millisecond
	// recheckEvery only decides how soon the gateway exits if its catalog is swapped
	// for another store's. No call goes to that one at any time.
	recheckEvery = time.Second
)

// verifyStore lets the gateway join the cluster, and then write, once its catalog and its
// bucket are known to belong together. It returns an error if they do not, now or later.
//
// A gateway that was given the bucket in the very words that the catalog has recorded joins
// at once, so that it can serve reads during an outage of the bucket. Even that one writes
// and deletes nothing until the bucket has named the same store.
func (g *gateway) verifyStore(ctx context.Context) error {
	inCatalog := g.awaitCatalogStore(ctx)
	if inCatalog.ID == "" {
		return nil
	}
	admit := sync.OnceFunc(func() {
		g.catalog.Expect(inCatalog.Tag())
		g.storeTag.Store(inCatalog.Tag())
		close(g.admitted)
	})
	if inCatalog.SameAddress(identity.At(g.config.Bucket)) {
		admit()
	}
	inBucket, err := g.awaitBucketStore(ctx)
	if err != nil {
		return fmt.Errorf("the catalog belongs to %v, but this gateway cannot use %v: %w", inCatalog, inBucket, err)
	}
	if ctx.Err() != nil {
		return nil
	}
	if err := identity.Match(inCatalog, inBucket); err != nil {
		return err
	}
	admit()
	if err := g.bucket.Vet(ctx, g.logger); err != nil {
		return err
	}
	return g.watchStore(ctx, inBucket)
}

// awaitCatalogStore returns a store without an id only if ctx has ended.
func (g *gateway) awaitCatalogStore(ctx context.Context) identity.Store {
	for {
		probe, cancel := context.WithTimeout(ctx, probeTimeout)
		store, err := identity.InCatalog(probe, g.etcd)
		cancel()
		if err == nil && store.ID != "" {
			return store
		}
		if !sleep.For(ctx, askAgainAfter) {
			return identity.Store{}
		}
	}
}

// awaitBucketStore waits out an outage. It fails only if the bucket rejects this gateway.
func (g *gateway) awaitBucketStore(ctx context.Context) (identity.Store, error) {
	for {
		store, err := identity.InBucket(ctx, g.bucket, identity.At(g.config.Bucket))
		switch {
		case err == nil, ctx.Err() != nil:
			return store, nil
		case errors.Is(err, backing.ErrRejected):
			return store, err
		}
		g.logger.Warn("waiting for the backing bucket", "error", err)
		sleep.For(ctx, askAgainAfter)
	}
}

// watchStore fails once most of the catalog's addresses lead to another store. Fewer are only
// logged: if a stranger takes one member's address, the other two still serve.
func (g *gateway) watchStore(ctx context.Context, inBucket identity.Store) error {
	var logged map[string]identity.Store
	for sleep.For(ctx, recheckEvery) {
		strangers := g.etcd.Strangers()
		for address, store := range strangers {
			mismatch := identity.Match(store, inBucket)
			if 2*len(strangers) > len(g.config.Links.Etcd) {
				return mismatch
			}
			if logged[address] != store {
				g.logger.Error("an address in --etcd leads to another store, and is not used", "address", address, "error", mismatch)
			}
		}
		logged = strangers
	}
	return nil
}

// onceAdmitted holds back a part that other nodes would notice.
func (g *gateway) onceAdmitted(ctx context.Context, run func(context.Context) error) func() error {
	return func() error {
		select {
		case <-g.admitted:
			return run(ctx)
		case <-ctx.Done():
			return nil
		}
	}
}

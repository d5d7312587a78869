package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/stripe"
)

// These are round numbers that were not measured.
const (
	askAgainAfter   = 100 * time.Millisecond
	proveAgainAfter = 500 * time.Millisecond
	// recheckEvery only decides how soon the gateway exits if its catalog is swapped
	// for another store's. No call goes to that one at any time.
	recheckEvery = time.Second
	// proveEvery is how long a gateway may stay, refusing writes, after its address has come to lead to a copy of the bucket.
	proveEvery = 10 * time.Second
	// slowWitness is enough for a leader whose bucket barely answers in time.
	slowWitness = 12 * time.Second
)

// verifyStore lets the gateway join the cluster, and then write, once its catalog and its
// bucket are known to belong together. It returns an error if they do not, now or later.
//
// A gateway that was given the bucket in the very words that the catalog has recorded joins
// at once, so that it can serve reads during an outage of the bucket. Even that one writes
// and deletes nothing until the bucket has named the same store, and the catalog has seen its writes.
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
	mismatch := identity.Match(inCatalog, inBucket)
	if mismatch != nil && inBucket.ID != "" && !inCatalog.SameAddress(inBucket) {
		// Nothing is admitted yet, and perhaps only the address that answered first is wrong.
		inCatalog, mismatch = g.awaitCatalogOf(ctx, inBucket)
	}
	if mismatch != nil || ctx.Err() != nil {
		return mismatch
	}
	if err := g.bucket.Examine(ctx, g.logger); err != nil {
		return err
	}
	if err := g.awaitProof(ctx); err != nil {
		return fmt.Errorf("the catalog belongs to %v, and this gateway was given %v: %w", inCatalog, inBucket, err)
	}
	if ctx.Err() != nil {
		return nil
	}
	g.lifecycle.Read(ctx, g.bucket)
	admit()
	g.bucket.Pass()
	go g.lifecycle.Watch(ctx, g.bucket)
	return g.watchStore(ctx, inBucket)
}

// awaitProof waits until the catalog has seen what this gateway writes, on every server.
// It fails if the catalog does not, or if the bucket rejects this gateway.
func (g *gateway) awaitProof(ctx context.Context) error {
	// The first limit is short, for a leader that is paused. It grows, for one whose bucket is slow.
	for limit := probeTimeout; ; limit = min(2*limit, slowWitness) {
		err := g.prove(ctx, limit)
		if err == nil {
			err = g.way.Label(ctx)
		}
		switch {
		case err == nil, ctx.Err() != nil:
			return nil
		case errors.Is(err, identity.ErrUnseen), errors.Is(err, backing.ErrRejected):
			return err
		}
		g.logger.Warn("waiting until the catalog sees what this gateway writes", "error", err)
		sleep.For(ctx, proveAgainAfter)
	}
}

func (g *gateway) prove(ctx context.Context, limit time.Duration) error {
	return identity.Prove(ctx, g.way.Bucket, func(ctx context.Context, question []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return g.etcd.Witness(ctx, question)
	})
}

// confirm asks the leader whether it finds the segments that this gateway has stored.
func (g *gateway) confirm(ctx context.Context, blob stripe.Blob) error {
	return identity.Node{Bucket: g.way.Bucket, Direct: g.direct}.Confirm(ctx, blob, g.etcd.Witness)
}

// keepProving repeats the proof until ctx ends.
func (g *gateway) keepProving(ctx context.Context) error {
	for sleep.For(ctx, proveEvery) {
		if !g.bucket.Passed() {
			continue
		}
		if err := g.prove(ctx, slowWitness); g.mustExit(ctx, err) {
			return err
		}
	}
	return nil
}

// mustExit judges a proof. The gateway stays unless the catalog has all that it has seen: if the
// bucket has gone back, only this process knows, and its successor would serve the earlier state.
func (g *gateway) mustExit(ctx context.Context, verdict error) bool {
	if !errors.Is(verdict, identity.ErrUnseen) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, slowWitness)
	defer cancel()
	_, err := g.catalog.Snapshot(ctx)
	return err == nil
}

func (g *gateway) noteStranger(err error) { g.stranger.Store(&err) }

// leaveStranger fails once the bucket's address has led to another store. No request goes to that one.
func (g *gateway) leaveStranger(ctx context.Context) error {
	for sleep.For(ctx, askAgainAfter) {
		if err := g.stranger.Load(); err != nil {
			return *err
		}
	}
	return nil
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

// awaitCatalogOf waits for a member of the store in the bucket. It fails once most addresses lead to another.
func (g *gateway) awaitCatalogOf(ctx context.Context, inBucket identity.Store) (identity.Store, error) {
	g.etcd.KeepTo(inBucket)
	for sleep.For(ctx, askAgainAfter) {
		if err := g.outnumbered(inBucket); err != nil {
			return identity.Store{}, err
		}
		probe, cancel := context.WithTimeout(ctx, recheckEvery)
		store, err := identity.InCatalog(probe, g.etcd)
		cancel()
		if err == nil && store.Is(inBucket) {
			return store, nil
		}
	}
	return identity.Store{}, nil
}

// outnumbered returns an error if most of the catalog's addresses lead to another store.
func (g *gateway) outnumbered(inBucket identity.Store) error {
	strangers := slices.Collect(maps.Values(g.etcd.Strangers()))
	if 2*len(strangers) > len(g.config.Links.Etcd) {
		return identity.Match(strangers[0], inBucket)
	}
	return nil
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
		if err := g.outnumbered(inBucket); err != nil {
			return err
		}
		strangers := g.etcd.Strangers()
		for address, store := range strangers {
			mismatch := identity.Match(store, inBucket)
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

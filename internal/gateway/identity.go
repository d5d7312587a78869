package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/witness"
)

const (
	askAgainAfter = 100 * time.Millisecond
	recheckEvery  = time.Second
	// proveEvery is how long a gateway may stay, refusing writes, after its address has come to lead to a copy of the bucket.
	proveEvery = 10 * time.Second
)

func (g *gateway) inquiry() identity.Inquiry {
	return identity.Inquiry{Way: g.way, Bucket: g.bucket, Members: g.etcd, Addresses: len(g.config.Links.Etcd), Logger: g.logger}
}

// verifyStore lets the gateway join the cluster, and then write, once its catalog and its
// bucket are known to belong together. It returns an error if they do not, now or later.
//
// A gateway that was given the bucket in the very words that the catalog has recorded joins
// at once, so that it can serve reads during an outage of the bucket. Even that one writes
// and deletes nothing until the bucket has named the same store, and the catalog has seen its writes.
func (g *gateway) verifyStore(ctx context.Context) error {
	inCatalog := g.inquiry().AwaitCatalog(ctx)
	if inCatalog.ID == "" {
		return nil
	}
	g.catchUp(ctx, inCatalog)
	admit := sync.OnceFunc(func() {
		g.catalog.Expect(inCatalog.Tag())
		g.storeTag.Store(inCatalog.Tag())
		close(g.admitted)
	})
	if inCatalog.SameAddress(identity.At(g.config.Bucket)) {
		admit()
	}
	inBucket, err := g.inquiry().AwaitBucket(ctx)
	if err != nil {
		return fmt.Errorf("the catalog belongs to %v, but this gateway cannot use %v: %w", inCatalog, inBucket, err)
	}
	if ctx.Err() != nil {
		return nil
	}
	mismatch := identity.Match(inCatalog, inBucket)
	if mismatch != nil && inBucket.ID != "" && !inCatalog.SameAddress(inBucket) {
		// Nothing is admitted yet, and perhaps only the address that answered first is wrong.
		inCatalog, mismatch = g.inquiry().AwaitCatalogOf(ctx, inBucket)
	}
	if mismatch != nil || ctx.Err() != nil {
		return mismatch
	}
	if err := g.bucket.Examine(ctx, g.logger); err != nil {
		return err
	}
	if err := g.inquiry().AwaitProof(ctx); err != nil {
		return fmt.Errorf("the catalog belongs to %v, and this gateway was given %v: %w", inCatalog, inBucket, err)
	}
	if ctx.Err() != nil {
		return nil
	}
	g.lifecycle.Read(ctx)
	admit()
	g.bucket.Pass()
	go g.lifecycle.Watch(ctx, g.bucket)
	return g.inquiry().Watch(ctx, inBucket)
}

// catchUp learns, before the gateway serves, what it would know had it been running: whether the bucket's clock is amid a leap,
// and which users have been removed. It must not keep the gateway from serving, so without an answer it does nothing.
func (g *gateway) catchUp(ctx context.Context, store identity.Store) {
	const limit = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if memory, err := g.etcd.ClockMemory(ctx); err == nil {
		g.clock.Adopt(memory)
	}
	records := catalog.New(remotekv.New(g.etcd)) // the gateway's own answers nothing until it is admitted
	records.Expect(store.Tag())
	_ = g.s3.Users().Revocations.Recall(ctx, records.Notes) // or else Share reads them later
}

func (g *gateway) witnesses() witness.Gateway {
	return witness.Gateway{Leader: g.etcd.Witness, Servers: len(backing.Servers(g.way.Bucket)), AtS3: g.direct}
}

// keepProving repeats the proof until ctx ends.
func (g *gateway) keepProving(ctx context.Context) error {
	for sleep.For(ctx, proveEvery) {
		if !g.bucket.Passed() {
			continue
		}
		if err := g.inquiry().Prove(ctx, identity.SlowestProof); g.mustExit(ctx, err) {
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
	ctx, cancel := context.WithTimeout(ctx, identity.SlowestProof)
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

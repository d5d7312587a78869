package identity

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
)

const (
	lookAgainAfter  = 100 * time.Millisecond
	proveAgainAfter = 500 * time.Millisecond
	firstLimit      = 3 * time.Second
	// recheckEvery only decides how soon the gateway exits if its catalog is swapped
	// for another store's. No call goes to that one at any time.
	recheckEvery = time.Second
	// SlowestProof is enough for a leader whose bucket barely answers in time.
	SlowestProof = 12 * time.Second
)

// Members is a gateway's connection to the catalog.
type Members interface {
	clientv3.KV
	// KeepTo makes it use only members of that store, and Strangers returns the others by their addresses.
	KeepTo(Store)
	Strangers() map[string]Store
	Witness(ctx context.Context, question []byte) ([]byte, error)
}

// Inquiry is how a gateway finds out whether its catalog and its bucket belong together. Its methods wait out outages.
type Inquiry struct {
	Way *Way
	// Bucket is the Way's, with retries.
	Bucket  backing.Bucket
	Members Members
	// Addresses counts those that the gateway was given for the members.
	Addresses int
	Logger    *slog.Logger
}

// AwaitCatalog returns a store without an id only if ctx has ended.
func (q Inquiry) AwaitCatalog(ctx context.Context) Store {
	for {
		probe, cancel := context.WithTimeout(ctx, firstLimit)
		store, err := InCatalog(probe, q.Members)
		cancel()
		if err == nil && store.ID != "" {
			return store
		}
		if !sleep.For(ctx, lookAgainAfter) {
			return Store{}
		}
	}
}

// AwaitCatalogOf waits for a member of the store in the bucket. It fails once most addresses lead to another.
func (q Inquiry) AwaitCatalogOf(ctx context.Context, inBucket Store) (Store, error) {
	q.Members.KeepTo(inBucket)
	for sleep.For(ctx, lookAgainAfter) {
		if err := q.outnumbered(inBucket); err != nil {
			return Store{}, err
		}
		probe, cancel := context.WithTimeout(ctx, recheckEvery)
		store, err := InCatalog(probe, q.Members)
		cancel()
		if err == nil && store.Is(inBucket) {
			return store, nil
		}
	}
	return Store{}, nil
}

// outnumbered returns an error if most of the catalog's addresses lead to another store.
func (q Inquiry) outnumbered(inBucket Store) error {
	strangers := slices.Collect(maps.Values(q.Members.Strangers()))
	if 2*len(strangers) > q.Addresses {
		return Match(strangers[0], inBucket)
	}
	return nil
}

// AwaitBucket waits out an outage. It fails only if the bucket keeps rejecting this gateway.
func (q Inquiry) AwaitBucket(ctx context.Context) (Store, error) {
	for {
		var store Store
		err := backing.OutlastRejection(ctx, func() (err error) {
			store, err = InBucket(ctx, q.Bucket, q.Way.at)
			return err
		})
		switch {
		case err == nil, ctx.Err() != nil:
			return store, nil
		case errors.Is(err, backing.ErrRejected):
			return store, err
		}
		q.Logger.Warn("waiting for the backing bucket", "error", err)
		sleep.For(ctx, lookAgainAfter)
	}
}

// Watch fails once most of the catalog's addresses lead to another store. Fewer are only
// logged: if a stranger takes one member's address, the other two still serve.
func (q Inquiry) Watch(ctx context.Context, inBucket Store) error {
	var logged map[string]Store
	for sleep.For(ctx, recheckEvery) {
		if err := q.outnumbered(inBucket); err != nil {
			return err
		}
		strangers := q.Members.Strangers()
		for address, store := range strangers {
			mismatch := Match(store, inBucket)
			if logged[address] != store {
				q.Logger.Error("an address in --etcd leads to another store, and is not used", "address", address, "error", mismatch)
			}
		}
		logged = strangers
	}
	return nil
}

// AwaitProof waits until the catalog has seen what this gateway writes, on every server.
// It fails if the catalog does not, or if the bucket keeps rejecting this gateway.
func (q Inquiry) AwaitProof(ctx context.Context) error {
	// The first limit is short, for a leader that is paused. It grows, for one whose bucket is slow.
	for limit := firstLimit; ; limit = min(2*limit, SlowestProof) {
		err := backing.OutlastRejection(ctx, func() error {
			if err := q.Prove(ctx, limit); err != nil {
				return err
			}
			return q.Way.Label(ctx)
		})
		switch {
		case err == nil, ctx.Err() != nil:
			return nil
		case errors.Is(err, ErrUnseen), errors.Is(err, backing.ErrRejected):
			return err
		}
		q.Logger.Warn("waiting until the catalog sees what this gateway writes", "error", err)
		sleep.For(ctx, proveAgainAfter)
	}
}

// Prove is the function of that name, with a limit on the leader's answer.
func (q Inquiry) Prove(ctx context.Context, limit time.Duration) error {
	return Prove(ctx, q.Way.Bucket, func(ctx context.Context, question []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return q.Members.Witness(ctx, question)
	})
}

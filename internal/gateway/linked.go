package gateway

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/admin/residency"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/linked"
	"mayfly/internal/linked/keylock"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// askOrigin asks a gateway where a linked object is.
const askOrigin rpc.Method[stripe.ContentID, string] = "LinkedOrigin"

// buildLinks makes the clients for the linked buckets, if there are any.
func (g *gateway) buildLinks(ctx context.Context) (err error) {
	config := linked.Config{
		Region: g.config.Bucket.Region, Dial: g.network.Dial, AskOthers: g.askOthersForOrigin, Logger: g.logger,
		Spool: g.spool,
		Join: func(ctx context.Context, names []string, effect string, canGetOn func() bool) (linked.Hold, error) {
			return keylock.Join(ctx, g.etcd, names, effect, canGetOn)
		},
		Note:    func(ctx context.Context, name string) (string, error) { return g.store.LinkedSource(ctx, name) },
		SetNote: func(ctx context.Context, name, text string) error { return g.store.SetLinkedSource(ctx, name, text) },
		ReplaceNote: func(ctx context.Context, name, old, text string) error {
			return g.store.ReplaceNote(ctx, name, old, text)
		},
		InMemory: func(ctx context.Context, s stripe.Stripe) bool {
			state, err := g.keeper.Stat(ctx, s)
			return err == nil && state.Columns >= int(s.Data)
		},
		// The tier is built later, because it reads from the links.
		Shape: func(size int64) stripe.Shape { return g.tier.PartShape(1, size) },
		Pace:  func(ctx context.Context, bytes int64) { g.tier.PassThrough(ctx, bytes) },
	}
	if path := g.config.Clients.LinkedBuckets; path != "" {
		config.Links, err = linked.Load(path)
		if err != nil {
			return fmt.Errorf("--linked-buckets: %w", err)
		}
	}
	g.linked, err = linked.New(ctx, config)
	if err != nil {
		return err
	}
	if name := g.config.Bucket.BackingBucket; g.linked.Find(name) != nil {
		return fmt.Errorf("linked bucket %q: %w", name, linked.ErrOwnBucket)
	}
	askReach.Handle(g.peerServer, g.tellReach)
	askOrigin.Handle(g.peerServer, func(_ context.Context, content *stripe.ContentID) (*string, error) {
		return new(g.linked.Origin(*content)), nil
	})
	return nil
}

// askOthersForOrigin returns the first answer of a gateway that knows, or "".
func (g *gateway) askOthersForOrigin(ctx context.Context, content stripe.ContentID) string {
	return askAll(ctx, g, askOrigin, content)
}

// watchLinks opens each linked bucket for use as soon as it has been checked, and waits out outages
// meanwhile. It returns an error for a link that must not be served.
func (g *gateway) watchLinks(ctx context.Context) error {
	watching, ctx := errgroup.WithContext(ctx)
	watching.Go(func() error { return g.freeNames(ctx) })
	watching.Go(func() error { // even without links, or a rebuild would count only from when one is added
		keylock.Sweep(ctx, g.etcd)
		return nil
	})
	watching.Go(func() error {
		g.compareLinks(ctx)
		return nil
	})
	for _, b := range g.linked.All() {
		named := func(err error) error {
			if err != nil {
				return fmt.Errorf("linked bucket %q: %w", b.Bucket, err)
			}
			return nil
		}
		watching.Go(func() error { return named(g.watchLink(ctx, b)) })
		watching.Go(func() error { return named(g.keepName(ctx, b.Bucket)) })
	}
	return watching.Wait()
}

// watchLink first needs the name to be reserved, and one answer from the store's own bucket.
// Their outages are reported elsewhere.
func (g *gateway) watchLink(ctx context.Context, b *linked.Bucket) error {
	for ; ctx.Err() == nil; sleep.For(ctx, probePeriod) {
		err := g.reserveName(ctx, b.Bucket)
		if errors.Is(err, errNameTaken) {
			return err
		}
		if err != nil {
			continue
		}
		epochs, err := identity.ReadEpochs(ctx, g.bucket)
		if err == nil && epochs.Last.Store != "" {
			return b.Watch(ctx, epochs.LastKey(), epochs.Last.Store)
		}
	}
	return nil
}

// withLinked adds the linked buckets to what `warm`, `stat` and `evict` can list.
type withLinked struct {
	residency.Catalog
	linked *linked.Set
}

func (w withLinked) Bucket(ctx context.Context, name string) (object.Bucket, error) {
	if w.linked.Find(name) != nil {
		return object.Bucket{BucketRef: object.BucketRef{Name: name}}, nil
	}
	return w.Catalog.Bucket(ctx, name)
}

func (w withLinked) List(ctx context.Context, ref object.BucketRef, q object.Query) (object.Page[object.Version], error) {
	if b := w.linked.Find(ref.Name); b != nil {
		return b.Versions(ctx, q)
	}
	return w.Catalog.List(ctx, ref, q)
}

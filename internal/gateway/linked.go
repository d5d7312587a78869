package gateway

import (
	"context"
	"fmt"

	"mayfly/internal/admin/residency"
	"mayfly/internal/base/twin"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// askOrigin asks a gateway where a linked object is.
const askOrigin rpc.Method[stripe.ContentID, string] = "LinkedOrigin"

// askRemembered asks a gateway what a linked bucket has said of an immutable object.
const askRemembered rpc.Method[linked.Recollection, linked.Recalled] = "LinkedRemembered"

// buildLinks makes the clients for the linked buckets, if there are any.
func (g *gateway) buildLinks(ctx context.Context) (err error) {
	config := linked.Config{
		Region: g.config.Bucket.Region, OwnBucket: g.config.Bucket.BackingBucket, Dial: g.network.Dial, AskOthers: g.askOthersForOrigin, Logger: g.logger,
		Spool: g.spool, Twins: twin.UsualPairs,
		Recall: func(ctx context.Context, r linked.Recollection) linked.Recalled {
			return askAll(ctx, g, askRemembered, r)
		},
		Join:    g.joinLocks,
		Note:    func(ctx context.Context, name string) (string, error) { return g.store.LinkedSource(ctx, name) },
		SetNote: func(ctx context.Context, name, text string) error { return g.store.SetLinkedSource(ctx, name, text) },
		ReplaceNote: func(ctx context.Context, name, old, text string) error {
			return g.store.ReplaceNote(ctx, name, old, text)
		},
		// The tier is built later, because it reads from the links.
		Shape: func(size int64) stripe.Shape { return g.tier.Writer.PartShape(1, size) },
		Pace:  func(ctx context.Context, bytes int64) { g.tier.Shared.PassThrough(ctx, bytes) },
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
	askRemembered.Handle(g.peerServer, func(_ context.Context, r *linked.Recollection) (*linked.Recalled, error) {
		return new(g.linked.Recall(*r)), nil
	})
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

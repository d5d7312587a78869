package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/admin/residency"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/linked"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	// askOrigin asks a gateway where a linked object is.
	askOrigin rpc.Method[stripe.ContentID, string] = "LinkedOrigin"
	// vetAgainAfter is the pause before a link is checked again, when something did not answer.
	vetAgainAfter = 200 * time.Millisecond
	// triesPerWarning keeps the log quiet while a new catalog opens.
	triesPerWarning = 25
)

var errNameTaken = errors.New("a bucket of that name exists in Mayfly, and the link would hide it: empty and delete that one first")

// buildLinks makes the clients for the linked buckets, if there are any.
func (g *gateway) buildLinks(ctx context.Context) (err error) {
	config := linked.Config{
		Region: g.config.Bucket.Region, Dial: g.dialBucket, AskOthers: g.askOthersForOrigin, Logger: g.logger,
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
	askOrigin.Handle(g.peerServer, func(_ context.Context, content *stripe.ContentID) (*string, error) {
		return new(g.linked.Origin(*content)), nil
	})
	return nil
}

// askOthersForOrigin returns the first answer of a gateway that knows, or "".
func (g *gateway) askOthersForOrigin(ctx context.Context, content stripe.ContentID) string {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	members := g.roster.Members()
	answers := make(chan *string, len(members))
	for _, member := range members {
		go func() {
			origin, _ := askOrigin.Call(ctx, g.peerClient, member.Peer, &content) // silence is like not knowing
			answers <- origin
		}()
	}
	for range members {
		if origin := <-answers; origin != nil && *origin != "" {
			return *origin
		}
	}
	return ""
}

// vetLinks opens each linked bucket for use as soon as it has been checked, and waits out outages
// meanwhile. It returns an error for a link that must not be served.
func (g *gateway) vetLinks(ctx context.Context) error {
	vetting, ctx := errgroup.WithContext(ctx)
	for _, b := range g.linked.All() {
		vetting.Go(func() error {
			for try := 1; ; try++ {
				err := g.vetLink(ctx, b)
				if errors.Is(err, errNameTaken) || errors.Is(err, linked.ErrOwnBucket) {
					return fmt.Errorf("linked bucket %q: %w", b.Bucket, err)
				}
				if err == nil || !sleep.For(ctx, vetAgainAfter) {
					return nil
				}
				if try%triesPerWarning == 0 {
					g.logger.Warn("a linked bucket is not served until it has been checked", "bucket", b.Bucket, "error", err)
				}
			}
		})
	}
	return vetting.Wait()
}

func (g *gateway) vetLink(ctx context.Context, b *linked.Bucket) error {
	_, err := g.catalog.Bucket(ctx, b.Bucket)
	if err == nil {
		return errNameTaken
	}
	if !errors.Is(err, object.ErrNoSuchBucket) {
		return err
	}
	epochs, err := identity.ReadEpochs(ctx, g.bucket)
	if err != nil {
		return err
	}
	if epochs.Last.Store == "" {
		return errors.New("the backing bucket names no store")
	}
	return b.Vet(ctx, epochs.LastKey(), epochs.Last.Store)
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

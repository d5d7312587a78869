// Package doctor is `mayfly doctor`. Diagnose runs in the command, and writes, reads and deletes
// an object as a client does. In between, a gateway's Examiner shows that every gateway can read that
// object from the instances that hold it, and measures the platform on those instances. Package
// health judges what they find.
//
// It is safe on a store in use. It touches no object but its own, it asks instances for bytes as the
// least urgent of readers, and it uses up the calls of one function at a time, for about a second,
// which parity hides from other readers. journal/health.md has the measurements.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"mayfly/internal/admin/health"
	"mayfly/internal/cluster/membership"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/fleet"
	"mayfly/internal/fleet/directory"
	"mayfly/internal/fleet/link"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

const (
	readTimeout = 5 * time.Second

	askRead rpc.Method[sample, struct{}] = "ReadSample"
)

// Config is what an Examiner needs.
type Config struct {
	Store     *store.Store
	Directory *directory.Keeper
	Hub       *link.Hub
	OnHosts   bool
	Roster    *membership.Roster
	Server    *rpc.Server
	Client    *rpc.Client
}

// Examiner examines the fleet from one gateway.
type Examiner struct {
	cfg     Config
	running sync.Mutex
}

// sample is a stripe, and the instances that hold it.
type sample struct {
	Stripe  stripe.Stripe
	Holders []fleet.Holder
}

// NewExaminer returns an Examiner, and makes cfg.Server answer the examiners of other gateways.
func NewExaminer(cfg Config) *Examiner {
	askRead.Handle(cfg.Server, func(ctx context.Context, s *sample) (*struct{}, error) { return nil, s.read(ctx, cfg.Hub) })
	return &Examiner{cfg: cfg}
}

// Examine takes a few seconds, and works on the first stripe of an object that is in memory.
func (e *Examiner) Examine(ctx context.Context, bucket, key string) (health.Platform, error) {
	if !e.running.TryLock() {
		return health.Platform{}, errors.New("another examination is under way on this gateway")
	}
	defer e.running.Unlock()
	s, err := e.find(ctx, bucket, key)
	if err != nil {
		return health.Platform{}, err
	}
	p := health.Platform{OnHosts: e.cfg.OnHosts, Unread: e.readEverywhere(ctx, s)}
	if p.Unread[e.cfg.Roster.Self().Name] == "" {
		s.measure(ctx, e.cfg.Hub, &p)
	}
	return p, ctx.Err()
}

func (e *Examiner) find(ctx context.Context, bucket, key string) (sample, error) {
	b, err := e.cfg.Store.Bucket(ctx, bucket)
	if err != nil {
		return sample{}, err
	}
	version, err := e.cfg.Store.Head(ctx, b.BucketRef, key)
	if err != nil {
		return sample{}, err
	}
	if len(version.Blobs) == 0 || version.Blobs[0].Size == 0 {
		return sample{}, errors.New("the object is too small to be kept in instances")
	}
	first := version.Blobs[0].Stripe(0)
	state, err := e.cfg.Directory.Stat(ctx, first)
	if err == nil && state.Columns < int(first.Data) {
		err = errors.New("the object is not in memory")
	}
	return sample{first, state.Holders}, err
}

// readEverywhere returns the reason for each gateway of this zone that cannot read the sample.
func (e *Examiner) readEverywhere(ctx context.Context, s sample) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, 2*readTimeout)
	defer cancel()
	zone := e.cfg.Roster.Self().Zone
	gateways := slices.DeleteFunc(slices.Clone(e.cfg.Roster.Members()), func(g membership.Gateway) bool { return g.Draining || g.Zone != zone })
	errs := make([]error, len(gateways))
	var asking sync.WaitGroup
	for i, g := range gateways {
		asking.Go(func() { _, errs[i] = askRead.Call(ctx, e.cfg.Client, g.Peer, &s) })
	}
	asking.Wait()
	unread := map[string]string{}
	for i, err := range errs {
		if err != nil {
			unread[gateways[i].Name] = err.Error()
		}
	}
	return unread
}

// read fetches the first row from every holder, past all caches. It fails unless enough of them
// answer for a client's read to do without the bucket.
func (s sample) read(ctx context.Context, hub *link.Hub) error {
	if !s.Stripe.Valid() {
		return errors.New("malformed stripe")
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	errs := make([]error, len(s.Holders))
	var reading sync.WaitGroup
	for i, h := range s.Holders {
		reading.Go(func() { errs[i] = s.readRow(ctx, hub, h) })
	}
	reading.Wait()
	failures := slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	if answered := len(s.Holders) - len(failures); answered < int(s.Stripe.Data) && len(failures) > 0 {
		return fmt.Errorf("only %d of %d instances answered: %w", answered, len(s.Holders), failures[0])
	}
	return nil
}

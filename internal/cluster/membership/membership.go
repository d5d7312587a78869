// Package membership keeps the list of live gateways.
//
// Each gateway holds an entry in etcd under a short lease, and puts it back by
// itself after a pause, a partition or a rebuild of the catalog. The list is a
// hint for sharing out work: it may be stale, and two gateways may disagree,
// so no answer to a client may depend on it.
package membership

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// See journal/shard-ownership.md for leaseTTL.
const (
	prefix   = "roster/"
	leaseTTL = 2 * time.Second
	beat     = 300 * time.Millisecond
	// Short enough for a second try, at another member, within one lease.
	callTimeout = 700 * time.Millisecond
	// nameWait is several times what the entry of a dead gateway lasts, even across an election.
	nameWait = 4 * leaseTTL
)

// ErrNameTaken ends a gateway whose name another one goes on using.
var ErrNameTaken = errors.New("another live gateway has this --name")

// Gateway is one live gateway.
type Gateway struct {
	Name     string `json:"name"`
	Peer     string `json:"peer"`            // host:port for calls from other gateways
	Link     string `json:"link"`            // host:port that instances dial
	S3       string `json:"s3"`              // host:port that agents dial
	Hosts    string `json:"hosts,omitempty"` // host:port that hosts dial; empty on Lambda
	Zone     string `json:"zone,omitempty"`  // empty in a store without zones
	Boot     string `json:"boot"`            // set by New; differs after every restart
	Draining bool   `json:"draining,omitempty"`
	NoBucket bool   `json:"no_bucket,omitempty"` // it cannot use the bucket
	Format   int    `json:"format,omitempty"`    // of the store, as far as it knows them; 0 before format 4
	// Slow means that it answers, but far later than its peers. It should own no shard, and get no work that another can do.
	Slow bool `json:"slow,omitempty"`
}

// Roster registers one gateway and follows the others.
type Roster struct {
	// OnRejoin, if set before Run, is called when this gateway is listed again after a time in which the others did not
	// know of it. It returns before Registered is true again.
	OnRejoin func()

	etcd   *clientv3.Client
	logger *slog.Logger
	nudge  chan struct{}
	lease  clientv3.LeaseID // belongs to Run

	mu        sync.Mutex
	self      Gateway
	members   []Gateway
	changed   chan struct{}
	currentAt time.Time
}

// New returns a roster that is empty until Run has reached etcd.
func New(etcd *clientv3.Client, self Gateway, logger *slog.Logger) *Roster {
	self.Boot = rand.Text()
	return &Roster{etcd: etcd, logger: logger, self: self, nudge: make(chan struct{}, 1), changed: make(chan struct{})}
}

// Self returns this gateway's own entry.
func (r *Roster) Self() Gateway {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.self
}

// Members returns the last known list, by name. It is shared: do not change it.
func (r *Roster) Members() []Gateway {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.members
}

// First reports whether no other gateway ranks above this one. They rank by name, but those
// that are draining or slow come later, then those without the bucket, and last those
// that an upgrade has left behind.
func (r *Roster) First() bool {
	self := r.Self()
	return !slices.ContainsFunc(r.Members(), func(m Gateway) bool {
		return m.Name != self.Name && cmp.Or(self.Format-m.Format, m.penalty()-self.penalty(), cmp.Compare(m.Name, self.Name)) < 0
	})
}

func (g Gateway) penalty() int {
	switch {
	case g.NoBucket:
		return 2
	case g.Draining, g.Slow:
		return 1
	}
	return 0
}

// SetNoBucket tells the others, with the next beat, whether this gateway has lost the bucket.
func (r *Roster) SetNoBucket(lost bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.self.NoBucket = lost
}

// SetSlow tells the others whether this gateway is slow.
func (r *Roster) SetSlow(slow bool) {
	r.mu.Lock()
	r.self.Slow = slow
	r.mu.Unlock()
	r.refreshSoon()
}

// Changed returns a channel that closes at the next change of Members.
// Take it before reading Members, or a change may slip between the two.
func (r *Roster) Changed() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.changed
}

// Registered reports whether this gateway renewed its entry within the last
// lease. If not, the others may be taking over its work.
func (r *Roster) Registered() bool { return r.Age() < leaseTTL }

// Age is the time since this gateway last renewed its entry and read the list.
func (r *Roster) Age() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.currentAt)
}

// Drain tells the others that this gateway is about to leave.
func (r *Roster) Drain() {
	r.mu.Lock()
	r.self.Draining = true
	r.mu.Unlock()
	r.refreshSoon()
}

// Run keeps the entry and the list fresh until ctx ends, then withdraws the entry.
// It fails only with ErrNameTaken.
func (r *Roster) Run(ctx context.Context) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() { r.watch(ctx) })
	ticker := time.NewTicker(beat)
	defer ticker.Stop()
	var takenFor time.Duration // counted in beats, so that a pause of this process is no evidence
	for {
		err := r.refresh(ctx)
		if !errors.Is(err, ErrNameTaken) {
			takenFor = 0
		} else if takenFor > nameWait {
			return err
		}
		if err != nil {
			r.logger.Debug("roster not refreshed", "error", err)
		}
		select {
		case <-ticker.C:
			takenFor += beat
		case <-r.nudge:
		case <-ctx.Done():
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
			defer cancel()
			_, _ = r.etcd.Revoke(ctx, r.lease) // failing that, it expires
			return nil
		}
	}
}

// refresh reads the whole list each time. With a few dozen gateways that is
// cheap, and it carries no revision over from a catalog that has been rebuilt.
func (r *Roster) refresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	start := time.Now()
	self := r.Self()
	if err := r.renewLease(ctx); err != nil {
		return err
	}
	members, leased, err := list(ctx, r.etcd, r.lease)
	if err == nil {
		err = checkName(self, members)
	}
	if err == nil && !(leased && slices.Contains(members, self)) {
		err = r.register(ctx, self)
		if !leased && r.Members() != nil && r.OnRejoin != nil {
			r.OnRejoin()
		}
		if err == nil {
			members, _, err = list(ctx, r.etcd, r.lease)
		}
	}
	if err != nil {
		return err
	}
	r.publish(members, start)
	return nil
}

// checkName fails if another gateway has self's name. One that had self's address too is dead, and is replaced at once.
func checkName(self Gateway, members []Gateway) error {
	for _, m := range members {
		if m.Name != self.Name || m.Peer == self.Peer {
			continue
		}
		if m.Draining {
			return fmt.Errorf("waiting for the gateway at %s to give up its name", m.Peer)
		}
		return fmt.Errorf("%w: %s, at %s", ErrNameTaken, m.Name, m.Peer)
	}
	return nil
}

func (r *Roster) renewLease(ctx context.Context) error {
	if r.lease != clientv3.NoLease {
		if _, err := r.etcd.KeepAliveOnce(ctx, r.lease); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return err
		}
	}
	grant, err := r.etcd.Grant(ctx, int64(leaseTTL/time.Second))
	if err != nil {
		return err
	}
	r.lease = grant.ID
	return nil
}

func (r *Roster) register(ctx context.Context, self Gateway) error {
	entry, err := json.Marshal(self)
	if err == nil {
		_, err = r.etcd.Put(ctx, prefix+self.Name, string(entry), clientv3.WithLease(r.lease))
	}
	return err
}

// List returns the registered gateways, for a node that is not one.
func List(ctx context.Context, etcd clientv3.KV) ([]Gateway, error) {
	members, _, err := list(ctx, etcd, clientv3.NoLease)
	return members, err
}

// list also reports whether an entry hangs on a lease.
func list(ctx context.Context, etcd clientv3.KV, lease clientv3.LeaseID) (members []Gateway, leased bool, err error) {
	response, err := etcd.Get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return nil, false, err
	}
	members = make([]Gateway, len(response.Kvs))
	for i, entry := range response.Kvs {
		if err := json.Unmarshal(entry.Value, &members[i]); err != nil {
			return nil, false, err
		}
		leased = leased || clientv3.LeaseID(entry.Lease) == lease
	}
	return members, leased, nil
}

// overruleSlowMajority clears Slow everywhere if over half of the gateways that are otherwise fit have it.
// Each judges only itself, so this is what makes sure that enough are left to do the work.
func overruleSlowMajority(members []Gateway) {
	var fit, slow int
	for _, m := range members {
		if m.Draining || m.NoBucket {
			continue
		}
		fit++
		if m.Slow {
			slow++
		}
	}
	if 2*slow > fit {
		for i := range members {
			members[i].Slow = false
		}
	}
}

func (r *Roster) publish(members []Gateway, asOf time.Time) {
	overruleSlowMajority(members)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.currentAt = asOf
	if slices.Equal(members, r.members) {
		return
	}
	r.members = members
	close(r.changed)
	r.changed = make(chan struct{})
	r.logger.Info("roster changed", "gateways", len(members))
}

// watch only makes a refresh come sooner. A watch can go quiet for good, on a
// paused member or a rebuilt catalog, so each is replaced after a while.
func (r *Roster) watch(ctx context.Context) {
	for ctx.Err() == nil {
		term, cancel := context.WithTimeout(ctx, 5*leaseTTL)
		for range r.etcd.Watch(term, prefix, clientv3.WithPrefix()) {
			r.refreshSoon()
		}
		<-term.Done()
		cancel()
	}
}

func (r *Roster) refreshSoon() {
	select {
	case r.nudge <- struct{}{}:
	default:
	}
}

// Package member runs one member of the embedded catalog: an etcd server, and the replica of the
// records that follows it. It never votes or answers on a disk that it did not fill itself.
//
// Raft is safe only if a voter remembers what it acknowledged, and no process
// can tell whether its disk is the one it left. So a member discards its
// database at start, and every etcd identity lives and dies with one process:
//
//   - If the others have a leader, it removes its dead identity, joins as a
//     learner under a new one, and is promoted once it has copied the records and caught up.
//   - If they cannot have one, a majority records a new epoch in the bucket and
//     starts an empty etcd cluster, which Config.Rebuild fills from the bucket.
//
// An old epoch cannot answer once a newer one has had a leader. That election
// took two of the three members at the same moment, and each had stopped its
// old server first. This leaves the old epoch one voter at most, and an epoch
// never has fewer than two, so it can neither serve nor admit anyone again.
//
// That argument holds among the processes of one catalog. epoch.go explains how
// a second catalog is kept off the bucket, and store.go how a member finds that it
// was given the wrong bucket. In both cases Serve returns an error that says so.
// Package handover moves the leadership away from a member that cannot use the bucket.
package member

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage"

	"mayfly/internal/backing"
	"mayfly/internal/base/bill"
	"mayfly/internal/base/clock"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/rpc"
	"mayfly/internal/cluster/slowness"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/identity/lineage"
	"mayfly/internal/metadata/member/handover"
	"mayfly/internal/metadata/witness"
)

const (
	pollEvery   = 100 * time.Millisecond
	pollTimeout = 700 * time.Millisecond
	// refusalPause keeps a member from hammering a bucket that refuses it.
	refusalPause = 500 * time.Millisecond
)

// Config describes one member.
type Config struct {
	Name string
	// Dir is scratch space. Only the note of the store's history (note.go) outlives the process.
	Dir string
	// Members maps each of the 1 or 3 names to the peer address that others dial.
	Members map[string]string
	// ClientAddress is where the other members reach the client listener.
	ClientAddress string
	// SourceAddress is the IP address that raft dials from; it may be empty.
	SourceAddress string
	// Quota bounds etcd's database, in bytes. Zero is etcd's default.
	Quota int64
	// DiskLimit bounds the tables, in bytes, unless it is zero. The disk's free space always does.
	DiskLimit int64
	Network   *network.Network
	// Bucket must also carry the requests of Rebuild and of the Appender.
	Bucket *handover.Watch
	// Servers is Bucket without its wrappers, so that backing.Servers can tell its servers apart. It is required.
	Servers backing.Bucket
	// Unguarded is Servers without its guard, if it has one.
	Unguarded backing.Bucket
	// Clock, if set, follows the bucket's answers. A gateway that starts asks what it has seen.
	Clock *clock.Clock
	// UsesKMS is backing.SawKMS for the bucket. Nil means that it uses none.
	UsesKMS func() bool
	// Direct says that the bucket is reached at S3 itself. See identity/direct.go.
	Direct bool
	// Store says where Bucket is. Its id is left empty.
	Store identity.Store
	// Secret is the cluster's, and may be empty.
	Secret string
	// TakeOver allows an epoch to follow one that had other members, addresses or secret.
	TakeOver bool
	// Rebuild fills an epoch's records from the bucket. Each new leader calls it
	// until it succeeds, so it must cope with finding the work half or all done.
	Rebuild func(ctx context.Context, etcd *clientv3.Client, records catalog.KV, epoch uint64) error
	// Examine is called before an older store is raised to this format, after which there is no way
	// back. It returns an error only if this version could not use the bucket, and that ends the process.
	Examine func(ctx context.Context) error
	// Sweep, if set, runs for as long as this member votes, and must return when ctx ends.
	Sweep func(ctx context.Context, etcd clientv3.KV)
	// TakeBill, if set, returns what this process has spent since the last call, for a gateway to log.
	TakeBill func() bill.Counts
	// Appender, if set, is the commit log's part of this process.
	Appender *Appender
	Logger   *slog.Logger
}

// Member is one catalog process.
type Member struct {
	cfg         Config
	boot        string
	scratch     string // this process's folder for small files
	files       network.Files
	polls       *http.Client
	calls       *rpc.Client
	peerCalls   *rpc.Server
	witness     *witness.Member
	panel       *witness.Panel
	incarnation atomic.Pointer[incarnation] // nil between two incarnations
	highest     atomic.Uint64
	store       atomic.Pointer[identity.Store]
	fail        context.CancelCauseFunc // ends Serve

	bucketTrouble atomic.Pointer[string] // as in Status
	pollErrors    sync.Map               // of the last poll of each other member, by name; nil if it answered
	silences      sync.Map               // the *patience.Silence of each member, by address
	inOtherWords  sync.Map               // the last process of each other member that noteOtherWords has named
	proofs        proofs
	notebook      *lineage.Notebook
	heardNotes    sync.Map                  // the *lineage.Note of each other member, by name
	polled        atomic.Pointer[[]Status]  // the peers that answered last
	probingDisk   atomic.Pointer[time.Time] // since when, if it is
	lacksRoom     atomic.Bool               // see awaitRoom
	speed         slowness.Watch
	slow          atomic.Bool
}

// New checks cfg.
func New(cfg Config) (*Member, error) {
	if n := len(cfg.Members); n != 1 && n != 3 {
		return nil, fmt.Errorf("--members names %d members, want 1 or 3", n)
	}
	if _, ok := cfg.Members[cfg.Name]; !ok {
		return nil, fmt.Errorf("--name %q is not among --members", cfg.Name)
	}
	if host, _, err := net.SplitHostPort(cfg.ClientAddress); err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return nil, fmt.Errorf("other members cannot dial %q: give --client-advertise HOST:PORT", cfg.ClientAddress)
	}
	names := map[string]string{}
	for name, address := range cfg.Members {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("--members: %s: %w", name, err)
		}
		if other, taken := names[address]; taken {
			return nil, fmt.Errorf("--members: %s and %s have the same address", name, other)
		}
		names[address] = name
		if err := cfg.Network.CheckLink(address); err != nil {
			return nil, err
		}
	}
	cfg.Quota = max(cmp.Or(cfg.Quota, storage.DefaultQuotaBytes), leastQuota)
	if cfg.UsesKMS == nil {
		cfg.UsesKMS = func() bool { return false }
	}
	if cfg.Servers == nil {
		return nil, errors.New("a member needs the servers of its bucket")
	}
	polls := &http.Transport{DialContext: cfg.Network.Dial, TLSClientConfig: cfg.Network.ClientTLS()}
	m := &Member{cfg: cfg, boot: rand.Text(), polls: &http.Client{Transport: polls, Timeout: pollTimeout}}
	m.notebook = lineage.NewNotebook(cfg.Dir)
	m.calls = rpc.NewClient(cfg.Network, cfg.Secret)
	m.witness = witness.NewMember(cfg.Servers, cmp.Or(cfg.Unguarded, cfg.Servers), cfg.Direct)
	m.panel = m.newPanel()
	m.peerCalls = m.newPeerCalls()
	copyCall.Handle(m.peerCalls, m.sendTables)
	saveCall.Handle(m.peerCalls, m.saveForPeer)
	noteCall.Handle(m.peerCalls, m.noteForPeer)
	m.polled.Store(new([]Status))
	m.store.Store(&cfg.Store)
	m.proofs.byName = map[string]*proof{}
	m.bucketTrouble.Store(new(""))
	return m, nil
}

// Serve runs the member until ctx ends, and closes both listeners.
func (m *Member) Serve(ctx context.Context, peers, clients net.Listener) error {
	var background sync.WaitGroup
	defer background.Wait()
	defer peers.Close()
	defer clients.Close()
	defer m.polls.CloseIdleConnections()
	defer m.calls.Close()

	unlock, err := m.prepareDir()
	if err != nil {
		return err
	}
	defer unlock()
	if err := m.notebook.Open(m.cfg.Name, m.cfg.Logger); err != nil {
		return err
	}
	defer m.notebook.Close()

	server := m.peerServer()
	defer server.Close()
	ctx, m.fail = context.WithCancelCause(ctx)
	defer m.fail(nil)
	background.Go(func() { m.fail(server.Serve(peers)) })
	background.Go(func() { m.fail(m.acceptClients(clients)) })
	background.Go(func() { m.learnStore(ctx) })
	background.Go(func() { m.checkServersIfAlone(ctx) })
	background.Go(func() { m.watchDisk(ctx) })
	background.Go(func() { m.watchSpeed(ctx) })
	background.Go(func() { m.saveNotes(ctx) })

	m.steer(ctx)
	m.retire()
	if err := context.Cause(ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// Status reports where the member stands.
func (m *Member) Status() Status {
	s := Status{Name: m.cfg.Name, Boot: m.boot, Client: m.cfg.ClientAddress, Highest: m.highest.Load(), Store: *m.store.Load()}
	s.Format = identity.StoreFormat
	s.Setup = m.cfg.setup()
	s.Note = m.notebook.Note()
	s.BucketTrouble = *m.bucketTrouble.Load()
	s.Delay = m.speed.Delay()
	s.Slow = m.slow.Load()
	if l := m.incarnation.Load(); l != nil && !l.over() {
		s.Epoch = l.epoch
		s.Record = l.record
		s.Voter, s.Led = l.votingState()
		if server := l.running(); server != nil && server.open.Load() {
			s.Space = server.space.Load()
		}
	}
	return s
}

// steer polls the others and carries out the decider's steps until ctx ends.
func (m *Member) steer(ctx context.Context) {
	d := decider{size: len(m.cfg.Members)}
	for last := time.Now(); ctx.Err() == nil; sleep.For(ctx, pollEvery) {
		others := m.pollPeers(ctx)
		m.polled.Store(new(slices.Clone(others)))
		// Time spent paused is no evidence that anything else is broken.
		elapsed := min(time.Since(last), pollTimeout+pollEvery)
		last = time.Now()
		switch next := d.next(m.Status(), others, elapsed); {
		case next.join != nil:
			m.begin(ctx, &incarnation{epoch: next.join.Epoch, sponsor: next.join.Client})
		case next.adopt != nil:
			m.begin(ctx, &incarnation{epoch: next.adopt.Epoch, record: next.adopt})
		case next.found:
			m.found(ctx, &d, others)
		}
	}
}

func (m *Member) found(ctx context.Context, d *decider, others []Status) {
	// The bucket may be slow, and the trouble over before it answers.
	needed := func() bool { return d.next(m.Status(), m.pollPeers(ctx), 0).found }
	record, err := m.recordEpoch(ctx, append(others, m.Status()), needed)
	switch {
	case errors.Is(err, errCalledOff):
	case errors.Is(err, errSecondCatalog), errors.Is(err, identity.ErrMismatch):
		m.fail(err)
	case err != nil:
		m.cfg.Logger.Warn("the catalog has no leader, and cannot open a new epoch yet", "error", err)
		sleep.For(ctx, refusalPause)
	case needed():
		d.clearTrouble()
		m.begin(ctx, &incarnation{epoch: record.Epoch, record: record})
	}
}

// recordEpoch stores an epoch record for the founders, unless the bucket has another catalog.
func (m *Member) recordEpoch(ctx context.Context, founders []Status, needed func() bool) (*EpochRecord, error) {
	epochs, err := m.readEpochs(ctx)
	if err != nil {
		return nil, err
	}
	if err := holdsTheirStore(epochs, founders); err != nil {
		return nil, err
	}
	notes, err := m.restores(epochs).InForce(ctx, m.notesWith(m.notebook.Note()))
	if err != nil {
		return nil, err
	}
	if err := m.checkNotedStore(notes, epochs.Last.Store); err != nil {
		return nil, err
	}
	if err := m.checkServers(ctx, epochs.Last.Store); err != nil {
		return nil, err
	}
	if outsiders(epochs, founders) {
		err = challenge(ctx, m.bucket(), needed)
	}
	if errors.Is(err, errSecondCatalog) {
		return nil, m.unlessByPeers(ctx, epochs, err)
	}
	if err != nil {
		return nil, err
	}
	if err := m.checkOldMembers(ctx, epochs.Last); err != nil {
		return nil, err
	}
	if err := m.checkUpgrade(ctx, epochs); err != nil {
		return nil, err
	}
	draft := m.cfg.draft()
	draft.Founders = map[string]string{}
	for _, s := range founders {
		draft.Founders[s.Name] = s.Boot
	}
	return epochs.Append(ctx, m.bucket(), draft)
}

// checkUpgrade leaves an older store to its own version, unless this one can serve it.
func (m *Member) checkUpgrade(ctx context.Context, epochs identity.Epochs) error {
	if epochs.Last.Epoch == 0 || epochs.Last.Format == identity.StoreFormat {
		return nil
	}
	if err := m.cfg.Examine(ctx); err != nil {
		m.fail(fmt.Errorf("the store was not upgraded, and its earlier version can still serve it: %w", err))
	}
	return ctx.Err()
}

// unlessByPeers returns answer unless our own peers may have given it, by opening an epoch
// after the bucket said before. Then the next challenge, if one is needed, will tell.
func (m *Member) unlessByPeers(ctx context.Context, before identity.Epochs, answer error) error {
	now, err := m.readEpochs(ctx)
	if err != nil {
		return err
	}
	if now.Opened != before.Opened {
		return errCalledOff
	}
	return fmt.Errorf("%w (this member was given %v)", answer, m.Status().Store)
}

// begin starts an incarnation, strictly after the last one has stopped.
func (m *Member) begin(ctx context.Context, l *incarnation) {
	m.retire()
	m.highest.Store(max(m.highest.Load(), l.epoch))
	l.start(ctx, m)
	m.incarnation.Store(l)
}

func (m *Member) retire() {
	l := m.incarnation.Swap(nil)
	if l != nil {
		l.stop()
	}
}

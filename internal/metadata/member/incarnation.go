package member

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/identity/lineage"
	"mayfly/internal/metadata/member/memberclient"
)

const (
	// changeTimeout bounds one attempt to change the membership.
	changeTimeout = 2 * time.Second
	// catchUpTimeout is for a learner that has stalled. Copying etcd's
	// database takes far less.
	catchUpTimeout = 10 * time.Minute
	// maxRebuildPause is the pace of a rebuild that waits for the operator.
	maxRebuildPause = 2 * time.Second
)

// incarnation is one etcd identity, from its empty directory to its last vote. It is
// either a founder's, with an epoch record, or a joiner's, with a sponsor.
type incarnation struct {
	epoch   uint64
	record  *EpochRecord
	sponsor string // the client address of a member that has a leader

	member *Member
	logger *slog.Logger
	tag    string // tells this incarnation from every other
	server atomic.Pointer[server]
	cancel context.CancelFunc
	done   chan struct{}
	// successor is set once the member's note may pass on to this catalog.
	successor atomic.Pointer[lineage.Successor]
	// secured is the last entry that this member has had a majority sync.
	secured atomic.Uint64
}

func (l *incarnation) start(ctx context.Context, m *Member) {
	l.member = m
	l.logger = m.cfg.Logger.With("epoch", l.epoch)
	l.tag = rand.Text()
	ctx, l.cancel = context.WithCancel(ctx)
	l.done = make(chan struct{})
	go func() {
		defer close(l.done)
		if err := l.run(ctx); ctx.Err() == nil {
			l.logger.Warn("giving up this identity", "error", err)
		}
	}()
}

// stop returns once the incarnation can never vote or answer again.
func (l *incarnation) stop() {
	l.cancel()
	<-l.done
}

func (l *incarnation) over() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

// running returns the incarnation's server, if there is an incarnation and it has one.
func (l *incarnation) running() *server {
	if l == nil {
		return nil
	}
	return l.server.Load()
}

func (l *incarnation) votingState() (voter, led bool) {
	s := l.running()
	if s == nil {
		return l.record != nil, false
	}
	open := s.open.Load()
	return open || l.record != nil, open && s.etcd.Lead() != 0
}

// run starts etcd and the replica, waits until they have caught up, and then serves until either stops.
func (l *incarnation) run(ctx context.Context) error {
	if err := l.member.awaitRoom(ctx, l.logger); err != nil {
		return err
	}
	id, err := l.credentials(ctx)
	if err != nil {
		return err
	}
	s, err := startServer(ctx, l.member.serverConfig(id, l.logger), l.epoch)
	if err != nil {
		return err
	}
	defer s.stop()
	var duties sync.WaitGroup
	defer duties.Wait()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	s.member = l.member
	s.records = l.newReplica(ctx, s)
	s.saver = &saver{Replica: s.records, alive: ctx, incarnation: l, server: s}
	duties.Go(s.saver.wait)
	duties.Go(func() { giveUp(s.records.Run()) })
	duties.Go(func() { l.yieldWithoutTables(ctx, s) })
	duties.Go(func() { l.measure(ctx, s) })
	memberclient.HandleRecords(s.rpc, func(ctx context.Context, request []byte) ([]byte, error) {
		return remotekv.Serve(ctx, s.saver, request)
	})
	if appender := l.member.cfg.Appender; appender != nil {
		memberclient.HandleCommits(s.rpc, appender.Commit)
	}
	memberclient.HandleWitness(s.rpc, l.member.witnessForGateway)
	if l.member.cfg.Clock != nil {
		memberclient.HandleClock(s.rpc, l.member.cfg.Clock)
	}
	go s.rpc.Serve(s.clients) // returns only once stopped
	l.server.Store(s)
	defer l.server.Store(nil)

	if err := s.catchUp(ctx); err != nil {
		return err
	}
	l.logger.Info("caught up and voting", "id", s.etcd.MemberID().String())

	l.startVotersDuties(ctx, s, &duties)
	s.open.Store(true)
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-s.etcd.StoppingNotify():
		return errStopped
	}
}

// startVotersDuties starts the background work of a member that has caught up.
func (l *incarnation) startVotersDuties(ctx context.Context, s *server, duties *sync.WaitGroup) {
	note := l.member.notebook.Note() // before it passes on to this catalog
	duties.Go(func() { l.rebuild(ctx, s) })
	duties.Go(func() { l.watchBucket(ctx, s) })
	duties.Go(func() {
		s.duringEachTerm(ctx, func(ctx context.Context) { l.member.cfg.Bucket.Lead(ctx, council{l.member, s}) })
	})
	duties.Go(func() { s.duringEachTerm(ctx, func(ctx context.Context) { l.dropHistory(ctx, s) }) })
	duties.Go(func() { s.duringEachTerm(ctx, func(ctx context.Context) { l.publishLoss(ctx, s) }) })
	duties.Go(func() { l.yieldWhileSlow(ctx, s) })
	duties.Go(func() { l.yieldWithoutLargePackets(ctx, s) })
	duties.Go(func() { s.campaignEarly(ctx) })
	duties.Go(func() { l.endAlarms(ctx, s) })
	duties.Go(func() { l.sweep(ctx, s) })
	duties.Go(func() { l.keepNote(ctx, s) })
	duties.Go(func() {
		identity.KeepRecordReadable(ctx, l.member.checkpointBucket(), l.epoch, l.member.cfg.UsesKMS)
	})
	duties.Go(func() { s.discardAfterStandstills(ctx) })
	if appender := l.member.cfg.Appender; appender != nil {
		duties.Go(func() { l.admit(ctx, s, appender) })
		duties.Go(func() { l.honourClaims(ctx, s, appender, note) })
		duties.Go(func() { l.watchLevel(ctx, s) })
		duties.Go(func() { s.duringEachTerm(ctx, func(ctx context.Context) { l.lead(ctx, s, appender) }) })
	}
}

// credentials are what etcd needs to know to start an incarnation.
type credentials struct {
	dir     string
	name    string
	peers   types.URLsMap
	token   string
	founder bool
}

func (l *incarnation) credentials(ctx context.Context) (id credentials, err error) {
	m := l.member
	id = credentials{dir: filepath.Join(m.dataDir(), l.tag), name: m.cfg.Name, peers: types.URLsMap{}}
	if l.record == nil {
		l.logger.Info("joining as a learner", "sponsor", l.sponsor)
		id.peers, err = l.enrol(ctx)
		return id, err
	}
	l.logger.Info("founding a new epoch", "founders", len(l.record.Founders))
	id.founder = true
	id.token = "mayfly-" + strconv.FormatUint(l.epoch, 10)
	for name, boot := range l.record.Founders {
		id.peers[name] = types.URLs{m.peerURL(name, boot)}
	}
	return id, nil
}

// peerURL carries a tag that no other identity has. A joining etcd takes its id
// from whichever entry in a peer's member list has its URL, and a lagging peer
// still lists the dead identity at the same address.
func (m *Member) peerURL(name, tag string) url.URL {
	return url.URL{Scheme: m.scheme(), User: url.User(tag), Host: m.cfg.Members[name]}
}

// enrol replaces the identities at this address by one new learner, and
// returns the resulting membership.
func (l *incarnation) enrol(ctx context.Context) (types.URLsMap, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	cfg := l.member.cfg
	if err := cfg.Network.CheckLink(l.sponsor); err != nil {
		return nil, err
	}
	link := memberclient.Through(cfg.Network, []string{l.sponsor})
	link.AnyStore = true // the epoch may be waiting for the bucket, and so have no store yet
	sponsor, err := memberclient.New(link)
	if err != nil {
		return nil, err
	}
	defer sponsor.Close()

	self := l.member.peerURL(cfg.Name, l.tag)
	if err := removeDead(ctx, sponsor, self.Host); err != nil {
		return nil, fmt.Errorf("remove the previous identity: %w", err)
	}
	added, err := sponsor.MemberAddAsLearner(ctx, []string{self.String()})
	if err != nil {
		return nil, fmt.Errorf("add a learner: %w", err)
	}
	// Epochs only rise, so this also vouches for the sponsor during the calls above.
	if epoch, err := sponsor.Epoch(ctx); err != nil || epoch != l.epoch {
		return nil, errors.Join(errors.New("the sponsor may have left the epoch"), err)
	}
	peers := types.URLsMap{}
	for _, other := range added.Members {
		name := types.ID(other.ID).String()
		if other.ID == added.Member.ID {
			name = cfg.Name
		}
		peers[name], err = types.NewURLs(other.PeerURLs)
		if err != nil {
			return nil, err
		}
	}
	return peers, nil
}

// removeDead removes every identity at the caller's own address. Only the dead
// are ever removed, and by id, so however late a request arrives it cannot
// shrink two voters to one: the dead one would have to agree.
func removeDead(ctx context.Context, cluster clientv3.Cluster, address string) error {
	list, err := cluster.MemberList(ctx)
	if err != nil {
		return err
	}
	for _, other := range list.Members {
		if u, err := url.Parse(other.PeerURLs[0]); err != nil || u.Host != address {
			continue
		}
		if _, err := cluster.MemberRemove(ctx, other.ID); err != nil {
			return err
		}
	}
	return nil
}

func (l *incarnation) sweep(ctx context.Context, s *server) {
	if l.member.cfg.Sweep == nil {
		return
	}
	client := s.localClient()
	defer client.Close()
	l.member.cfg.Sweep(ctx, client)
}

// rebuild sees to it that the epoch gets filled, should this member lead it.
func (l *incarnation) rebuild(ctx context.Context, s *server) {
	client := s.localClient()
	defer client.Close()
	for pause := refusalPause; ctx.Err() == nil; sleep.For(ctx, pollEvery) {
		if !s.leads() {
			continue
		}
		began := time.Now()
		termCtx, cancel := s.whileLeading(ctx)
		err := l.open(termCtx, client)
		if err == nil {
			err = l.member.cfg.Rebuild(termCtx, client, s.records, l.epoch)
		}
		cancel()
		if err == nil {
			l.logger.Info("the catalog is in step with the bucket", "took", time.Since(began))
			l.recordSite(ctx)
			return
		}
		if errors.Is(err, catalog.ErrLaterLevel) { // which no waiting mends
			l.member.fail(err)
			return
		}
		if ctx.Err() == nil {
			l.logger.Warn("cannot rebuild the catalog yet", "error", err)
			sleep.For(ctx, pause)
			pause = min(2*pause, maxRebuildPause)
		}
		if errors.Is(err, catalog.ErrUnreadable) {
			s.outlastLoss(ctx)
		}
	}
}

// outlastLoss returns once the tables no longer lack the same part. Until then each try of a rebuild would fail alike,
// but would first call off any salvage that is under way (history/claims.go).
func (s *server) outlastLoss(ctx context.Context) {
	loss := s.records.Loss()
	for loss != "" && s.records.Loss() == loss && ctx.Err() == nil {
		sleep.For(ctx, noteEvery)
	}
}

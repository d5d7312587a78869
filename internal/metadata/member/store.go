package member

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
)

// bucket is for the member's own records: epochs, challenges and restores. It gives each request as long as the log
// gives one of its own, so a member's steps end at any speed of the bucket at which the store can serve.
func (m *Member) bucket() backing.Bucket {
	return backing.WithTimeLimit(backing.WithRetry(backing.WithRejectionsRepeated(m.cfg.Bucket)), history.RequestLimit)
}

// learnStore reads the store's id from the bucket, as soon as there is one. It ends the
// process if the bucket refuses this member, or belongs to another catalog.
func (m *Member) learnStore(ctx context.Context) {
	for {
		var epochs identity.Epochs
		err := backing.OutlastRejection(ctx, func() (err error) {
			epochs, err = m.readEpochs(ctx)
			return err
		})
		if errors.Is(err, backing.ErrRejected) || errors.Is(err, errSecondCatalog) {
			m.fail(err)
		}
		if epochs.Last.Store != "" || !sleep.For(ctx, refusalPause) {
			return
		}
	}
}

// readEpochs returns errSecondCatalog if this member may not follow the last epoch record.
func (m *Member) readEpochs(ctx context.Context) (identity.Epochs, error) {
	epochs, err := identity.ReadEpochs(ctx, m.bucket())
	if err != nil {
		return epochs, fmt.Errorf("find the last epoch in bucket %q: %w", m.cfg.Store.Bucket, err)
	}
	store := m.cfg.Store
	store.ID = epochs.Last.Store
	if err := mayFollow(epochs.Last, m.cfg.draft(), m.cfg.TakeOver); err != nil {
		return epochs, fmt.Errorf("%w (this member was given %v)", err, store)
	}
	if store.ID != "" {
		m.store.Store(&store)
	}
	return epochs, nil
}

// checkServers is for founders. Every other node proves that it has the servers of a member.
func (m *Member) checkServers(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	if err := identity.CheckServers(ctx, m.cfg.Servers, id); err != nil || id != "" {
		return err
	}
	return identity.CheckOrder(ctx, m.cfg.Servers) // it may be a backup
}

// checkServersIfAlone ends a member that waits in vain, because its peers had the same wrong list and have exited.
func (m *Member) checkServersIfAlone(ctx context.Context) {
	for sleep.For(ctx, silentTimeout) && m.highest.Load() == 0 {
		if len(*m.polled.Load()) > 0 {
			continue
		}
		err := m.checkServers(ctx, m.store.Load().ID)
		if errors.Is(err, identity.ErrMismatch) {
			m.fail(err)
		}
		if err == nil {
			return
		}
	}
}

// pollPeers returns the status of the other members that serve the same store. It ends
// the process if this member is the one that was given the wrong bucket.
func (m *Member) pollPeers(ctx context.Context) []Status {
	peers := m.proven(ctx, m.ofSameStore(ctx, m.poll(ctx)))
	m.hearNotes(peers)
	return peers
}

func (m *Member) ofSameStore(ctx context.Context, others []Status) []Status {
	peers, rightful := sortOut(m.Status(), others, len(m.cfg.Members))
	if rightful == nil {
		m.noteOtherWords(others)
		return peers
	}
	// The store may have been founded since we last looked, so only a fresh reading counts.
	_, err := m.readEpochs(ctx)
	if err != nil && !errors.Is(err, errSecondCatalog) {
		return nil
	}
	peers, rightful = sortOut(m.Status(), others, len(m.cfg.Members))
	if rightful == nil {
		return peers
	}
	if err == nil {
		err = identity.Match(rightful.Store, m.Status().Store)
	}
	m.fail(err)
	return nil
}

// noteOtherWords says, once for each other process, why no new store is founded with it.
func (m *Member) noteOtherWords(others []Status) {
	own := m.Status().Store
	for _, s := range others {
		if own.ID != "" || s.Store.ID != "" || own.SameAddress(s.Store) {
			continue
		}
		if noted, _ := m.inOtherWords.Swap(s.Name, s.Boot); noted != s.Boot {
			m.cfg.Logger.Warn("another member names the bucket in other words, and the founders of a new store must all name it alike",
				"other", s.Name, "theirs", s.Store.String(), "ours", own.String())
		}
	}
}

// holdsTheirStore keeps a member that has restarted from opening a new store in an empty
// bucket, while a peer remembers the store that was there.
func holdsTheirStore(epochs identity.Epochs, founders []Status) error {
	for _, s := range founders {
		if s.Store.ID != "" && s.Store.ID != epochs.Last.Store {
			return fmt.Errorf("%w: member %s has seen %v there", backing.ErrNotOurs, s.Name, s.Store)
		}
	}
	return nil
}

// sortOut returns the others that serve the same store as self. It also returns one that serves
// another store, if self must yield to it. A process that has never been in an epoch yields to
// one that has. Otherwise the minority yields.
func sortOut(self Status, others []Status, size int) (peers []Status, rightful *Status) {
	for i, s := range others {
		if sameStore(self.Store, s.Store) {
			peers = append(peers, s)
			continue
		}
		allies := slices.DeleteFunc(slices.Clone(others), func(o Status) bool { return !sameStore(s.Store, o.Store) })
		served := s.Highest > 0
		selfServed := self.Highest > 0
		if served && !selfServed || served == selfServed && len(allies) >= quorum(size) {
			rightful = &others[i]
		}
	}
	return peers, rightful
}

// sameStore goes by the buckets' addresses until both ids are known, so that a member can rejoin without the bucket.
func sameStore(a, b identity.Store) bool {
	if a.ID != "" && b.ID != "" {
		return a.Is(b)
	}
	return a.SameAddress(b)
}

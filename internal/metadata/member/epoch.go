package member

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/member/memberclient"
)

// Two catalogs on one bucket would each serve what the other has deleted. The difficulty
// is that a second catalog looks just like the first one with all its disks wiped, and
// that one must rebuild with nobody's help. Three things keep a second catalog out:
//
//  1. Founders must have the names, peer addresses and cluster secret of the last epoch record.
//     A process that listens on a member's address shows that the member's last process
//     has ended. Any other founders need the operator's word.
//  2. Addresses can repeat in another network, and an operator can be mistaken. So founders
//     that were not in the last epoch first leave a challenge in the bucket, and wait. A live
//     catalog's members and gateways delete every challenge that they see, and then the founders exit.
//     They also exit if an old member, which may have lost the bucket, answers at its address that it has a leader.
//  3. A catalog that was paused or cut off from both misses that. When it comes back it finds
//     that a later epoch has been opened, and exits. Until then it can commit nothing (history/takeover.go).
//
// For example, staging is started with production's bucket. If its members have other
// addresses, they exit at once (1). If it is an exact copy in a network of its own, it writes
// a challenge, production deletes that within 2 s, and staging exits after 3 s (2).
//
// Only the first is independent of time. See journal/store-identity.md, which also explains the two periods.
const (
	watchEvery    = 2 * time.Second
	challengeWait = 3 * time.Second
	// An old member may be busy, so it is asked so often before its silence counts.
	asksOfAnOldMember = 3
)

// errSecondCatalog ends the process.
var errSecondCatalog = errors.New("one bucket cannot have two catalogs")

// EpochRecord opens an epoch.
type EpochRecord = identity.EpochRecord

// invites reports whether s is a founder that has yet to take its place. A
// process never founds an epoch at or below one that it has been in.
func invites(c *EpochRecord, s Status) bool {
	return c != nil && c.Founders[s.Name] == s.Boot && c.Epoch > s.Highest
}

// draft describes this member's catalog, in an epoch record that has no founders yet.
func (cfg Config) draft() EpochRecord {
	c := EpochRecord{Members: slices.Sorted(maps.Keys(cfg.Members))}
	for _, name := range c.Members {
		c.Addresses = append(c.Addresses, cfg.Members[name])
	}
	hash := hmac.New(sha256.New, []byte(cfg.Secret))
	hash.Write([]byte("mayfly charter v1"))
	c.SecretHash = hex.EncodeToString(hash.Sum(nil)[:8])
	return c
}

// setup sums up the draft. Members with different ones never share an epoch: the one at a new address would
// not remove the voter that it replaces, the others would not poll it, and no epoch record would have it.
func (cfg Config) setup() string {
	c := cfg.draft()
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", c.Members, c.Addresses, c.SecretHash))
	return hex.EncodeToString(sum[:8])
}

// mayFollow returns errSecondCatalog unless next is the catalog that wrote last,
// or the operator has promised (takeOver) that that one is gone.
func mayFollow(last, next EpochRecord, takeOver bool) error {
	var difference string
	switch {
	case last.Epoch == 0, takeOver:
		return nil
	case len(last.Members) == 0 && len(next.Members) > 0:
		difference = "an outside etcd, which this version no longer uses"
	case last.Format == 0:
		difference = "members of the first release, which neither recorded their addresses nor answer a challenge"
	case !slices.Equal(last.Members, next.Members), !slices.Equal(last.Addresses, next.Addresses):
		difference = fmt.Sprintf("the members %q at %q, and this one has %q at %q", last.Members, last.Addresses, next.Members, next.Addresses)
	case last.SecretHash != next.SecretHash:
		difference = "another cluster secret than this one"
	default:
		return nil
	}
	return fmt.Errorf("%w: the last catalog of store %s had %s: if it is stopped for good, pass --old-catalog-stopped",
		errSecondCatalog, last.Store, difference)
}

// outsiders reports whether none of the founders has been in the last epoch that served.
// If they are a majority of that epoch's own members, it cannot be alive.
func outsiders(epochs identity.Epochs, founders []Status) bool {
	served := epochs.Opened
	if served == 0 {
		served = epochs.Last.Epoch
	}
	return !slices.ContainsFunc(founders, func(s Status) bool { return s.Highest >= served })
}

var errCalledOff = errors.New("no new epoch is needed any more")

// challenge returns errSecondCatalog if a live catalog answers in time. It gives
// up, with errCalledOff, as soon as needed returns false.
func challenge(ctx context.Context, bucket backing.Bucket, needed func() bool) error {
	key, err := identity.Challenge(ctx, bucket)
	if err != nil {
		return err
	}
	defer bucket.Delete(ctx, key) // or else the next catalog does
	for began := time.Now(); time.Since(began) < challengeWait && sleep.For(ctx, pollEvery); {
		if !needed() {
			return errCalledOff
		}
	}
	epochs, err := identity.ListEpochs(ctx, bucket)
	if err != nil || slices.Contains(epochs.Challenges, key) {
		return err
	}
	return fmt.Errorf("%w: the catalog of epoch %d is alive, and has answered through the bucket", errSecondCatalog, epochs.Opened)
}

// checkOldMembers returns errSecondCatalog if a member of the catalog that this one would replace says that it has a leader.
// Silence shows nothing, since the operator has promised just that.
func (m *Member) checkOldMembers(ctx context.Context, last EpochRecord) error {
	if mayFollow(last, m.cfg.draft(), false) == nil {
		return nil
	}
	store := m.Status().Store
	var asking errgroup.Group
	for _, address := range last.Addresses {
		if address == m.cfg.Members[m.cfg.Name] || m.cfg.Network.CheckLink(address) != nil {
			continue
		}
		asking.Go(func() error {
			s, err := m.statusAt(ctx, address)
			for asked := 1; os.IsTimeout(err) && asked < asksOfAnOldMember; asked++ {
				s, err = m.statusAt(ctx, address)
			}
			if err != nil || !s.Led || !s.Store.Is(store) || s.Setup == m.cfg.setup() {
				return nil
			}
			return fmt.Errorf("%w: the old catalog of %v is alive, since its member at %s has a leader: stop all its members first", errSecondCatalog, store, address)
		})
	}
	return asking.Wait()
}

// defend answers any challenges. It returns errSecondCatalog if this epoch has been
// replaced. Any other error is the bucket's.
func (l *incarnation) defend(ctx context.Context, etcd clientv3.KV) error {
	bucket := backing.WithTimeLimit(l.member.cfg.Bucket, history.RequestLimit) // a failure is to be reported, and not waited out
	epochs, err := identity.ListEpochs(ctx, bucket)
	if err != nil || epochs.Opened <= l.epoch && len(epochs.Challenges) == 0 {
		return err
	}
	// This linearizable read proves that the epoch was still alive after the listing.
	// If our own members had opened the later epoch, it could not succeed.
	reading, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	store, err := identity.InCatalog(reading, etcd)
	if err != nil || store.ID == "" {
		return nil
	}
	if epochs.Opened > l.epoch {
		return fmt.Errorf("%w: another catalog has opened epoch %d in %v, and this one is still in epoch %d", errSecondCatalog, epochs.Opened, store, l.epoch)
	}
	return bucket.Delete(ctx, epochs.Challenges...)
}

// open records in the bucket that the epoch has a leader, and in its etcd which store it serves.
func (l *incarnation) open(ctx context.Context, etcd clientv3.KV) error {
	cfg := l.member.cfg
	bound, err := identity.InCatalog(ctx, etcd)
	if err != nil || bound.ID != "" {
		return err
	}
	if err := l.standInForLocks(ctx, etcd); err != nil {
		return err
	}
	if err := identity.NoteServers(ctx, l.member.bucket(), len(backing.Servers(cfg.Servers))); err != nil {
		return err
	}
	if len(l.member.notesWith(l.member.notebook.Note())) == 0 {
		if err := identity.PauseIfSiteUnknown(ctx, l.member.bucket(), l.epoch); err != nil {
			return err
		}
	}
	record, err := identity.MarkOpened(ctx, l.member.bucket(), cfg.Store.Bucket, l.epoch)
	if err != nil {
		return err
	}
	store := cfg.Store
	store.ID = record.Store
	if err := identity.Bind(ctx, etcd, store); err != nil {
		return err
	}
	l.member.store.Store(&store) // learnStore may yet have to find a new store's id, and may lose the bucket first
	return nil
}

// recordSite lets a later catalog tell this bucket from a copy. A member calls it when it first leads a catalog that serves.
func (l *incarnation) recordSite(ctx context.Context) {
	for identity.RecordSite(ctx, l.member.bucket(), l.member.cfg.Store.Bucket, l.epoch) != nil && sleep.For(ctx, watchEvery) {
	}
}

// standInForLocks holds back the changes of linked keys if an earlier catalog has served, whose locks are lost.
// It comes before this epoch is marked as opened, which would hide that.
func (l *incarnation) standInForLocks(ctx context.Context, etcd clientv3.KV) error {
	epochs, err := identity.ListEpochs(ctx, l.member.bucket())
	if err != nil || epochs.Opened == 0 || epochs.Opened == l.epoch {
		return err
	}
	_, err = etcd.Put(ctx, memberclient.RebuiltPrefix+strconv.FormatUint(l.epoch, 10), "")
	return err
}

package commitlog

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
)

// This file is a catalog member's half of a commit.
//
// A commit waits for several replies in a row, and in a process that is busy copying
// object bytes each of them queues for a core. So the appender runs where no client is
// served: in the member that leads the catalog. Raft has already chosen exactly one such
// member, and replaces it when it fails, so the log needs no failure detector of its own.
// A leader that has lost only the bucket hands the leadership on (package member/handover).
//
// A member is in one of two states. While it leads, it runs an appender. Otherwise it
// passes what gateways send to the member that it takes for the leader.
//
// Two members can believe that they lead. Suppose that A is cut from the others just after
// it has sent entries 7 and 8 to the bucket. B is elected, finds those two, applies them,
// and goes on with 9. A cannot apply anything, since it has no majority, and so it answers
// nobody. The gateways send its commands again, and B answers from their receipts. If A
// wins number 9 first, B applies A's entry and takes number 10.

// admitEvery is how often a leader looks whether its bucket has been admitted.
const admitEvery = 10 * time.Millisecond

var errNotLeader = errors.New("this catalog member does not lead, or may not write to its bucket yet")

// OtherMembers is how a catalog member reaches the others.
type OtherMembers interface {
	// Leader returns the one that leads, if another member is known to.
	Leader() (member string, known bool)
	// Append calls Host.Append on one.
	Append(ctx context.Context, member string, offer Offer) (catalog.Outcome, error)
}

// HostConfig is what a Host needs.
type HostConfig struct {
	Bucket backing.Bucket
	Others OtherMembers
	Logger *slog.Logger
	// Depth is the most entries on their way to the bucket at once. Zero is the default, and the most that is safe (see history/takeover.go).
	Depth int
	// Direct says that Bucket is reached at S3 itself. See confirm.go.
	Direct bool
	// NoteClaims lets a direct leader give a key its first version in one trip. Without it, every claim is logged.
	NoteClaims NoteClaims
	// Throttled, if set, reports whether the bucket is at its rate limit for writes.
	Throttled func() bool
}

// Host is the part of the commit log that runs in a catalog member.
type Host struct {
	cfg   HostConfig
	store atomic.Pointer[uint64] // the tag of the bucket's store, once admitted

	mu    sync.Mutex
	terms []*term // one for each call of Lead that is under way
}

// term is one spell of leading.
type term struct {
	appender *appender
	over     context.Context
}

// NewHost returns a Host that appends only during calls of Lead.
func NewHost(cfg HostConfig) *Host { return &Host{cfg: cfg} }

// Lead appends to the log, and applies it to c, until ctx ends. The member calls it
// when it is elected, and ends ctx when it finds that it no longer leads. If calls overlap,
// the Host appends for as long as any of them lasts.
//
// It begins only once c's store is admitted: an entry in the wrong bucket would be a lost write.
func (h *Host) Lead(ctx context.Context, c *catalog.Catalog) {
	for !h.admitted(c.Store()) {
		if !sleep.For(ctx, admitEvery) {
			return
		}
	}
	t := &term{appender: newAppender(c, h.cfg.Bucket, h.cfg.Depth, h.cfg.Logger), over: ctx}
	t.appender.direct = h.cfg.Direct
	t.appender.claims.notes = h.cfg.NoteClaims
	t.appender.pace.throttled = h.cfg.Throttled
	h.begin(t)
	defer h.end(t)
	t.appender.run(ctx)
}

func (h *Host) begin(t *term) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.terms = append(h.terms, t)
}

func (h *Host) end(t *term) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.terms = slices.DeleteFunc(h.terms, func(other *term) bool { return other == t })
}

// currentTerm returns the latest term to begin, or nil if the member does not lead.
func (h *Host) currentTerm() *term {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.terms) == 0 {
		return nil
	}
	return h.terms[len(h.terms)-1]
}

// Submit commits commands that a gateway has sent, here or through the leader.
func (h *Host) Submit(ctx context.Context, offer Offer) (catalog.Outcome, error) {
	if leader, known := h.cfg.Others.Leader(); known {
		return h.cfg.Others.Append(ctx, leader, offer)
	}
	return h.Append(ctx, offer)
}

// Append commits commands if this member leads. It never passes them on, so
// members that disagree about the leader cannot send them round in a circle.
func (h *Host) Append(ctx context.Context, offer Offer) (catalog.Outcome, error) {
	t := h.currentTerm()
	if t == nil {
		return catalog.Outcome{}, errNotLeader
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stop := context.AfterFunc(t.over, cancel)
	defer stop()
	return t.appender.append(ctx, offer)
}

// Admit tells the Host which store its bucket holds, and that the bucket honours conditional writes.
func (h *Host) Admit(store uint64) { h.store.Store(&store) }

func (h *Host) admitted(store uint64) bool {
	inBucket := h.store.Load()
	return inBucket != nil && *inBucket == store
}

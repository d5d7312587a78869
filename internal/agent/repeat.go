package agent

// How a write outlives its gateway.
//
// The agent keeps a copy of the body while it passes. If the gateway fails, it sends the request again to another,
// with the id that the first one told it when it asked whether the write was still wanted (protocol.WriteHeader).
// By that id the log sees to it that the write takes effect once (store/repeat.go). A gateway that has not
// asked has committed nothing, and never will, since the agent no longer replies to it.

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"mayfly/internal/agent/blocks"
	"mayfly/internal/agent/route"
	"mayfly/internal/protocol"
)

const (
	// mostKept is the longest body that can be sent again: 64 MiB, and the signatures of its chunks.
	mostKept = 65 << 20
	// keptAtOnce is how much memory is borrowed at a time, so that a slow client holds little more than it has sent.
	keptAtOnce = 8 << 20
	mostTries  = 4
	// repeatWithin is how long after its last byte a write may still be repeated or wait for a repeat.
	// If no gateway can write, the client then has its 503 within 10 s. On full cores, the request and its answer need most of the last second.
	repeatWithin = 9 * time.Second
	// mostBuckets is more than one machine has uploads under way.
	mostBuckets = 1024
)

// mayRepeat reports whether a write that has failed at a gateway is safe and worth sending to another.
func (u *upload) mayRepeat(failed string, view route.View) bool {
	another := slices.ContainsFunc(view, func(g route.Gateway) bool { return g.Address != failed && !view.Abandons(g.Address) })
	if !another || u.tries == mostTries || u.unrepeatable.Load() || u.overdue() || u.r.Context().Err() != nil {
		return false
	}
	u.awaitSender() // its connection is closed, so it ends with the client's next bytes
	return u.clientErr == nil && !u.unrepeatable.Load()
}

func (u *upload) overdue() bool {
	arrived := u.arrived.Load()
	return arrived != nil && time.Since(*arrived) > repeatWithin
}

// hopeless reports whether to stop waiting for a repeat. While other writes succeed, the store is only busy, and a 503
// would waste the work that has been done.
func (u *upload) hopeless(lastAcknowledged time.Time) bool {
	arrived := u.arrived.Load()
	return u.overdue() && time.Since(lastAcknowledged) > repeatWithin || arrived != nil && time.Since(*arrived) > silenceLimit
}

func (u *upload) repeatHeader() string {
	return fmt.Sprint(time.Since(u.began).Milliseconds(), " ", u.id)
}

// bucketKinds remembers which buckets are linked, as far as the answers to earlier writes have shown.
type bucketKinds struct{ linked *lru.Cache[uint64, bool] }

func newBucketKinds() bucketKinds {
	linked, _ := lru.New[uint64, bool](mostBuckets) // fails only for a size of 0
	return bucketKinds{linked}
}

func (b bucketKinds) learn(u *upload, answer *http.Response) {
	if linked := answer.Header.Get(protocol.LinkedHeader) != ""; linked || u.id != "" {
		b.linked.Add(hashOfBucket(u.r), linked)
	}
}

// leaves reports whether to take a write away from a gateway that may yet finish it. A write to a linked bucket cannot be
// repeated, so taking it away would turn a late success into a 503. If the bucket's kind is unknown, the agent runs that
// risk only for a gateway that may be dead.
func (b bucketKinds) leaves(u *upload, view route.View, address string) bool {
	linked, known := b.linked.Peek(hashOfBucket(u.r))
	return !linked && (view.Leaves(address) || (known || u.ownBucket.Load()) && view.Outpaces(address))
}

func (b bucketKinds) knows(r *http.Request) bool { return b.linked.Contains(hashOfBucket(r)) }

func (b bucketKinds) knowsAsOwn(r *http.Request) bool {
	linked, known := b.linked.Peek(hashOfBucket(r))
	return known && !linked
}

// hashOfBucket covers both the host and the start of the path, since only a gateway knows which of them names the bucket.
func hashOfBucket(r *http.Request) uint64 {
	first, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	return xxhash.Sum64String(r.Host + "/" + first)
}

// keptBody is the bytes of a body so far, as long as there is room for them all.
type keptBody struct {
	table      *blocks.Table
	borrowed   [][]byte
	filled     [][]byte // the bytes, in pieces
	free       [][]byte // the room after them
	size       int64
	incomplete bool
}

// read returns the next bytes of a body whose length is total, or unknown if that is negative.
// It keeps them if it can, and otherwise puts them into spare.
func (k *keptBody) read(body io.Reader, total int64, spare []byte) ([]byte, error) {
	if len(k.free) == 0 && !k.incomplete && k.size != total {
		k.grow(total)
	}
	if len(k.free) == 0 {
		n, err := body.Read(spare)
		return spare[:n], err
	}
	n, err := body.Read(k.free[0])
	piece := k.free[0][:n]
	k.size += int64(n)
	if last := len(k.filled) - 1; last >= 0 && len(k.filled[last]) < cap(k.filled[last]) {
		k.filled[last] = k.filled[last][:len(k.filled[last])+n]
	} else {
		k.filled = append(k.filled, piece)
	}
	k.free[0] = k.free[0][n:]
	if len(k.free[0]) == 0 {
		k.free = k.free[1:]
	}
	return piece, err
}

func (k *keptBody) grow(total int64) {
	switch {
	case 0 < total && total <= smallBuffer: // a Complete or a small file must not depend on room in the table
		k.free = [][]byte{make([]byte, total)}
		return
	case total < 0 && k.size < mostKept:
		k.free = k.table.Borrow(min(k.size+1, keptAtOnce))
	case 0 < total && total <= mostKept:
		k.free = k.table.Borrow(min(total-k.size, keptAtOnce))
	}
	k.borrowed = append(k.borrowed, k.free...)
	if len(k.free) == 0 {
		k.release()
	}
}

func (k *keptBody) release() {
	if len(k.borrowed) > 0 {
		k.table.Return(k.borrowed)
	}
	*k = keptBody{incomplete: true}
}

// Package keylock lets one change of a linked key at a time be on its way to the bucket, across all gateways.
//
// It guarantees that once a Hold has said that it is good, no change with another effect gets a good
// Hold on any of its names for Silence, unless it has released that name. That is so across
// a change of the catalog's leader, and across a rebuild, which forgets every lock.
//
// Each name has a line of entries in the catalog's etcd, in the order of their creation. A change waits
// until it is at the front, and rewrites its entries four times a second to show that it can get on. Any node
// removes an entry that it has seen unchanged for lapseTime. Only the lengths of times are compared, each
// on one machine. etcd's leases are not used, because every election begins them anew.
//
// A rebuilt catalog starts with one entry that is ahead of all lines, and that lapses like any other.
// See journal/bugs/linked-late-write.md.
package keylock

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/member/memberclient"
	"mayfly/internal/object"
)

const (
	// Silence is how long a request has to take effect, or to die, after its last byte was sent.
	Silence = 30 * time.Second
	// goodTime is how long a Hold stays good without a renewal. It outlasts an election.
	goodTime = 15 * time.Second
	// lapseTime, with two sweepPeriods, must stay under the 60 s for which a key may be refused.
	lapseTime = goodTime + Silence

	renewPeriod = 250 * time.Millisecond
	sweepPeriod = 2 * time.Second
	callTimeout = 5 * time.Second
	resendGap   = 300 * time.Millisecond
	// A change waits for stuckTime behind one that shows no life, and otherwise for waitTime. That is
	// less than the 20 s for which S3 keeps an upload's connection while no bytes come.
	stuckTime = 1500 * time.Millisecond
	waitTime  = 15 * time.Second
	// Of stuckTime, the catalog must have answered promptly for this long. A sound holder can resend a renewal in it.
	leastSilence = 800 * time.Millisecond
	// A waiting change looks again after lookGap for each change that is ahead of it, of which there may be longestLine.
	lookGap     = 4 * time.Millisecond
	longestLine = 256
)

var (
	errStuck       = fmt.Errorf("%w: an earlier change of this key may still be on its way to the bucket", object.ErrBusy)
	errCrowded     = fmt.Errorf("%w: too many changes of this key are waiting", object.ErrBusy)
	errGateWritten = errors.New("locks were being shut out")
	errForgotten   = fmt.Errorf("%w: the catalog has forgotten this change", object.ErrUnavailable)
)

// stuckError is errStuck, with the names whose lines are stuck. It has none if the catalog has just been rebuilt.
// It is used by pointer, because it can end a request's body, and net/http compares such errors with ==.
type stuckError struct{ names []string }

func (*stuckError) Error() string     { return errStuck.Error() }
func (*stuckError) Unwrap() error     { return errStuck }
func (e *stuckError) Stuck() []string { return e.names }

// Hold is a change's place in the lines of its names.
type Hold struct {
	// TellOthers, if set, is given the entries of a Release that the catalog is slow to take. See Released.
	TellOthers func(entries []string)

	etcd   clientv3.KV
	id     string
	names  []string
	effect string

	renewed atomic.Pointer[time.Time] // when the last write of the entries that succeeded was sent
	stop    context.CancelFunc
	// strayJoins counts the tries at joining that have no answer. A member that was paused may pass one on at any time.
	strayJoins atomic.Int64
	joinTime   time.Duration // how long joining took, with any Delayed, until Await has counted it
	forgone    []string      // the names that were stuck
	passed     bool          // see PassedAnother
}

// Join takes a place in the lines of up to 1,000 names. Changes with the same effect, unless that is
// empty, need not wait for each other: whichever lands last, the key holds the same.
// The place is renewed only while canGetOn, which must not block, returns true. Otherwise
// the changes behind it are soon refused. An error wraps object.ErrUnavailable.
func Join(ctx context.Context, etcd clientv3.KV, names []string, effect string, canGetOn func() bool) (*Hold, error) {
	h := &Hold{etcd: etcd, id: rand.Text(), names: slices.Compact(slices.Sorted(slices.Values(names))), effect: effect}
	var renewing context.Context
	renewing, h.stop = context.WithCancel(context.WithoutCancel(ctx))
	began := time.Now()
	if err := h.join(ctx, renewing); err != nil {
		h.release(nil, waitTime) // in an outage every change ends here, so they must not pile up
		return nil, err
	}
	h.joinTime = time.Since(began)
	go h.renew(renewing, canGetOn)
	return h, nil
}

// Delayed has the next Await count time that the change lost before it joined, as it counts a long join.
func (h *Hold) Delayed(lost time.Duration) { h.joinTime += lost }

// Good reports whether bytes may still be sent, once Await has succeeded. It does not block.
func (h *Hold) Good() bool { return time.Since(*h.renewed.Load()) < goodTime }

// PassedAnother reports whether Await left an earlier change with the same effect in line, which may yet land after this one.
func (h *Hold) PassedAnother() bool { return h.passed }

// Release gives up all names but those in doubt, which are left to lapse. Nothing more may be sent.
// If the catalog is out of reach, it keeps trying in the background for as long as the entries can last.
func (h *Hold) Release(inDoubt []string) { h.release(inDoubt, lapseTime) }

func (h *Hold) release(inDoubt []string, limit time.Duration) {
	h.stop()
	var entries []string
	var deletes []clientv3.Op
	for _, name := range h.names {
		if !slices.Contains(inDoubt, name) {
			entries = append(entries, h.entry(name))
			deletes = append(deletes, clientv3.OpDelete(h.entry(name)))
		}
	}
	if h.strayJoins.Load() > 0 {
		deletes = append(deletes, clientv3.OpPut(memberclient.LockGate, ""))
	}
	if h.TellOthers != nil && entries != nil {
		defer time.AfterFunc(resendGap, func() { h.TellOthers(entries) }).Stop()
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = insist(context.Background(), limit, func(ctx context.Context) error { // or else they lapse
			_, err := h.commit(ctx, deletes)
			return err
		})
	}()
	select {
	case <-done:
	case <-time.After(time.Second): // the client need not wait for an election
	}
}

func line(name string) string {
	sum := sha256.Sum256([]byte(name))
	return memberclient.LockPrefix + hex.EncodeToString(sum[:16]) + "/"
}

func (h *Hold) entry(name string) string { return line(name) + h.id }

// nested groups ops so that a transaction stays within etcd's limit of 128.
func nested(ops []clientv3.Op) (groups []clientv3.Op) {
	for group := range slices.Chunk(ops, 64) {
		groups = append(groups, clientv3.OpTxn(nil, group, nil))
	}
	return groups
}

// write puts the entries if a comparison holds. An entry that exists keeps its place.
// A Hold that has not been good may have lost some, and so is never good again.
func (h *Hold) write(ctx context.Context, only clientv3.Cmp) (written bool, err error) {
	var puts []clientv3.Op
	for _, name := range h.names {
		puts = append(puts, clientv3.OpPut(h.entry(name), h.effect))
	}
	sent := time.Now()
	result, err := h.etcd.Txn(ctx).If(only).Then(nested(puts)...).Commit()
	written = err == nil && result.Succeeded
	if written && h.Good() {
		h.renewed.Store(&sent)
	}
	return written, err
}

// join enters all lines in one step, so that two changes are in the same order in each, and cannot wait for each other.
// It requires that the gate has not been written since, so that Release can end a try that is still on its way.
// A try that another has overtaken goes on until held ends: its answer spares the gate a write, which sets all joins back.
func (h *Hold) join(ctx, held context.Context) error {
	h.renewed.Store(new(time.Now()))
	return insist(ctx, callTimeout, func(ctx context.Context) error {
		now, err := h.etcd.Get(ctx, memberclient.LockGate)
		if err != nil {
			return err
		}
		open := clientv3.Compare(clientv3.ModRevision(memberclient.LockGate), "<", now.Header.Revision+1)
		written, err := resend(ctx, func() (bool, error) {
			h.strayJoins.Add(1)
			if held.Err() != nil { // Release may have missed the count
				return false, held.Err()
			}
			written, err := h.write(held, open)
			if err == nil {
				h.strayJoins.Add(-1)
			}
			return written, err
		})
		if err == nil && !written {
			return errGateWritten
		}
		return err
	})
}

// rewrite does nothing once the entries have been removed.
func (h *Hold) rewrite(ctx context.Context) error {
	_, err := resend(ctx, func() (bool, error) {
		return h.write(ctx, clientv3.Compare(clientv3.Version(h.entry(h.names[0])), ">", 0))
	})
	return err
}

func (h *Hold) renew(ctx context.Context, canGetOn func() bool) {
	for sleep.For(ctx, renewPeriod) {
		if canGetOn() {
			_ = insist(ctx, callTimeout, h.rewrite) // Good tells
		}
	}
}

// Await waits until no other change of the names can take effect, nor an earlier one of the names in after, which it does not lock.
// An error wraps object.ErrBusy or object.ErrUnavailable. If it has names that are stuck, a further call is for the others only.
// A long look or join counts towards stuckTime, but not towards leastSilence, since nobody can renew during an election.
func (h *Hold) Await(ctx context.Context, after ...string) error {
	var seen int64   // the revision of the last sign of life
	var latest int64 // and the greatest of any entry at that time
	var silence time.Duration
	quietSince := time.Now().Add(-h.joinTime)
	h.joinTime = 0
	var ahead []*mvccpb.KeyValue
	for began := time.Now(); ; {
		looked := time.Now()
		limit := callTimeout
		if silence > leastSilence { // a look that is held up need not be waited for
			limit = max(renewPeriod/2, stuckTime-time.Since(quietSince))
		}
		found, err := h.ahead(ctx, after, limit)
		switch {
		case err == nil && len(found) == 0:
			return nil
		case err == nil:
			ahead = found
		case silence <= leastSilence, time.Since(looked) < limit:
			return err
		}
		quietest := slices.MinFunc(ahead, byRenewal)
		if quietest.ModRevision != seen {
			if seen != 0 {
				quietSince = time.Now()
			}
			seen = quietest.ModRevision
			latest = slices.MaxFunc(ahead, byRenewal).ModRevision
			silence = 0
		}
		waiting := countChanges(ahead)
		switch {
		case silence > leastSilence && time.Since(quietSince) >= stuckTime:
			stuck := h.stuck(ahead, latest)
			h.forgone = append(h.forgone, stuck.names...)
			return stuck
		case waiting > longestLine, time.Since(began) > waitTime:
			return errCrowded
		}
		pause := max(lookGap, time.Duration(waiting)*lookGap, silence/16)
		sleep.For(ctx, pause)
		silence += min(time.Since(looked), pause+renewPeriod/2)
	}
}

func byRenewal(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) }

// stuck names the lines in which an entry has not been renewed since a revision.
func (h *Hold) stuck(ahead []*mvccpb.KeyValue, since int64) *stuckError {
	lines := map[string]bool{}
	for _, e := range ahead {
		if folder, _ := path.Split(string(e.Key)); e.ModRevision <= since {
			lines[folder] = true
		}
	}
	return &stuckError{slices.DeleteFunc(slices.Clone(h.names), func(name string) bool { return !lines[line(name)] })}
}

// countChanges goes by the fact that a change makes all its entries at once.
func countChanges(entries []*mvccpb.KeyValue) int {
	revisions := map[int64]bool{}
	for _, e := range entries {
		revisions[e.CreateRevision] = true
	}
	return len(revisions)
}

// ahead returns the entries that this change must wait for.
func (h *Hold) ahead(ctx context.Context, after []string, limit time.Duration) (entries []*mvccpb.KeyValue, err error) {
	reads := []clientv3.Op{clientv3.OpGet(memberclient.RebuiltPrefix, clientv3.WithPrefix())}
	names := slices.DeleteFunc(slices.Clone(h.names), func(name string) bool { return slices.Contains(h.forgone, name) })
	for _, name := range slices.Concat(names, after) {
		reads = append(reads, clientv3.OpGet(line(name), clientv3.WithPrefix()))
	}
	var result *clientv3.TxnResponse
	err = insist(ctx, limit, func(ctx context.Context) (err error) {
		result, err = h.commit(ctx, reads)
		return err
	})
	if err != nil {
		return nil, err
	}
	var lines [][]*mvccpb.KeyValue
	for _, group := range result.Responses {
		for _, read := range group.GetResponseTxn().Responses {
			lines = append(lines, read.GetResponseRange().Kvs)
		}
	}
	var joined int64
	for i, name := range names {
		own := slices.IndexFunc(lines[i+1], func(e *mvccpb.KeyValue) bool { return string(e.Key) == h.entry(name) })
		if own < 0 {
			return nil, errForgotten
		}
		joined = max(joined, lines[i+1][own].CreateRevision)
	}
	earlier := slices.DeleteFunc(slices.Concat(lines[1:]...), func(e *mvccpb.KeyValue) bool {
		return e.CreateRevision >= joined || path.Base(string(e.Key)) == h.id
	})
	isAlike := func(e *mvccpb.KeyValue) bool { return h.effect != "" && string(e.Value) == h.effect }
	h.passed = slices.ContainsFunc(earlier, isAlike)
	others := slices.DeleteFunc(earlier, isAlike)
	return slices.Concat(lines[0], others), nil
}

// commit runs ops that are harmless to repeat. Even reads go through the leader's log, because they are nested.
func (h *Hold) commit(ctx context.Context, ops []clientv3.Op) (*clientv3.TxnResponse, error) {
	return resend(ctx, func() (*clientv3.TxnResponse, error) { return h.etcd.Txn(ctx).Then(nested(ops)...).Commit() })
}

// resend starts a call again, ever less often, until one of them ends. A member passes a transaction on to its leader
// only once, and does not notice if it is lost on the way. See journal/bugs/linked-lock-call-is-lost.md.
func resend[T any](ctx context.Context, call func() (T, error)) (result T, err error) {
	type outcome struct {
		result T
		err    error
	}
	first := make(chan outcome, 1)
	for gap := resendGap; ; gap *= 2 {
		go func() {
			result, err := call()
			select {
			case first <- outcome{result, err}:
			default:
			}
		}()
		select {
		case o := <-first:
			return o.result, o.err
		case <-ctx.Done():
			return result, ctx.Err()
		case <-time.After(gap):
		}
	}
}

// insist repeats a call, which must be harmless to repeat, until it succeeds or the time is up.
func insist(ctx context.Context, limit time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		err := call(ctx)
		if err == nil {
			return nil
		}
		if !sleep.For(ctx, 10*lookGap) {
			return fmt.Errorf("%w: the catalog holds the locks of linked keys: %v", object.ErrUnavailable, err)
		}
	}
}

package gc

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// calendar judges lifecycle rules at one moment. It does no I/O.
type calendar struct {
	now time.Time
	day time.Duration // 24 hours, divided by the time scale
}

// passed reports whether days have gone by since t. As on S3, the count is
// rounded up to the next midnight, UTC, even from a midnight.
func (c calendar) passed(t time.Time, days int) bool {
	return days > 0 && int64(c.now.Truncate(c.day).Sub(t.Truncate(c.day))/c.day) > int64(days)
}

func (c calendar) hour() time.Duration { return c.day / 24 }

// hoursPassed is not rounded up.
func (c calendar) hoursPassed(t time.Time, hours int) bool {
	return hours > 0 && c.now.Sub(t) >= time.Duration(hours)*c.hour()
}

func (c calendar) expires(rules []object.Rule, v object.Version) bool {
	return slices.ContainsFunc(rules, func(r object.Rule) bool {
		dated := !r.ExpireOn.IsZero() && !c.now.Before(r.ExpireOn)
		return r.Selects(v) && (dated || c.passed(v.AgesFrom(), r.ExpireAfterDays) || c.hoursPassed(v.AgesFrom(), r.ExpireAfterHours()))
	})
}

func (c calendar) aborts(rules []object.Rule, u object.Upload) bool {
	return slices.ContainsFunc(rules, func(r object.Rule) bool {
		return r.Aborts(u) && c.passed(u.AgesFrom(), r.AbortAfterDays)
	})
}

// expiringPrefixes returns disjoint prefixes that cover all that rules can expire.
func expiringPrefixes(rules []object.Rule) []string {
	var all, disjoint []string
	for _, r := range rules {
		if !r.Disabled && (r.ExpireAfterDays > 0 || !r.ExpireOn.IsZero()) {
			all = append(all, r.Prefix)
		}
	}
	slices.Sort(all)
	for _, prefix := range all {
		if len(disjoint) == 0 || !strings.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint
}

// expire applies every bucket's lifecycle rules, unless they are paused (pause.go), and drops the uploads of deleted buckets.
//
// It works in rounds, in which each set of rules has one short turn. So millions of objects that fall due in one bucket hold up no other.
func (c *Collector) expire(ctx context.Context) error {
	for {
		unfinished, err := c.expireRound(ctx)
		if err != nil || !unfinished || !c.cfg.Upkeep.Leads() {
			return unlessPaused(err)
		}
	}
}

func (c *Collector) expireRound(ctx context.Context) (unfinished bool, _ error) {
	snapshot, err := c.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return false, err
	}
	if err := c.dropAbandoned(ctx, snapshot); err != nil {
		return false, err
	}
	if err := c.checkNoPause(ctx, snapshot.Head.Opening, forTheOpening); err != nil {
		return false, err
	}
	today := calendar{now: c.cfg.Clock.Earlier(), day: c.scaled(24*time.Hour, time.Second)}
	err = snapshot.Buckets(ctx, func(b object.Bucket) error {
		if len(b.Lifecycle) > 0 { // so that status shows a new pause before anything falls due
			if err := c.mayDelete(ctx); err != nil {
				return err
			}
		}
		for _, inHours := range []bool{true, false} {
			set := ruleSet{bucket: b.BucketRef, inHours: inHours}
			if err := c.takeTurn(ctx, set, b, today); err != nil {
				return err
			}
			unfinished = unfinished || c.expiries[set].next != ""
		}
		return c.abortUploads(ctx, b, today)
	})
	return unfinished, err
}

// mayDelete returns nil if a rule may delete something now.
func (c *Collector) mayDelete(ctx context.Context) error {
	return c.checkNoPause(ctx, c.cfg.Catalog.LastOpening(), pauseUnseenFor)
}

// ruleSet is those of a bucket's rules that count hours, or that abort uploads, or the others.
type ruleSet struct {
	bucket  object.BucketRef
	inHours bool
	uploads bool
}

// expiry is a scan for a ruleSet, which is either under way or resting.
type expiry struct {
	bucketStamp uint64
	next        string    // the key at which it goes on, or "" once it has ended
	periodEnds  time.Time // the next midnight after its start, or for rules in hours the next quarter of an hour
	restsUntil  time.Time
	kept        int
}

const (
	// A scan rests for each version that it has kept, and so will read again. What it has deleted costs nothing more.
	// One that keeps manyVersions rests until the period ends, and none rests for longer.
	restPerVersion = 200 * time.Microsecond
	fewVersions    = 10_000
	manyVersions   = 500_000
	fewUploads     = 100

	longestTurn = 10 * time.Second
	leastTurn   = 100 * time.Millisecond // at any time scale
)

func (c *Collector) takeTurn(ctx context.Context, set ruleSet, b object.Bucket, today calendar) error {
	scan := c.expiries[set]
	if scan.bucketStamp == b.Stamp && today.now.Before(scan.restsUntil) {
		return nil
	}
	if scan.bucketStamp != b.Stamp || scan.next == "" {
		period := today.day
		if set.inHours {
			period = today.hour() / 4
		}
		scan = expiry{bucketStamp: b.Stamp, periodEnds: today.now.Truncate(period).Add(period)}
	}
	b.Lifecycle = slices.DeleteFunc(slices.Clone(b.Lifecycle), func(r object.Rule) bool { return (r.ExpireAfterHours() > 0) != set.inHours })
	if err := c.expireObjects(ctx, b, today, &scan); err != nil {
		return err
	}
	switch rested := today.now.Add(time.Duration(scan.kept) * c.scaled(restPerVersion, 0)); {
	case scan.next != "":
	case scan.kept < fewVersions:
		delete(c.expiries, set)
		return nil
	case scan.kept < manyVersions && rested.Before(scan.periodEnds):
		scan.restsUntil = rested
	default:
		scan.restsUntil = scan.periodEnds
	}
	c.expiries[set] = scan
	return nil
}

// expireObjects takes a scan on for one turn. It makes each delete conditional on all that it was
// judged by: it does nothing if the key, its tags or the bucket's rules have changed since.
func (c *Collector) expireObjects(ctx context.Context, b object.Bucket, today calendar, scan *expiry) error {
	turnIsOver := errors.New("the turn is over")
	var turnEnds time.Time
	first := scan.next
	scan.next = ""
	deletes := batch{log: c.cfg.CommitLog, done: &c.expired, allowed: c.mayDelete}
	for _, prefix := range expiringPrefixes(b.Lifecycle) {
		err := c.cfg.Catalog.VersionsFrom(ctx, b.Name, prefix, first, func(v object.Version) error {
			if turnEnds.IsZero() { // only now, so that it gets on however slow the catalog is
				turnEnds = time.Now().Add(c.scaled(longestTurn, leastTurn))
			} else if time.Now().After(turnEnds) {
				scan.next = strings.Clone(v.Key)
				return turnIsOver
			}
			if !today.expires(b.Lifecycle, v) {
				scan.kept++
				return nil
			}
			return deletes.add(ctx, catalog.Delete{Bucket: b.BucketRef, Key: v.Key, If: object.Condition{Stamp: v.Stamp}, BucketStamp: b.Stamp})
		})
		if errors.Is(err, turnIsOver) {
			break
		}
		if err != nil {
			return err
		}
	}
	return deletes.flush(ctx)
}

func (c *Collector) abortUploads(ctx context.Context, b object.Bucket, today calendar) error {
	if !slices.ContainsFunc(b.Lifecycle, func(r object.Rule) bool { return r.AbortAfterDays > 0 }) {
		return nil
	}
	set := ruleSet{bucket: b.BucketRef, uploads: true}
	if last := c.expiries[set]; last.bucketStamp == b.Stamp && today.now.Before(last.restsUntil) {
		return nil
	}
	delete(c.expiries, set)
	snapshot, err := c.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	aborts := batch{log: c.cfg.CommitLog, done: &c.aborted, allowed: c.mayDelete}
	kept, anyDue := 0, false
	err = snapshot.Uploads(ctx, b.Name, func(u object.Upload) error {
		if !today.aborts(b.Lifecycle, u) {
			kept++
			return nil
		}
		anyDue = true
		abort := catalog.Abort{Bucket: b.BucketRef, Key: u.Key, ID: u.ID}
		return aborts.add(ctx, catalog.ExpireUpload{Abort: abort, BucketStamp: b.Stamp})
	})
	if err != nil {
		return err
	}
	if kept >= fewUploads && !anyDue { // uploads fall due only at midnight
		c.expiries[set] = expiry{bucketStamp: b.Stamp, restsUntil: today.now.Truncate(today.day).Add(today.day)}
	}
	return aborts.flush(ctx)
}

// dropAbandoned finishes the work of a gateway that has deleted a bucket, and has failed or run out of time.
func (c *Collector) dropAbandoned(ctx context.Context, snapshot *catalog.Snapshot) error {
	drops := batch{log: c.cfg.CommitLog, done: &c.aborted, allowed: func(context.Context) error { return nil }}
	err := snapshot.Abandoned(ctx, func(drop catalog.DropUpload) error { return drops.add(ctx, drop) })
	if err != nil {
		return err
	}
	return drops.flush(ctx)
}

// batchOps keeps an entry of expiries small enough not to hold up users' commits.
const batchOps = 250

// batch commits ops whose refusal is no error: a user got there first.
type batch struct {
	log  Log
	done *atomic.Int64
	ops  []catalog.Op
	// allowed is asked before each commit.
	allowed func(context.Context) error
}

func (b *batch) add(ctx context.Context, op catalog.Op) error {
	b.ops = append(b.ops, op)
	if len(b.ops) < batchOps {
		return nil
	}
	return b.flush(ctx)
}

func (b *batch) flush(ctx context.Context) error {
	if len(b.ops) == 0 {
		return nil
	}
	if err := b.allowed(ctx); err != nil {
		return err
	}
	results, err := b.log.CommitAll(ctx, b.ops)
	b.ops = nil
	if err != nil {
		return err
	}
	for _, r := range results {
		if r.Err() == nil {
			b.done.Add(1)
		}
	}
	return nil
}

package gc

import (
	"context"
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
		return r.Selects(v) && (dated || c.passed(v.Modified, r.ExpireAfterDays) || c.hoursPassed(v.Modified, r.ExpireAfterHours()))
	})
}

func (c calendar) aborts(rules []object.Rule, u object.Upload) bool {
	return slices.ContainsFunc(rules, func(r object.Rule) bool {
		return r.Aborts(u) && c.passed(u.Initiated, r.AbortAfterDays)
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

// expire applies every bucket's lifecycle rules, and drops the uploads of deleted buckets.
func (c *Collector) expire(ctx context.Context) error {
	snapshot, err := c.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	if err := c.dropAbandoned(ctx, snapshot); err != nil {
		return err
	}
	today := calendar{now: c.cfg.Clock.Earlier(), day: c.scaled(24*time.Hour, time.Second)}
	return snapshot.Buckets(ctx, func(b object.Bucket) error {
		for _, inHours := range []bool{true, false} {
			if err := c.expireObjects(ctx, b, today, inHours); err != nil {
				return err
			}
		}
		return c.abortUploads(ctx, b, today)
	})
}

// ruleSet is those of a bucket's rules that count hours, or the others.
type ruleSet struct {
	bucket  object.BucketRef
	inHours bool
}

// expiry is when a ruleSet was applied. A scan that finds manyVersions is repeated only under other rules, or
// in the next period: on the next day, since days end at midnight, or for rules in hours after a quarter of one.
type expiry struct {
	period      int64
	bucketStamp uint64
}

const manyVersions = 500_000

// expireObjects makes each delete conditional on all that it was judged by: it
// does nothing if the key, its tags or the bucket's rules have changed since.
func (c *Collector) expireObjects(ctx context.Context, b object.Bucket, today calendar, inHours bool) error {
	period := today.day
	if inHours {
		period = today.hour() / 4
	}
	set, judged := ruleSet{b.BucketRef, inHours}, expiry{today.now.Truncate(period).UnixNano(), b.Stamp}
	if c.expiries[set] == judged {
		return nil
	}
	rules := slices.DeleteFunc(slices.Clone(b.Lifecycle), func(r object.Rule) bool { return (r.ExpireAfterHours() > 0) != inHours })
	kept := 0
	deletes := batch{log: c.cfg.CommitLog, done: &c.expired}
	for _, prefix := range expiringPrefixes(rules) {
		err := c.cfg.Catalog.Versions(ctx, b.Name, prefix, func(v object.Version) error {
			if !today.expires(rules, v) {
				kept++
				return nil
			}
			return deletes.add(ctx, catalog.Delete{Bucket: b.BucketRef, Key: v.Key, If: object.Condition{Stamp: v.Stamp}, BucketStamp: b.Stamp})
		})
		if err != nil {
			return err
		}
	}
	err := deletes.flush(ctx)
	if err == nil && kept >= manyVersions {
		c.expiries[set] = judged
	}
	return err
}

func (c *Collector) abortUploads(ctx context.Context, b object.Bucket, today calendar) error {
	if !slices.ContainsFunc(b.Lifecycle, func(r object.Rule) bool { return r.AbortAfterDays > 0 }) {
		return nil
	}
	snapshot, err := c.cfg.Catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	aborts := batch{log: c.cfg.CommitLog, done: &c.aborted}
	err = snapshot.Uploads(ctx, b.Name, func(u object.Upload) error {
		if !today.aborts(b.Lifecycle, u) {
			return nil
		}
		abort := catalog.Abort{Bucket: b.BucketRef, Key: u.Key, ID: u.ID}
		return aborts.add(ctx, catalog.ExpireUpload{Abort: abort, BucketStamp: b.Stamp})
	})
	if err != nil {
		return err
	}
	return aborts.flush(ctx)
}

// dropAbandoned finishes the work of a gateway that failed just after it deleted a bucket.
func (c *Collector) dropAbandoned(ctx context.Context, snapshot *catalog.Snapshot) error {
	drops := batch{log: c.cfg.CommitLog, done: &c.aborted}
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

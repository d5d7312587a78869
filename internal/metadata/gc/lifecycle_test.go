package gc

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/s3api/lifecycle"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func (r *rig) setRules(rules ...object.Rule) {
	r.t.Helper()
	r.must(r.SetBucket(r.t.Context(), r.bucket, object.Settings{Lifecycle: &rules}))
}

func (r *rig) expire() { r.t.Helper(); r.must(r.collector.expire(r.t.Context())) }

func TestDaysAreRoundedUpToMidnight(t *testing.T) {
	written := time.Date(2014, 1, 15, 10, 30, 0, 0, time.UTC) // Amazon's own example
	due := time.Date(2014, 1, 19, 0, 0, 0, 0, time.UTC)
	on := func(now time.Time) calendar { return calendar{now, 24 * time.Hour} }
	if on(due.Add(-time.Second)).passed(written, 3) || !on(due).passed(written, 3) {
		t.Error("three days did not end at", due)
	}
	if on(due).passed(written, 0) || on(due).passed(written, 1<<31-1) {
		t.Error("no limit, or a huge one, has passed")
	}
}

func TestHoursAreExactAndCountOnlyIfTheDaysAgree(t *testing.T) {
	v := object.Version{Modified: time.Date(2014, 1, 15, 10, 30, 0, 0, time.UTC)}
	for _, c := range []struct {
		id      string
		days    int
		age     time.Duration
		expires bool
	}{
		{"mayfly-hours=6 scratch", 1, 6 * time.Hour, true},
		{"mayfly-hours=6 scratch", 1, 6*time.Hour - time.Second, false},
		{"mayfly-hours=25", 2, 25 * time.Hour, true},
		{"mayfly-hours=6", 30, 7 * time.Hour, false},
		{"mayfly-hours=6x", 1, 7 * time.Hour, false},
		{"mayfly-hours=0", 0, 7 * time.Hour, false},
		{"6", 1, 7 * time.Hour, false},
	} {
		now := calendar{v.Modified.Add(c.age), 24 * time.Hour}
		if now.expires([]object.Rule{{ID: c.id, ExpireAfterDays: c.days}}, v) != c.expires {
			t.Errorf("%+v was judged otherwise", c)
		}
	}
}

func TestAnUploadInPartsExpiresFromItsComplete(t *testing.T) {
	completed := time.Date(2014, 1, 15, 10, 30, 0, 0, time.UTC)
	v := object.Version{Modified: completed.AddDate(0, 0, -9), Completed: completed}
	for due, rule := range map[time.Time]object.Rule{
		completed.Add(6 * time.Hour):                 {ID: "mayfly-hours=6", ExpireAfterDays: 1},
		time.Date(2014, 1, 19, 0, 0, 0, 0, time.UTC): {ExpireAfterDays: 3},
	} {
		expires := func(now time.Time) bool { return calendar{now, 24 * time.Hour}.expires([]object.Rule{rule}, v) }
		if told := lifecycle.Expiry(rule, v); expires(due.Add(-time.Second)) || !expires(due) || !told.Equal(due) {
			t.Errorf("%+v does not expire it at %v, or tells %v", rule, due, told)
		}
	}
}

func TestPrefixesAreScannedOnce(t *testing.T) {
	got := expiringPrefixes([]object.Rule{
		{Prefix: "tmp/a", ExpireAfterDays: 1}, {Prefix: "tmp/", ExpireAfterDays: 9}, {Prefix: "log/", ExpireOn: time.Now()},
		{Prefix: "", ExpireAfterDays: 1, Disabled: true}, {Prefix: "", AbortAfterDays: 1},
	})
	if !slices.Equal(got, []string{"log/", "tmp/"}) {
		t.Error(got)
	}
}

func TestRulesExpireOnlyWhatTheySelect(t *testing.T) {
	r := newRig(t) // a day lasts a second
	scratch := map[string]string{"kind": "scratch"}
	for _, key := range []string{"dated/a", "disabled/a", "future/a", "tmp/a", "untagged", "young/a"} {
		r.put(key, nil)
	}
	r.put("tagged", scratch)
	old, kept := r.upload("tmp/upload"), r.upload("young/upload")
	r.setRules(
		object.Rule{Prefix: "tmp/", ExpireAfterDays: 1, AbortAfterDays: 1},
		object.Rule{Tags: scratch, ExpireAfterDays: 1},
		object.Rule{Prefix: "dated/", ExpireOn: time.Now()},
		object.Rule{Prefix: "future/", ExpireOn: time.Now().Add(time.Hour)},
		object.Rule{Prefix: "disabled/", ExpireAfterDays: 1, Disabled: true},
		object.Rule{Prefix: "young/", ExpireAfterDays: 1000, AbortAfterDays: 1000},
	)
	time.Sleep(2 * time.Second)
	r.expire()
	r.expectKeys("disabled/a", "future/a", "untagged", "young/a")
	if _, err := r.Upload(t.Context(), r.bucket, "tmp/upload", old); err == nil {
		t.Error("the old upload is still open")
	}
	_, err := r.Upload(t.Context(), r.bucket, "young/upload", kept)
	r.must(err)
	r.collect()
	r.expectSegments(5)
}

func TestExpiryYieldsToAChangeMadeSinceItJudged(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"rewritten":    func(r *rig) { r.put("key", nil) },
		"rule removed": func(r *rig) { r.setRules() },
		"untagged": func(r *rig) {
			r.must(r.SetObject(r.t.Context(), r.bucket, "key", object.Condition{}, object.Settings{Tags: &map[string]string{}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			scratch := map[string]string{"kind": "scratch"}
			r.put("key", scratch)
			r.setRules(object.Rule{Tags: scratch, ExpireOn: time.Now()})
			r.log.before = func() { change(r) }
			if r.expire(); r.log.before != nil {
				t.Fatal("nothing was judged to have expired")
			}
			r.expectKeys("key")
		})
	}
}

func TestTheUploadsOfADeletedBucketAreCollected(t *testing.T) {
	r := newRig(t)
	r.upload("key")
	r.expire()
	r.collect()
	r.expectSegments(1)
	_, err := r.CommitLog.Commit(t.Context(), catalog.DeleteBucket{Bucket: r.bucket}) // and then its gateway dies
	r.must(err)
	r.expire()
	r.collect()
	r.expectSegments(0)
}

// The rule is removed, and a part acknowledged, between the collector's snapshot and its commit.
func TestAnAbortDoesNotOutliveItsRule(t *testing.T) {
	r := newRig(t) // a day lasts a second
	id := r.upload("key")
	r.setRules(object.Rule{AbortAfterDays: 1})
	time.Sleep(2 * time.Second)
	r.log.before = func() {
		r.setRules()
		_, err := r.PutPart(t.Context(), r.bucket, "key", id, 2, storetest.Body(data()))
		r.must(err)
	}
	if r.expire(); r.log.before != nil {
		t.Fatal("the upload was not judged old")
	}
	if _, _, _, err := r.Parts(t.Context(), r.bucket, "key", id, 0, 10); err != nil {
		t.Errorf("a part that was acknowledged after the rule's removal is gone: %v", err)
	}
}

func TestAVersionExpiresJustWhenItsHeaderSays(t *testing.T) {
	rule := object.Rule{ExpireAfterDays: 2}
	midnight := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for _, offset := range []time.Duration{-time.Millisecond, 0, time.Millisecond} {
		v := object.Version{Modified: midnight.Add(offset)}
		told := lifecycle.Expiry(rule, v)
		expiredAt := func(now time.Time) bool { return calendar{now, 24 * time.Hour}.expires([]object.Rule{rule}, v) }
		if expiredAt(told.Add(-time.Millisecond)) || !expiredAt(told) {
			t.Errorf("a version of %v does not expire at %v", v.Modified, told)
		}
	}
}

func TestNoRuleGoesByThePlaceholdersSize(t *testing.T) {
	small := []object.Rule{{SmallerThan: 100, ExpireAfterDays: 1}}
	if (calendar{time.Now(), 24 * time.Hour}).expires(small, object.Placeholder("k", time.Now().AddDate(0, 0, -9))) {
		t.Error("a key in doubt, which may be of any size, expires under a rule for small objects")
	}
}

// slowLog takes longer than a turn for each commit, and notes whose objects it deletes.
type slowLog struct {
	Log
	buckets []string
}

func (l *slowLog) CommitAll(ctx context.Context, ops []catalog.Op) ([]catalog.Result, error) {
	l.buckets = append(l.buckets, ops[0].(catalog.Delete).Bucket.Name)
	time.Sleep(leastTurn)
	return l.Log.CommitAll(ctx, ops)
}

func TestALargeExpiryHoldsUpNoOtherBucketAndEarnsNoRest(t *testing.T) {
	r := newRig(t)
	r.put("key", nil)
	var copies []catalog.Op
	for i := range 3 * batchOps {
		copies = append(copies, catalog.Copy{Bucket: r.bucket, Key: strconv.Itoa(i), Source: object.Copy{From: r.bucket, FromKey: "key"}})
	}
	r.must(r.collector.commit(t.Context(), copies...))
	r.setRules(object.Rule{ExpireOn: time.Now()})
	large := r.bucket
	r.must(r.CreateBucket(t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: "small"}}))
	small, err := r.Bucket(t.Context(), "small")
	r.must(err)
	r.bucket = small.BucketRef
	r.put("key", nil)
	r.setRules(object.Rule{ExpireOn: time.Now()})

	slow := &slowLog{Log: r.log.Log}
	r.log.Log = slow
	r.expire()
	if at := slices.Index(slow.buckets, "small"); at < 0 || at > 1 || len(r.collector.expiries) > 0 {
		t.Errorf("the deletes were in %q, and %+v rest", slow.buckets, r.collector.expiries)
	}
	r.bucket = large
	r.expectKeys()
}

func TestAScanOfManyUploadsRestsUntilSomeCanFallDue(t *testing.T) {
	r := newRig(t)
	var uploads []catalog.Op
	began := time.Now()
	for range fewUploads {
		u := object.Upload{Key: "key", ID: object.NewUploadID(began, stripe.NewContentID()), Initiated: began}
		uploads = append(uploads, catalog.CreateUpload{Bucket: r.bucket, Upload: u})
	}
	r.must(r.collector.commit(t.Context(), uploads...))
	r.setRules(object.Rule{AbortAfterDays: 1})
	b, err := r.Bucket(t.Context(), r.bucket.Name)
	r.must(err)
	const day = 24 * time.Hour
	r.must(r.collector.abortUploads(t.Context(), b, calendar{began, day}))
	if scan := r.collector.expiries[ruleSet{bucket: r.bucket, uploads: true}]; !scan.restsUntil.After(began) {
		t.Error("the scan does not rest")
	}
	r.must(r.collector.abortUploads(t.Context(), b, calendar{began.Truncate(day).Add(2 * day), day}))
	if left, err := r.Uploads(t.Context(), r.bucket, object.Query{Limit: 1}); err != nil || len(left.Items) > 0 {
		t.Errorf("uploads that are due are left: %v", err)
	}
}

func TestAnUploadIsAbortedOnlyOnceItIsOldByBothClocksOfItsGateway(t *testing.T) {
	began, rules := time.Date(2014, 1, 15, 10, 30, 0, 0, time.UTC), []object.Rule{{AbortAfterDays: 3}}
	u := object.Upload{Attributes: object.Attributes{Born: began}, Initiated: began.AddDate(0, 0, -40)}
	for days, want := range map[int]bool{1: false, 4: true} {
		if (calendar{began.AddDate(0, 0, days), 24 * time.Hour}).aborts(rules, u) != want {
			t.Errorf("after %d days it is judged otherwise", days)
		}
	}
}

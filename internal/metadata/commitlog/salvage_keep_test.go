package commitlog_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

// setAsideWhatIsKept moves the objects that the report names as kept from got to aside, and drops their buckets.
func (o *outcome) setAsideWhatIsKept() {
	for _, k := range o.report.Kept {
		value, exists := o.got[k.To]
		if !exists {
			o.fail("there is no %s", k.To)
		}
		o.aside = append(o.aside, value)
		home, _, _ := strings.Cut(k.To, "/")
		delete(o.got, k.To)
		delete(o.got, home+"/")
	}
}

// etagIn returns the ETag of a value of contents.
func etagIn(value string) string {
	etag, _, _ := strings.Cut(value, "map[")
	return etag
}

func (h *history) noteWhatIsHeld() {
	values, _ := contents(h.t, h.catalog)
	for name, value := range values {
		h.held[name+" "+etagIn(value)] = true
	}
}

func (o outcome) expectNoKeyHoldsWhatItNeverHeld() {
	o.t.Helper()
	for name, value := range o.got {
		if !strings.HasSuffix(name, "/") && !o.held[name+" "+etagIn(value)] {
			o.fail("%s holds %q, and never did", name, value)
		}
	}
}

// expectNoCopyThatWasNeverMade is the same for histories with races, where a write may have given way to a lost one.
// It does not hold of a void entry between two gaps, which may have counted for all that anyone knows.
func (o outcome) expectNoCopyThatWasNeverMade() {
	o.t.Helper()
	if slices.ContainsFunc(o.entries[o.lost[0]:o.lost[len(o.lost)-1]], func(steps []step) bool { return steps == nil }) {
		return
	}
	written := maps.Clone(o.held)
	o.steps(func(s step, _ bool) { written[s.name+" "+etagOf(s.Op)] = true })
	for name, value := range o.got {
		if !strings.HasSuffix(name, "/") && !written[name+" "+etagIn(value)] {
			o.fail("%s holds %q, which was never copied there", name, value)
		}
	}
}

// etagOf returns the ETag of the new bytes that an op brings, if any.
func etagOf(op catalog.Op) string {
	switch op := op.(type) {
	case catalog.Put:
		return op.Version.ETag
	case catalog.Complete:
		return op.Version.ETag
	}
	return ""
}

// expectSurvivingWritesAreKept checks that what some key had in the end is still there, unless its own entry is lost.
func (o outcome) expectSurvivingWritesAreKept() {
	o.t.Helper()
	left := append(slices.Collect(maps.Values(o.got)), o.aside...)
	o.steps(func(s step, lost bool) {
		etag := etagOf(s.Op)
		has := func(value string) bool { return etagIn(value) == etag }
		if etag != "" && !lost && slices.ContainsFunc(slices.Collect(maps.Values(o.want)), has) && !slices.ContainsFunc(left, has) {
			o.fail("nothing has the bytes of %s any more", etag)
		}
	})
}

// putBytes is put, with a blob.
func (s script) putBytes(key string) catalog.Put {
	op := s.put(key)
	op.Version.Content = stripe.NewContentID()
	op.Version.Blobs = []stripe.Blob{s.blob(op.Version.Content, 1)}
	return op
}

func (s script) copyOf(from, to string) catalog.Copy {
	return catalog.Copy{Bucket: s.bucket, Key: to, Source: object.Copy{From: s.bucket, FromKey: from}}
}

func TestSalvageKeepsTheBytesOfAMoveWhoseCopyIsLost(t *testing.T) {
	s := newScript(t)
	s.commit("tmp", s.putBytes("tmp"))
	lost := s.commit("final", s.copyOf("tmp", "final"))
	s.commit("tmp", catalog.Delete{Bucket: s.bucket, Key: "tmp"})
	s.mark()
	o := s.lose(lost)
	if len(o.kept) != 1 || len(o.report.Discarded) > 0 {
		o.fail("the catalog names %d blobs", len(o.kept))
	}
	o.expectSameBut(map[string]bool{"a/final": true})
}

func TestSalvageCarriesOutNothingThatMayNeverHaveHappened(t *testing.T) {
	s := newScript(t)
	draft := s.putBytes("k")
	s.commit("k", draft)
	lost := s.commit("k", s.putBytes("k"))
	s.commit("published", s.putBytes("published"))
	s.commit("copy", s.copyOf("k", "copy"))
	ifDraft := object.Condition{Match: []string{draft.Version.ETag}}
	refused := s.copyOf("k", "published")
	refused.Source.FromIf = ifDraft
	s.commit("published", refused)
	s.commit("k", catalog.Delete{Bucket: s.bucket, Key: "k", If: ifDraft})
	s.mark()
	o := s.lose(lost)
	o.expectSameBut(map[string]bool{"a/k": true, "a/copy": true})
	o.expectNoKeyHoldsWhatItNeverHeld()
	if etagIn(o.got["a/k"]) != draft.Version.ETag {
		o.fail("a delete that was refused has taken effect")
	}
}

func TestSalvageRevivesNoLifecycleRule(t *testing.T) {
	s := newScript(t)
	rules := []object.Rule{{ExpireAfterDays: 1, Source: "the rule"}}
	s.commit("", catalog.SetBucket{Bucket: s.bucket, Settings: object.Settings{Lifecycle: &rules}})
	lost := s.commit("", catalog.SetBucket{Bucket: s.bucket, Settings: object.Settings{Lifecycle: new([]object.Rule)}})
	s.mark()
	report, c := s.salvage(lost)
	b, err := c.Bucket(t.Context(), "a")
	if err != nil || len(b.Lifecycle) > 0 || !strings.Contains(fmt.Sprint(report.Doubts), "the rule") {
		t.Errorf("the bucket has the rules %v (%v), and the report says %v", b.Lifecycle, err, report.Doubts)
	}
}

func TestSalvageGivesNoBucketToOneWhoseCreationWasRefused(t *testing.T) {
	s := newScript(t)
	s.commit("", catalog.CreateBucket{Bucket: object.Bucket{BucketRef: object.BucketRef{Name: "a"}, Owner: "stranger"}})
	s.commit("k", s.put("k"))
	s.mark()
	if o := s.lose(1); o.got["a/"] != "heir" {
		o.fail("the bucket belongs to %q", o.got["a/"])
	}
}

func creation(owner string) catalog.CreateBucket {
	return catalog.CreateBucket{Bucket: object.Bucket{BucketRef: object.BucketRef{Name: "a"}, Owner: owner}}
}

// use writes a key in the bucket as it is now.
func (s script) use() {
	b, err := s.catalog.Bucket(s.t.Context(), "a")
	must(s.t, err)
	s.bucket = b.BucketRef
	s.commit("k", s.put("k"))
}

// With another command before the lost creation, the incarnation no longer shows which creation it was.
func TestSalvageGivesNoBucketToAStrangerWhateverElseIsLost(t *testing.T) {
	for _, raced := range []bool{false, true} {
		s := script{history: newHistory(t, 0)}
		s.foreseeing = true
		lost := []uint64{s.commit("", catalog.Collected{})}
		if raced {
			s.send(step{name: "a/"}, creation("stranger"))
		}
		lost = append(lost, s.commit("", creation("owner")))
		if !raced {
			s.send(step{name: "a/"}, creation("stranger"))
		}
		s.appendEntry(1)
		s.use()
		s.mark()
		if o := s.lose(lost...); o.got["a/"] != "heir" || o.got["a/k"] == "" {
			o.fail("the bucket belongs to %q", o.got["a/"])
		}
	}
}

// An older log cannot show whose creation was refused, so the operator must be told who got the bucket.
func TestSalvageOfAnOlderLogNamesAnOwnerWhoMayBeAStranger(t *testing.T) {
	s := script{history: newHistory(t, 0)}
	lost := []uint64{s.commit("", catalog.Collected{}), s.commit("", creation("owner"))}
	s.commit("", creation("stranger"))
	s.use()
	s.mark()
	if o := s.lose(lost...); o.got["a/"] == "stranger" && !strings.Contains(fmt.Sprint(o.report.Doubts), "its owner is stranger") {
		o.fail("the report does not name the owner")
	}
}

// Without forecasts, what survives is what would if the stranger's creation had succeeded.
func TestSalvageOfAnOlderLogGivesNoBucketToAStranger(t *testing.T) {
	s := script{history: newHistory(t, 0)}
	lost := []uint64{s.commit("", catalog.Collected{}), s.commit("", creation("owner"))}
	s.commit("", creation("stranger"))
	s.use()
	s.mark()
	if o := s.lose(lost...); o.got["a/"] == "stranger" {
		o.fail("the bucket belongs to the stranger")
	}
}

// The copy's gateway reads the source, a lost entry replaces that, and then the copy is sent. Had the
// lost entry held anything else, the same entries would survive, and the copy would have been acknowledged.
func TestSalvageOfAnOlderLogMakesNoCopyThatWasRefused(t *testing.T) {
	s := newScript(t)
	s.commit("source", s.putBytes("source"))
	found, err := s.catalog.Lookup(t.Context(), s.bucket, "source")
	must(t, err)
	lost := s.commit("source", s.putBytes("source"))
	refused := s.copyOf("source", "copy")
	refused.Source.FromIf.Stamp = found.Version.Stamp
	s.commit("copy", refused)
	s.mark()
	o := s.lose(lost)
	o.expectEveryChangeIsTold()
	var failure error
	if o.got["a/copy"] != o.want["a/copy"] {
		failure = errors.New("the copy is made")
	}
	knownissue.Expect(t, "bugs/salvage-guesses-in-an-older-log.md", failure)
}

func TestSalvageGivesNoBucketToTheLastOwnerOfItsName(t *testing.T) {
	for _, creationIsLost := range []bool{false, true} {
		s := script{history: newHistory(t, 0)}
		s.foreseeing = true
		lost := []uint64{s.commit("", catalog.Collected{})}
		s.commit("", creation("stranger"))
		b, err := s.catalog.Bucket(t.Context(), "a")
		must(t, err)
		if creationIsLost {
			s.commit("", catalog.SetBucket{Bucket: b.BucketRef})
		}
		lost = append(lost, s.commit("", catalog.DeleteBucket{Bucket: b.BucketRef}))
		if created := s.commit("", creation("owner")); creationIsLost {
			lost = append(lost, created)
		}
		s.use()
		s.mark()
		if o := s.lose(lost...); o.got["a/"] == "stranger" {
			o.fail("the bucket belongs to the stranger")
		}
	}
}

// An older log does not show whether the copy was right. It is left out, but no key is left with bytes that are gone.
func TestSalvageCarriesOutAMoveWhoseBytesOutlivedTheLoss(t *testing.T) {
	for _, c := range []struct{ foreseeing, collected bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		s := newScript(t)
		s.foreseeing = c.foreseeing
		replaced := s.putBytes("final")
		s.commit("final", replaced)
		s.commit("tmp", s.putBytes("tmp"))
		lost := s.commit("unrelated", s.put("unrelated"))
		s.commit("final", s.copyOf("tmp", "final"))
		release := 2 * s.head.Stamp
		s.commit("tmp", catalog.Delete{Bucket: s.bucket, Key: "tmp"})
		delete(s.objects, replaced.Version.Blobs[0].SegmentKeys()[0])
		if c.collected {
			s.commit("", catalog.Collected{IDs: []uint64{release}})
		}
		s.mark()
		o := s.lose(lost)
		o.expectEveryChangeIsTold()
		o.expectSurvivingWritesAreKept()
		o.expectSameBut(map[string]bool{"a/unrelated": true, "a/final": !c.foreseeing && o.got["a/final"] == ""})
	}
}

func TestSalvageCarriesOutAMoveThatNoLostEntryTouched(t *testing.T) {
	s := newScript(t)
	s.foreseeing = true
	s.commit("tmp", s.putBytes("tmp"))
	lost := s.commit("unrelated", s.put("unrelated"))
	s.commit("final", s.copyOf("tmp", "final"))
	s.commit("tmp", catalog.Delete{Bucket: s.bucket, Key: "tmp"})
	s.mark()
	s.lose(lost).expectSameBut(map[string]bool{"a/unrelated": true})
}

func TestSalvageCopiesNoVersionThatALostEntryBackedUpAndReplaced(t *testing.T) {
	for _, foreseeing := range []bool{true, false} {
		s := newScript(t)
		s.foreseeing = foreseeing
		draft, scratch := s.putBytes("work"), s.putBytes("scratch")
		s.commit("work", draft)
		s.commit("scratch", scratch)
		backup := s.commit("work.bak", s.copyOf("work", "work.bak"))
		correction := s.commit("work", s.putBytes("work"))
		s.commit("published", s.copyOf("work", "published"))
		s.commit("scratch", catalog.Delete{Bucket: s.bucket, Key: "scratch"})
		release := 2 * s.head.Stamp
		delete(s.objects, scratch.Version.Blobs[0].SegmentKeys()[0])
		s.commit("", catalog.Collected{IDs: []uint64{release}})
		s.mark()
		o := s.lose(backup, correction)
		o.expectEveryChangeIsTold()
		o.expectNoKeyHoldsWhatItNeverHeld()
	}
}

func TestSalvageJudgesConditionsOnLostVersionsAsTheyWereJudged(t *testing.T) {
	s := newScript(t)
	s.foreseeing = true
	draft := s.put("deleted")
	s.commit("deleted", draft)
	correction := s.put("deleted")
	lost := []uint64{s.commit("deleted", correction), s.commit("taken", s.put("taken"))}
	s.commit("deleted", catalog.Delete{Bucket: s.bucket, Key: "deleted", If: object.Condition{Match: []string{correction.Version.ETag}}})
	s.commit("source", s.put("source"))
	refused := s.copyOf("source", "taken")
	refused.If.NoneMatch = []string{object.Any}
	s.commit("taken", refused)
	s.mark()
	o := s.lose(lost...)
	o.expectSameBut(map[string]bool{"a/taken": true})
	o.expectNoKeyHoldsWhatItNeverHeld()
}

// This one goes through a store, whose commands must have their forecasts. The deletes are more than one read takes.
func TestAStoresMovesOutliveTheLossOfAnUnrelatedEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, ctx := storetest.New(t), t.Context()
		grow(t, r, 40) // after entry 1
		grow(t, r, 1)
		lost := slices.Max(under(r, "log/"))
		b, err := r.Bucket(ctx, "b")
		must(t, err)
		var deletions []object.Deletion
		for i := range 40 {
			from := fmt.Sprint("1/", i)
			_, err := r.Copy(ctx, b.BucketRef, fmt.Sprint("moved/", i), object.Condition{}, object.Copy{From: b.BucketRef, FromKey: from})
			must(t, err)
			deletions = append(deletions, object.Deletion{Key: from, If: object.Condition{Size: new(int64(100 + i%2))}})
		}
		_, err = r.DeleteMany(ctx, b.BucketRef, deletions)
		must(t, err)
		salvaged, err := commitlog.Salvage(ctx, without(t, r, lost))
		must(t, err)
		if salvaged.Objects != 60 || len(salvaged.Kept) > 0 {
			t.Errorf("salvage leaves %d objects, and keeps %v aside", salvaged.Objects, salvaged.Kept)
		}
	})
}

// The collector deletes a blob's segments in several requests, and may have died between them.
func TestSalvageKeepsNoVersionThatWasCollectedInPart(t *testing.T) {
	for _, foreseeing := range []bool{true, false} {
		s := newScript(t)
		s.foreseeing = foreseeing
		replaced := s.putBytes("final")
		blob := stripe.NewPart(replaced.Version.Content, 1, 25<<20, stripe.Shape{Data: 10, Rows: 64})
		replaced.Version.Blobs = []stripe.Blob{blob}
		segments := blob.SegmentKeys()
		for _, key := range segments[:len(segments)-1] {
			s.objects[key] = []byte("x")
		}
		s.commit("final", replaced)
		s.commit("tmp", s.putBytes("tmp"))
		lost := s.commit("unrelated", s.put("unrelated"))
		s.commit("final", s.copyOf("tmp", "final"))
		s.mark()
		o := s.lose(lost)
		if o.kept[blob] {
			t.Errorf("with forecasts %v, a key has a version that lacks its last segment: %+v", foreseeing, o.report)
		}
		o.expectEveryChangeIsTold()
		o.expectSurvivingWritesAreKept()
	}
}

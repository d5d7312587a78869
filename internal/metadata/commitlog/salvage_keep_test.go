package commitlog_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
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

// expectSurvivingWritesAreKept checks that what some key had in the end is still there, unless its own entry is lost.
func (o outcome) expectSurvivingWritesAreKept() {
	o.t.Helper()
	left := append(slices.Collect(maps.Values(o.got)), o.aside...)
	o.steps(func(s step, lost bool) {
		var etag string
		switch op := s.Op.(type) {
		case catalog.Put:
			etag = op.Version.ETag
		case catalog.Complete:
			etag = op.Version.ETag
		}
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

// With another command before the lost creation, the incarnation no longer shows which creation it was.
func TestSalvageGivesNoBucketToAStrangerWhateverElseIsLost(t *testing.T) {
	s := script{history: newHistory(t, 0)}
	create := func(owner string) uint64 {
		return s.commit("", catalog.CreateBucket{Bucket: object.Bucket{BucketRef: object.BucketRef{Name: "a"}, Owner: owner}})
	}
	lost := []uint64{s.commit("", catalog.Collected{}), create("owner")}
	create("stranger")
	b, err := s.catalog.Bucket(t.Context(), "a")
	must(t, err)
	s.bucket = b.BucketRef
	s.commit("k", s.put("k"))
	s.mark()
	var failure error
	if o := s.lose(lost...); o.got["a/"] == "stranger" {
		if !strings.Contains(fmt.Sprint(o.report.Doubts), "its owner is stranger") {
			o.fail("the report does not name the owner")
		}
		failure = errors.New("the bucket belongs to the stranger")
	}
	knownissue.Expect(t, "bug-salvage-gives-a-bucket-to-a-stranger.md", failure)
}

func TestSalvageCarriesOutAMoveWhoseBytesOutlivedTheLoss(t *testing.T) {
	for _, collected := range []bool{true, false} {
		s := newScript(t)
		replaced := s.putBytes("final")
		s.commit("final", replaced)
		s.commit("tmp", s.putBytes("tmp"))
		lost := s.commit("unrelated", s.put("unrelated"))
		s.commit("final", s.copyOf("tmp", "final"))
		release := 2 * s.head.Stamp
		s.commit("tmp", catalog.Delete{Bucket: s.bucket, Key: "tmp"})
		delete(s.objects, replaced.Version.Blobs[0].SegmentKeys()[0])
		if collected {
			s.commit("", catalog.Collected{IDs: []uint64{release}})
		}
		s.mark()
		o := s.lose(lost)
		// Without that evidence the copy is left out, but no key is left with bytes that are gone.
		o.expectSameBut(map[string]bool{"a/unrelated": true, "a/final": !collected && o.got["a/final"] == ""})
	}
}

func TestSalvageCarriesOutAMoveThatNoLostEntryTouched(t *testing.T) {
	s := newScript(t)
	s.commit("tmp", s.putBytes("tmp"))
	lost := s.commit("unrelated", s.put("unrelated"))
	s.commit("final", s.copyOf("tmp", "final"))
	s.commit("tmp", catalog.Delete{Bucket: s.bucket, Key: "tmp"})
	s.mark()
	o := s.lose(lost)
	o.expectEveryChangeIsTold()
	o.expectSurvivingWritesAreKept()
	var failure error
	if o.got["a/final"] != o.want["a/final"] {
		failure = errors.New("the copy was left out")
	}
	knownissue.Expect(t, "bug-salvage-leaves-out-a-right-copy.md", failure)
}

func TestSalvageCopiesNoVersionThatALostEntryBackedUpAndReplaced(t *testing.T) {
	s := newScript(t)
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
	var failure error
	if etagIn(o.got["a/published"]) == draft.Version.ETag {
		failure = errors.New("the copy holds the draft, which it never held")
	}
	knownissue.Expect(t, "bug-salvage-copies-a-replaced-version.md", failure)
}

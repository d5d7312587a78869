package commitlog_test

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/metadata/catalog"
)

// commitOverlaid commits a write whose entry is then replaced with that of another history.
func (s script) commitOverlaid(key string) catalog.Entry {
	other := catalog.Entry{Number: s.head.Number + 1, Previous: s.head.Hash, Commands: []catalog.Command{{Op: s.put("before")}}}
	s.commit(key, s.put(key))
	s.objects[entryKey(other.Number)] = other.Seal()
	return other
}

func TestSalvageKeepsTheMarkedEntriesBeforeOneOfAnotherHistory(t *testing.T) {
	for _, gapLater := range []bool{false, true} {
		s := newScript(t)
		s.commit("before", s.putBytes("before"))
		s.commit("deleted", s.put("deleted"))
		s.commit("deleted", catalog.Delete{Bucket: s.bucket, Key: "deleted"})
		s.mark()
		s.commitOverlaid("overlaid")
		s.commit("after", s.putBytes("after"))
		s.mark()
		var lost []uint64
		if gapLater {
			lost = append(lost, s.commit("lost", s.put("lost")))
			s.commit("last", s.put("last"))
			s.mark()
		}
		s.lose(lost...).expectSameBut(map[string]bool{"a/overlaid": true, "a/lost": true})
	}
}

// Nothing tells such an entry from one of the other history.
func TestSalvageSetsAsideAnUnmarkedWriteBeforeAnEntryOfAnotherHistory(t *testing.T) {
	s := newScript(t)
	s.mark()
	s.commit("unmarked", s.putBytes("unmarked"))
	s.commitOverlaid("overlaid")
	s.commit("after", s.put("after"))
	s.mark()
	if o := s.lose(); len(o.report.Kept) != 1 || len(o.report.Discarded) > 0 {
		o.fail("kept %v, and discarded %v", o.report.Kept, o.report.Discarded)
	}
}

// A gateway that has run on admits the owner that it remembers for as long as the incarnation is the same.
func TestSalvageGivesNoFormerOwnersIncarnationToAnother(t *testing.T) {
	for _, formerIsLost := range []bool{false, true} {
		s := script{history: newHistory(t, 0)}
		s.foreseeing = true
		created := s.commit("", creation("former"))
		former, err := s.catalog.Bucket(t.Context(), "a")
		must(t, err)
		deleted := s.commit("", catalog.DeleteBucket{Bucket: former.BucketRef})
		s.commit("", creation("heir"))
		s.mark()
		lost := []uint64{deleted}
		if formerIsLost {
			lost = []uint64{created, deleted}
		}
		_, salvaged := s.salvage(lost...)
		b, err := salvaged.Bucket(t.Context(), "a")
		must(t, err)
		if b.Owner != former.Owner && b.BucketRef == former.BucketRef {
			t.Errorf("without entries %v, %s has the incarnation that %s had", lost, b.Owner, former.Owner)
		}
	}
}

func TestSalvageSetsAsideAWriteBetweenTwoEntriesOfAnotherHistory(t *testing.T) {
	s := newScript(t)
	s.mark()
	s.commitOverlaid("overlaid")
	s.commit("between", s.putBytes("between"))
	s.commitOverlaid("overlaid")
	s.commit("after", s.put("after"))
	s.mark()
	if o := s.lose(); len(o.report.Kept) != 1 || len(o.report.Discarded) > 0 {
		o.fail("kept %v, and discarded %v", o.report.Kept, o.report.Discarded)
	}
}

// mixedWithMarks salvages what a sync without --delete leaves: an entry of another history, with its mark.
func mixedWithMarks(t *testing.T) outcome {
	s := newScript(t)
	s.commit("before", s.putBytes("before"))
	s.mark()
	other := s.commitOverlaid("overlaid")
	s.objects[fmt.Sprintf("marks/%020d-%x", math.MaxUint64-other.Number, other.Hash)] = nil
	s.commit("after", s.put("after"))
	s.mark()
	return s.lose()
}

func TestSalvageKeepsTheVersionThatAMarkedEntryOfAnotherHistoryReplaces(t *testing.T) {
	if o := mixedWithMarks(t); len(o.report.Discarded) > 0 {
		o.fail("discarded %v", o.report.Discarded)
	}
}

func TestSalvageAppliesNoEntryOfAnotherHistory(t *testing.T) {
	var failure error
	if o := mixedWithMarks(t); o.got["a/before"] != o.want["a/before"] {
		failure = errors.New("the key has the other history's version")
	}
	knownissue.Expect(t, "bugs/salvage-mixes-two-histories.md", failure)
}

func TestSalvageKeepsWhatIsReplacedBeforeAGapIfTwoHistoriesShowBehindIt(t *testing.T) {
	s := newScript(t)
	s.commit("before", s.putBytes("before"))
	s.mark()
	s.commitOverlaid("overlaid")
	lost := s.commit("lost", s.put("lost"))
	s.commit("between", s.put("between"))
	s.mark()
	s.commitOverlaid("overlaid")
	s.commit("after", s.put("after"))
	s.mark()
	if o := s.lose(lost); len(o.report.Discarded) > 0 {
		o.fail("discarded %v", o.report.Discarded)
	}
}

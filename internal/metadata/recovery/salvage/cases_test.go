package salvage_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// These cases are too rare for a few random histories. Each returns the entries to lose.
func TestSalvageOfShortHistories(t *testing.T) {
	for name, write := range map[string]func(script) []uint64{
		"the lost write kept a bucket from being deleted": func(s script) []uint64 {
			lost := s.commit("lost", s.put("lost"))
			s.commit("", catalog.DeleteBucket{Bucket: s.bucket})
			content := stripe.NewContentID()
			u := upload{s.bucket, object.Upload{Key: "k", ID: object.NewUploadID(time.Unix(1, 0), content)}}
			s.commit("", catalog.CreateUpload{Bucket: u.bucket, Upload: u.Upload})
			return []uint64{lost}
		},
		"the stamp of a stale expiry is that of the next version, now that one command is lost": func(s script) []uint64 {
			lost := s.commit("lost", s.put("lost"))
			s.commit("k", s.put("k"))
			expiry := catalog.Delete{Bucket: s.bucket, Key: "k", If: object.Condition{Stamp: s.stampOf("k")}}
			s.commit("k", s.put("k"))
			s.commit("k", expiry)
			return []uint64{lost}
		},
		"a refused copy onto itself names the stamp of the write that it lost to, now that one command is lost": func(s script) []uint64 {
			lost := s.commit("lost", s.put("lost"))
			s.commit("k", s.put("k"))
			rewrite := s.put("k")
			rewrite.Version.ETag = "rewritten"
			rewrite.If = object.Condition{Stamp: s.stampOf("k"), Match: []string{object.Any}}
			s.commit("k", s.put("k"))
			s.commit("k", rewrite)
			return []uint64{lost}
		},
		"a copy onto itself succeeded, although a refused write came while it ran": func(s script) []uint64 {
			lost := s.commit("lost", s.put("lost"))
			s.commit("k", s.put("k"))
			rewrite := s.put("k")
			rewrite.If = object.Condition{Stamp: s.stampOf("k"), Match: []string{object.Any}}
			s.commit("k", catalog.Delete{Bucket: s.bucket, Key: "k", If: object.Condition{Match: []string{"another"}}})
			s.commit("k", rewrite)
			return []uint64{lost}
		},
		"the lost write had overtaken an abandoned delete": func(s script) []uint64 {
			s.send(step{name: "a/k"}, catalog.Delete{Bucket: s.bucket, Key: "k"})
			lost := s.commit("k", s.put("k"))
			s.waiting[0].ID.Seen = lost // its gateway was paused before it gave the command an id
			s.appendEntry(1)
			return []uint64{lost}
		},
		"a surviving delete has overtaken an abandoned write": func(s script) []uint64 {
			lost := s.commit("lost", s.put("lost"))
			s.send(step{name: "a/k"}, s.put("k"))
			s.commit("k", catalog.Delete{Bucket: s.bucket, Key: "k"})
			s.appendEntry(1)
			return []uint64{lost}
		},
		"nothing shows whether the entry between two gaps was void": func(s script) []uint64 {
			first := s.commit("lost", s.put("lost"))
			s.send(step{name: "a/k"}, s.put("k"))
			s.appendVoid()
			return []uint64{first, s.commit("lost", s.put("lost"))}
		},
		"the copy of a move is lost": func(s script) []uint64 {
			s.commit("tmp", s.putBytes("tmp"))
			lost := s.commit("final", s.copyOf("tmp", "final"))
			s.commit("tmp", catalog.Delete{Bucket: s.bucket, Key: "tmp"})
			return []uint64{lost}
		},
		"a move, whose target's old bytes were collected, follows the loss of another key": func(s script) []uint64 {
			s.commit("final", s.putBytes("final"))
			s.commit("tmp", s.putBytes("tmp"))
			lost := s.commit("unrelated", s.put("unrelated"))
			s.commit("final", s.copyOf("tmp", "final"))
			s.commit("tmp", catalog.Delete{Bucket: s.bucket, Key: "tmp"})
			s.collect()
			return []uint64{lost}
		},
		"the collector died between the segments of a replaced version": func(s script) []uint64 {
			replaced := s.putBytes("final")
			replaced.Version.Blobs[0] = stripe.NewPart(replaced.Version.Content, 1, 25<<20, stripe.Shape{Data: 10, Rows: 64})
			segments := replaced.Version.Blobs[0].Segments()
			for _, segment := range segments[:len(segments)-1] {
				s.objects[segment.Key] = make([]byte, segment.Size)
			}
			s.commit("final", replaced)
			s.commit("tmp", s.putBytes("tmp"))
			lost := s.commit("unrelated", s.put("unrelated"))
			s.commit("final", s.copyOf("tmp", "final"))
			return []uint64{lost}
		},
		"copies and a delete rest on the lost write": func(s script) []uint64 {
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
			return []uint64{lost}
		},
		"a copy was refused, because the lost write had replaced the source that its gateway read": func(s script) []uint64 {
			s.commit("source", s.putBytes("source"))
			refused := s.copyOf("source", "copy")
			refused.Source.FromIf.Stamp = s.stampOf("source")
			lost := s.commit("source", s.putBytes("source"))
			s.commit("copy", refused)
			return []uint64{lost}
		},
		"the lost entries backed up and replaced the source of a copy": func(s script) []uint64 {
			s.commit("work", s.putBytes("work"))
			s.commit("scratch", s.putBytes("scratch"))
			lost := []uint64{s.commit("work.bak", s.copyOf("work", "work.bak")), s.commit("work", s.putBytes("work"))}
			s.commit("published", s.copyOf("work", "published"))
			s.commit("scratch", catalog.Delete{Bucket: s.bucket, Key: "scratch"})
			s.collect()
			return lost
		},
		"conditions name lost versions": func(s script) []uint64 {
			s.commit("deleted", s.put("deleted"))
			correction := s.put("deleted")
			lost := []uint64{s.commit("deleted", correction), s.commit("taken", s.put("taken"))}
			s.commit("deleted", catalog.Delete{Bucket: s.bucket, Key: "deleted", If: object.Condition{Match: []string{correction.Version.ETag}}})
			s.commit("source", s.put("source"))
			refused := s.copyOf("source", "taken")
			refused.If.NoneMatch = []string{object.Any}
			s.commit("taken", refused)
			return lost
		},
		"a tiny upload had ended before the checkpoint, and its Complete comes again": func(s script) []uint64 {
			u := s.beginUpload()
			part := u.commitPart(object.Part{Number: 1, Size: 1, Inline: []byte("x")})
			u.complete(part)
			s.commit("k", catalog.Delete{Bucket: s.bucket, Key: "k"})
			s.checkpoint()
			lost := s.commit("other", s.put("other"))
			u.complete(part)
			return []uint64{lost}
		},
		"the lost part's object has been replaced and collected": func(s script) []uint64 {
			u := s.beginUpload()
			parts := []object.Part{u.putPart(1), u.putPart(2)}
			lost := s.head.Number
			u.complete(parts...)
			s.commit("k", s.putBytes("k"))
			s.collect()
			return []uint64{lost}
		},
		"a Complete follows its upload's expiry": func(s script) []uint64 {
			u := s.beginUpload()
			part := u.putPart(1)
			b, err := s.catalog.Bucket(t.Context(), "a")
			must(t, err)
			s.commit("", catalog.ExpireUpload{Abort: catalog.Abort{Bucket: s.bucket, Key: "k", ID: u.id}, BucketStamp: b.Stamp})
			lost := s.commit("other", s.put("other"))
			u.complete(part)
			return []uint64{lost}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			lost := write(s)
			s.mark()
			s.lose(lost...).expectNoGuess()
		})
	}
}

func TestSalvageCarriesOutNoCompleteThatWasRefusedForWhatTheCheckpointHolds(t *testing.T) {
	// Each returns the parts that the gateway reads after its first Complete has been refused, if the upload is still open.
	for name, meanwhile := range map[string]func(u scriptedUpload, parts []object.Part) []object.Part{
		"the upload is aborted": func(u scriptedUpload, _ []object.Part) []object.Part {
			u.abort()
			return nil
		},
		"it is completed with fewer parts": func(u scriptedUpload, parts []object.Part) []object.Part {
			u.complete(parts[0])
			return nil
		},
		"it is completed and replaced": func(u scriptedUpload, parts []object.Part) []object.Part {
			u.complete(parts...)
			u.commit("k", u.putBytes("k"))
			return nil
		},
		"it is completed and moved": func(u scriptedUpload, parts []object.Part) []object.Part {
			u.complete(parts...)
			u.commit("moved", u.copyOf("k", "moved"))
			u.commit("k", catalog.Delete{Bucket: u.bucket, Key: "k"})
			return nil
		},
		"a part is sent again": func(u scriptedUpload, parts []object.Part) []object.Part {
			return []object.Part{parts[0], u.putPart(2)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, collected := range []bool{false, true} {
				s := newScript(t)
				s.commit("k", s.putBytes("k"))
				u := s.beginUpload()
				parts := []object.Part{u.putPart(1), u.putPart(2)}
				reread := meanwhile(u, parts)
				if collected {
					s.collect()
				}
				s.checkpoint()
				lost := s.commit("other", s.put("other"))
				u.complete(parts...)
				if reread != nil {
					u.complete(reread...)
				}
				s.mark()
				s.lose(lost).expectNoGuess()
			}
		})
	}
}

func TestSalvageKeepsCORSRules(t *testing.T) {
	s := newScript(t)
	rules := []object.CORSRule{{ID: "viewer", Origins: []string{"*"}, Methods: []string{"GET"}}}
	s.commit("", catalog.SetBucket{Bucket: s.bucket, Settings: object.Settings{CORS: &rules}})
	lost := s.commit("", catalog.SetBucket{Bucket: s.bucket, Settings: object.Settings{ACL: new("")}})
	s.mark()
	_, c := s.salvage(lost)
	if b, err := c.Bucket(t.Context(), "a"); err != nil || len(b.CORS) != 1 || b.CORS[0].ID != "viewer" {
		t.Errorf("the bucket has the rules %v (%v)", b.CORS, err)
	}
}

func TestSalvageNamesTheCORSRulesThatALostEntryMayHaveRemoved(t *testing.T) {
	s := newScript(t)
	s.commit("", catalog.SetBucket{Bucket: s.bucket, Settings: object.Settings{CORS: &[]object.CORSRule{{Origins: []string{"*"}, Methods: []string{"GET"}}}}})
	lost := s.commit("", catalog.SetBucket{Bucket: s.bucket, Settings: object.Settings{CORS: &[]object.CORSRule{}}})
	s.mark()
	salvaged, _ := s.salvage(lost)
	if !strings.Contains(strings.Join(salvaged.Dropped, "\n"), `CORS rules of "a"`) {
		t.Errorf("a removed rule is back, and the report has only %q", salvaged.Dropped)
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
	if err != nil || len(b.Lifecycle) > 0 || !strings.Contains(fmt.Sprint(report.Dropped), "the rule") {
		t.Errorf("the bucket has the rules %v (%v), and the report says %v", b.Lifecycle, err, report.Dropped)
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
	for _, raced := range []bool{false, true} {
		s := script{history: newHistory(t, 0)}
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

func TestSalvageGivesNoBucketToTheLastOwnerOfItsName(t *testing.T) {
	for _, creationIsLost := range []bool{false, true} {
		s := script{history: newHistory(t, 0)}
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

// A gateway that has run on admits the owner that it remembers for as long as the incarnation is the same.
func TestSalvageGivesNoFormerOwnersIncarnationToAnother(t *testing.T) {
	for _, formerIsLost := range []bool{false, true} {
		s := script{history: newHistory(t, 0)}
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

func TestSalvageMakesABucketPrivateWhoseSettingsAreInDoubt(t *testing.T) {
	s := newScript(t)
	s.commit("", catalog.SetBucket{Bucket: s.bucket, Settings: object.Settings{ACL: new("public")}})
	lost := s.commit("other", s.put("other"))
	s.commit("", catalog.SetBucket{Bucket: s.bucket, Settings: object.Settings{ACL: new("")}})
	s.mark()
	report, c := s.salvage(lost)
	if b, err := c.Bucket(t.Context(), "a"); err != nil || b.ACL != "" || b.Owner != "owner" || len(report.Dropped) != 1 {
		t.Errorf("the bucket is %+v (%v), and the report says %v", b, err, report.Dropped)
	}
}

// The stranger may have had the right to read only the version that it really copied.
func TestSalvageGivesNoCandidateToAnotherOwner(t *testing.T) {
	s := newScript(t)
	s.commit("", catalog.CreateBucket{Bucket: object.Bucket{BucketRef: object.BucketRef{Name: "theirs"}, Owner: "stranger"}})
	theirs, err := s.catalog.Bucket(t.Context(), "theirs")
	must(t, err)
	s.commit("k", s.putBytes("k"))
	copied := s.putBytes("k")
	lost := s.commit("k", copied)
	s.commit("", catalog.Copy{Bucket: theirs.BucketRef, Key: "copy", Source: object.Copy{From: s.bucket, FromKey: "k"}})
	s.mark()
	if o := s.lose(lost); !slices.Equal(o.candidates["theirs/copy"], []string{copied.Version.ETag}) {
		o.fail("the stranger's key has the candidates %v", o.candidates["theirs/copy"])
	}
}

func TestSalvageLetsNoRefusedCreationReplaceABucketWhoseRecordIsLost(t *testing.T) {
	for _, who := range []string{"owner", "stranger"} {
		for _, use := range []bool{false, true} {
			s := newScript(t)
			s.use()
			s.checkpointWithoutBuckets()
			s.commit("", creation(who))
			if use {
				s.commit("later", s.putBytes("later"))
				s.commit("k", catalog.Delete{Bucket: s.bucket, Key: "k"})
			}
			s.mark()
			o := s.lose()
			if len(o.report.Lost) != 1 || o.got["a/"] != "heir" || len(o.report.Ownerless[0].AskedBy) > 0 {
				o.fail("the bucket belongs to %q", o.got["a/"])
			}
			o.expectNoGuess()
		}
	}
}

// In each case the other history has written the key "before" in the place of a write of "overlaid".
func TestSalvageAppliesNoEntryOfAnotherHistory(t *testing.T) {
	markOf := func(s script, e catalog.Entry) {
		s.objects[fmt.Sprintf("marks/%020d-%x", math.MaxUint64-e.Number, e.Hash)] = nil
	}
	for name, write := range map[string]func(s script) (lost []uint64){
		"it has no mark": func(s script) []uint64 {
			s.commitOverlaid("overlaid")
			return nil
		},
		"it has its mark, as a sync without --delete leaves it": func(s script) []uint64 {
			markOf(s, s.commitOverlaid("overlaid"))
			return nil
		},
		"a write without a mark lies before it, and another between two such": func(s script) []uint64 {
			s.commit("unmarked", s.putBytes("unmarked"))
			s.commitOverlaid("overlaid")
			s.commit("between", s.putBytes("between"))
			s.commitOverlaid("overlaid")
			return nil
		},
		"a gap follows later": func(s script) []uint64 {
			s.commitOverlaid("overlaid")
			s.commit("between", s.putBytes("between"))
			s.mark()
			return []uint64{s.commit("lost", s.put("lost"))}
		},
		"the two histories show only behind a gap, by their hashes": func(s script) []uint64 {
			s.commitOverlaid("overlaid")
			lost := s.commit("lost", s.put("lost"))
			s.commit("between", s.put("between"))
			s.mark()
			s.commitOverlaid("overlaid")
			return []uint64{lost}
		},
		"they show only behind a gap, by their marks": func(s script) []uint64 {
			s.commitOverlaid("overlaid")
			lost := s.commit("lost", s.put("lost"))
			markOf(s, catalog.Entry{Number: lost, Hash: catalog.Hash{1}})
			s.mark()
			return []uint64{lost}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.commit("before", s.putBytes("before"))
			s.commit("deleted", s.put("deleted"))
			s.commit("deleted", catalog.Delete{Bucket: s.bucket, Key: "deleted"})
			s.mark()
			lost := write(s)
			s.commit("after", s.put("after"))
			s.mark()
			s.lose(lost...).expectNoGuess("a/overlaid")
		})
	}
}

package salvage_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
)

func TestSalvageRevivesNoACL(t *testing.T) {
	s := newScript(t)
	s.commit("k", s.put("k"))
	var lost []uint64
	for _, acl := range []string{"public", ""} {
		lost = []uint64{
			s.commit("", catalog.SetBucket{Bucket: s.bucket, Settings: object.Settings{ACL: &acl}}),
			s.commit("k", catalog.SetObject{Bucket: s.bucket, Key: "k", Settings: object.Settings{ACL: &acl}}),
		}
	}
	s.mark()
	report, c := s.salvage(lost...)
	found, err := c.Lookup(t.Context(), s.bucket, "k")
	must(t, err)
	if found.Bucket.ACL != "" || found.Version.ACL != "" || len(report.Dropped) != 2 {
		t.Errorf("the ACLs are %q and %q, and the report says %q", found.Bucket.ACL, found.Version.ACL, report.Dropped)
	}
}

func TestSalvageNamesEachQuotaThatItDrops(t *testing.T) {
	s := newScript(t)
	s.commit("", catalog.SetQuota{Holder: catalog.Holder{User: "owner"}, Quota: catalog.Quota{Objects: new(int64(9))}})
	lost := s.commit("", catalog.SetQuota{Holder: catalog.Holder{Bucket: "a"}, Quota: catalog.Quota{Objects: new(int64(9))}})
	s.commit("k", s.put("k"))
	s.commit("", catalog.SetQuota{Holder: catalog.Holder{User: "other"}, Quota: catalog.Quota{Bytes: new(int64(9))}})
	s.mark()
	report, _ := s.salvage(lost)
	if want := []string{`a change to the quota of the bucket "a"`, `a change to the quota of the user "other"`}; !slices.Equal(report.Dropped, want) {
		t.Errorf("the report says %q", report.Dropped)
	}
}

func TestSalvageGivesNobodyWhatAnotherHadUnderTheSameName(t *testing.T) {
	for _, owners := range [][]string{{"stranger", "heir"}, {"heir", "stranger"}} {
		s := script{history: newHistory(t, 0)}
		entries := map[string]uint64{"nothing": s.commit("", catalog.Collected{})}
		writers := map[string]string{} // by ETag
		for i, owner := range owners {
			entries[fmt.Sprint("creation ", i)] = s.commit("", creation(owner))
			b, err := s.catalog.Bucket(t.Context(), "a")
			must(t, err)
			s.bucket = b.BucketRef
			put := s.putBytes("k")
			s.commit("k", put)
			writers[put.Version.ETag] = owner
			if i == 0 {
				entries["delete"] = s.commit("k", catalog.Delete{Bucket: s.bucket, Key: "k"})
				s.commit("", catalog.DeleteBucket{Bucket: s.bucket})
			}
		}
		s.mark()
		losses := [][]uint64{{entries["nothing"]}, {entries["delete"]}}
		if owners[1] == "heir" { // of whom only the operator then knows
			losses = append(losses, []uint64{entries["delete"], entries["creation 1"]})
		}
		for _, lost := range losses {
			_, c := s.salvage(lost...)
			values, _ := contents(t, c)
			kept := 0
			for path, value := range values {
				bucket, _, _ := strings.Cut(path, "/")
				if writer := writers[etagIn(value)]; writer == values[bucket+"/"] {
					kept++
				} else if writer != "" {
					t.Errorf("of %q, without entries %v: %s has what %s wrote", owners, lost, values[bucket+"/"], writer)
				}
			}
			if kept != len(writers) {
				t.Errorf("of %q, without entries %v, the store has %v", owners, lost, values)
			}
		}
	}
}

func TestSalvageReportsTheEntriesThatOnlyAMemberHasSeen(t *testing.T) {
	s := newScript(t)
	lost := s.commit("k", s.put("k"))
	s.commit("k", s.put("k"))
	s.mark()
	salvaged, bucket := s.examine(lost)
	defer salvaged.Close()
	c := catalog.New(memkv.New())
	if err := rebuild.Recover(t.Context(), nil, c, bucket, 1, rebuild.Noted{Member: "a", Number: 56}); !errors.Is(err, rebuild.ErrIncomplete) {
		t.Fatalf("the rebuild gives %v", err)
	}
	obstacle, err := c.Obstacle(t.Context())
	must(t, err)
	must(t, salvaged.AddSeen(t.Context(), obstacle))
	if len(salvaged.Lost) != 2 || !strings.Contains(salvaged.Lost[1], entryKey(56)) {
		t.Errorf("the rebuild says %q, and salvage %q", obstacle, salvaged.Lost)
	}
}

func TestSalvageRevivesNoACLIfOnlyAMemberShowsTheLoss(t *testing.T) {
	s := newScript(t)
	s.commit("", catalog.SetBucket{Bucket: s.bucket, Settings: object.Settings{ACL: new("public")}})
	lost := s.commit("", catalog.SetBucket{Bucket: s.bucket, Settings: object.Settings{ACL: new("")}})
	salvaged, bucket := s.examine(lost)
	defer salvaged.Close()
	obstacle := rebuild.Recover(t.Context(), nil, catalog.New(memkv.New()), bucket, 1, rebuild.Noted{Member: "a", Number: lost})
	must(t, salvaged.AddSeen(t.Context(), obstacle.Error()))
	if b, err := salvaged.Catalog().Bucket(t.Context(), "a"); err != nil || b.ACL != "" || len(salvaged.Dropped) != 1 {
		t.Errorf("the ACL is %q (%v), and the report says %q", b.ACL, err, salvaged.Dropped)
	}
}

package catalog

import (
	"testing"

	"mayfly/internal/object"
)

// The other account knows the token and the program, and so all but the store's id.
func TestNobodyCanAimRenamesAtAnothersToken(t *testing.T) {
	s, b := emptyState(t), object.Bucket{BucketRef: object.BucketRef{Name: "b"}}
	s.head.Store = 0x5eed5eed5eed5eed
	s.check(s.store(BucketRecord(b)))
	write := func(key string, size int64) {
		s.check(s.store(VersionRecord("b", object.Version{Key: key, Size: size})))
	}
	rename := func(from, to string, token uint64) {
		s.check(Rename{Bucket: b.BucketRef, Rename: object.Rename{From: from, To: to, Token: object.ClientToken{Name: token, Request: 1}}}.apply(s))
	}
	write("tmp", 1)
	rename("tmp", "final", 1)
	write("tmp", 2)
	write("theirs", 0)
	for token, aimed, wanted := uint64(2), 0, placeOf(tokenKeys, 1, "").slot; aimed < slotDepth; token++ {
		if placeOf(tokenKeys, token, "").slot == wanted {
			rename("theirs", "theirs", token)
			aimed++
		}
	}
	rename("tmp", "final", 1)
	if final := load(s, versionKey("b", "final"), codeVersion); s.err != nil || final.Size != 1 {
		t.Errorf("the key holds %+v: %v", final, s.err)
	}
}

func TestAFullCatalogTakesOnlyRenamesThatDoNotLengthenAKey(t *testing.T) {
	for to, want := range map[string]bool{"a": false, "abcd": false, "abcde": true} {
		if got := Grows(Rename{Rename: object.Rename{From: "from", To: to}}); got != want {
			t.Errorf("a rename to %q grows: %v", to, got)
		}
	}
}

package linked_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"mayfly/internal/linked"
)

func entry(bucket, rights string) string {
	return fmt.Sprintf(`{"bucket": %q, "endpoint": "http://127.0.0.1:1", "is_s3": true, "access_key": "key", "secret_key": "secret", %s}`, bucket, rights)
}

func file(entries ...string) []byte { return []byte("[" + strings.Join(entries, ",\n") + "]") }

// following returns a set that has read a file, and whose names are reserved.
func following(t *testing.T, text []byte) *linked.Set {
	set, err := linked.New(t.Context(), linked.Config{Region: "us-east-1", OwnBucket: "mayfly"})
	if err != nil || !set.Follow(t.Context(), text, nil, false) {
		t.Fatal(err, set.Trouble())
	}
	if len(set.All()) > 0 {
		t.Error("a link is served before its name is reserved")
	}
	for _, b := range set.Listed() {
		b.Show()
	}
	return set
}

// rights spells who may use each link: a capital for one who may write.
func rights(set *linked.Set) (text string) {
	for _, b := range set.All() {
		text += b.Bucket + ":"
		for _, user := range []string{"a", "b", "c"} {
			if b.Admits(user, true) {
				text += strings.ToUpper(user)
			} else if b.Admits(user, false) {
				text += user
			}
		}
		text += " "
	}
	return text
}

func TestOnlyTheLinksThatHaveChangedAreOpenedAnew(t *testing.T) {
	kept := entry("kept", `"users": ["a"]`)
	set := following(t, file(kept, entry("changed", `"users": ["a"]`), entry("removed", `"users": ["a"]`)))
	before := set.All()
	set.Follow(t.Context(), file(kept, entry("changed", `"readers": ["b"]`)), nil, false)
	if got := rights(set); got != "kept:A changed:b " || set.Find("kept") != before.Find("kept") || set.Trouble() != "" {
		t.Errorf("the links are %q, with the trouble %q", got, set.Trouble())
	}
}

func TestABrokenLinksFileGrantsNothingAndStillRevokes(t *testing.T) {
	in, out := entry("in", `"readers": ["a", "b"]`), entry("out", `"users": ["a", "b"]`)
	const before = "in:ab out:AB "
	for text, want := range map[string]string{
		string(file(in, out)) + ",":                                                 before,
		string(file(in, out, entry("mayfly", `"users": ["a"]`))):                    before,
		string(file(in, out, in)):                                                   before,
		string(file(in, entry("out", `"users": ["a", "b", "c"], "x": 1`))):          before,
		string(file(in, entry("out", `"users": ["a"], "x": 1`))):                    "in:ab out:A ",
		string(file(in, entry("out", `"users": ["a"] "readers": ["b"]`))):           "in:ab out:Ab ",
		string(file(entry("in", `"users": ["a"], "x": "out"`))):                     "in:a ",
		string(file(in, "\n// "+out+"\n")):                                          "in:ab ",
		string(file(in, entry("out", `"users": ["a" /* , "b" */]`))):                "in:ab out:A ",
		string(file(entry("in", `"readers": ["a"]`), out[1:])):                      "in:a out:AB ",
		string(file(strings.TrimSuffix(entry("in", `"readers": ["a"]`), "}"), out)): "in:a out:AB ",
		"": "",
	} {
		set := following(t, file(in, out))
		set.Follow(t.Context(), nil, errors.New("the disk is gone"), true)
		set.Follow(t.Context(), []byte(text), nil, false)
		if got := rights(set); got != before {
			t.Errorf("while %s may still be being written, the links are %q", text, got)
		}
		if sound := set.Follow(t.Context(), []byte(text), nil, true); sound || rights(set) != want || set.Trouble() == "" {
			t.Errorf("after %s the links are %q, want %q, with the trouble %q", text, rights(set), want, set.Trouble())
		}
		if !set.Follow(t.Context(), file(in, out), nil, true) || set.Trouble() != "" {
			t.Errorf("the file is mended, but the trouble is %q", set.Trouble())
		}
	}
}

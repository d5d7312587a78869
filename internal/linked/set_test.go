package linked_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"mayfly/internal/linked"
)

func entry(bucket, rights string) string {
	return fmt.Sprintf(`{"bucket": %q, "endpoint": "http://127.0.0.1:1", "is_s3": true, "access_key": "key", "secret_key": "secret", %s}`, bucket, rights)
}

func file(entries ...string) []byte { return []byte("[" + strings.Join(entries, ",\n") + "]") }

// read has a set read its file some time from now, and reports whether that is sound.
func read(t *testing.T, set *linked.Set, text []byte, after time.Duration) bool {
	set.File().Update(t.Context(), text, nil, time.Now().Add(after))
	return set.File().Err() == nil
}

// settled is when a broken file no longer passes for half written.
const settled = 5 * time.Second

// following returns a set that has read a file, and whose names are reserved.
func following(t *testing.T, text []byte) *linked.Set {
	set, err := linked.New(t.Context(), linked.Config{Region: "us-east-1", OwnBucket: "mayfly"})
	if err != nil || !read(t, set, text, 0) {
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
	read(t, set, file(kept, entry("changed", `"readers": ["b"]`)), 0)
	if got := rights(set); got != "kept:A changed:b " || set.Find("kept") != before.Find("kept") || set.Trouble() != "" {
		t.Errorf("the links are %q, with the trouble %q", got, set.Trouble())
	}
}

func TestABrokenLinksFileGrantsNothingAndStillRevokes(t *testing.T) {
	in, out := entry("input", `"readers": ["a", "b"]`), entry("out", `"users": ["a", "b"]`)
	const before = "input:ab out:AB "
	for text, want := range map[string]string{
		string(file(in, out)) + ",":                                                        before,
		string(file(in, out, entry("mayfly", `"users": ["a"]`))):                           before,
		string(file(in, out, in)):                                                          before,
		string(file(in, entry("out", `"users": ["a", "b", "c"], "x": 1`))):                 "input:ab ",
		string(file(in, entry("out", `"users": ["a"], "x": 1`))):                           "input:ab ",
		string(file(in, entry("out", `"users": ["a"] "readers": ["b"]`))):                  "input:ab out:Ab ",
		string(file(entry("input", `"users": ["a"], "x": "out"`))):                         "",
		string(file(in, "\n// "+out+"\n")):                                                 "input:ab ",
		string(file(in, entry("out", `"users": ["a" /* , "b" */]`))):                       "input:ab out:A ",
		string(file(entry("input", `"readers": ["a"]`), out[1:])):                          "input:a ",
		string(file(strings.TrimSuffix(entry("input", `"readers": ["a"]`), "}"), out)):     "out:AB ",
		string(file(in, entry("out", `"users": ["a", "b", "c",]`))):                        before,
		string(file(in, entry("out", `"users": ["a",]`))):                                  "input:ab out:A ",
		string(file(entry("input", `"users": ["a"],`))):                                    "input:a ",
		string(file(in, out, entry("out", `"users": ["a"`))):                               "input:ab ",
		string(file(in, entry("out", `"users": ["a", "b"], "immutable_prefixes": [""],`))): "input:ab ",
		"": "",
	} {
		set := following(t, file(in, out))
		set.File().Update(t.Context(), nil, errors.New("the disk is gone"), time.Now())
		read(t, set, []byte(text), 0)
		if got := rights(set); got != before {
			t.Errorf("while %s may still be being written, the links are %q", text, got)
		}
		if sound := read(t, set, []byte(text), settled); sound || rights(set) != want || set.Trouble() == "" {
			t.Errorf("after %s the links are %q, want %q, with the trouble %q", text, rights(set), want, set.Trouble())
		}
		if !read(t, set, file(in, out), settled) || rights(set) != before || set.Trouble() != "" {
			t.Errorf("the file is mended, but the trouble is %q", set.Trouble())
		}
	}
}

func TestLinksOutlastAMissingFileForMinutesOnly(t *testing.T) {
	text := file(entry("out", `"users": ["a"]`))
	set := following(t, text)
	set.File().Update(t.Context(), nil, os.ErrNotExist, time.Now().Add(4*time.Minute))
	if rights(set) != "out:A " || set.Trouble() == "" {
		t.Errorf("after four minutes the links are %q, with the trouble %q", rights(set), set.Trouble())
	}
	set.File().Update(t.Context(), nil, os.ErrNotExist, time.Now().Add(5*time.Minute))
	if rights(set) != "" || len(set.Listed()) != 1 {
		t.Errorf("after five minutes the links are %q, and %d keep their names", rights(set), len(set.Listed()))
	}
	if !read(t, set, text, 6*time.Minute) || rights(set) != "out:A " {
		t.Errorf("the file is back, but the links are %q", rights(set))
	}
}

func TestReadersAreRevokedWhateverBecomesOfAProfile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
	if err := os.WriteFile(path, []byte("[refs]\naws_access_key_id = a\naws_secret_access_key = b\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	withProfile := func(bucket, readers string) string {
		return fmt.Sprintf(`{"bucket": %q, "endpoint": "http://127.0.0.1:1", "is_s3": true, "profile": "refs", "readers": [%s]}`, bucket, readers)
	}
	set := following(t, file(withProfile("input", `"a", "b", "c"`)))
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	if !read(t, set, file(withProfile("input", `"a", "b"`)), 0) || rights(set) != "input:ab " {
		t.Errorf("without the profile the links are %q, with the trouble %q", rights(set), set.Trouble())
	}

	if err := syscall.Mkfifo(path, 0o600); err != nil { // it hangs as a dead network disk does
		t.Fatal(err)
	}
	t.Cleanup(func() {
		pipe, _ := os.OpenFile(path, os.O_RDWR, 0) // lets the readers go
		pipe.Close()
	})
	text := file(withProfile("new", `"a"`), withProfile("input", `"a"`))
	read(t, set, text[:1], 0)
	if read(t, set, text, settled) || rights(set) != "input:a " || !strings.Contains(set.Trouble(), "hangs") {
		t.Errorf("while the profile hangs the links are %q, with the trouble %q", rights(set), set.Trouble())
	}
}

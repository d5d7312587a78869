package planted

import (
	"path/filepath"
	"testing"

	"mayfly/lab/cluster/harness"
)

// writingOn gives a mount's writes another If-Match. The header that keeps properties names the version too, so it goes.
func writingOn(condition string) []bug {
	return []bug{
		{"internal/mount/remote/write.go", "return &w.Over.ID, nil", "return " + condition + ", nil"},
		{"internal/mount/remote/properties.go", "if !w.Over.Exists() {", "if true {"},
	}
}

func TestTheRecorderCatchesAMountThatOverwritesAnothersChange(t *testing.T) {
	t.Parallel()
	plant(t, writingOn("nil"), func(planted string) {
		output, err := run("env", "MAYFLY="+buildAll(t, planted), "test/recorder/files.py", filepath.Join(t.TempDir(), "run"), "1", "mounts")
		expect(t, "BROKEN P230, P231.*", output, err)
	})
}

// Each of these was a bug of the mount. The contest is in test/mount.
func TestTheMountsContestCatches(t *testing.T) {
	for _, c := range []struct {
		name, contest string
		bugs          []bug
	}{
		{"a repeat that is taken for a new change", "names$", []bug{{"internal/mount/remote/once.go", "heard.note(c.tries, err)", ""}}},
		{"a release that publishes another's draft", "names$", []bug{{"internal/mount/writers.go", "isLast := f.writers == 1", "isLast := true"}}},
		{"a version that is known by its ETag", "names$", writingOn("&w.Over.ETag")},
		{"a linked rename in two requests", "link", []bug{{"internal/mount/remote/write.go", "return b.renameLinked(ctx, from, to, moved, replace)", `
			_, err = insist(ctx, func() (*s3.CopyObjectOutput, error) {
				return b.client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &b.name, Key: &to, CopySource: b.source(from), CopySourceIfMatch: &moved.ETag})
			})
			if err != nil {
				return Version{}, err
			}
			_, _ = insist(ctx, func() (*s3.DeleteObjectOutput, error) {
				return b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: &from, IfMatch: &moved.ETag})
			})
			return moved, nil`}}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			plant(t, c.bugs, func(planted string) {
				bin := harness.BinVariable + "=" + filepath.Dir(buildAll(t, planted))
				output, err := run("env", bin, "go", "test", "-count=1", "./test/mount", "-run", "TestMount/contest.*"+c.contest)
				expect(t, `seed \d+: .*(\n.*){15}`, output, err)
			})
		})
	}
}

package export

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// rig is a store with the bucket "b", and a folder to export to, which is alone in its parent.
type rig struct {
	knownDead bool
	overwrite bool
	wantedEnd error
	missing   func(key string)
	*storetest.Rig
	t   *testing.T
	ref object.BucketRef
	dir string
	// source is the bucket that is exported.
	source *backingtest.Fake
}

func newRig(t *testing.T) rig {
	t.Parallel()
	return startRig(t)
}

func startRig(t *testing.T) rig { return startRigIn(t, false) }

func startRigIn(t *testing.T, direct bool) rig {
	r := rig{Rig: storetest.NewIn(t, direct), t: t, dir: filepath.Join(t.TempDir(), "out")}
	must(t, r.CreateBucket(t.Context(), object.Bucket{BucketRef: object.BucketRef{Name: "b"}}))
	b, err := r.Bucket(t.Context(), "b")
	must(t, err)
	r.ref = b.BucketRef
	r.source = r.Backing
	return r
}

func (r rig) put(key string, size int) ([]byte, object.Version) {
	data := make([]byte, size)
	rand.Read(data)
	v, err := r.Put(r.t.Context(), r.ref, key, object.Attributes{}, object.Condition{}, storetest.Body(data))
	must(r.t, err)
	return data, v
}

// export returns the keys that were reported.
func (r rig) export(prefix string) (_ *Progress, reported []string) {
	r.t.Helper()
	folder, err := OpenFolder(r.dir, prefix)
	must(r.t, err)
	folder.Overwrite = r.overwrite
	cfg := Config{Store: r.source, Bucket: "b", Prefix: prefix, Target: folder, Progress: &Progress{}, Report: func(key string, reason error) {
		if !errors.Is(reason, ErrKey) {
			r.t.Errorf("%q counts as a failure of the whole export: %v", key, reason)
		}
		reported = append(reported, key)
	}}
	cfg.Presumed = func(string) {}
	cfg.Missing = r.missing
	cfg.AcceptPresumed = r.knownDead
	if err := Run(r.t.Context(), cfg); err != r.wantedEnd {
		r.t.Fatalf("the export ends with %v, want %v", err, r.wantedEnd)
	}
	must(r.t, folder.Close())
	slices.Sort(reported)
	return cfg.Progress, reported
}

// expectFiles also looks beside the folder.
func (r rig) expectFiles(want map[string][]byte) {
	r.t.Helper()
	got := map[string][]byte{}
	must(r.t, filepath.WalkDir(filepath.Dir(r.dir), func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			got[strings.TrimPrefix(path, r.dir+"/")], err = os.ReadFile(path)
		}
		return err
	}))
	if !maps.EqualFunc(got, want, bytes.Equal) {
		r.t.Errorf("the files are %q, or have wrong bytes; want %q", slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want)))
	}
}

func TestAnExportWritesItsPrefixAndThenOnlyWhatHasChanged(t *testing.T) {
	r, want := newRig(t), map[string][]byte{}
	for key, size := range map[string]int{"p/empty": 0, "p/inline": 100, "p/a b/é\n": 70_001, "p/large": 25<<20 + 1, "prefix": 9000} {
		want[key], _ = r.put(key, size)
	}
	r.put("other", 10)
	r.put("p/folder/", 0)
	if p, reported := r.export("p"); p.Written.Load() != 6 || reported != nil {
		t.Errorf("wrote %d, and reported %q", p.Written.Load(), reported)
	}
	r.expectFiles(want)
	if info, err := os.Stat(r.dir + "/p/folder"); err != nil || !info.IsDir() {
		t.Errorf("the marker has not become a folder: %v", err)
	}

	want["p/inline"], _ = r.put("p/inline", 100) // of the same size, and most likely the same second
	must(t, os.WriteFile(r.dir+"/prefix", make([]byte, 9000), 0o600))
	r.overwrite = true
	if p, _ := r.export("p"); p.Written.Load() != 2 || p.Unchanged.Load() != 4 {
		t.Errorf("the second export wrote %d, and skipped %d", p.Written.Load(), p.Unchanged.Load())
	}
	r.expectFiles(want)
}

func TestKeysThatCannotBeFilesAreReportedAndWriteNothing(t *testing.T) {
	r, want := newRig(t), map[string][]byte{}
	parent := filepath.Dir(r.dir)
	for _, key := range []string{"file", "folder/x", `back\..\slash`, "..."} {
		want[key], _ = r.put(key, 10)
	}
	r.export("")
	must(t, errors.Join(os.Symlink(parent, r.dir+"/out"), os.Symlink("folder", r.dir+"/in"), os.Symlink(parent+"/absent", r.dir+"/link")))
	bad := []string{
		"../up", "a/../../up", "a/../file", parent + "/absolute", "a//b", "./a", ".", "..", "../", "/", "full/", "nul\x00", strings.Repeat("n", 300),
		"file/below", "folder", "out/x", "in/x", "link", partialPrefix + "0/x",
	}
	for _, key := range bad {
		r.put(key, 10)
	}
	want["z"], _ = r.put("z", 10)
	if _, reported := r.export(""); !slices.Equal(reported, slices.Sorted(slices.Values(bad))) {
		t.Errorf("reported %q", reported)
	}
	r.expectFiles(want)
}

func TestAKeyGivesWayToTheKeysBelowIt(t *testing.T) {
	r, want := newRig(t), map[string][]byte{}
	r.put("a", 0)
	r.put("a.d", 10)
	for _, key := range []string{"a.d/x", "a.txt", "a.txt.gz", "a/b", "a/c", "a0", "b", "b.txt", "b0"} {
		want[key], _ = r.put(key, 70_000)
	}
	if _, reported := r.export(""); !slices.Equal(reported, []string{"a", "a.d"}) {
		t.Errorf("reported %q", reported)
	}
	r.expectFiles(want)
}

func TestObjectsWithoutTheirBytesAreReportedAndTheRestGoOn(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	harms := map[string]func([]byte) []byte{
		"collected": nil,
		"flipped":   func(data []byte) []byte { return append([]byte{^data[0]}, data[1:]...) },
		"short":     func(data []byte) []byte { return data[:len(data)-1] },
	}
	for name, harm := range harms {
		_, v := r.put(name, 12<<20)
		r.put("sound", 1) // which settles the write before
		key := slices.Max(v.Blobs[0].SegmentKeys())
		data, err := r.Backing.Get(ctx, key)
		must(t, errors.Join(err, r.Backing.Delete(ctx, key)))
		if harm != nil {
			must(t, r.Backing.Put(ctx, key, backing.AnyEncryption, harm(data)))
		}
	}
	sound, _ := r.put("sound", 1<<20)
	if _, reported := r.export(""); !slices.Equal(reported, slices.Sorted(maps.Keys(harms))) {
		t.Errorf("reported %q", reported)
	}
	r.expectFiles(map[string][]byte{"sound": sound})
}

func TestAnUnknownBucketIsAnErrorAndAnEmptyPrefixIsNot(t *testing.T) {
	r := newRig(t)
	must(t, Objects(t.Context(), r.Backing, "b", "none", nil))
	if err := Objects(t.Context(), r.Backing, "typo", "", nil); err == nil || !strings.Contains(err.Error(), `no bucket "typo"`) {
		t.Error(err)
	}
	if Buckets(t.Context(), backingtest.New(), nil) == nil {
		t.Error("an empty bucket passes for a store")
	}
}

func TestAScanFollowsTheStoreToALaterCheckpointButNotPastALoss(t *testing.T) {
	t.Parallel()
	for _, replaced := range []bool{true, false} {
		ctx, bucket, next := t.Context(), backingtest.New(), 0
		must(t, history.WriteCheckpoint(ctx, bucket, catalog.Position{Number: 1}, manyRecords))
		must(t, history.Mark{Number: 1}.Write(ctx, bucket))
		tables := slices.DeleteFunc(bucket.Keys(), func(key string) bool { return !strings.Contains(key, "-parts/") })
		err := Objects(ctx, bucket, "b", "", func(v object.Version) error {
			if next == 0 && replaced {
				must(t, history.WriteCheckpoint(ctx, bucket, catalog.Position{Number: 2}, manyRecords))
			}
			if next == 0 {
				must(t, bucket.Delete(ctx, tables...))
			}
			if v.Key != fmt.Sprintf("%06d", next) {
				t.Fatalf("key %d is %s", next, v.Key)
			}
			next++
			return nil
		})
		if replaced && (err != nil || next != many) || !replaced && !errors.Is(err, rebuild.ErrIncomplete) {
			t.Errorf("replaced: %v; the scan ends after %d keys with %v", replaced, next, err)
		}
	}
}

func TestEveryFolderOnAFilesWayIsSyncedAlsoIfAnEarlierExportWroteIt(t *testing.T) {
	r := newRig(t)
	var synced []string
	note := func(folder *os.File, err error) error {
		synced = append(synced, filepath.Clean(folder.Name()))
		return syncFolder(folder, err)
	}
	must(t, makeDurably(r.dir, note))
	_, v := r.put("a/b", 1)
	r.export("")
	folder, err := OpenFolder(r.dir, "")
	must(t, err)
	folder.sync = note
	has, err := folder.Has(t.Context(), v)
	must(t, errors.Join(err, folder.Close()))
	if slices.Sort(synced); !has || !slices.Equal(synced, []string{filepath.Dir(r.dir), r.dir, r.dir + "/a"}) {
		t.Errorf("synced %q", synced)
	}
}

func TestAFileThatHasKeptOnlyItsSizeAndDateIsWrittenAgain(t *testing.T) {
	r := newRig(t)
	data, v := r.put("k", 100)
	r.export("")
	must(t, errors.Join(os.WriteFile(r.dir+"/k", make([]byte, 100), 0o600), os.Chtimes(r.dir+"/k", dateOf(v), dateOf(v))))
	r.export("")
	r.expectFiles(map[string][]byte{"k": data})
}

func TestAnExportReplacesOnlyWhatAnExportHasWritten(t *testing.T) {
	r, want, theirs := newRig(t), map[string][]byte{}, []byte("somebody's only copy")
	r.put("edited", 10)
	r.put("exported", 10)
	r.export("")
	earlier, v := r.put("unmarked", 10) // as on a file system without extended attributes
	must(t, errors.Join(os.WriteFile(r.dir+"/unmarked", earlier, 0o600), os.Chtimes(r.dir+"/unmarked", dateOf(v), dateOf(v))))
	for _, key := range []string{"edited", "exported", "foreign", "same", "unmarked"} {
		want[key], _ = r.put(key, 20)
	}
	want["edited"] = theirs
	want["foreign"] = theirs
	for _, key := range []string{"edited", "foreign", "same"} {
		must(t, os.WriteFile(r.dir+"/"+key, want[key], 0o600))
	}
	if p, reported := r.export(""); !slices.Equal(reported, []string{"edited", "foreign"}) || p.Unchanged.Load() != 1 {
		t.Errorf("reported %q, and skipped %d", reported, p.Unchanged.Load())
	}
	r.expectFiles(want)
}

func TestAFileInPartsIsKnownByItsMarkButNotOneThatCameMeanwhile(t *testing.T) {
	folder, err := OpenFolder(t.TempDir(), "")
	must(t, err)
	defer folder.Close()
	write := func(key, etag string, meanwhile func()) error {
		w, err := folder.Create(t.Context(), object.Version{Key: key, Modified: time.Now(), Digest: object.Digest{ETag: etag}})
		if err != nil {
			return err
		}
		meanwhile()
		return w.Finish(t.Context())
	}
	must(t, write("k", "first-2", func() {}))
	hasMarks := !errors.Is(unix.Setxattr(folder.root.Name(), markName, nil, 0), errors.ErrUnsupported)
	if err := write("k", "second-2", func() {}); (err == nil) != hasMarks {
		t.Errorf("where files take a mark (%v), the next version gives %v", hasMarks, err)
	}
	if err := write("new", "first-2", func() { must(t, folder.root.WriteFile("new", []byte("theirs"), 0o600)) }); !errors.Is(err, errOccupied) {
		t.Errorf("over a file that came meanwhile: %v", err)
	}
}

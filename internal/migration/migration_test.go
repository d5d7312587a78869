package migration

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

// releases wrote formats 1 to 6. The last is a build that called itself format 7, and still logged requests.
var releases = []string{"e720583", "ced245f", "11bfd11", "20a6b0f", "32b5cf1", "45033b0", "fdd05c3"}

// A fixture is a bucket, without its segments, after eight S3 clients have raced on a cluster of one release.
// That release's own code then replaced the first half of the log with a checkpoint, and rebuilt the contents from the whole log.
type fixture struct {
	*backingtest.Fake
	t    *testing.T
	want contents
}

type contents struct {
	Position catalog.Position
	Buckets  []object.Bucket
	Versions []object.Version
	Uploads  []object.Upload
	Parts    []object.Part
	Others   [][2][]byte // the keys and values of the rest, without receipts and fences
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func load(t *testing.T, release string) fixture {
	f := fixture{Fake: backingtest.New(), t: t}
	packed, err := os.ReadFile("testdata/store-" + release + ".tar.gz")
	must(t, err)
	plain, err := gzip.NewReader(bytes.NewReader(packed))
	must(t, err)
	files := tar.NewReader(plain)
	for file, err := files.Next(); err != io.EOF; file, err = files.Next() {
		must(t, err)
		data, err := io.ReadAll(files)
		must(t, err)
		if file.Name == "expected.json" {
			must(t, json.Unmarshal(data, &f.want))
		} else {
			must(t, f.Put(t.Context(), file.Name, backing.AnyEncryption, data))
		}
	}
	return f
}

func forEachRelease(t *testing.T, test func(t *testing.T, f fixture)) {
	for _, release := range releases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			test(t, load(t, release))
		})
	}
}

func (f fixture) migrate(notes ...rebuild.Noted) error {
	return Run(f.t.Context(), f, f.t.TempDir(), 2, notes...)
}

// remove deletes the keys that have one of the prefixes, and returns a function that stores them again.
func (f fixture) remove(prefixes ...string) (restore func()) {
	ctx := f.t.Context()
	removed := map[string][]byte{}
	for _, key := range f.Keys() {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
			removed[key], _ = f.Get(ctx, key)
			must(f.t, f.Delete(ctx, key))
		}
	}
	return func() {
		for key, data := range removed {
			must(f.t, f.Put(ctx, key, backing.AnyEncryption, data))
		}
	}
}

// entries returns both keys of the entries that lie so far before the last.
func (f fixture) entries(back ...uint64) (keys []string) {
	for _, n := range back {
		keys = append(keys, history.Numbered(history.LogPrefix, f.want.Position.Number-n), history.Numbered(history.CopyPrefix, f.want.Position.Number-n))
	}
	return keys
}

// expectWhole rebuilds a catalog, and compares it with the old release's, record by record.
func (f fixture) expectWhole() {
	t, ctx, c := f.t, f.t.Context(), catalog.New(memkv.New())
	t.Helper()
	must(t, rebuild.Recover(ctx, slog.New(slog.DiscardHandler), c, f, 2))
	s, err := c.Snapshot(ctx)
	must(t, err)
	var got contents
	must(t, s.Buckets(ctx, func(b object.Bucket) error {
		got.Buckets = append(got.Buckets, b)
		must(t, s.Versions(ctx, b.Name, "", func(v object.Version) error {
			got.Versions = append(got.Versions, v)
			return nil
		}))
		return s.Uploads(ctx, b.Name, func(u object.Upload) error {
			parts, err := s.Parts(ctx, u, 0, object.MaxParts)
			got.Uploads = append(got.Uploads, u)
			got.Parts = append(got.Parts, parts...)
			return err
		})
	}))
	must(t, s.Records(ctx, func(p catalog.Pair) error {
		if !strings.Contains("boupz", p.Key[:1]) {
			got.Others = append(got.Others, [2][]byte{[]byte(p.Key), p.Value})
		}
		return nil
	}))
	must(t, storetest.CheckAccounts(ctx, s))
	var others [][2][]byte
	for i, record := range f.want.Others {
		value := append([]byte{1}, record[1][1:]...)
		if record[0][0] == 't' && record[1][0] == 1 { // the date is now followed by a list of deleted keys
			value = append(value, got.Others[i][1][len(value):]...)
		}
		others = append(others, [2][]byte{record[0], value})
	}
	at := f.want.Position
	at.Number += leap
	at.Parts = int64(len(f.want.Parts))
	same(t, []catalog.Position{s.Head.Position}, []catalog.Position{at})
	same(t, got.Buckets, f.want.Buckets)
	versions := slices.Clone(f.want.Versions)
	for i, v := range versions {
		if v.Modified.Nanosecond() == 999e6 { // how those formats marked a version that shares its date
			versions[i].Rival = v.Modified
		}
	}
	same(t, got.Versions, versions)
	same(t, got.Uploads, f.want.Uploads)
	same(t, got.Parts, f.want.Parts)
	same(t, got.Others, others)
}

func same[T any](t *testing.T, got, want []T) {
	t.Helper()
	if len(got) != len(want) || len(want) == 0 {
		t.Fatalf("got %d of %T, want %d, and more than none", len(got), want, len(want))
	}
	for i := range want {
		if !reflect.DeepEqual(got[i], want[i]) {
			t.Fatalf("got  %+v\nwant %+v", got[i], want[i])
		}
	}
}

func (f fixture) expectNoWriteBy(do func()) {
	f.t.Helper()
	before := f.Keys()
	do()
	if after := f.Keys(); !slices.Equal(before, after) {
		f.t.Errorf("the bucket had %d keys, and has %d", len(before), len(after))
	}
}

func TestEveryEarlierStoreOpensWhole(t *testing.T) {
	forEachRelease(t, func(t *testing.T, f fixture) {
		f.expectNoWriteBy(func() { must(t, Rehearse(t.Context(), f, t.TempDir(), false)) })
		must(t, f.migrate(rebuild.Noted{Number: f.want.Position.Number, Hash: f.want.Position.Hash}))
		f.expectWhole()
		f.expectNoWriteBy(func() { must(t, f.migrate()) })
	})
}

// A kill between two reads leaves the bucket as one before the next write does.
func TestAMigrationMayBeKilledAtEveryStep(t *testing.T) {
	forEachRelease(t, func(t *testing.T, f fixture) {
		putBack := f.Snapshot()
		for _, fault := range []backingtest.Fault{backingtest.Fail, backingtest.LoseReply} {
			step := int64(1)
			for ; ; step++ {
				putBack()
				var writes atomic.Int64
				f.SetHook(func(c backingtest.Call) backingtest.Fault {
					if (c.Op == "put" || c.Op == "create") && writes.Add(1) == step {
						return fault
					}
					if writes.Load() >= step {
						return backingtest.Fail
					}
					return backingtest.None
				})
				err := f.migrate()
				f.SetHook(nil)
				if writes.Load() < step {
					must(t, err)
					break
				}
				must(t, f.migrate())
				f.expectWhole()
			}
			if step < 9 {
				t.Errorf("it took only %d steps", step)
			}
		}
	})
}

func TestAMigrationMayBePausedAtEveryCallWhileAnotherRuns(t *testing.T) {
	f := load(t, "45033b0")
	putBack := f.Snapshot()
	for step, overtaken := int64(1), true; overtaken; step++ {
		putBack()
		overtaken = false
		var calls atomic.Int64
		f.SetHook(func(c backingtest.Call) backingtest.Fault {
			readsAnEntry := c.Op == "get" && strings.HasPrefix(c.Key, "log")
			if !readsAnEntry && calls.Add(1) == step {
				overtaken = true
				if err := f.migrate(); err != nil {
					t.Error(err)
				}
			}
			return backingtest.None
		})
		must(t, f.migrate())
		f.SetHook(nil)
		f.expectWhole()
	}
}

func TestWhatAnOldAppenderCommitsBeforeTheSealIsKept(t *testing.T) {
	f := load(t, "e720583")
	commit := f.remove(f.entries(0, 1, 2)...)
	var done atomic.Bool
	f.SetHook(func(c backingtest.Call) backingtest.Fault {
		if c.Op == "create" && !done.Swap(true) {
			commit()
		}
		return backingtest.None
	})
	must(t, f.migrate())
	f.expectWhole()
}

func TestOldEntriesThatLandBeyondTheSealDoNoHarm(t *testing.T) {
	f := load(t, "45033b0")
	must(t, f.migrate())
	late, err := f.Get(t.Context(), f.entries(0)[0])
	must(t, err)
	for n := range uint64(12) {
		must(t, f.Create(t.Context(), history.Numbered(history.LogPrefix, f.want.Position.Number+2+n), late))
	}
	f.expectWhole()
}

func TestAMigrationCallsOffAnOldSalvageThatIsPaused(t *testing.T) {
	f := load(t, "45033b0")
	f.want.Position.Number++
	claim := append(append(binary.AppendUvarint([]byte{1}, f.want.Position.Number), claimed...), 0)
	sum := sha256.Sum256(claim)
	must(t, f.Put(t.Context(), f.entries(0)[0], backing.AnyEncryption, claim, sum[:16]))
	must(t, f.migrate())
	if f.Create(t.Context(), history.Numbered(history.ManifestPrefix, f.want.Position.Number+2047), []byte("{}")) == nil {
		t.Error("its checkpoint can still replace the migrated store")
	}
	f.expectWhole()
}

func TestAnOldStoreThatHasLostOneOfEachPairOpensWhole(t *testing.T) {
	for _, twin := range []int{0, 1} {
		f := load(t, "45033b0")
		for _, key := range f.Keys() {
			isCopy := strings.HasSuffix(key, ".copy") || strings.HasPrefix(key, history.CopyPrefix)
			if (strings.HasPrefix(key, "log") || strings.HasPrefix(key, "checkpoint")) && isCopy == (twin == 1) {
				must(t, f.Delete(t.Context(), key))
			}
		}
		must(t, f.Put(t.Context(), f.entries(7)[twin], backing.AnyEncryption, []byte("damaged")))
		must(t, f.migrate())
		f.expectWhole()
	}
}

func TestADamagedOldStoreIsLeftToItsOwnRelease(t *testing.T) {
	for name, damage := range map[string]func(f fixture){
		"the last entry is lost":           func(f fixture) { f.remove(append(f.entries(0), history.AppliedPrefix)...) },
		"so are the marks":                 func(f fixture) { f.remove(append(f.entries(0), history.MarkPrefix)...) },
		"only later entries show the loss": func(f fixture) { f.remove(append(f.entries(40), history.MarkPrefix, history.AppliedPrefix)...) },
		"the manifests are lost":           func(f fixture) { f.remove(history.ManifestPrefix) },
		"only the parts are left":          func(f fixture) { f.remove(history.ManifestPrefix, "log") },
		"a part is lost":                   func(f fixture) { f.remove(partPrefix) },
		"it is half copied":                func(f fixture) { f.remove("whole/") },
		"another history has left a mark": func(f fixture) {
			f.remove(history.MarkPrefix)
			must(t, f.Put(t.Context(), fmt.Sprintf("%s-%032x-1800000000000", history.Numbered(history.MarkPrefix, ^f.want.Position.Number), 1), backing.AnyEncryption))
		},
	} {
		f := load(t, "45033b0")
		damage(f)
		f.expectNoWriteBy(func() {
			for _, err := range []error{Rehearse(t.Context(), f, t.TempDir(), false), f.migrate()} {
				if !errors.Is(err, rebuild.ErrIncomplete) || !errors.Is(err, ErrOld) {
					t.Errorf("if %s: %v", name, err)
				}
			}
		})
		if old, err := IsOld(t.Context(), f); !old || err != nil {
			t.Errorf("if %s, this release would salvage it: %v", name, err)
		}
	}
}

func TestAnOldStoreThatLacksWhatAMemberHasSeenIsNotMigrated(t *testing.T) {
	f := load(t, "fdd05c3")
	for _, number := range []uint64{f.want.Position.Number, f.want.Position.Number + 1, f.want.Position.Number + leap} {
		f.expectNoWriteBy(func() {
			if err := f.migrate(rebuild.Noted{Number: number}); !errors.Is(err, rebuild.ErrLacksNoted) {
				t.Errorf("with a note of entry %d: %v", number, err)
			}
		})
	}
}

// An old appender is at most 12 entries behind its log. It applies the entries that it can read, and takes the first number that is free.
func TestAfterAMigrationNoNumberIsFreeForAnOlderAppender(t *testing.T) {
	for _, release := range append([]string{"with an empty log"}, releases...) {
		t.Run(release, func(t *testing.T) {
			f := fixture{Fake: backingtest.New(), t: t}
			if slices.Contains(releases, release) {
				f = load(t, release)
			}
			prefix := history.LogPrefix
			if slices.Index(releases, release) >= 2 { // it must win both keys
				prefix = history.CopyPrefix
			}
			must(t, f.migrate())
			synctest.Test(t, func(t *testing.T) {
				ctx, c := t.Context(), catalog.New(memkv.New())
				must(t, rebuild.Recover(ctx, slog.New(slog.DiscardHandler), c, f, 2))
				log := storetest.StartLog(t, c, f)
				must(t, log.Repair(ctx)) // which truncates
				last := f.want.Position.Number
				for number := last + 1 - min(last, 12); number <= last+1; number++ {
					if data, err := f.Get(ctx, history.Numbered(prefix, number)); err != nil || len(data) > 0 {
						t.Fatalf("after a log of %d entries, number %d holds %q: %v", last, number, data, err)
					}
				}
				for _, v := range f.want.Versions { // today's judge reads the records
					fence := &catalog.Fence{Began: last + leap, Wanted: last + leap, Origin: catalog.Origin{Signed: 1}}
					deletion := []catalog.Command{{Op: catalog.Delete{Bucket: f.want.Buckets[0].BucketRef, Key: v.Key}}}
					results, err := log.CommitFenced(ctx, fence, commitlog.BytesCheck{}, deletion)
					must(t, err)
					must(t, results[0].Err())
				}
				time.Sleep(time.Minute)
				if proof, err := rebuild.Prove(ctx, c, f); err != nil || len(proof.Faults) > 0 || log.Health().Repairs > 0 {
					t.Errorf("afterwards: %+v, %v, %+v", proof, err, log.Health())
				}
			})
		})
	}
}

// writeOldCheckpoint is for versions that have nothing but a content and blobs.
func writeOldCheckpoint(t *testing.T, bucket backing.Bucket, versions []object.Version) {
	var part bytes.Buffer
	packer := gzip.NewWriter(&part)
	for _, v := range versions {
		const emptyFields = 14                                 // from the stamp to the inline bytes
		blobs := catalog.PackBlobs(v.Blobs)[2+len(v.Content):] // after a release's layout, id and content
		record := slices.Concat([]byte{1}, v.Content[:], make([]byte, emptyFields), blobs, []byte{0})
		for _, field := range [][]byte{[]byte(catalog.VersionRecord("b", v).Key), record} {
			packer.Write(append(binary.AppendUvarint(nil, uint64(len(field))), field...))
		}
	}
	must(t, packer.Close())
	m := manifest{Format: 1, Folder: history.Numbered(partPrefix, 1) + "/A", Parts: 1}
	m.Position.Number = 1
	data, _ := json.Marshal(m)
	m.CRC = crc32.ChecksumIEEE(data)
	data, _ = json.Marshal(m)
	must(t, errors.Join(bucket.Put(t.Context(), m.Folder+"/000000", backing.AnyEncryption, part.Bytes()), bucket.Put(t.Context(), history.Numbered(history.ManifestPrefix, 1), backing.AnyEncryption, data)))
}

func TestASmallStoreWithoutLabelsShowsThatItHasASecondServer(t *testing.T) {
	for _, count := range []int{1, 2} {
		ctx, first := t.Context(), backingtest.New()
		servers := backing.Spread([]backing.Bucket{first, backingtest.New()}[:count]...)
		var versions []object.Version
		for n := range 20 {
			blob := stripe.NewBlob(stripe.ContentID{byte(n)}, 5000, stripe.Shape{Data: 10, Rows: 64})
			blob.Attempt = 1 // so that each run deals them alike
			must(t, servers.Put(ctx, blob.SegmentKeys()[0], backing.AnyEncryption, make([]byte, blob.Segments()[0].Size)))
			versions = append(versions, object.Version{Key: fmt.Sprint(n), Content: blob.Content, Blobs: []stripe.Blob{blob}})
			writeOldCheckpoint(t, first, versions)
			if count == 1 { // however few segments it has, a server that is really alone passes
				must(t, Rehearse(ctx, first, t.TempDir(), true))
			}
		}
		must(t, identity.CheckServers(ctx, first, "ID")) // which cannot tell
		if err := Rehearse(ctx, first, t.TempDir(), true); errors.Is(err, identity.ErrMismatch) != (count > 1) {
			t.Errorf("a store on %d servers is given the first: %v", count, err)
		}
		must(t, identity.NoteServers(ctx, first, 1)) // the operator knows better
		must(t, Rehearse(ctx, first, t.TempDir(), true))
	}
}

func TestTheOldLogIsNotReadInPlaceOfANewOneThatHasLostItsManifest(t *testing.T) {
	f := load(t, "45033b0")
	must(t, f.migrate())
	f.remove(history.Numbered(history.ManifestPrefix, f.want.Position.Number+leap))
	read := func() error { return Read(t.Context(), f, t.TempDir(), func(catalog.Pair) error { return nil }) }
	must(t, read()) // as after a migration that was killed
	later := catalog.Entry{Number: f.want.Position.Number + leap + 1, Previous: f.want.Position.Hash}
	must(t, history.CreateEntry(t.Context(), f, later.Number, later.Seal(), new(backing.Latencies), func() error { return nil }))
	if err := read(); !errors.Is(err, rebuild.ErrIncomplete) || errors.Is(err, ErrOld) {
		t.Errorf("the store is read as it was before its upgrade: %v", err)
	}
}

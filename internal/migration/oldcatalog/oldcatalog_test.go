package oldcatalog

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T) *Catalog {
	c, err := Open(t.TempDir(), Position{})
	must(t, err)
	t.Cleanup(func() { must(t, c.Close()) })
	return c
}

func entriesIn(t *testing.T, text []byte) (entries []Entry) {
	for line := range strings.FieldsSeq(string(text)) {
		data, err := hex.DecodeString(line)
		must(t, err)
		e, err := DecodeEntry(data)
		must(t, err)
		entries = append(entries, e)
	}
	return entries
}

// The log was written by commit e720583, and the sum is of the state that it reached. It has
// every kind that has been replaced since, where old and new differ: dates that go back,
// copies on condition of a date, a DeleteBucket beside an open upload, and a Horizon
// with more tombstones than it may drop.
func TestAnOldLogReplaysToTheStateThatItsWriterSaw(t *testing.T) {
	const want = "c44261f66b22aa32d426cbca0aa4c69c8cf2cf4805a5b12eabaf7337f16e6fb6"
	file, err := os.Open("testdata/log-e720583.hex.gz")
	must(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	must(t, err)
	text, err := io.ReadAll(unzipped)
	must(t, err)
	c := open(t)
	for _, e := range entriesIn(t, text) {
		must(t, c.Apply(e))
	}
	sum := sha256.New()
	fmt.Fprintf(sum, "%v\n", c.head)
	for p := range c.ascending(keyRange{"a", "{"}) {
		if strings.HasPrefix(p.Key, receiptKeys) {
			p.Value = nil // the replay keeps no results
		}
		fmt.Fprintf(sum, "%q %q\n", p.Key, p.Value)
	}
	if got := hex.EncodeToString(sum.Sum(nil)); got != want {
		t.Fatalf("the state's sum is %s, want %s", got, want)
	}
}

// Each format's own encoder wrote these, with every field set. The sum is of what the last such build read from them.
func TestEveryKindOfCommandIsReadAsItsWriterMeantIt(t *testing.T) {
	const want = "c4fb6d8a4cc61c162ad0daabf0cbcdb0db58ad668919f0c84b320fe25f3db654"
	files, err := filepath.Glob("testdata/entry-*.hex")
	must(t, err)
	sum := sha256.New()
	kinds := map[reflect.Type]bool{}
	for _, file := range files {
		text, err := os.ReadFile(file)
		must(t, err)
		for _, command := range entriesIn(t, text)[0].Commands {
			kinds[reflect.TypeOf(command.Op)] = true
			again := encode(command.Op, func(c *coder, op *Op) {
				c.third = command.hasOrigin()
				(*op).code(c)
			})
			fmt.Fprintf(sum, "%v %v %v %x\n", command.ID, command.NotesACL, command.DatedAfter, again)
		}
	}
	for _, kind := range opKinds() {
		if kind != nil && !kinds[reflect.TypeOf(kind)] {
			t.Errorf("%T has no stored bytes", kind)
		}
	}
	if got := hex.EncodeToString(sum.Sum(nil)); got != want {
		t.Fatalf("the commands' sum is %s, want %s", got, want)
	}
}

// Their senders were told the outcome, so a replay must reach it again.
func TestCommandsOfFormatTwoKeepTheirRules(t *testing.T) {
	at := time.UnixMilli(1_800_000_000_300).UTC()
	ref := object.BucketRef{Name: "b"}
	s := open(t)
	perform := func(began uint64, op Op) {
		t.Helper()
		must(t, s.perform(Command{Fence: &Fence{Began: began, Wanted: began}, Op: op}))
	}
	perform(0, CreateBucket{object.Bucket{BucketRef: ref}})
	perform(1, Put{Bucket: ref, Version: object.Version{Key: "k", Modified: at}})
	perform(2, Put{Bucket: ref, Version: object.Version{Key: "k", Modified: at}})
	if v, err := s.version(ref, "k"); err != nil || !v.Modified.Equal(at.Add(699*time.Millisecond)) {
		t.Errorf("the second version is %+v: %v", v, err)
	}
	// The copy and the DeleteBucket began before the source's last write, and before the deletes.
	perform(1, Copy{Bucket: ref, Key: "to", Source: object.Copy{From: ref, FromKey: "k", FromIf: object.Condition{UnmodifiedSince: at}}})
	perform(3, Delete{Bucket: ref, Key: "k", If: object.Condition{ModifiedAt: at}})
	perform(3, Delete{Bucket: ref, Key: "to"})
	perform(1, DeleteBucket{ref})
}

func TestAVersionOfFormatFourLosesTheTimeAtItsEnd(t *testing.T) {
	v := object.Version{Key: "k", Size: 3, Modified: time.UnixMilli(1_800_000_000_000).UTC(), Inline: []byte("old")}
	record := versionRecord("b", v)
	record.Value = append(record.Value, encode(v.Modified.Add(time.Minute), (*coder).Time)[1:]...)
	record.Value[0] = 4
	s := open(t)
	if got, want := s.convert(record), catalog.VersionRecord("b", v); s.err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %q, want %q: %v", got, want, s.err)
	}
}

// A gateway died with two parts announced. The bucket has the first, so that may have been acknowledged.
func TestAnAnnouncedPartIsKeptIfTheBucketHasItsBytes(t *testing.T) {
	ctx, s, bucket, ref := t.Context(), open(t), backingtest.New(), object.BucketRef{Name: "b"}
	must(t, rebuild.Recover(ctx, slog.New(slog.DiscardHandler), catalog.New(memkv.New()), bucket, 1))
	content := stripe.NewContentID()
	u := object.Upload{Key: "k", ID: object.NewUploadID(time.Now(), content)}
	must(t, s.perform(Command{Op: CreateBucket{object.Bucket{BucketRef: ref}}}))
	must(t, s.perform(Command{Op: CreateUpload{ref, u}}))
	var parts []object.Part
	for number := 1; number <= 2; number++ {
		part := object.Part{Number: number, Size: 9000, Blob: stripe.NewPart(content, number, 9000, storetest.Tier{}.PartShape(number, 9000))}
		must(t, s.perform(Command{Op: AnnouncePart{Bucket: ref, Key: "k", ID: u.ID, Part: part}}))
		parts = append(parts, part)
	}
	storetest.StoreZeros(bucket, parts[0].Blob)
	at, err := s.Position()
	must(t, err)
	at.Number = 1000
	must(t, history.WriteCheckpoint(ctx, bucket, at, s.Records))

	rebuilt := catalog.New(memkv.New())
	must(t, rebuild.Recover(ctx, slog.New(slog.DiscardHandler), rebuilt, bucket, 2))
	_, snapshot, err := rebuilt.Upload(ctx, ref, "k", u.ID)
	must(t, err)
	if got, err := snapshot.Parts(ctx, u, 0, 10); err != nil || !reflect.DeepEqual(got, parts[:1]) || snapshot.Head.Parts != 1 {
		t.Errorf("the upload has the parts %+v, and the head counts %d: %v", got, snapshot.Head.Parts, err)
	}
}

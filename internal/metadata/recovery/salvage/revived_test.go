package salvage_test

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/recovery/salvage"
	"mayfly/internal/object"
)

// layers makes a checkpoint as a member does, of tables that each hold the changes since the one before.
type layers struct {
	script
	stored   *backingtest.Fake
	manifest checkpoint.Manifest
	records  map[string]string
	// formatSeven gives the versions the records that format 7 wrote.
	formatSeven bool
}

func newLayers(t *testing.T) *layers {
	return &layers{script: script{history: newHistory(t, 0)}, stored: backingtest.New()}
}

// flush returns the new table's prefix.
func (l *layers) flush() string {
	ctx := l.t.Context()
	snapshot, err := l.catalog.Snapshot(ctx)
	must(l.t, err)
	var changes catalog.Batch
	now := map[string]string{}
	must(l.t, snapshot.Records(ctx, func(p catalog.Pair) error {
		if l.formatSeven && catalog.VersionRecords("a", "").Contains(p.Key) {
			must(l.t, catalog.AsVersions("a", func(v object.Version) error {
				p.Value = recordOfFormatSeven(v)
				return nil
			})(p))
		}
		if now[p.Key] = string(p.Value); l.records[p.Key] != now[p.Key] {
			changes.Writes = append(changes.Writes, p)
		}
		delete(l.records, p.Key)
		return nil
	}))
	for key := range l.records {
		changes.Writes = append(changes.Writes, catalog.Pair{Key: key})
	}
	l.records = now
	kv, err := tables.NewScratch(ctx, l.stored, l.manifest)
	must(l.t, err)
	must(l.t, kv.Write(ctx, changes))
	l.manifest, err = kv.SaveAs(ctx, l.stored, checkpoint.New(checkpoint.PartPrefix, l.head.Position), l.manifest.Tables)
	must(l.t, errors.Join(err, kv.Close()))
	return l.manifest.Tables[len(l.manifest.Tables)-1].Prefix
}

// recordOfFormatSeven keeps only a version's stamp and ETag.
func recordOfFormatSeven(v object.Version) []byte {
	const emptyFields = 12 // from the ETag's suffix to the parts
	start := binary.AppendUvarint(append([]byte{1}, v.Content[:]...), 2*v.Stamp)
	return slices.Concat(start, []byte{0, 0, byte(4 * len(v.ETag))}, []byte(v.ETag), make([]byte, emptyFields))
}

func (l *layers) create(owner string) {
	l.commit("", creation(owner))
	b, err := l.catalog.Bucket(l.t.Context(), "a")
	must(l.t, err)
	l.bucket = b.BucketRef
}

// holders loses a table, and returns the account that has each key. The operator knows only who owns the bucket "a".
func (l *layers) holders(lost, owner string) map[string]string {
	ctx := l.t.Context()
	must(l.t, l.manifest.Publish(ctx, l.stored))
	must(l.t, l.stored.Delete(ctx, slices.DeleteFunc(l.stored.Keys(), func(key string) bool { return !strings.HasPrefix(key, lost) })...))
	salvaged, err := salvage.Read(ctx, l.stored)
	must(l.t, err)
	defer salvaged.Close()
	must(l.t, salvaged.GiveBuckets(ctx, func(bucket string) string {
		return map[bool]string{true: owner, false: "operator"}[bucket == "a"]
	}))
	if len(salvaged.Ownerless) > 0 {
		l.t.Errorf("%v need an owner", salvaged.Ownerless)
	}
	values, _ := contents(l.t, salvaged.Catalog())
	holders := map[string]string{}
	for path := range values {
		if bucket, key, _ := strings.Cut(path, "/"); key != "" {
			holders[key] = values[bucket+"/"]
		}
	}
	return holders
}

func TestALostTableGivesNobodyWhatAnotherHadUnderTheSameName(t *testing.T) {
	for _, creationIsLost := range []bool{false, true} {
		l := newLayers(t)
		l.create("former")
		want := map[string]string{"new": "heir"}
		if !creationIsLost {
			l.commit("old", l.put("old"))
			want["old"] = "operator"
		}
		l.flush()
		l.commit("old", catalog.Delete{Bucket: l.bucket, Key: "old"})
		l.commit("", catalog.DeleteBucket{Bucket: l.bucket})
		if creationIsLost {
			l.create("heir")
		}
		lost := l.flush()
		l.create("heir")
		l.commit("new", l.put("new"))
		l.flush()
		if got := l.holders(lost, "heir"); !maps.Equal(got, want) {
			t.Errorf("the keys have gone to %v, want %v", got, want)
		}
	}
}

// handOver returns the table in which a name has changed hands. Each owner has put one object, of the same size.
func handOver(t *testing.T) (*layers, string) { return handOverIn(newLayers(t)) }

func handOverIn(l *layers) (*layers, string) {
	l.create("former")
	l.commit("old", l.put("old"))
	l.flush()
	l.commit("old", catalog.Delete{Bucket: l.bucket, Key: "old"})
	l.commit("", catalog.DeleteBucket{Bucket: l.bucket})
	l.create("heir")
	lost := l.flush()
	l.commit("new", l.put("new"))
	l.flush()
	return l, lost
}

func holdersAfterALostHandover(t *testing.T) map[string]string {
	l, lost := handOver(t)
	return l.holders(lost, "heir")
}

func TestAFormerOwnerWhoHadAsManyBytesGetsNoneOfTheNewOnes(t *testing.T) {
	if got := holdersAfterALostHandover(t); got["new"] != "heir" {
		t.Errorf("the keys have gone to %v", got)
	}
}

func TestTheLossOfEveryRecordOfABucketGivesItsOwnerNothingOfTheFormerOnes(t *testing.T) {
	if got := holdersAfterALostHandover(t); got["old"] != "operator" {
		t.Errorf("the keys have gone to %v", got)
	}
}

func TestALostTableLeavesABucketThatNeverChangedHandsToItsOwner(t *testing.T) {
	l := newLayers(t)
	l.create("owner")
	var prefixes []string
	for _, key := range []string{"first", "lost", "last"} {
		l.commit(key, l.put(key))
		prefixes = append(prefixes, l.flush())
	}
	if got, want := l.holders(prefixes[1], ""), (map[string]string{"first": "owner", "last": "owner"}); !maps.Equal(got, want) {
		t.Errorf("the keys have gone to %v", got)
	}
}

func TestAnOpenIntentDoesNotGiveUncertainObjectsToTheFormerOwner(t *testing.T) {
	l, lost := handOver(t)
	id, at := catalog.NewCommandID(l.head.Number), l.head.Number
	staged := catalog.Command{ID: id, First: id, Op: l.putBytes("staged"), Stage: true, Fence: &catalog.Fence{Began: at, Wanted: at}}
	entry, _, err := l.catalog.NewJudge(l.head).Decide(t.Context(), []catalog.Command{staged})
	must(t, err)
	applied, err := l.catalog.Apply(t.Context(), l.head, []catalog.Entry{entry})
	must(t, err)
	l.head = applied.Head
	l.flush()
	if got := l.holders(lost, "heir"); got["old"] != "operator" || got["new"] != "heir" {
		t.Errorf("the keys have gone to %v", got)
	}
}

func TestAVersionOfFormatSevenThatIsCertainlyTheHeirsGoesToTheHeir(t *testing.T) {
	l := newLayers(t)
	l.formatSeven = true
	l, lost := handOverIn(l)
	if got := l.holders(lost, "heir"); got["old"] != "operator" || got["new"] != "heir" {
		t.Errorf("the keys have gone to %v", got)
	}
}

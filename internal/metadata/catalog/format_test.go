package catalog

import (
	"bytes"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

var update = flag.Bool("update", false, "rewrite testdata, after a deliberate change of format")

// uploaded is a 200 MB object as the AWS CLI writes it, in 8 MiB parts.
func uploaded() object.Version {
	v := object.Version{
		Modified: time.UnixMilli(1_800_000_000_123).UTC(), Content: stripe.ContentID{1, 2, 3}, Stamp: 50_000_000,
		Digest: object.Digest{ETag: "9b2cf535f27731c974343645a3985328-24"},
	}
	for n := 1; v.Size < 200e6; n++ {
		blob := stripe.Blob{Content: v.Content, Attempt: 0x00fedcba98760000 + uint64(n)*0x10001, Size: min(8<<20, 200e6-v.Size), Shape: stripe.Shape{Data: 10, Rows: 64}}
		v.Blobs, v.Parts, v.Size = append(v.Blobs, blob), append(v.Parts, object.Part{Number: n, Size: blob.Size}), v.Size+blob.Size
	}
	return v
}

// everyOp has one op of each kind of format 2, with every field set.
func everyOp() Entry {
	at, ref, tags := time.UnixMilli(1_800_000_000_456).UTC(), object.BucketRef{Name: "b", Incarnation: 7}, map[string]string{"z": "1", "a": ""}
	attributes := object.Attributes{Headers: map[string]string{"Content-Type": "text/plain"}, Metadata: tags, Tags: tags, ACL: "private"}
	sum := object.Checksum{Algorithm: "CRC32", Type: "COMPOSITE", Value: "AAAAAA==-2"}
	when := object.Condition{Match: []string{"ABCD", "abc"}, NoneMatch: []string{object.Any}, ModifiedSince: time.UnixMilli(-5).UTC(), UnmodifiedSince: time.UnixMilli(0).UTC(), ModifiedAt: at, Size: new(int64(0)), Stamp: 3}
	rules := []object.Rule{{ID: "r", Disabled: true, Prefix: "p", Tags: tags, AtLeast: 1, SmallerThan: 2, ExpireAfterDays: 3, ExpireOn: at, AbortAfterDays: 4, Source: "<Rule/>"}}
	settings := object.Settings{ACL: new(""), Tags: &tags, Lifecycle: &rules}
	v := uploaded()
	v.Key, v.Attributes, v.Checksum, v.Inline = "k\x00é", attributes, sum, []byte("x")
	v.Blobs[3].Attempt = 1<<64 - 1
	for i := range v.Parts {
		v.Parts[i].Checksum = object.Checksum{Algorithm: "CRC32", Value: "3q2+7w=="}
	}
	gappy := v
	gappy.Parts = slices.Clone(v.Parts)
	gappy.Parts[len(v.Parts)-1].Number = 700
	id := object.NewUploadID(at, v.Content)
	put, deletion, complete := Put{ref, v, when, 8}, Delete{ref, "k", when, 2}, Complete{ref, id, gappy, when}
	copying := Copy{ref, "to", when, object.Copy{From: ref, FromKey: "from", FromIf: when, Attributes: attributes, ReplaceMetadata: true, ReplaceTags: true}, at}
	e := Entry{Number: 9, Previous: Hash{9}}
	for i, op := range []Op{
		CreateBucket{object.Bucket{BucketRef: ref, Owner: "o", Created: at, ACL: "acl", Tags: tags, Lifecycle: rules, Stamp: 1}},
		SetBucket{ref, settings}, deleteIdleBucket{ref}, undated[Put]{put},
		undated[Copy]{copying}, SetObject{ref, "k", settings, when}, undated[Delete]{deletion},
		CreateUpload{ref, object.Upload{Key: "k", ID: id, Initiator: "i", Initiated: at, Attributes: attributes, Checksum: sum}},
		PutPart{ref, "k", id, object.Part{Number: 2, Size: 3, Modified: at, Digest: v.Digest, Blob: v.Blobs[0], Inline: []byte("y")}, 8},
		undated[Complete]{complete}, Abort{ref, "k", id},
		Collected{[]uint64{1, 300}}, Condemn{[]Attempt{{v.Content, 5}}}, scanningHorizon{6},
		put, copying, deletion, complete, DeleteBucket{ref}, DropUpload{"b", "k", id}, Horizon{6, []Attempt{{v.Content, 5}}},
		AnnouncePart{ref, "k", id, object.Part{Number: 2, Size: 3, Modified: at, Digest: v.Digest, Blob: v.Blobs[0]}, 8}, ConfirmPart{v.Content, 2, 5},
	} {
		e.Commands = append(e.Commands, Command{ID: CommandID{Seen: 8, Nonce: [12]byte{byte(i)}}, Op: op})
	}
	return e
}

// Buckets hold entries for good, so a change to these bytes needs a new format number.
func TestTheStoredFormatIsUnchanged(t *testing.T) {
	const firstKinds = 14 // those of the first release
	first, later := everyOp(), everyOp()
	if len(first.Commands) != firstKindOfThirdFormat {
		t.Fatal("an op is missing from everyOp")
	}
	first.Commands, later.Commands = first.Commands[:firstKinds], later.Commands[firstKinds:]
	compareWithStored(t, "testdata/entry-v1.hex", first)
	compareWithStored(t, "testdata/entry-v1-later-kinds.hex", later)
}

func TestAnEntryWithAFenceHasFormatTwo(t *testing.T) {
	e := everyOp()
	e.Commands = e.Commands[:2]
	e.Commands[0].Fence = &Fence{Began: 7, Wanted: 300}
	compareWithStored(t, "testdata/entry-v2.hex", e)
	if first := e.Seal()[0]; first != 2 {
		t.Errorf("it has format %d", first)
	}
}

func compareWithStored(t *testing.T, golden string, want Entry) {
	text := fmt.Appendf(nil, "%x\n", want.Seal())
	if *update {
		os.WriteFile(golden, text, 0o644)
	}
	stored, err := os.ReadFile(golden)
	if err != nil || !bytes.Equal(stored, text) {
		t.Fatalf("the bytes differ from %s: %v", golden, err)
	}
	data, _ := hex.DecodeString(string(bytes.TrimSpace(stored)))
	if got, err := DecodeEntry(data); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got  %+v\nwant %+v\n%v", got, want, err)
	}
}

func TestAnAverageObjectHasASmallRecord(t *testing.T) {
	if size := len(encode(uploaded(), codeVersion)); size > 200 {
		t.Fatalf("the record takes %d bytes", size)
	}
}

// The first release reads every part's record with codePart, and would take it for durable.
func TestOnlyAnUnconfirmedPartHasARecordThatTheFirstReleaseRefuses(t *testing.T) {
	for _, unconfirmed := range []bool{false, true} {
		part := object.Part{Number: 2, Blob: uploaded().Blobs[1], Unconfirmed: unconfirmed}
		record := encode(part, codePartRecord)
		if got, err := decode(record, codePartRecord); err != nil || !reflect.DeepEqual(got, part) {
			t.Errorf("got %+v, want %+v: %v", got, part, err)
		}
		if _, err := decode(record, codePart); (err != nil) != unconfirmed {
			t.Errorf("with unconfirmed=%v the first release gets the error %v", unconfirmed, err)
		}
	}
}

func TestALaterFormatIsRefusedByName(t *testing.T) {
	record := encode(uploaded(), codeVersion)
	record[0]++
	if _, err := decode(record, codeVersion); err == nil || err == errMalformed {
		t.Fatalf("got %v", err)
	}
}

// An entry holds every kind of record. The hash is left out, or no change would get past it.
func FuzzEntry(f *testing.F) {
	for _, command := range everyOp().Commands {
		f.Add(encode(Entry{Commands: []Command{command}}, codeEntry))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		e, err := decode(data, codeEntry)
		if err != nil {
			return
		}
		if _, err := decode(encode(e, codeEntry), codeEntry); err != nil {
			t.Fatalf("what was read cannot be written and read again: %v", err)
		}
	})
}

func TestTheHeadKeepsProgramsOfDifferentFormatsApart(t *testing.T) {
	record := Head{Epoch: 1, Ready: true}.record()
	if record[0] != 7 {
		t.Errorf("the head has format %d, and older gateways would serve from this catalog", record[0])
	}
	for older, name := range map[byte]string{1: "format 1", 3: "format 3", 4: "format 4", 5: "format 5", 6: "format 6"} {
		record[0] = older
		if _, err := parseHead(record); !errors.Is(err, object.ErrUnavailable) || !strings.Contains(err.Error(), name) {
			t.Errorf("an older catalog's head gives %v", err)
		}
	}
}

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

	"mayfly/internal/metadata/catalog/codec"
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

// everyOp has one op of each kind, with every field set.
func everyOp() (commands []Command) {
	at, ref, tags := time.UnixMilli(1_800_000_000_456).UTC(), object.BucketRef{Name: "b", Incarnation: 7}, map[string]string{"z": "1", "a": ""}
	attributes := object.Attributes{Headers: map[string]string{"Content-Type": "text/plain"}, Metadata: tags, Tags: tags, ACL: "private", StorageClass: "GLACIER_IR"}
	sum := object.Checksum{Algorithm: "CRC32", Type: "COMPOSITE", Value: "AAAAAA==-2"}
	when := object.Condition{Match: []string{"ABCD", "abc"}, NoneMatch: []string{object.Any}, ModifiedSince: time.UnixMilli(-5).UTC(), UnmodifiedSince: time.UnixMilli(0).UTC(), ModifiedAt: at, Size: new(int64(0)), Stamp: 3}
	rules := []object.Rule{{ID: "r", Disabled: true, Prefix: "p", Tags: tags, AtLeast: 1, SmallerThan: 2, ExpireAfterDays: 3, ExpireOn: at, AbortAfterDays: 4, Source: "<Rule/>"}}
	cors := []object.CORSRule{{ID: "c", Origins: []string{"*"}, Methods: []string{"GET", "PUT"}, Headers: []string{"range"}, Exposed: []string{"ETag"}, MaxAge: new(0)}}
	settings := object.Settings{ACL: new(""), Tags: &tags, Lifecycle: &rules, CORS: &cors}
	v := uploaded()
	v.Key, v.Attributes, v.Checksum, v.Inline = "k\x00é", attributes, sum, []byte("x")
	v.Blobs[3].Attempt = 1<<64 - 1
	for i := range v.Parts {
		v.Parts[i].Checksum = object.Checksum{Algorithm: "CRC32", Value: "3q2+7w=="}
	}
	v.First = true
	v.Completed = at
	v.Rival = at.Add(time.Second)
	gappy := v
	gappy.PartMD5s = []byte("sums")
	gappy.Upload[15] = 9
	gappy.Shed = 300
	gappy.Parts = slices.Clone(v.Parts)
	gappy.Parts[len(v.Parts)-1].Number = 700
	id := object.NewUploadID(at, v.Content)
	put, deletion, complete := Put{ref, v, when, 8}, Delete{ref, "k", when, 2}, Complete{ref, id, gappy, when}
	copying := Copy{ref, "to", when, object.Copy{From: ref, FromKey: "from", FromIf: when, Attributes: attributes, ReplaceMetadata: true, ReplaceTags: true}, at}
	part := object.Part{Number: 2, Size: 3, Modified: at, Digest: v.Digest, Blob: v.Blobs[0], Inline: []byte("y"), SourceStamp: 9}
	part.Copied = object.CopiedRange{Key: 1 << 63, Version: 5, FromStart: true, MayCut: true}
	part.Borrowed = true
	part.Offset = 300
	part.Loan = v.Blobs[:2]
	for i, op := range []Op{
		CreateBucket{object.Bucket{BucketRef: ref, Owner: "o", Created: at, ACL: "acl", Tags: tags, Lifecycle: rules, CORS: cors, Stamp: 1}},
		SetBucket{ref, settings, false}, SetObject{ref, "k", settings, when, false},
		CreateUpload{ref, object.Upload{Key: "k", ID: id, Initiator: "i", Initiated: at, Attributes: attributes, Checksum: sum, Stamp: 4, Continues: v.Content}, CommandID{Seen: 2}},
		PutPart{ref, "k", id, part, 8, true},
		Abort{ref, "k", id},
		Collected{[]uint64{1, 300}}, Condemn{[]Attempt{{v.Content, 5}}},
		put, copying, deletion, complete, DeleteBucket{ref}, DropUpload{"b", "k", id}, Horizon{6, []Attempt{{v.Content, 5}}},
		Claim{CommandID{Seen: 3}}, Withdraw{CommandID{Seen: 4}}, Recall{},
		ExpireUpload{Abort{ref, "k", id}, 4},
		LinkName{"name"}, UnlinkName{"name", 5}, ChangeLinked{"b/k"}, SetLinkedSource{"b/u", "t"}, ReplaceNote{"name", "old", "new"},
		SetQuota{Holder{"b", "u"}, Quota{new(int64(0)), new(int64(1 << 50))}}, TryQuota{ref, "k", id, 2, 300},
		Rename{ref, object.Rename{From: "from", To: "to", FromIf: when, ToIf: when, Token: object.ClientToken{Name: 1 << 63, Request: 5}}, at},
		BorrowParts{ref, "k", id, []object.Part{part}, Lender{ref, "from", v.Content}}, EndLoan{ref, "k", id},
		Recount{Head: Amount{1, -2}, Parts: 3, Accounts: []Account{{Holder: Holder{"b", "u"}, Used: Amount{-4, 5}}}, Copies: []stripe.ContentID{v.Content}, Last: "6"},
		DropParts{v.Content}, SetBucketIf{SetBucket{ref, settings, false}, "rules"},
	} {
		fence := &Fence{Began: 7, Wanted: 300, Origin: Origin{Call: 1 << 63, Attempt: 2, Signer: 3, Signed: 1_800_000_000, Guest: true}}
		commands = append(commands, Command{ID: CommandID{Seen: 8, Nonce: [12]byte{byte(i)}}, Op: op, Fence: fence, DatedAfter: 6,
			First: CommandID{Seen: 5}, Stage: true, Encryption: object.Encryption{Algorithm: "aws:kms", KeyID: "key"}})
	}
	return commands
}

// everyRecord has a record of each layout, with every field set.
func everyRecord() Entry {
	at := time.UnixMilli(1_800_000_000_456).UTC()
	result := Result{Refusal: object.ErrNoSuchKey, Expired: true, Copied: &Copied{7, uploaded().Digest}, Modified: at, Entry: 9, Made: "id", Stage: Declined}
	e := Entry{
		Number: 9, Previous: Hash{9}, Applied: 7, Verdicts: []Verdict{{CommandID{8, [12]byte{1}}, result}},
		Clears: []Range{{"p\x00", "p\xff"}}, Buckets: []object.BucketRef{{Name: "b", Incarnation: 7}}, Totals: Totals{1, 2, 0, 4, 5, 6},
		Writes: []Pair{
			{Key: "deleted"},
			{releaseKey(1), codec.Encode(Release{1, uploaded().Blobs}, codeRelease)},
			{beganKey(2000, "subject"), codec.Encode(recent{2000, 1999}, codeRecent)},
			{placeOf(signedKeys, 3, "subject").slot, codec.Encode([]ranked{{[8]byte{1}, 2}}, codeSlot)},
			{deletedKey("b", "k"), codec.Encode(deletions{at, []deletion{{deletedName("b", "k"), 9, at.Add(time.Second)}}}, codeDeletions)},
			Account{Holder{User: "u"}, Amount{1, 300}, Quota{new(int64(0)), new(int64(1 << 50))}}.record(),
		},
	}
	blobs := uploaded().Blobs
	in := Intent{
		ID: CommandID{Seen: 8}, First: CommandID{Seen: 7}, State: Claimed, Bucket: "b", Key: "k",
		Blobs: blobs, Encryption: object.Encryption{Algorithm: "aws:kms", KeyID: "key"}, Fresh: true, OneTrip: true,
		clears: e.Clears, writes: e.Writes[:2], result: result, objects: 1, bytes: -2, parts: -3, growth: Amount{1, -4}, shares: true, dropped: blobs[:1], released: blobs[1:],
	}
	e.Writes = append(e.Writes, in.record())
	for _, command := range everyOp() {
		switch op := command.Op.(type) {
		case CreateBucket:
			e.Writes = append(e.Writes, BucketRecord(op.Bucket))
		case Complete:
			e.Writes = append(e.Writes, VersionRecord("b", op.Version))
		case CreateUpload:
			e.Writes = append(e.Writes, UploadRecord("b", op.Upload))
		case PutPart:
			e.Writes = append(e.Writes, PartRecord(op.Part.Blob.Content, op.Part))
		}
	}
	return e
}

// Buckets hold these bytes for good, so a change to them needs a new format.
func TestTheStoredFormatIsUnchanged(t *testing.T) {
	want := everyRecord()
	data := want.Seal()
	if got, err := DecodeEntry(golden(t, "testdata/entry.hex", data)); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got  %+v\nwant %+v\n%v", got, want, err)
	}
}

// The file has the bytes that format 7 gave to everyRecord. It is never rewritten.
func TestTheRecordsOfFormatSevenAreStillRead(t *testing.T) {
	text, err := os.ReadFile("testdata/entry-format-7.hex")
	if err != nil {
		t.Fatal(err)
	}
	data, _ := hex.DecodeString(strings.TrimSpace(string(text))) // or else the entry fails its checksum
	e, err := DecodeEntry(data)
	if err != nil || len(e.Writes) != 11 {
		t.Fatalf("the entry has %d writes: %v", len(e.Writes), err)
	}
	for _, p := range e.Writes[1:] {
		switch p.Key[:1] {
		case releaseKeys:
			expectRecord(t, p, codeRelease, func(r Release) bool { return slices.Equal(r.Blobs, uploaded().Blobs) })
		case beganKeys:
			expectRecord(t, p, codeRecent, func(r recent) bool { return r == recent{2000, 1999} })
		case signedKeys:
			expectRecord(t, p, codeSlot, func(r []ranked) bool { return slices.Equal(r, []ranked{{[8]byte{1}, 2}}) })
		case deletedKeys:
			expectRecord(t, p, codeDeletions, func(d deletions) bool { return d.latest.UnixMilli() == 1_800_000_000_456 })
		case accountKeys:
			expectRecord(t, p, codeAccount, func(a Account) bool { return a.Used == Amount{1, 300} && *a.Quota.Bytes == 1<<50 })
		case intentKeys:
			expectRecord(t, p, codeIntent, func(in Intent) bool { return in.State == Claimed && slices.Equal(in.released, in.Blobs[1:]) })
		case bucketKeys:
			expectRecord(t, p, codeBucket, func(b object.Bucket) bool { return b.Owner == "o" && b.Lifecycle[0].Source == "<Rule/>" })
		case versionKeys:
			expectRecord(t, p, codeVersion, func(v object.Version) bool {
				return v.Size == 200e6 && v.Modified.Equal(uploaded().Modified) && v.ACL == "private" && v.Parts[23].Number == 700
			})
			if !(Filter{Minutes: stripe.AllMinutes()}).Chooses(p.Value) || (Filter{Minutes: stripe.AllMinutes(), FromStamp: 1 << 40}).Chooses(p.Value) {
				t.Error("a filter misreads the version")
			}
		case uploadKeys:
			expectRecord(t, p, codeUploadRecord, func(u object.Upload) bool { return u.Initiator == "i" && u.Stamp == 4 })
		case partKeys:
			expectRecord(t, p, codePartRecord, func(p object.Part) bool { return p.Number == 2 && p.Copied.MayCut })
		default:
			t.Errorf("no test reads %q", p.Key)
		}
	}
}

func expectRecord[T any](t *testing.T, p Pair, code func(*codec.Coder, *T), isRight func(T) bool) {
	t.Helper()
	if v, err := codec.Decode(p.Value, code); err != nil || !isRight(v) {
		t.Errorf("%q is read as %+v: %v", p.Key, v, err)
	}
}

func TestAFieldOfFormatEightIsZeroInARecordOfFormatSeven(t *testing.T) {
	code := func(c *codec.Coder, fields *[2]int) {
		if c.Since(8) {
			codec.Number(c, &fields[0])
		}
		codec.Number(c, &fields[1])
	}
	expectRecord(t, Pair{"new", codec.Encode([2]int{4, 5}, code)}, code, func(got [2]int) bool { return got == [2]int{4, 5} })
	expectRecord(t, Pair{"old", []byte{1, 5}}, code, func(got [2]int) bool { return got == [2]int{0, 5} })
}

// Gateways send these to members of another build of the same format.
func TestTheCommandsOnTheWireAreUnchanged(t *testing.T) {
	want := everyOp()
	if len(want) != len(opKinds) {
		t.Fatal("an op is missing from everyOp")
	}
	if got, err := DecodeCommands(golden(t, "testdata/commands.hex", EncodeCommands(want))); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got  %+v\nwant %+v\n%v", got, want, err)
	}
}

// golden returns data, if a file holds the same in hex.
func golden(t *testing.T, file string, data []byte) []byte {
	text := fmt.Appendf(nil, "%x\n", data)
	if *update {
		os.WriteFile(file, text, 0o644)
	}
	if stored, err := os.ReadFile(file); err != nil || !bytes.Equal(stored, text) {
		t.Fatalf("the bytes differ from %s: %v", file, err)
	}
	return data
}

func TestAVersionOfFormatSevenStillSharesTheDateThatItWasMarkedFor(t *testing.T) {
	for milliseconds, shares := range map[int64]bool{998: false, 999: true} {
		modified := time.UnixMilli(1_800_000_000_000 + milliseconds)
		record := codec.Encode(object.Version{Modified: modified}, codeVersion)
		record = record[:len(record)-3] // of all the zeros that follow its date, format 7 had three fewer
		record[0] = 1
		v, err := codec.Decode(record, codeVersion)
		if err != nil || v.SharesDate() != shares || !v.Written().Equal(modified) {
			t.Errorf("read as %+v: %v", v, err)
		}
		if again, _ := codec.Decode(codec.Encode(v, codeVersion), codeVersion); !reflect.DeepEqual(again, v) {
			t.Errorf("stored again, it is %+v", again)
		}
	}
}

func TestAnAverageObjectHasASmallRecord(t *testing.T) {
	v := uploaded()
	v.Completed = v.Modified.Add(time.Minute)
	v.PartMD5s = make([]byte, 16*len(v.Parts))
	if size := len(codec.Encode(v, codeVersion)); size > 211+len(v.PartMD5s) {
		t.Fatalf("the record takes %d bytes", size)
	}
}

func TestALaterFormatIsRefusedByName(t *testing.T) {
	record := codec.Encode(uploaded(), codeVersion)
	record[0]++
	if _, err := codec.Decode(record, codeVersion); err == nil || err == codec.ErrMalformed {
		t.Fatalf("got %v", err)
	}
}

// The hash is left out, or no change would get past it. Commands hold most kinds of record.
func FuzzEntriesAndCommands(f *testing.F) {
	f.Add(codec.Encode(everyRecord(), codeEntry))
	for _, command := range everyOp() {
		f.Add(codec.Encode([]Command{command}, codeCommands))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		rewrite(t, data, codeEntry)
		rewrite(t, data, codeCommands)
	})
}

func rewrite[T any](t *testing.T, data []byte, code func(*codec.Coder, *T)) {
	v, err := codec.Decode(data, code)
	if err != nil {
		return
	}
	if _, err := codec.Decode(codec.Encode(v, code), code); err != nil {
		t.Fatalf("what was read cannot be written and read again: %v", err)
	}
}

func TestTheHeadKeepsProgramsOfDifferentFormatsApart(t *testing.T) {
	record := Head{Epoch: 1, Ready: true}.record()
	if record[0] != 8 {
		t.Errorf("the head has format %d, and older gateways would serve from this catalog", record[0])
	}
	for older, name := range map[byte]string{1: "format 1", 3: "format 3", 4: "format 4", 5: "format 5", 6: "format 6", 7: "format 7"} {
		record[0] = older
		if _, err := ParseHead(record); !errors.Is(err, object.ErrUnavailable) || !strings.Contains(err.Error(), name) {
			t.Errorf("an older catalog's head gives %v", err)
		}
	}
}

package salvage_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	stored "mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/metadata/recovery/salvage"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

// history writes a log as gateways would: each command is built from a reading of the catalog,
// and others may overtake it before it is appended. Nothing is ever collected.
type history struct {
	t       *testing.T
	random  *rand.Rand
	catalog *catalog.Catalog
	head    catalog.Head
	objects map[string][]byte // of the backing bucket
	waiting []step
	entries [][]step // the steps of entry n are at n-1; a void entry has none
	uploads []upload
	serial  int
	states  []map[string]string // the contents before entry n are at n-1
	fenced  bool
	// soleOwner, if set, has created every bucket.
	soleOwner string
}

// step is a command, and what the test needs to know about it. A name is "bucket/key", or "bucket/".
type step struct {
	catalog.Command
	name    string // what it changes, if that is a key or a bucket
	source  string // the key that it copies
	guarded bool   // by a condition on its key
	applied bool
}

type upload struct {
	bucket object.BucketRef
	object.Upload
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{t: t, random: rand.New(rand.NewPCG(seed, 0)), catalog: catalog.New(memkv.New()), objects: map[string][]byte{}}
	h.head = catalog.Head{Epoch: 1, Ready: true}
	must(t, h.catalog.Move(t.Context(), catalog.Head{}, h.head))
	return h
}

func (h *history) send(s step, op catalog.Op) {
	h.serial++
	s.Op, s.ID.Seen = op, h.head.Number
	if h.fenced {
		s.Fence = &catalog.Fence{Began: h.head.Number, Wanted: h.head.Number}
	}
	copy(s.ID.Nonce[:], fmt.Sprint(h.serial))
	logged, err := s.Command.AsSent()
	must(h.t, err)
	s.Command = logged
	h.waiting = append(h.waiting, s)
}

// appendEntry commits the first n of the commands that wait.
func (h *history) appendEntry(n int) {
	steps := slices.Clone(h.waiting[:n])
	h.waiting = h.waiting[n:]
	results := h.log(h.head.Hash, steps)
	for i, s := range steps {
		steps[i].applied = results[s.ID].Err() == nil
	}
	h.entries = append(h.entries, steps)
	for _, s := range steps {
		if op, ok := s.Op.(catalog.DeleteBucket); ok {
			drops, err := h.catalog.Abandoned(h.t.Context(), op.Bucket.Name)
			must(h.t, err)
			for _, drop := range drops {
				h.send(step{}, drop)
			}
		}
	}
}

// appendVoid logs the commands that wait in an entry that does not count. Their senders give up.
func (h *history) appendVoid() {
	h.log(catalog.Hash{1}, h.waiting)
	h.waiting = nil
	h.entries = append(h.entries, nil)
}

func (h *history) log(previous catalog.Hash, steps []step) map[catalog.CommandID]catalog.Result {
	before, _ := contents(h.t, h.catalog)
	h.states = append(h.states, before)
	var commands []catalog.Command
	for _, s := range steps {
		commands = append(commands, s.Command)
	}
	e := h.judge(commands...)
	e.Previous = previous
	h.objects[entryKey(e.Number)] = e.Seal()
	applied, err := h.catalog.Apply(h.t.Context(), h.head, []catalog.Entry{e})
	must(h.t, err)
	h.head = applied.Head
	return applied.Results
}

func (h *history) judge(commands ...catalog.Command) catalog.Entry {
	e, _, err := h.catalog.NewJudge(h.head).Decide(h.t.Context(), commands)
	must(h.t, err)
	return e
}

func (h *history) blob(content stripe.ContentID, part int) stripe.Blob {
	b := stripe.NewPart(content, part, 5000, stripe.Shape{Data: 10, Rows: 64})
	h.objects[b.SegmentKeys()[0]] = make([]byte, b.Segments()[0].Size)
	return b
}

func pick[T any](h *history, from ...T) T { return from[h.random.IntN(len(from))] }

func (h *history) oneIn(n int) bool { return h.random.IntN(n) == 0 }

// look reads a random key. The second bucket has few, so that it is sometimes empty.
func (h *history) look() (found catalog.Found, key, name string, ok bool) {
	bucket, key, _ := strings.Cut(pick(h, "a/1", "a/2", "a/3", "a/4", "a/5", "b/1"), "/")
	b, err := h.catalog.Bucket(h.t.Context(), bucket)
	if err != nil {
		h.send(step{name: bucket + "/"}, catalog.CreateBucket{Bucket: object.Bucket{BucketRef: object.BucketRef{Name: bucket}, Owner: "owner"}})
		return found, "", "", false
	}
	found, err = h.catalog.Lookup(h.t.Context(), b.BucketRef, key)
	must(h.t, err)
	return found, key, bucket + "/" + key, true
}

// request has a client ask for something at random.
func (h *history) request() {
	found, key, name, ok := h.look()
	if !ok {
		return
	}
	b, v := found.Bucket.BucketRef, found.Version
	s, condition := step{name: name, guarded: h.oneIn(3)}, object.Condition{}
	if s.guarded && v == nil {
		condition.NoneMatch = []string{object.Any}
	} else if s.guarded {
		condition.Match = []string{v.ETag}
	}
	switch pick(h, "put", "put", "put", "copy", "copy", "delete", "delete", "tag", "expire", "bucket", "upload", "part", "part", "part", "end", "end") {
	case "put":
		content := stripe.NewContentID()
		version := object.Version{Key: key, Size: 5000, Digest: object.Digest{ETag: fmt.Sprint("e", h.serial)}, Content: content, Blobs: []stripe.Blob{h.blob(content, 1)}}
		h.send(s, catalog.Put{Bucket: b, Version: version, If: condition, Began: found.Entry})
	case "copy":
		h.copyTo(s, b, key, condition)
	case "delete":
		h.send(s, catalog.Delete{Bucket: b, Key: key, If: condition})
	case "tag":
		if v != nil && s.guarded {
			condition = object.Condition{Stamp: v.Stamp}
		}
		h.send(s, catalog.SetObject{Bucket: b, Key: key, If: condition, Settings: object.Settings{Tags: &map[string]string{"n": fmt.Sprint(h.serial)}}})
	case "expire":
		if v != nil && h.oneIn(3) {
			h.send(s, catalog.Delete{Bucket: b, Key: key, If: object.Condition{Stamp: v.Stamp}, BucketStamp: found.Bucket.Stamp})
		}
	case "bucket":
		h.send(step{name: b.Name + "/"}, catalog.DeleteBucket{Bucket: b})
	case "upload":
		u := object.Upload{Key: key, ID: object.NewUploadID(time.Unix(1, 0), stripe.NewContentID())}
		h.uploads = append(h.uploads, upload{b, u})
		h.send(step{}, catalog.CreateUpload{Bucket: b, Upload: u})
	case "part":
		h.withUpload(h.sendPart)
	case "end":
		h.withUpload(h.endUpload)
	}
}

func (h *history) copyTo(s step, b object.BucketRef, key string, condition object.Condition) {
	from, fromKey, source, ok := h.look()
	if !ok || from.Version == nil {
		return
	}
	s.source = source
	order := object.Copy{From: from.Bucket.BucketRef, FromKey: fromKey}
	if h.oneIn(2) {
		order.FromIf.Stamp = from.Version.Stamp
	}
	h.send(s, catalog.Copy{Bucket: b, Key: key, If: condition, Source: order})
}

// withUpload calls use with one of the latest uploads and its parts, if it is open.
func (h *history) withUpload(use func(upload, []object.Part)) {
	if len(h.uploads) == 0 {
		return
	}
	u := pick(h, h.uploads[max(0, len(h.uploads)-2):]...)
	_, snapshot, err := h.catalog.Upload(h.t.Context(), u.bucket, u.Key, u.ID)
	if err != nil {
		return
	}
	parts, err := snapshot.Parts(h.t.Context(), u.Upload, 0, object.MaxParts)
	must(h.t, err)
	use(u, parts)
}

func (h *history) sendPart(u upload, _ []object.Part) {
	content, _ := object.UploadContent(u.ID)
	number := pick(h, 1, 2)
	part := object.Part{Number: number, Size: 5000, Blob: h.blob(content, number)}
	h.send(step{}, catalog.PutPart{Bucket: u.bucket, Key: u.Key, ID: u.ID, Part: part, Began: h.head.Number})
}

func (h *history) endUpload(u upload, parts []object.Part) {
	if len(parts) == 0 {
		return
	}
	if h.oneIn(5) {
		h.send(step{}, catalog.Abort{Bucket: u.bucket, Key: u.Key, ID: u.ID})
		return
	}
	parts = parts[:1+h.random.IntN(len(parts))]
	content, _ := object.UploadContent(u.ID)
	v := object.Version{Key: u.Key, Digest: object.Digest{ETag: fmt.Sprint("e", h.serial)}, Content: content, Blobs: catalog.BlobsOf(parts...), Parts: parts}
	h.send(step{name: u.bucket.Name + "/" + u.Key}, catalog.Complete{Bucket: u.bucket, ID: u.ID, Version: v})
}

// run makes a history. Without races, each command is applied before the next is thought of.
func (h *history) run(entries int, races bool) {
	h.soleOwner = "owner"
	for len(h.entries) < entries {
		if races || len(h.waiting) == 0 {
			h.request()
		}
		switch {
		case len(h.waiting) == 0, races && h.oneIn(2):
		case !races:
			h.appendEntry(len(h.waiting))
		case h.oneIn(15):
			h.appendVoid()
		default:
			h.appendEntry(1 + h.random.IntN(len(h.waiting)))
		}
	}
	h.mark()
}

func (h *history) mark() {
	h.objects[fmt.Sprintf("marks/%020d-%x", math.MaxUint64-h.head.Number, h.head.Hash)] = nil
}

// examine loses entries, and returns a salvage that is not accepted yet.
func (h *history) examine(lost ...uint64) (*salvage.Salvaged, *backingtest.Fake) {
	ctx, bucket := h.t.Context(), backingtest.New()
	for key, data := range h.objects {
		must(h.t, bucket.Put(ctx, key, backing.AnyEncryption, data))
	}
	for _, number := range lost {
		must(h.t, bucket.Delete(ctx, entryKey(number)))
	}
	salvaged, err := salvage.Read(ctx, bucket)
	must(h.t, err)
	return salvaged, bucket
}

// salvage accepts that loss, and returns the report and the catalog that is rebuilt.
func (h *history) salvage(lost ...uint64) (salvage.Salvaged, *catalog.Catalog) {
	ctx := h.t.Context()
	salvaged, bucket := h.examine(lost...)
	defer salvaged.Close()
	report := *salvaged
	must(h.t, salvaged.GiveBuckets(ctx, func(string) string { return "heir" }))
	report.Moved = salvaged.Moved
	must(h.t, salvaged.Accept(ctx, func() error { return nil }))
	c := catalog.New(memkv.New())
	must(h.t, rebuild.Recover(ctx, slog.New(slog.DiscardHandler), c, bucket, 1))
	return report, c
}

// contents returns what clients can find under each name, and the blobs that keys and uploads have.
func contents(t *testing.T, c *catalog.Catalog) (values map[string]string, blobs map[stripe.Blob]bool) {
	ctx := t.Context()
	values, blobs = map[string]string{}, map[stripe.Blob]bool{}
	s, err := c.Snapshot(ctx)
	must(t, err)
	if lost, err := s.BlobsIn(ctx, stripe.Minutes{}, nil); lost != 0 || err != nil {
		t.Fatalf("the head counts %d records too many: %v", lost, err)
	}
	must(t, storetest.CheckAccounts(ctx, s))
	must(t, s.Buckets(ctx, func(b object.Bucket) error {
		values[b.Name+"/"] = b.Owner
		return s.Versions(ctx, b.Name, "", func(v object.Version) error {
			values[b.Name+"/"+v.Key] = fmt.Sprint(v.ETag, v.Tags, v.Blobs)
			return nil
		})
	}))
	must(t, s.Blobs(ctx, func(b stripe.Blob) error {
		blobs[b] = true
		return nil
	}))
	return values, blobs
}

// outcome is a history, after the loss of some entries was accepted.
type outcome struct {
	*history
	lost       []uint64
	report     salvage.Salvaged
	got, want  map[string]string
	kept       map[stripe.Blob]bool
	candidates map[string][]string // the ETags of those of each key in doubt
}

func (h *history) lose(lost ...uint64) outcome {
	o := outcome{history: h, lost: lost, candidates: map[string][]string{}}
	report, c := h.salvage(lost...)
	o.report = report
	o.got, o.kept = contents(h.t, c)
	if h.soleOwner != "" {
		o.undoMoves()
	}
	o.want, _ = contents(h.t, h.catalog)
	for _, d := range report.Doubts {
		name := d.Bucket + "/" + d.Key
		o.candidates[name] = []string{}
		for _, key := range d.Candidates {
			o.candidates[name] = append(o.candidates[name], etagIn(o.got[d.Bucket+"/"+key]))
			delete(o.got, d.Bucket+"/"+key)
		}
	}
	for name, value := range o.got {
		if reported := o.candidates[name] != nil; reported != (etagIn(value) == "in-doubt") {
			o.fail("%s holds %q, and is reported: %v", name, value, reported)
		}
	}
	for b := range o.kept {
		if slices.ContainsFunc(b.SegmentKeys(), func(key string) bool { return h.objects[key] == nil }) {
			o.fail("the catalog names %v, which the bucket lacks", b)
		}
	}
	if releases, err := c.Released(h.t.Context(), 0, 1); err != nil || len(releases) > 0 {
		o.fail("the collector is told to delete %v, %v", releases, err)
	}
	return o
}

// undoMoves checks that what was kept from an heir has gone to its owner, and puts it back under its name for the other checks.
func (o outcome) undoMoves() {
	for _, m := range o.report.Moved {
		if o.got[m.To+"/"] != o.soleOwner || o.got[m.From+"/"] != "heir" {
			o.fail("objects have moved from %q to %q", o.got[m.From+"/"], o.got[m.To+"/"])
		}
		delete(o.got, m.To+"/")
		for name, value := range maps.Clone(o.got) {
			key, moved := strings.CutPrefix(name, m.To+"/")
			if !moved {
				continue
			}
			if stayed, both := o.got[m.From+"/"+key]; both && (stayed != value || etagIn(value) != "in-doubt") {
				o.fail("%s holds %q, and %q has stayed behind", name, value, stayed)
			}
			o.got[m.From+"/"+key] = value
			delete(o.got, name)
		}
	}
}

// etagIn returns the ETag of a value of contents.
func etagIn(value string) string {
	etag, _, _ := strings.Cut(value, "map[")
	return etag
}

// etagOf returns the ETag of the new bytes that an op brings, if any.
func etagOf(op catalog.Op) string {
	switch op := op.(type) {
	case catalog.Put:
		return op.Version.ETag
	case catalog.Complete:
		return op.Version.ETag
	}
	return ""
}

func (o outcome) fail(format string, args ...any) {
	o.t.Helper()
	for i, steps := range o.entries {
		for _, s := range steps {
			o.t.Logf("entry %d: %T %s %s, seen %d, guarded %v, applied %v", i+1, s.Op, s.name, s.source, s.ID.Seen, s.guarded, s.applied)
		}
	}
	o.t.Fatalf("without entries %v: %s\nThe report: %+v", o.lost, fmt.Sprintf(format, args...), o.report)
}

func (o outcome) steps(visit func(s step, lost bool)) {
	for i, steps := range o.entries {
		for _, s := range steps {
			visit(s, slices.Contains(o.lost, uint64(i+1)))
		}
	}
}

// expectNoGuess checks that each name holds what it did the first time, or is in doubt with that among its candidates.
// Only a name that is excused, or that a lost entry wrote, or a copy of such a name, may differ. It must
// then be in doubt or be as it was before the first loss, or be gone if the last request for it was a delete.
func (o outcome) expectNoGuess(excused ...string) {
	o.t.Helper()
	hurt, deleted := map[string]bool{}, map[string]bool{}
	o.steps(func(s step, lost bool) {
		hurt[s.name] = hurt[s.name] || s.applied && (lost || hurt[s.source])
		if !lost {
			_, deleted[s.name] = s.Op.(catalog.Delete)
		}
	})
	for _, name := range slices.Concat(slices.Collect(maps.Keys(o.want)), slices.Collect(maps.Keys(o.got))) {
		got, want := o.got[name], o.want[name]
		switch {
		case got == want, slices.Contains(excused, name):
		case strings.HasSuffix(name, "/") && o.reportsBucket(strings.TrimSuffix(name, "/"), got):
		case o.candidates[name] != nil:
			if want != "" && !slices.Contains(o.candidates[name], etagIn(want)) && !hurt[name] && !o.isCopyFromAfar(name) {
				o.fail("%s held %q, and has the candidates %v", name, want, o.candidates[name])
			}
		case !hurt[name], got != o.states[o.lost[0]-1][name] && (got != "" || !deleted[name]):
			o.fail("%s holds %q, and should hold %q", name, got, want)
		}
	}
	o.expectSurvivingWritesAreKept()
}

// reportsBucket reports whether the operator has picked a bucket's owner, or been told that it outlives a request to delete it.
func (o outcome) reportsBucket(name, owner string) bool {
	if slices.ContainsFunc(o.report.Ownerless, func(b salvage.Ownerless) bool { return b.Bucket == name }) {
		return owner == "heir"
	}
	return o.want[name+"/"] == "" && strings.Contains(fmt.Sprint(o.report.Dropped), fmt.Sprintf("the ACL of %q", name))
}

// isCopyFromAfar reports whether a key's version was copied between buckets while one was ownerless. Its bytes stay in the source's.
func (o outcome) isCopyFromAfar(name string) bool {
	afar := map[string]bool{}
	o.steps(func(s step, _ bool) {
		if op, copies := s.Op.(catalog.Copy); copies && s.applied {
			afar[s.name] = op.Bucket != op.Source.From && len(o.report.Ownerless) > 0 || afar[s.source]
		}
	})
	return afar[name]
}

// expectSurvivingWritesAreKept checks that what some key had in the end is still there, unless its own entry is lost.
func (o outcome) expectSurvivingWritesAreKept() {
	o.t.Helper()
	wanted, left := map[string]bool{}, slices.Concat(slices.Collect(maps.Values(o.candidates))...)
	for _, value := range o.want {
		wanted[etagIn(value)] = true
	}
	for _, value := range o.got {
		left = append(left, etagIn(value))
	}
	o.steps(func(s step, lost bool) {
		if etag := etagOf(s.Op); etag != "" && !lost && wanted[etag] && !slices.Contains(left, etag) {
			o.fail("nothing has the bytes of %s any more", etag)
		}
	})
}

// expectNoNeedlessDoubt checks that a key is in doubt only if an entry behind the first loss names it.
func (o outcome) expectNoNeedlessDoubt() {
	o.t.Helper()
	later := slices.Concat(o.entries[o.lost[0]:]...)
	for name := range o.candidates {
		if !slices.ContainsFunc(later, func(s step) bool { return s.name == name }) {
			o.fail("%s is in doubt", name)
		}
	}
}

func TestSalvageOfRandomHistoriesWithoutEachEntryInTurn(t *testing.T) {
	const seeds, entries = 12, 60
	for seed := range uint64(seeds) {
		for _, races := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed=%d,races=%v", seed, races), func(t *testing.T) {
				t.Parallel()
				h := newHistory(t, seed)
				h.fenced = seed%2 == 1
				h.run(entries, races)
				for number := uint64(1); number <= h.head.Number; number++ {
					losses := [][]uint64{{number}}
					if second := number + 1 + h.random.Uint64N(20); second <= h.head.Number {
						losses = append(losses, []uint64{number, second})
					}
					for _, lost := range losses {
						o := h.lose(lost...)
						o.expectNoGuess()
						if !races { // a void entry just behind a gap looks like another history's
							o.expectNoNeedlessDoubt()
						}
					}
				}
			})
		}
	}
}

// script is a history that a test writes by hand, in the bucket "a". Its commands are fenced.
type script struct {
	*history
	bucket object.BucketRef
}

func newScript(t *testing.T) script {
	s := script{history: newHistory(t, 0)}
	s.fenced = true
	s.commit("", catalog.CreateBucket{Bucket: object.Bucket{BucketRef: object.BucketRef{Name: "a"}, Owner: "owner"}})
	b, err := s.catalog.Bucket(t.Context(), "a")
	must(t, err)
	s.bucket = b.BucketRef
	return s
}

// commit gives an op an entry of its own, ahead of the commands that wait, and returns its number.
func (s script) commit(key string, op catalog.Op) uint64 {
	delayed := s.waiting
	s.waiting = nil
	st := step{name: "a/" + key}
	if copying, copies := op.(catalog.Copy); copies {
		st.source = "a/" + copying.Source.FromKey
	}
	s.send(st, op)
	s.appendEntry(1)
	s.waiting = delayed
	return s.head.Number
}

func (s script) put(key string) catalog.Put {
	v := object.Version{Key: key, Digest: object.Digest{ETag: fmt.Sprint("e", s.serial)}}
	return catalog.Put{Bucket: s.bucket, Version: v, Began: s.head.Number}
}

func (s script) stampOf(key string) uint64 {
	found, err := s.catalog.Lookup(s.t.Context(), s.bucket, key)
	must(s.t, err)
	return found.Version.Stamp
}

// putBytes is put, with a blob.
func (s script) putBytes(key string) catalog.Put {
	op := s.put(key)
	op.Version.Content = stripe.NewContentID()
	op.Version.Blobs = []stripe.Blob{s.blob(op.Version.Content, 1)}
	return op
}

func (s script) copyOf(from, to string) catalog.Copy {
	return catalog.Copy{Bucket: s.bucket, Key: to, Source: object.Copy{From: s.bucket, FromKey: from}}
}

func creation(owner string) catalog.CreateBucket {
	return catalog.CreateBucket{Bucket: object.Bucket{BucketRef: object.BucketRef{Name: "a"}, Owner: owner}}
}

// use writes a key in the bucket as it is now.
func (s script) use() {
	b, err := s.catalog.Bucket(s.t.Context(), "a")
	must(s.t, err)
	s.bucket = b.BucketRef
	s.commit("k", s.put("k"))
}

// checkpoint replaces the log so far with a checkpoint.
func (s script) checkpoint() {
	ctx, bucket := s.t.Context(), backingtest.New()
	snapshot, err := s.catalog.Snapshot(ctx)
	must(s.t, err)
	must(s.t, stored.WriteCheckpoint(ctx, bucket, s.head.Position, snapshot.Records))
	for number := range s.head.Number {
		delete(s.objects, entryKey(number+1))
	}
	for _, key := range bucket.Keys() {
		s.objects[key], err = bucket.Get(ctx, key)
		must(s.t, err)
	}
}

// collect does what the collector does.
func (s script) collect() {
	releases, err := s.catalog.Released(s.t.Context(), 0, object.MaxPage)
	must(s.t, err)
	var op catalog.Collected
	for _, r := range releases {
		op.IDs = append(op.IDs, r.ID)
		for _, b := range r.Blobs {
			delete(s.objects, b.SegmentKeys()[0])
		}
	}
	s.commit("", op)
}

// scriptedUpload is an upload to the key "k".
type scriptedUpload struct {
	script
	id      string
	content stripe.ContentID
}

func (s script) beginUpload() scriptedUpload {
	u := scriptedUpload{script: s, content: stripe.NewContentID()}
	u.id = object.NewUploadID(time.Unix(1, 0), u.content)
	s.commit("", catalog.CreateUpload{Bucket: s.bucket, Upload: object.Upload{Key: "k", ID: u.id}})
	return u
}

func (u scriptedUpload) putPart(number int) object.Part {
	return u.commitPart(object.Part{Number: number, Size: 5000, Blob: u.blob(u.content, number)})
}

func (u scriptedUpload) commitPart(part object.Part) object.Part {
	u.commit("", catalog.PutPart{Bucket: u.bucket, Key: "k", ID: u.id, Part: part, Began: u.head.Number})
	return part
}

func (u scriptedUpload) complete(parts ...object.Part) {
	v := object.Version{Key: "k", Content: u.content, Parts: parts, Blobs: catalog.BlobsOf(parts...), Inline: parts[0].Inline}
	v.ETag = string(rune('0' + len(parts)))
	u.commit("k", catalog.Complete{Bucket: u.bucket, ID: u.id, Version: v})
}

func (u scriptedUpload) abort() { u.commit("", catalog.Abort{Bucket: u.bucket, Key: "k", ID: u.id}) }

// commitOverlaid commits a write whose entry is then replaced with that of another history.
func (s script) commitOverlaid(key string) catalog.Entry {
	other := s.judge(catalog.Command{Op: s.put("before")})
	s.commit(key, s.put(key))
	s.objects[entryKey(other.Number)] = other.Seal()
	s.entries[other.Number-1] = nil // it does not survive
	return other
}

// checkpointWithoutBuckets writes a checkpoint whose first table, which holds only the record of bucket "a", is lost.
func (s script) checkpointWithoutBuckets() {
	ctx, bucket := s.t.Context(), backingtest.New()
	snapshot, err := s.catalog.Snapshot(ctx)
	must(s.t, err)
	b, err := s.catalog.Bucket(ctx, "a")
	must(s.t, err)
	lost := catalog.BucketRecord(b)
	lost.Value = make([]byte, 16<<20) // it fills a table
	must(s.t, stored.WriteCheckpoint(ctx, bucket, s.head.Position, func(ctx context.Context, visit func(catalog.Pair) error) error {
		must(s.t, visit(lost))
		return snapshot.Records(ctx, func(p catalog.Pair) error {
			if p.Key == lost.Key {
				return nil
			}
			return visit(p)
		})
	}))
	for number := range s.head.Number {
		delete(s.objects, entryKey(number+1))
	}
	for _, key := range bucket.Keys() {
		if strings.TrimSuffix(key, ".copy") != bucket.Keys()[0] {
			s.objects[key], err = bucket.Get(ctx, key)
			must(s.t, err)
		}
	}
}

func entryKey(number uint64) string { return fmt.Sprintf("log/%020d", number) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

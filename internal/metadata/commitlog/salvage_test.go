package commitlog_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/object"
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
	held    map[string]bool // each name and ETag that were ever together
	fenced  bool            // as logs have been since commands got fences
	// foreseeing gives commands their forecasts, as in logs since format 4.
	foreseeing bool
	// vouching has the operator say who created which bucket.
	vouching bool
}

// step is a command, and what the test needs to know about it. A name is "bucket/key", or "bucket/".
type step struct {
	catalog.Command
	name    string        // what it changes, if that is a key or a bucket
	source  string        // the key that it copies
	blobs   []stripe.Blob // that it names
	guarded bool          // by a condition on its key
	applied bool
}

type upload struct {
	bucket object.BucketRef
	object.Upload
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{t: t, random: rand.New(rand.NewPCG(seed, 0)), catalog: catalog.New(memkv.New()), objects: map[string][]byte{}, held: map[string]bool{}}
	h.head = catalog.Head{Epoch: 1, Ready: true}
	must(t, h.catalog.Move(t.Context(), catalog.Head{}, h.head))
	return h
}

func (h *history) send(s step, op catalog.Op) {
	h.serial++
	s.Op, s.ID.Seen = op, h.head.Number
	if h.foreseeing && !isExpiry(op) {
		commands, _, err := h.catalog.Forecast(h.t.Context(), []catalog.Op{op})
		must(h.t, err)
		s.Forecast = commands[0].Forecast
	}
	if h.fenced {
		s.Fence = &catalog.Fence{Began: h.head.Number, Wanted: h.head.Number}
	}
	copy(s.ID.Nonce[:], fmt.Sprint(h.serial))
	logged, err := s.Command.AsLogged()
	must(h.t, err)
	s.Command = logged
	h.waiting = append(h.waiting, s)
}

func isExpiry(op catalog.Op) bool {
	deletion, deletes := op.(catalog.Delete)
	return deletes && deletion.BucketStamp != 0
}

// appendEntry commits the first n of the commands that wait.
func (h *history) appendEntry(n int) {
	steps := slices.Clone(h.waiting[:n])
	h.waiting = h.waiting[n:]
	results := h.log(h.head.Hash, steps)
	for i, s := range steps {
		steps[i].applied = results[s.ID].Err() == nil
		if copied := results[s.ID].Copied; copied != nil {
			h.held[s.name+" "+copied.ETag] = true // if only until the entry's next command
		}
	}
	h.entries = append(h.entries, steps)
	h.noteWhatIsHeld()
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
	e := catalog.Entry{Number: h.head.Number + 1, Previous: previous}
	for _, s := range steps {
		e.Commands = append(e.Commands, s.Command)
	}
	h.objects[entryKey(e.Number)] = e.Seal()
	applied, err := h.catalog.Apply(h.t.Context(), h.head, []catalog.Entry{e})
	must(h.t, err)
	h.head = applied.Head
	return applied.Results
}

func (h *history) blob(content stripe.ContentID, part int) stripe.Blob {
	b := stripe.NewPart(content, part, 5000, stripe.Shape{Data: 10, Rows: 64})
	h.objects[b.SegmentKeys()[0]] = []byte("x")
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
		s.blobs = []stripe.Blob{h.blob(content, 1)}
		version := object.Version{Key: key, Size: 5000, Digest: object.Digest{ETag: fmt.Sprint("e", h.serial)}, Content: content, Blobs: s.blobs}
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

// sendPart announces a part, and then confirms it or, if it was not the first attempt, puts it.
func (h *history) sendPart(u upload, _ []object.Part) {
	content, _ := object.UploadContent(u.ID)
	number := pick(h, 1, 2)
	part := object.Part{Number: number, Size: 5000, Blob: h.blob(content, number)}
	s, op := step{blobs: []stripe.Blob{part.Blob}}, catalog.PutPart{Bucket: u.bucket, Key: u.Key, ID: u.ID, Part: part, Began: h.head.Number}
	h.send(s, catalog.AnnouncePart(op))
	last := len(h.waiting) - 1
	h.appendEntry(last + 1)
	if h.entries[len(h.entries)-1][last].applied {
		h.send(step{}, catalog.Confirmation(part))
	} else {
		h.send(s, op)
	}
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
	h.send(step{name: u.bucket.Name + "/" + u.Key, blobs: v.Blobs}, catalog.Complete{Bucket: u.bucket, ID: u.ID, Version: v})
}

// run makes a history. Without races, each command is applied before the next is thought of.
func (h *history) run(entries int, races bool) {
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

// creations is what a vouching operator knows: who has really created which bucket.
func (h *history) creations() (all []catalog.Creation) {
	for _, s := range slices.Concat(h.entries...) {
		if op, creates := s.Op.(catalog.CreateBucket); creates && s.applied && h.vouching {
			all = append(all, catalog.Creation{Bucket: op.Bucket.Name, Owner: op.Bucket.Owner})
		}
	}
	return all
}

// examine loses entries, and returns a salvage that is not accepted yet.
func (h *history) examine(lost ...uint64) (*commitlog.Salvaged, *backingtest.Fake) {
	ctx, bucket := h.t.Context(), backingtest.New()
	for key, data := range h.objects {
		must(h.t, bucket.Put(ctx, key, data))
	}
	for _, number := range lost {
		must(h.t, bucket.Delete(ctx, entryKey(number)))
	}
	salvaged, err := commitlog.Salvage(ctx, bucket, h.creations()...)
	must(h.t, err)
	return salvaged, bucket
}

// salvage accepts that loss, and returns the report and the catalog that is rebuilt.
func (h *history) salvage(lost ...uint64) (commitlog.Salvaged, *catalog.Catalog) {
	ctx := h.t.Context()
	salvaged, bucket := h.examine(lost...)
	report := *salvaged
	must(h.t, salvaged.GiveBucketsTo(ctx, "heir"))
	must(h.t, salvaged.Accept(ctx, func() error { return nil }))
	return report, rebuilt(h.t, bucket)
}

// contents returns what clients can find under each name, and the blobs that keys and uploads have.
func contents(t *testing.T, c *catalog.Catalog) (values map[string]string, blobs map[stripe.Blob]bool) {
	ctx := t.Context()
	values, blobs = map[string]string{}, map[stripe.Blob]bool{}
	s, err := c.Snapshot(ctx)
	must(t, err)
	if lost, err := s.LostRecords(ctx); lost != 0 || err != nil {
		t.Fatalf("the head counts %d records too many: %v", lost, err)
	}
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
	lost      []uint64
	report    commitlog.Salvaged
	got, want map[string]string
	kept      map[stripe.Blob]bool
	aside     []string // what the report says is kept under another name
}

func (h *history) lose(lost ...uint64) outcome {
	o := outcome{history: h, lost: lost}
	report, c := h.salvage(lost...)
	o.report = report
	o.got, o.kept = contents(h.t, c)
	o.want, _ = contents(h.t, h.catalog)
	o.setAsideWhatIsKept()
	if releases, err := c.Released(h.t.Context(), 0, 1); err != nil || len(releases) > 0 {
		o.fail("the collector is told to delete %v, %v", releases, err)
	}
	return o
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

// expectSameBut fails if a name differs from the first time, unless it is excused.
func (o outcome) expectSameBut(excused map[string]bool) {
	o.t.Helper()
	for _, name := range slices.Concat(slices.Collect(maps.Keys(o.want)), slices.Collect(maps.Keys(o.got))) {
		if o.got[name] != o.want[name] && !excused[name] {
			o.fail("%s holds %q, and should hold %q", name, o.got[name], o.want[name])
		}
	}
}

// expectEveryChangeIsTold checks that a name differs only if a lost entry wrote it, or the report names it.
func (o outcome) expectEveryChangeIsTold() {
	o.t.Helper()
	told := map[string]bool{}
	o.steps(func(s step, lost bool) { told[s.name] = told[s.name] || lost && s.applied })
	for _, d := range o.report.Doubts {
		told[d.Bucket+"/"+d.Key] = true
	}
	for _, name := range o.report.Ownerless {
		told[name+"/"] = true
	}
	o.expectSameBut(told)
}

// expectEveryDiscardIsTold checks that each blob that a surviving entry names is either kept or reported.
func (o outcome) expectEveryDiscardIsTold() {
	o.t.Helper()
	told := map[string]bool{}
	for _, d := range o.report.Discarded {
		told[d.Segment] = true
	}
	o.steps(func(s step, lost bool) {
		for _, b := range s.blobs {
			if !lost && o.kept[b] == told[b.SegmentKeys()[0]] {
				o.fail("%v is kept: %v, and reported as discarded: %[2]v", b, o.kept[b])
			}
		}
	})
}

// expectOnlyLostWritesAreLost checks that a name differs only if a lost entry wrote it, or a command
// that read such a name. A PUT, with any condition, or a completed upload makes a key whole again.
// An expiry may be left to the collector to repeat, and in a log without forecasts, a copy or a
// condition that rests on an unknown key may be left out.
func (o outcome) expectOnlyLostWritesAreLost() {
	o.t.Helper()
	hurt := map[string]bool{}
	known := map[string]bool{}   // the names that a PUT has written since the last loss, and nothing since
	touched := map[string]bool{} // since the first loss
	lostToCome := 0
	o.steps(func(_ step, lost bool) {
		if lost {
			lostToCome++
		}
	})
	afterLoss := false
	o.steps(func(s step, lost bool) {
		if lost {
			afterLoss = true
			lostToCome--
			touched[s.name] = true
			hurt[s.name] = hurt[s.name] || s.applied
			return
		}
		switch op := s.Op.(type) {
		case catalog.Put, catalog.Complete:
			hurt[s.name] = hurt[s.name] && !s.applied
		case catalog.Copy:
			// Nothing shows what a copy read or replaced, unless it names an earlier stamp or follows a write of that key.
			stamped := op.Source.FromIf.Stamp != 0 && !touched[s.source]
			unfounded := afterLoss && !o.foreseeing && (!stamped && !known[s.source] || s.guarded && !known[s.name])
			hurt[s.name] = unfounded || hurt[s.source] || hurt[s.name] && (s.guarded || !s.applied)
		case catalog.Delete:
			hurt[s.name] = afterLoss && (op.BucketStamp != 0 || s.guarded && !known[s.name] && !o.foreseeing) || hurt[s.name] && s.guarded
		case catalog.DeleteBucket:
			for name, isHurt := range hurt {
				hurt[s.name] = hurt[s.name] || isHurt && strings.HasPrefix(name, s.name)
			}
		}
		_, isPut := s.Op.(catalog.Put)
		known[s.name] = isPut && s.applied && lostToCome == 0
		touched[s.name] = afterLoss
	})
	o.expectSameBut(hurt)
}

func TestSalvageOfRandomHistoriesWithoutEachEntryInTurn(t *testing.T) { loseEachEntryInTurn(t, true) }

func TestSalvageOfRandomHistoriesOfOlderFormats(t *testing.T) { loseEachEntryInTurn(t, false) }

func loseEachEntryInTurn(t *testing.T, foreseeing bool) {
	const seeds, entries = 12, 60
	for seed := range uint64(seeds) {
		for _, races := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed=%d,races=%v", seed, races), func(t *testing.T) {
				t.Parallel()
				h := newHistory(t, seed)
				h.fenced = seed%2 == 1
				h.foreseeing = foreseeing
				h.run(entries, races)
				for number := uint64(1); number <= h.head.Number; number++ {
					losses := [][]uint64{{number}}
					if second := number + 1 + h.random.Uint64N(20); second <= h.head.Number {
						losses = append(losses, []uint64{number, second})
					}
					for _, lost := range losses {
						h.vouching = false
						o := h.lose(lost...)
						if !foreseeing {
							o.excuseOwnerless()
						}
						o.expectSound(races)
						if !foreseeing && len(o.report.Ownerless) > 0 {
							h.vouching = true
							h.lose(lost...).expectSound(races)
						}
					}
				}
			})
		}
	}
}

// excuseOwnerless lets the heir have a bucket that the report calls ownerless. An older log cannot show whose it was.
func (o outcome) excuseOwnerless() {
	for _, bucket := range o.report.Ownerless {
		if name := bucket + "/"; o.got[name] == "heir" && o.want[name] != "" {
			o.want[name] = "heir"
		}
	}
}

func (o outcome) expectSound(races bool) {
	o.t.Helper()
	o.expectEveryChangeIsTold()
	o.expectEveryDiscardIsTold()
	o.expectNoCopyThatWasNeverMade()
	if !races {
		o.expectOnlyLostWritesAreLost()
		o.expectNoKeyHoldsWhatItNeverHeld()
		o.expectSurvivingWritesAreKept()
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
	s.send(step{name: "a/" + key}, op)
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

// These cases are too rare for a few random histories. Each returns the entries to lose.
func TestSalvageOfShortHistories(t *testing.T) {
	for name, c := range map[string]struct {
		write  func(script) []uint64
		differ []string // the keys that may end otherwise than the first time
		doubt  string   // what the report must say of the key "k", if anything
	}{
		"the lost write kept a bucket from being deleted": {
			write: func(s script) []uint64 {
				lost := s.commit("lost", s.put("lost"))
				s.commit("", catalog.DeleteBucket{Bucket: s.bucket})
				content := stripe.NewContentID()
				u := upload{s.bucket, object.Upload{Key: "k", ID: object.NewUploadID(time.Unix(1, 0), content)}}
				s.commit("", catalog.CreateUpload{Bucket: u.bucket, Upload: u.Upload})
				return []uint64{lost}
			},
			differ: []string{"a/lost"},
		},
		"the stamp of a stale expiry is that of the next version, now that one command is lost": {
			write: func(s script) []uint64 {
				lost := s.commit("lost", s.put("lost"))
				s.commit("k", s.put("k"))
				expiry := catalog.Delete{Bucket: s.bucket, Key: "k", If: object.Condition{Stamp: s.stampOf("k")}}
				s.commit("k", s.put("k"))
				s.commit("k", expiry)
				return []uint64{lost}
			},
			differ: []string{"a/lost"},
		},
		"a refused copy onto itself names the stamp of the write that it lost to, now that one command is lost": {
			write: func(s script) []uint64 {
				lost := s.commit("lost", s.put("lost"))
				s.commit("k", s.put("k"))
				rewrite := s.put("k")
				rewrite.Version.ETag = "rewritten"
				rewrite.If = object.Condition{Stamp: s.stampOf("k"), Match: []string{object.Any}}
				s.commit("k", s.put("k"))
				s.commit("k", rewrite)
				return []uint64{lost}
			},
			differ: []string{"a/lost"},
		},
		"a copy onto itself succeeded, although a refused write came while it ran": {
			write: func(s script) []uint64 {
				lost := s.commit("lost", s.put("lost"))
				s.commit("k", s.put("k"))
				rewrite := s.put("k")
				rewrite.If = object.Condition{Stamp: s.stampOf("k"), Match: []string{object.Any}}
				s.commit("k", catalog.Delete{Bucket: s.bucket, Key: "k", If: object.Condition{Match: []string{"another"}}})
				s.commit("k", rewrite)
				return []uint64{lost}
			},
			differ: []string{"a/lost"},
		},
		"the lost write had overtaken an abandoned delete": {
			write: func(s script) []uint64 {
				s.send(step{name: "a/k"}, catalog.Delete{Bucket: s.bucket, Key: "k"})
				lost := s.commit("k", s.put("k"))
				s.waiting[0].ID.Seen = lost // its gateway was paused before it gave the command an id
				s.appendEntry(1)
				return []uint64{lost}
			},
			differ: []string{"a/k"}, doubt: "applied",
		},
		"a surviving delete has overtaken an abandoned write": {
			write: func(s script) []uint64 {
				lost := s.commit("lost", s.put("lost"))
				s.send(step{name: "a/k"}, s.put("k"))
				s.commit("k", catalog.Delete{Bucket: s.bucket, Key: "k"})
				s.appendEntry(1)
				return []uint64{lost}
			},
			differ: []string{"a/lost"}, doubt: "left out, because another write overtook it",
		},
		"nothing shows whether the entry between two gaps was void": {
			write: func(s script) []uint64 {
				first := s.commit("lost", s.put("lost"))
				s.send(step{name: "a/k"}, s.put("k"))
				s.appendVoid()
				return []uint64{first, s.commit("lost", s.put("lost"))}
			},
			differ: []string{"a/lost", "a/k"}, doubt: "applied",
		},
	} {
		for _, foreseeing := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", foreseeing=", foreseeing), func(t *testing.T) {
				s := newScript(t)
				s.foreseeing = foreseeing
				lost := c.write(s)
				s.mark()
				o, excused := s.lose(lost...), map[string]bool{}
				for _, name := range c.differ {
					excused[name] = true
				}
				o.expectSameBut(excused)
				told := slices.ContainsFunc(o.report.Doubts, func(d catalog.Doubt) bool { return d.Key == "k" && d.Outcome == c.doubt })
				if c.doubt != "" && !told {
					o.fail("the report does not say %q", c.doubt)
				}
			})
		}
	}
}

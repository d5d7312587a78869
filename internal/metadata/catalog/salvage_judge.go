package catalog

import (
	"errors"
	"reflect"
	"slices"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// This file holds the rules by which a Salvager judges a command after a loss. A gateway reads the
// catalog before it sends most commands, so a command is evidence of what the lost entries did.
// Each rule uses one such piece of evidence. Where there is none, the command is judged as
// though the lost entries had never been, and is reported.

// rejudged is an op that a Salvager watches being applied, and after a loss judges itself.
type rejudged struct {
	Op
	command   Command // as it was logged
	salvager  *Salvager
	mayBeVoid bool // its entry
}

func (o rejudged) apply(s *state) error {
	r := o.salvager
	op := current(o.Op)
	if bucket, key := target(op); r.keepsReplaced && key != "" {
		r.noteStray(s, bucket.Name, key, s.get(versionKey(bucket.Name, key))) // Strays drops it if it stays
	}
	var err error
	if r.lost == 0 {
		err = s.perform(o.command)
	} else {
		err = o.applyAfterLoss(s)
	}
	r.remember(s, op, err)
	r.noteDropped(op, s.released)
	return err
}

func (o rejudged) applyAfterLoss(s *state) error {
	r := o.salvager
	op := current(o.Op)
	entry := s.head.Number + 1
	_, s.undated = o.Op.(interface{ dated() Op })
	defer func() { s.undated = false }()
	bucket, _ := target(op)
	r.findBucket(s, bucket)

	forecast := r.trusted(o.command)
	if forecast != nil && forecast.Refusal == 0 {
		op = withoutConditions(op)
	}
	certain := !o.mayBeVoid && sentAfter(o.command, r.lost) && r.isCertain(op, forecast)
	risk := r.before(s, o.command, op)
	overtaken := true
	err := s.unlessOvertaken(o.command, func(s *state) error {
		overtaken = false
		if forecast != nil && forecast.Refusal != 0 {
			return forecast.Refusal
		}
		return r.judge(s, op, o.command.ID.Seen)
	})
	withheld, disowned := false, false
	if !overtaken {
		withheld = r.after(s, op, risk, err)
		disowned = r.checkOwner(s, o.command, forecast, err)
	}
	switch {
	case disowned:
		r.doubt(entry, op, "ownerless, because a lost entry may have decided whether "+op.(CreateBucket).Bucket.Owner+" got it")
	case withheld:
		r.doubt(entry, op, "left out, because it rests on a key that a lost entry may have changed")
	case overtaken:
		r.doubt(entry, op, "left out, because another write overtook it")
	case err != nil:
		r.doubt(entry, op, "refused: "+err.Error())
	case !certain:
		r.doubt(entry, op, applied(op))
	}
	r.settle(op, entry, certain && !overtaken && !withheld && err == nil || risk.refusedAlike(op, err))
	return err
}

func applied(op Op) string {
	if o, ok := op.(CreateBucket); ok {
		return "applied, so its owner is " + o.Bucket.Owner
	}
	return "applied"
}

// sentAfter reports whether a command was sent, and its client still waiting, after an entry had been
// applied. If not, a write in that entry may have overtaken it, or the entry may hold the command itself.
func sentAfter(c Command, entry uint64) bool {
	return c.ID.Seen >= entry && (c.Fence == nil || c.Fence.Wanted >= entry)
}

func (o undated[O]) dated() Op { return o.Op }

// current returns the op that has taken the place of an undated one, and any other as it is.
func current(op Op) Op {
	if former, ok := op.(interface{ dated() Op }); ok {
		return former.dated()
	}
	return op
}

// target returns the bucket and the key that an op changes. The ops of upkeep have neither.
func target(op Op) (object.BucketRef, string) {
	switch o := current(op).(type) {
	case CreateBucket:
		return object.BucketRef{Name: o.Bucket.Name}, ""
	case SetBucket:
		return o.Bucket, ""
	case DeleteBucket:
		return o.Bucket, ""
	case deleteIdleBucket:
		return o.Bucket, ""
	case Put:
		return o.Bucket, o.Version.Key
	case Copy:
		return o.Bucket, o.Key
	case SetObject:
		return o.Bucket, o.Key
	case Delete:
		return o.Bucket, o.Key
	case CreateUpload:
		return o.Bucket, o.Upload.Key
	case AnnouncePart:
		return o.Bucket, o.Key
	case PutPart:
		return o.Bucket, o.Key
	case Complete:
		return o.Bucket, o.Version.Key
	case Abort:
		return o.Bucket, o.Key
	case ExpireUpload:
		return o.Bucket, o.Key
	}
	return object.BucketRef{}, ""
}

func (r *Salvager) judge(s *state, op Op, seen uint64) error {
	switch o := op.(type) {
	case CreateBucket:
		if r.lostCommands || !r.lacksRecords { // or else they are those of a living bucket, whose record is lost
			r.dropLeftovers(s, o.Bucket.Name)
		}
	case Put:
		if r.conditionHeld(o) {
			o.If = object.Condition{}
		}
		o.If.Stamp = r.translateStamp(s, o.Bucket, o.Version.Key, o.If.Stamp, o.Began)
		return o.apply(s)
	case Copy:
		r.findBucket(s, o.Source.From)
		o.Source.FromIf.Stamp = r.translateStamp(s, o.Source.From, o.Source.FromKey, o.Source.FromIf.Stamp, seen)
		return o.apply(s)
	case SetObject:
		o.If.Stamp = r.translateStamp(s, o.Bucket, o.Key, o.If.Stamp, seen)
		return o.apply(s)
	case Delete:
		// Only an expiry names stamps, and one that matches after the loss may do so by chance.
		// Refusing it costs nothing, since the collector will find the key again.
		if max(o.If.Stamp, o.BucketStamp) > r.exact {
			return object.ErrPreconditionFailed
		}
	case ExpireUpload:
		if o.BucketStamp > r.exact { // likewise
			return object.ErrPreconditionFailed
		}
	case Complete:
		o.If.Stamp = r.translateStamp(s, o.Bucket, o.Version.Key, o.If.Stamp, seen)
		return r.complete(s, o)
	case DeleteBucket, deleteIdleBucket:
		bucket, _ := target(op)
		// A writer used the bucket afterwards, so a lost write must have kept it from being empty.
		if r.seenAlive[bucket] > s.head.Number {
			return object.ErrBucketNotEmpty
		}
	}
	return op.apply(s)
}

// findBucket makes the bucket's record agree with the incarnation that a command names, unless
// the command is for a bucket that had been deleted. An incarnation is the stamp of a CreateBucket.
func (r *Salvager) findBucket(s *state, ref object.BucketRef) {
	if ref.Incarnation <= r.deleted[bucketKey(ref.Name)] {
		return
	}
	b := load(s, bucketKey(ref.Name), codeBucket)
	unnamed := b != nil && !r.standIns[b.BucketRef] && !r.restamped[b.BucketRef] // no command has told its incarnation yet
	// Stamps are now too low. If this one is not, a lost entry made the bucket, and refused the creation that survives.
	usurped := unnamed && r.lostCommands && r.exact < ref.Incarnation && ref.Incarnation <= b.Incarnation
	switch {
	case usurped:
		r.standIn(s, ref)
	case b != nil && b.Incarnation == ref.Incarnation:
		delete(r.unproven, ref)
	case b != nil && r.unproven[b.BucketRef] && ref.Incarnation <= r.exact:
		r.standIn(s, ref) // it was there all along, so the creation had been refused
	case unnamed && r.exact < b.Incarnation && b.Incarnation < ref.Incarnation:
		b.Incarnation = ref.Incarnation // it was created after the loss, with too low a stamp
		r.restamped[ref] = true
		s.check(s.store(BucketRecord(*b)))
	case ref.Incarnation > r.exact, b == nil && r.lacksRecords:
		r.standIn(s, ref) // its creation is lost, and with it its owner
	}
}

// standIn gives a bucket a record without an owner or any settings.
func (r *Salvager) standIn(s *state, ref object.BucketRef) {
	r.standIns[ref] = true
	record := BucketRecord(object.Bucket{BucketRef: ref})
	s.put(record.Key, record.Value)
}

// dropLeftovers removes those uploads of a deleted bucket that no gateway went on to drop. A lost
// entry must have closed them, and they would keep the bucket's name from being taken again.
func (r *Salvager) dropLeftovers(s *state, bucket string) {
	if s.get(bucketKey(bucket)) != nil {
		return
	}
	for _, p := range s.all(uploadsOf(bucket)) {
		if r.abandoned[p.Key] {
			continue
		}
		u := parse(s, p, codeUploadRecord)
		drop := DropUpload{Bucket: bucket, Key: u.Key, ID: u.ID}
		earlier := len(s.released)
		s.check(drop.apply(s))
		r.noteDropped(drop, s.released[earlier:])
	}
}

// conditionHeld reports whether a Put's condition is known to have held. Its writer checked it
// when it began, so it did if that was after the loss, and no command has touched the key since.
func (r *Salvager) conditionHeld(o Put) bool {
	return o.Began >= r.lost && r.tried[versionKey(o.Bucket.Name, o.Version.Key)] <= o.Began
}

// translateStamp returns the stamp by which this replay knows the version that a command names,
// or one that no version has. The sender read the key just before it noted the entry seen, so a
// version that was written between the loss and that entry is taken to be the one that it read.
func (r *Salvager) translateStamp(s *state, b object.BucketRef, key string, named, seen uint64) uint64 {
	if named <= r.exact {
		return named
	}
	v := load(s, versionKey(b.Name, key), codeVersion)
	if v != nil && r.exact < v.Stamp && v.Stamp <= named && r.written[versionKey(b.Name, key)] <= seen {
		return v.Stamp
	}
	return s.head.Stamp // that of the command itself
}

// complete accepts a Complete although the upload, a part or a confirmation was in a lost entry.
// The sender had read all of them, and the op holds the whole version. It is still refused
// if the checkpoint or a surviving command has closed the upload, or has replaced one of the chosen parts.
func (r *Salvager) complete(s *state, o Complete) error {
	v := o.Version
	err := o.apply(s)
	lacksRecords := errors.Is(err, object.ErrNoSuchUpload) || errors.Is(err, object.ErrInvalidPart)
	overtaken := r.closed[v.Content] || slices.ContainsFunc(v.Blobs, func(b stripe.Blob) bool { return r.displaced[b] })
	if !lacksRecords || overtaken || r.settled[uploadKey(o.Bucket.Name, v.Key, o.ID)] {
		return err
	}
	parts := s.parts(v.Content)
	if !r.isStored(s, &v) && (errors.Is(err, object.ErrNoSuchUpload) || r.hasOtherAttempts(s, parts, v)) {
		return err // what refused it may have been collected before the checkpoint, and left no other trace
	}
	old, err := s.replaceable(o.Bucket, v.Key, o.If)
	if err != nil {
		return err
	}
	s.release(BlobsOf(parts...)) // Finish sorts out those that the version names
	s.closeUpload(o.Bucket.Name, v.Key, o.ID, v.Content, parts)
	s.replace(o.Bucket.Name, v.Key, old, &v)
	return nil
}

// hasOtherAttempts reports whether an open upload could still be completed, with the parts of v's numbers.
func (r *Salvager) hasOtherAttempts(s *state, parts []object.Part, v object.Version) bool {
	chosen, _ := choose(parts, v.Parts)
	return len(chosen) == len(v.Parts) && r.isStored(s, &object.Version{Blobs: BlobsOf(chosen...)})
}

// isCertain reports whether an op that is applied now must have had the same effect the first
// time, given that it was sent after the loss.
func (r *Salvager) isCertain(op Op, trusted *Forecast) bool {
	switch o := op.(type) {
	case Put:
		return r.conditionHeld(o) || o.Began >= r.lost && asksNothing(o.If)
	case Copy:
		return trusted != nil || asksNothing(o.If) && asksNothing(o.Source.FromIf) && r.settled[versionKey(o.Source.From.Name, o.Source.FromKey)]
	case SetObject:
		return asksNothing(o.If) && r.settled[versionKey(o.Bucket.Name, o.Key)]
	case Delete:
		return asksNothing(o.If)
	case Complete:
		// If the upload was closed, this is a repeat, and changes nothing.
		return asksNothing(o.If) && r.settled[uploadKey(o.Bucket.Name, o.Version.Key, o.ID)] && !r.closed[o.Version.Content]
	case CreateBucket, DeleteBucket, deleteIdleBucket:
		return false
	}
	return true
}

func asksNothing(c object.Condition) bool { return reflect.ValueOf(c).IsZero() }

// remember notes what a command has done to buckets and uploads, before the loss as well as after it.
func (r *Salvager) remember(s *state, op Op, refusal error) {
	if o, ok := op.(Abort); ok { // even if it is refused, because the upload's creation is lost
		content, _ := object.UploadContent(o.ID)
		r.closed[content] = true
	}
	if refusal != nil {
		return
	}
	bucket, key := target(op)
	switch o := op.(type) {
	case DeleteBucket, deleteIdleBucket:
		r.deleted[bucketKey(bucket.Name)] = bucket.Incarnation
		delete(r.restamped, bucket) // the next of its name may get that stamp by chance
	case PutPart:
		for _, b := range s.released {
			r.displaced[b] = b != o.Part.Blob
		}
	case Complete:
		r.closed[o.Version.Content] = true
	case ExpireUpload:
		content, _ := object.UploadContent(o.ID)
		r.closed[content] = true
	}
	if _, changed := s.writes[versionKey(bucket.Name, key)]; changed {
		r.written[versionKey(bucket.Name, key)] = s.head.Number + 1
	}
}

// settle notes whether the record that an op was meant for is now as it was the first time.
func (r *Salvager) settle(op Op, entry uint64, certain bool) {
	bucket, key := target(op)
	switch o := op.(type) {
	case CreateUpload:
		r.settled[uploadKey(bucket.Name, key, o.Upload.ID)] = certain
	case CreateBucket, DeleteBucket:
		r.tried[bucketKey(bucket.Name)] = entry
	case LinkName:
		r.tried[linkKey(o.Name)] = entry
	case Redate:
		r.tried[versionKey(o.Bucket.Name, o.Key)] = entry
	case Put, Copy, SetObject, Delete, Complete:
		r.tried[versionKey(bucket.Name, key)] = entry
		r.settled[versionKey(bucket.Name, key)] = certain
	}
}

func (r *Salvager) doubt(entry uint64, op Op, outcome string) {
	if bucket, key := target(op); bucket.Name != "" {
		r.doubts = append(r.doubts, Doubt{entry, reflect.TypeOf(current(op)).Name(), bucket.Name, key, outcome})
	}
}

// noteDropped notes the blobs that an op has released, and those that it names, in case it was refused.
func (r *Salvager) noteDropped(op Op, released []stripe.Blob) {
	bucket, key := target(op)
	if o, drops := op.(DropUpload); drops {
		bucket.Name = o.Bucket
		key = o.Key
	}
	for _, b := range slices.Concat(released, namedBy(op)) {
		r.dropped = append(r.dropped, Dropped{bucket.Name, key, b})
	}
}

// namedBy returns the blobs that an op names.
func namedBy(op Op) []stripe.Blob {
	switch o := op.(type) {
	case AnnouncePart:
		return BlobsOf(o.Part)
	case Complete:
		return o.Version.Blobs
	}
	return broughtBy(op)
}

package catalog

import (
	"cmp"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// bucketScope is that of an op that changes a bucket's own record.
func bucketScope(name string) scope {
	key := bucketKey(name)
	return scope{bucket: name, reads: []string{key}, undoes: []string{key}, makes: []string{key}}
}

// CreateBucket makes a bucket. The catalog chooses its incarnation.
type CreateBucket struct{ Bucket object.Bucket }

func (o CreateBucket) code(c *codec.Coder) Op { codeBucket(c, &o.Bucket); return o }

func (o CreateBucket) scope() scope {
	sc := bucketScope(o.Bucket.Name)
	sc.reads = append(sc.reads, linkKey(o.Bucket.Name))
	sc.grows = true
	return sc
}

func (o CreateBucket) nameIsFree(s *state) error {
	switch old := load(s, bucketKey(o.Bucket.Name), codeBucket); {
	case old != nil && old.Owner == o.Bucket.Owner:
		return object.ErrBucketOwned
	case old != nil, s.get(linkKey(o.Bucket.Name)) != nil:
		return object.ErrBucketExists
	}
	return nil
}

func (o CreateBucket) apply(s *state) error {
	if err := o.nameIsFree(s); err != nil {
		return err
	}
	if !s.empty(uploadsOf(o.Bucket.Name)) {
		return object.ErrUploadsRemain
	}
	o.Bucket.Incarnation = s.head.Stamp
	o.Bucket.Stamp = s.head.Stamp
	return s.store(BucketRecord(o.Bucket))
}

// SetBucket changes a bucket's ACL, tags, lifecycle rules or CORS rules.
type SetBucket struct {
	Bucket   object.BucketRef
	Settings object.Settings
	// NoLarger is not sent. It says that the sender has seen settings that these fit into, so a full catalog may take them.
	NoLarger bool
}

func (o SetBucket) code(c *codec.Coder) Op {
	codeRef(c, &o.Bucket)
	codeSettings(c, &o.Settings)
	return o
}

func (o SetBucket) scope() scope {
	sc := bucketScope(o.Bucket.Name)
	sc.changes = sc.reads // a guest's intent rests on the ACL
	sc.grows = addsAnything(o.Settings) && !o.NoLarger
	return sc
}

// addsAnything is false of settings that only remove tags or rules, or make something private.
func addsAnything(s object.Settings) bool {
	acl := s.ACL != nil && *s.ACL != ""
	tags := s.Tags != nil && len(*s.Tags) > 0
	rules := s.Lifecycle != nil && len(*s.Lifecycle) > 0
	cors := s.CORS != nil && len(*s.CORS) > 0
	return acl || tags || rules || cors
}

// Fits reports whether a change leaves settings no larger than they are.
func Fits(next, present object.Settings) bool {
	after := object.Settings{
		ACL: cmp.Or(next.ACL, present.ACL), Tags: cmp.Or(next.Tags, present.Tags),
		Lifecycle: cmp.Or(next.Lifecycle, present.Lifecycle), CORS: cmp.Or(next.CORS, present.CORS),
	}
	return len(codec.Encode(after, codeSettings)) <= len(codec.Encode(present, codeSettings))
}

func (o SetBucket) apply(s *state) error {
	b := load(s, bucketKey(o.Bucket.Name), codeBucket)
	if err := checkBucket(b, o.Bucket); err != nil {
		return err
	}
	if o.Settings.ACL != nil {
		s.overtakeGuests(b.Name)
	}
	change(&b.ACL, o.Settings.ACL)
	change(&b.Tags, o.Settings.Tags)
	change(&b.Lifecycle, o.Settings.Lifecycle)
	change(&b.CORS, o.Settings.CORS)
	b.Stamp = s.head.Stamp
	return s.store(BucketRecord(*b))
}

// SetBucketIf is a SetBucket that is refused with object.ErrPreconditionFailed unless the bucket's lifecycle rules have a name (object.NameOfRules).
// It is a kind of its own, so that every other SetBucket is one that release 62376a93 can read.
type SetBucketIf struct {
	SetBucket
	Rules string
}

func (o SetBucketIf) code(c *codec.Coder) Op {
	o.SetBucket = o.SetBucket.code(c).(SetBucket)
	c.Text(&o.Rules)
	return o
}

func (o SetBucketIf) apply(s *state) error {
	b := load(s, bucketKey(o.Bucket.Name), codeBucket)
	if checkBucket(b, o.Bucket) == nil && object.NameOfRules(b.Lifecycle) != o.Rules {
		return object.ErrPreconditionFailed
	}
	return o.SetBucket.apply(s)
}

func change[T any](field, to *T) {
	if to != nil {
		*field = *to
	}
}

// DeleteBucket removes a bucket that has no objects, or changes nothing.
//
// Its open uploads end with it, since no request can reach them without the bucket. They may
// be too many for one transaction, so their records stay until a DropUpload removes each.
// Until then the name cannot be taken again, or the new bucket would inherit them.
type DeleteBucket struct{ Bucket object.BucketRef }

func (o DeleteBucket) code(c *codec.Coder) Op { codeRef(c, &o.Bucket); return o }

func (o DeleteBucket) scope() scope {
	sc := bucketScope(o.Bucket.Name)
	sc.changes = sc.reads
	// A late one must not end an upload that was used since, nor take a bucket that was emptied since.
	sc.undoes = append(sc.undoes, uploadsOf(o.Bucket.Name), deletesIn(o.Bucket.Name))
	return sc
}

func (o DeleteBucket) apply(s *state) error {
	if _, err := s.bucket(o.Bucket); err != nil {
		return err
	}
	if !s.empty(versionKey(o.Bucket.Name, "")) {
		return object.ErrBucketNotEmpty
	}
	s.count(o.Bucket.Name, Amount{}.minus(s.account(Holder{Bucket: o.Bucket.Name}).Used)) // its uploads' parts
	s.put(bucketKey(o.Bucket.Name), nil)
	return nil
}

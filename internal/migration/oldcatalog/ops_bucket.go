package oldcatalog

import "mayfly/internal/object"

// CreateBucket makes a bucket. The catalog chooses its incarnation.
type CreateBucket struct{ Bucket object.Bucket }

func (o CreateBucket) code(c *coder) Op { codeBucket(c, &o.Bucket); return o }

func (o CreateBucket) nameIsFree(s *state) error {
	switch old := load(s, bucketKey(o.Bucket.Name), codeBucket); {
	case old != nil && old.Owner == o.Bucket.Owner:
		return object.ErrBucketOwned
	case old != nil, s.get(linkKey(o.Bucket.Name)) != nil: // no name was reserved before format 3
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
	return s.store(bucketRecord(o.Bucket))
}

// SetBucket changes a bucket's ACL, tags or lifecycle rules.
type SetBucket struct {
	Bucket   object.BucketRef
	Settings object.Settings
}

func (o SetBucket) code(c *coder) Op {
	codeRef(c, &o.Bucket)
	codeSettings(c, &o.Settings)
	return o
}

func (o SetBucket) apply(s *state) error {
	b := load(s, bucketKey(o.Bucket.Name), codeBucket)
	if err := checkBucket(b, o.Bucket); err != nil {
		return err
	}
	change(&b.ACL, o.Settings.ACL)
	change(&b.Tags, o.Settings.Tags)
	change(&b.Lifecycle, o.Settings.Lifecycle)
	b.Stamp = s.head.Stamp
	return s.store(bucketRecord(*b))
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

func (o DeleteBucket) code(c *coder) Op { codeRef(c, &o.Bucket); return o }

func (o DeleteBucket) apply(s *state) error {
	if _, err := s.bucket(o.Bucket); err != nil {
		return err
	}
	if !s.empty(versionKey(o.Bucket.Name, "")) {
		return object.ErrBucketNotEmpty
	}
	s.put(bucketKey(o.Bucket.Name), nil)
	return nil
}

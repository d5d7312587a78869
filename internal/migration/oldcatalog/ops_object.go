package oldcatalog

import (
	"time"

	"mayfly/internal/object"
)

// replaceable returns the version that a write would replace, if the write may go ahead.
func (s *state) replaceable(b object.BucketRef, key string, c object.Condition) (*object.Version, error) {
	old, err := s.version(b, key)
	if err != nil {
		return nil, err
	}
	return old, s.holds(c, old)
}

// Put makes a version of new content the key's. If it is refused, its blobs are released.
type Put struct {
	Bucket  object.BucketRef
	Version object.Version
	If      object.Condition
	// Began is an entry that had been applied before the first byte was stored.
	Began uint64
}

func (o Put) code(c *coder) Op {
	codeRef(c, &o.Bucket)
	c.Text(&o.Version.Key)
	codeWritten(c, &o.Version)
	codeCondition(c, &o.If)
	number(c, &o.Began)
	return o
}

func (o Put) apply(s *state) error {
	old, err := s.replaceable(o.Bucket, o.Version.Key, o.If)
	if err == nil {
		err = s.admit(o.Version.Blobs, o.Began)
	}
	if err != nil {
		s.release(o.Version.Blobs)
		return err
	}
	s.replace(o.Bucket.Name, o.Version.Key, old, &o.Version)
	return nil
}

// Copy gives a key a version that shares the content of another key's.
type Copy struct {
	Bucket object.BucketRef
	Key    string
	If     object.Condition
	Source object.Copy
	Time   time.Time
}

func (o Copy) code(c *coder) Op {
	codeRef(c, &o.Bucket)
	c.Text(&o.Key)
	codeCondition(c, &o.If)
	codeRef(c, &o.Source.From)
	c.Text(&o.Source.FromKey)
	codeCondition(c, &o.Source.FromIf)
	codeAttributes(c, &o.Source.Attributes)
	c.Flag(&o.Source.ReplaceMetadata)
	c.Flag(&o.Source.ReplaceTags)
	c.Time(&o.Time)
	return o
}

// plan returns the version that the copy replaces, and the one that it makes.
func (o Copy) plan(s *state) (old, v *object.Version, err error) {
	v, err = s.existing(o.Source.From, o.Source.FromKey)
	if err != nil {
		return nil, nil, err
	}
	if s.undated {
		v.Modified = v.Modified.Truncate(time.Second) // so that it never counts as sharing its second
	}
	if err := s.holds(o.Source.FromIf, v); err != nil {
		return nil, nil, err
	}
	old, err = s.replaceable(o.Bucket, o.Key, o.If)
	if err != nil {
		return nil, nil, err
	}
	v.Modified = o.Time
	o.restyle(v)
	if len(encode(*v, codeVersion)) > maxRecord {
		return nil, nil, object.ErrTooLarge
	}
	return old, v, nil
}

// restyle gives the source's version the attributes that the copy asks for.
func (o Copy) restyle(v *object.Version) {
	given := o.Source.Attributes
	v.ACL = given.ACL
	if o.Source.ReplaceMetadata {
		v.Headers = given.Headers
		v.Metadata = given.Metadata
	}
	if o.Source.ReplaceTags {
		v.Tags = given.Tags
	}
}

func (o Copy) apply(s *state) error {
	old, v, err := o.plan(s)
	if err != nil {
		return err
	}
	if len(v.Blobs) > 0 {
		s.share(v.Content, +1) // before replace, in case the key is copied onto itself
	}
	if old != nil && old.Content == v.Content {
		s.noteACL(o.Bucket.Name, o.Key, *old, v.ACL)
	}
	s.replace(o.Bucket.Name, o.Key, old, v)
	return nil
}

func (s *state) existing(b object.BucketRef, key string) (*object.Version, error) {
	v, err := s.version(b, key)
	if err == nil && v == nil {
		err = object.ErrNoSuchKey
	}
	if inDoubt(v) {
		err = object.ErrInDoubt
	}
	return v, err
}

// SetObject changes the ACL or tags of a key's version.
type SetObject struct {
	Bucket   object.BucketRef
	Key      string
	Settings object.Settings
	If       object.Condition
}

func (o SetObject) code(c *coder) Op {
	codeRef(c, &o.Bucket)
	c.Text(&o.Key)
	codeSettings(c, &o.Settings)
	codeCondition(c, &o.If)
	return o
}

func (o SetObject) apply(s *state) error {
	v, err := s.existing(o.Bucket, o.Key)
	if err == nil {
		err = s.holds(o.If, v)
	}
	if err != nil {
		return err
	}
	old := *v
	change(&v.ACL, o.Settings.ACL)
	change(&v.Tags, o.Settings.Tags)
	v.Key = o.Key
	v.Stamp = s.head.Stamp
	if err := s.store(versionRecord(o.Bucket.Name, *v)); err != nil {
		return err
	}
	s.noteACL(o.Bucket.Name, o.Key, old, v.ACL)
	return nil
}

// Delete removes a key. An absent key counts as deleted, whatever the condition.
type Delete struct {
	Bucket object.BucketRef
	Key    string
	If     object.Condition
	// BucketStamp, unless zero, must be the bucket's: an expiry must not outlive its rule.
	BucketStamp uint64
}

func (o Delete) code(c *coder) Op {
	codeRef(c, &o.Bucket)
	c.Text(&o.Key)
	codeCondition(c, &o.If)
	number(c, &o.BucketStamp)
	return o
}

func (o Delete) apply(s *state) error {
	b, err := s.bucket(o.Bucket)
	if err != nil {
		return err
	}
	old := load(s, versionKey(b.Name, o.Key), codeVersion)
	if old == nil {
		return nil
	}
	if o.BucketStamp != 0 && o.BucketStamp != b.Stamp {
		return object.ErrPreconditionFailed
	}
	if err := s.holds(o.If, old); err != nil {
		return err
	}
	s.replace(b.Name, o.Key, old, nil)
	return nil
}

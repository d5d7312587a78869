package oldcatalog

import (
	"crypto/sha256"

	"mayfly/internal/object"
)

// Gateways learn of linked buckets from their own files, and those differ while a link is rolled out.
// So a linked bucket's name is recorded in the log, where it and CreateBucket exclude each other.

// LinkName reserves a name for a linked bucket, unless a bucket has it.
type LinkName struct{ Name string }

func (o LinkName) code(c *coder) Op { c.Text(&o.Name); return o }

func (o LinkName) apply(s *state) error {
	if s.get(bucketKey(o.Name)) != nil {
		return object.ErrBucketExists
	}
	s.put(linkKey(o.Name), encode(s.head.Stamp, codeLinkStamp))
	return nil
}

// UnlinkName frees a name, unless it has been reserved again since its sender read it.
type UnlinkName struct {
	Name  string
	Stamp uint64 // of the LinkName
}

func (o UnlinkName) code(c *coder) Op {
	c.Text(&o.Name)
	number(c, &o.Stamp)
	return o
}

func (o UnlinkName) apply(s *state) error {
	stamp := load(s, linkKey(o.Name), codeLinkStamp)
	if stamp == nil || *stamp != o.Stamp {
		return object.ErrPreconditionFailed
	}
	s.put(linkKey(o.Name), nil)
	return nil
}

// ChangeLinked says that a client is about to change a key or a part in a linked bucket. It changes
// nothing here. What counts is its fence, by which the log refuses a request that was given up.
type ChangeLinked struct{ Name string }

func (o ChangeLinked) code(c *coder) Op { c.Text(&o.Name); return o }

func (ChangeLinked) apply(*state) error { return nil }

// SetLinkedSource notes that a part of an upload in a linked bucket is copied from the upload's own key, which
// had that ETag. It is refused if another part came from another version. An empty ETag removes the note.
// Package linked keeps its notes of Completes in the same way, under names that no upload has.
type SetLinkedSource struct{ Upload, ETag string }

func (o SetLinkedSource) code(c *coder) Op {
	c.Text(&o.Upload)
	c.Text(&o.ETag)
	return o
}

func (o SetLinkedSource) apply(s *state) error {
	noted := load(s, sourceKey(o.Upload), codeSource)
	switch {
	case o.ETag == "":
		s.put(sourceKey(o.Upload), nil)
	case noted != nil && *noted != o.ETag:
		return object.ErrPreconditionFailed
	default:
		s.put(sourceKey(o.Upload), encode(o.ETag, codeSource))
	}
	return nil
}

// ReplaceNote changes what SetLinkedSource keeps from Old to New. The empty text stands for no note. It is
// refused if the note has any third text, so one that comes late leaves a later writer's note alone.
type ReplaceNote struct{ Name, Old, New string }

func (o ReplaceNote) code(c *coder) Op {
	c.Text(&o.Name)
	c.Text(&o.Old)
	c.Text(&o.New)
	return o
}

func (o ReplaceNote) apply(s *state) error {
	var text string
	if noted := load(s, sourceKey(o.Name), codeSource); noted != nil {
		text = *noted
	}
	switch {
	case text != o.Old && text != o.New:
		return object.ErrPreconditionFailed
	case o.New == "":
		s.put(sourceKey(o.Name), nil)
	default:
		s.put(sourceKey(o.Name), encode(o.New, codeSource))
	}
	return nil
}

func sourceKey(upload string) string {
	sum := sha256.Sum256([]byte(upload))
	return sourceKeys + string(sum[:16])
}

func codeSource(c *coder, etag *string) {
	c.Layout(thirdFormat)
	c.Text(etag)
}

func linkKey(name string) string { return linkKeys + name }

func codeLinkStamp(c *coder, stamp *uint64) {
	c.Layout(thirdFormat)
	number(c, stamp)
}

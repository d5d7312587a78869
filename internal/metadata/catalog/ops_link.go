package catalog

import (
	"context"
	"crypto/sha256"
	"strings"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// Gateways learn of linked buckets from their own files, and those differ while a link is rolled out.
// So a linked bucket's name is recorded in the log, where it and CreateBucket exclude each other.

// LinkName reserves a name for a linked bucket, unless a bucket has it.
type LinkName struct{ Name string }

func (o LinkName) code(c *codec.Coder) Op { c.Text(&o.Name); return o }
func (o LinkName) scope() scope           { return scope{reads: []string{bucketKey(o.Name)}} }

func (o LinkName) apply(s *state) error {
	if s.get(bucketKey(o.Name)) != nil {
		return object.ErrBucketExists
	}
	s.put(linkKey(o.Name), codec.Encode(s.head.Stamp, codeLinkStamp))
	return nil
}

// UnlinkName frees a name, unless it has been reserved again since its sender read it.
type UnlinkName struct {
	Name  string
	Stamp uint64 // of the LinkName
}

func (o UnlinkName) code(c *codec.Coder) Op {
	c.Text(&o.Name)
	codec.Number(c, &o.Stamp)
	return o
}

func (o UnlinkName) scope() scope { return scope{reads: []string{linkKey(o.Name)}} }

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

func (o ChangeLinked) code(c *codec.Coder) Op { c.Text(&o.Name); return o }
func (ChangeLinked) apply(*state) error       { return nil }

func (o ChangeLinked) scope() scope {
	return scope{undoes: []string{linkKey(o.Name)}, makes: []string{linkKey(o.Name)}}
}

// SetLinkedSource notes that a part of an upload in a linked bucket is copied from the upload's own key, which
// had that ETag. It is refused if another part came from another version. An empty ETag removes the note.
// Package linked keeps its notes of Completes in the same way, under names that no upload has.
type SetLinkedSource struct{ Upload, ETag string }

// PrefixesNote begins the name under which package linked keeps a link's immutable prefixes.
const PrefixesNote = "immutable\x00"

func (o SetLinkedSource) code(c *codec.Coder) Op {
	c.Text(&o.Upload)
	c.Text(&o.ETag)
	return o
}

func (o SetLinkedSource) scope() scope {
	grows := o.ETag != "" && !strings.HasPrefix(o.Upload, PrefixesNote) // a link has one, and stays closed without it
	return scope{reads: []string{sourceKey(o.Upload)}, grows: grows}
}

func (o SetLinkedSource) apply(s *state) error {
	noted := load(s, sourceKey(o.Upload), codeSource)
	switch {
	case o.ETag == "":
		s.put(sourceKey(o.Upload), nil)
	case noted != nil && *noted != o.ETag:
		return object.ErrPreconditionFailed
	default:
		s.put(sourceKey(o.Upload), codec.Encode(o.ETag, codeSource))
	}
	return nil
}

// ReplaceNote changes what SetLinkedSource keeps from Old to New. The empty text stands for no note. It is
// refused if the note has any third text, so one that comes late leaves a later writer's note alone.
type ReplaceNote struct{ Name, Old, New string }

// JoinsNote begins the name under which package linked keeps a key's Completes, until their outcome is known.
const JoinsNote = "completing\x00"

// KMSNote names the note that some gateway has seen the bucket use a KMS key. Even a full catalog takes it.
const KMSNote = "kms\x00"

func (o ReplaceNote) code(c *codec.Coder) Op {
	c.Text(&o.Name)
	c.Text(&o.Old)
	c.Text(&o.New)
	return o
}

func (o ReplaceNote) scope() scope {
	grows := o.Old == "" && o.New != "" && !strings.HasPrefix(o.Name, JoinsNote) // which is soon removed again
	return scope{reads: []string{sourceKey(o.Name)}, grows: grows && o.Name != KMSNote}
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
		s.put(sourceKey(o.Name), codec.Encode(o.New, codeSource))
	}
	return nil
}

func sourceKey(upload string) string {
	sum := sha256.Sum256([]byte(upload))
	return sourceKeys + string(sum[:16])
}

func codeSource(c *codec.Coder, etag *string) { c.Text(etag) }

// LinkedSource returns what SetLinkedSource has noted, or "".
func (c *Catalog) LinkedSource(ctx context.Context, upload string) (string, error) {
	notes, err := c.Notes(ctx, upload)
	return notes[upload], err
}

// Notes is LinkedSource for several names, at one moment. It leaves out those that have no note.
func (c *Catalog) Notes(ctx context.Context, names ...string) (map[string]string, error) {
	keys := make([]string, len(names))
	for i, name := range names {
		keys[i] = sourceKey(name)
	}
	_, values, err := c.read(ctx, keys...)
	if err != nil {
		return nil, err
	}
	notes := map[string]string{}
	for i, value := range values {
		if value == nil {
			continue
		}
		notes[names[i]], err = codec.Decode(value, codeSource)
		if err != nil {
			return nil, err
		}
	}
	return notes, nil
}

func linkKey(name string) string { return linkKeys + name }

func codeLinkStamp(c *codec.Coder, stamp *uint64) { codec.Number(c, stamp) }

// IsLinked reports whether a name is reserved.
func (c *Catalog) IsLinked(ctx context.Context, name string) (bool, error) {
	_, values, err := c.read(ctx, linkKey(name))
	return err == nil && values[0] != nil, err
}

// LinkedNames visits the op that would free each reserved name.
func (s *Snapshot) LinkedNames(ctx context.Context, visit func(UnlinkName)) error {
	return s.each(ctx, under(linkKeys), func(p Pair) error {
		stamp, err := codec.Decode(p.Value, codeLinkStamp)
		if err == nil {
			visit(UnlinkName{Name: strings.TrimPrefix(p.Key, linkKeys), Stamp: stamp})
		}
		return err
	})
}

// NoteTexts visits the text of each note. Their names are not kept.
func (s *Snapshot) NoteTexts(ctx context.Context, visit func(string)) error {
	return s.each(ctx, under(sourceKeys), func(p Pair) error {
		text, err := codec.Decode(p.Value, codeSource)
		if err == nil {
			visit(text)
		}
		return err
	})
}

package oldcatalog

import (
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// AnnouncePart records the first attempt at a part as unconfirmed. The record names the
// blob, so the collector leaves it alone, but Complete does not accept it yet.
//
// It never replaces a record, since the new attempt may yet fail: if the part has one, the
// answer is ErrPreconditionFailed. A refusal releases nothing, so the writer can go on to
// commit the same blob with PutPart.
type AnnouncePart PutPart

func (o AnnouncePart) code(c *coder) Op { return AnnouncePart(PutPart(o).code(c).(PutPart)) }

func (o AnnouncePart) apply(s *state) error {
	content, err := s.openUpload(o.Bucket, o.Key, o.ID)
	if err != nil {
		return err
	}
	if err := s.admit(blobsOf(o.Part), o.Began); err != nil {
		return err
	}
	key := partKey(content, o.Part.Number)
	if s.get(key) != nil {
		return object.ErrPreconditionFailed
	}
	o.Part.Unconfirmed = true
	s.put(key, encode(o.Part, codePartRecord))
	return nil
}

// ConfirmPart records that the bucket holds every segment of an announced attempt. Anyone
// who knows that may send it, any number of times. It does nothing if the part has been
// replaced since, or if its upload is closed.
type ConfirmPart struct {
	Content stripe.ContentID
	Number  int
	Attempt uint64
}

func (o ConfirmPart) code(c *coder) Op {
	c.Fixed(o.Content[:])
	number(c, &o.Number)
	number(c, &o.Attempt)
	return o
}

func (o ConfirmPart) apply(s *state) error {
	key := partKey(o.Content, o.Number)
	part := load(s, key, codePartRecord)
	if part == nil || part.Blob.Attempt != o.Attempt {
		return nil
	}
	part.Unconfirmed = false
	s.put(key, encode(*part, codePartRecord))
	return nil
}

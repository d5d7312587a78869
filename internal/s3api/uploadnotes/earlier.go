package uploadnotes

// Release 505ead59 kept three coarser notes, and b4d63ebe wrote them beside its own. An upload that either has begun may
// still be open, so what only those notes know is heeded. Their names lack the key, so they are removed only after the
// bucket has accepted a request with that key and id.

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"mayfly/internal/linked"
	"mayfly/internal/object"
)

// The first two notes hold an ETag of the upload's key: when a part was copied from it, and when the upload began.
func (u Upload) earlierOwnKeyNote() string { return u.Bucket + "/" + u.ID }
func (u Upload) earlierBeganNote() string  { return u.earlierOwnKeyNote() + "/start" }
func (u Upload) earlierRangesNote() string { return u.earlierOwnKeyNote() + "/ranges" }

func (u Upload) earlierNames() []string {
	return []string{u.earlierOwnKeyNote(), u.earlierBeganNote(), u.earlierRangesNote()}
}

// earlierRanges has the lowest and the highest part of each version of each source, by number.
type earlierRanges map[int]earlierRange

type earlierRange struct {
	object.CopiedRange
	// Repeated says that the note tells nothing beyond those of the parts. Only b4d63ebe set it.
	Repeated bool `json:",omitzero"`
}

func (r earlierRanges) repeated() bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(r)), func(e earlierRange) bool { return !e.Repeated })
}

// adoptEarlier is for a part of its own key in an upload that has no note of its beginning. If the earlier release began
// it, the key's state is noted now, which is as early as can be. Otherwise the key was absent then, which
// Check holds against the part.
func (u Upload) adoptEarlier(ctx context.Context, etag string, look func() (linked.KeyState, error)) error {
	first, err := u.Store.LinkedSource(ctx, u.earlierBeganNote())
	if err != nil || first == "" {
		return err
	}
	now, err := look()
	if err != nil {
		return err
	}
	if first != etag || now.ETag != etag {
		return object.ErrPreconditionFailed
	}
	return u.Store.SetLinkedSource(ctx, u.beganNote(), encode(now))
}

// earlierNotes tells of the parts that the earlier release has copied. It is not known which those are, so any may be chosen.
type earlierNotes struct {
	// ownKey means that a gateway of 505ead59 or b4d63ebe has copied from the upload's own key. From then on all parts
	// are noted, and any other may be such a copy.
	ownKey bool
	ranges earlierRanges
}

func (e earlierNotes) hasCopies() bool { return e.ownKey || len(e.ranges) > 0 }

func (e earlierNotes) allRanges() (all []object.CopiedRange) {
	for _, r := range e.ranges {
		all = append(all, r.CopiedRange)
	}
	return all
}

func (u Upload) withEarlier(n Noted, texts map[string]string) (Noted, error) {
	n.earlier.ownKey = texts[u.earlierOwnKeyNote()] != ""
	n.Began.ETag = cmp.Or(n.Began.ETag, texts[u.earlierBeganNote()])
	parts := slices.Concat(slices.Collect(maps.Values(n.parts))...)
	if !slices.ContainsFunc(parts, func(p Part) bool { return p.OwnKey != "" }) { // the earlier release lets the key have been absent
		n.Began.ETag = cmp.Or(n.Began.ETag, texts[u.earlierOwnKeyNote()])
	}
	ranges, err := decode[earlierRanges](texts[u.earlierRangesNote()])
	if !ranges.repeated() {
		n.earlier.ranges = ranges
	}
	return n, err
}

package uploadnotes

// Gateways of 505ead59 keep three coarser notes, and may serve any request of an upload during an upgrade. So those notes are
// written too, and what only they know is heeded. Their names lack the key, so they are changed only after the
// bucket has accepted a request with that key and id.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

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

// maxEarlierRanges is as many as the earlier release keeps. It refuses further parts of an upload that has more.
const maxEarlierRanges = 200

// earlierRanges has the lowest and the highest part of each version of each source, by number.
type earlierRanges map[int]earlierRange

type earlierRange struct {
	object.CopiedRange
	// Repeated says that the note tells nothing beyond those of the parts. The earlier release drops this field from
	// every entry when it copies a range, which shows that it has.
	Repeated bool `json:",omitzero"`
}

func (r earlierRanges) repeated() bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(r)), func(e earlierRange) bool { return !e.Repeated })
}

func (r earlierRanges) with(p Part) earlierRanges {
	if len(r) > maxEarlierRanges {
		return r
	}
	next := earlierRanges{}
	maps.Copy(next, r)
	next[p.Number] = earlierRange{p.Range, r.repeated()}
	if old := r[p.Number]; old.Key == p.Range.Key && len(next.numbersOf(old.CopiedRange)) == 0 {
		old.MayCut = old.MayCut || p.Range.MayCut
		next[p.Number] = old // a version's last entry stays, since it may stand for inner parts too
	}
	numbers := next.numbersOf(p.Range)
	for i := 1; i < len(numbers)-1; i++ {
		delete(next, numbers[i])
	}
	return next
}

// numbersOf returns, in order, those of the entries that have a range's source and version.
func (r earlierRanges) numbersOf(like object.CopiedRange) []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r)), func(n int) bool { return r[n].Key != like.Key || r[n].Version != like.Version })
}

func (u Upload) tellEarlier(ctx context.Context, p Part) error {
	if p.OwnKey != "" {
		if err := u.Store.SetLinkedSource(ctx, u.earlierOwnKeyNote(), p.OwnKey); err != nil {
			return err
		}
	}
	if p.Range == (object.CopiedRange{}) {
		return nil
	}
	return edit(ctx, u.Store, u.earlierRangesNote(), func(r earlierRanges) earlierRanges { return r.with(p) })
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

// beforeOwnKey tells the earlier release of the first part that is copied from the upload's own key. Until then it has copied
// no such part itself, so the parts that the bucket holds are noted as harmless.
func (u Upload) beforeOwnKey(ctx context.Context, etag string) error {
	if told, err := u.Store.LinkedSource(ctx, u.earlierOwnKeyNote()); told != "" || err != nil {
		return err
	}
	held, err := u.Link.Parts(ctx, u.Key, u.ID)
	if _, refused := errors.AsType[linked.Refusal](err); refused {
		return nil // the upload may be another key's. tellEarlier comes in any case
	}
	if err != nil {
		return err
	}
	if told, err := u.Store.LinkedSource(ctx, u.earlierOwnKeyNote()); told != "" || err != nil {
		return err
	}
	byNote := map[string][]Part{}
	for _, p := range held {
		byNote[u.partNote(p.Number)] = append(byNote[u.partNote(p.Number)], Part{Number: p.Number, ETag: p.ETag})
	}
	var noting errgroup.Group
	noting.Go(func() error { return u.Store.SetLinkedSource(ctx, u.earlierOwnKeyNote(), etag) })
	for name, harmless := range byNote {
		noting.Go(func() error {
			return edit(ctx, u.Store, name, func(parts []Part) []Part { return withNewNumbers(parts, harmless) })
		})
	}
	return noting.Wait()
}

func withNewNumbers(parts, more []Part) []Part {
	for _, p := range more {
		if !slices.ContainsFunc(parts, func(noted Part) bool { return noted.Number == p.Number }) {
			parts = append(parts, p)
		}
	}
	return parts
}

// earlierNotes tells of the parts that the earlier release has copied. It is not known which those are, so any may be chosen.
type earlierNotes struct {
	// ownKey means that a gateway of either release has copied from the upload's own key. Both leave the same note.
	// So from then on this release notes all its parts, and any other may be such a copy.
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

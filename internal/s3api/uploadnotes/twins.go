package uploadnotes

// This file lets an upload be completed although a failed try of a part has landed after its acknowledged repeat.
//
// Both have the same bytes. But they have the same ETag only if that is their MD5, which under KMS it is not.
// So the repeat is noted, and a Complete that chooses it may be sent with the ETag that the part has now.
// Only a checksum shows that this has the same bytes, since direct writers and earlier releases replace a part without a note.

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"mayfly/internal/linked"
	"mayfly/internal/object"
)

// twin is how a failed try is known in a listing of parts.
type twin struct {
	Digest   string
	Size     int64
	Checksum object.Checksum `json:",omitzero"`
}

func newTwin(try linked.PartTry, answer http.Header) twin {
	return twin{Digest: try.Digest, Size: try.Size, Checksum: linked.ChecksumOf(answer)}
}

// dropOtherTwins comes before a part is sent, or other bytes could pass for a twin. note is the text of the part's note.
func (u Upload) dropOtherTwins(ctx context.Context, note string, number int, digest string) error {
	isOther := func(p Part) bool { return p.Number == number && p.Twin != twin{} && p.Twin.Digest != digest }
	parts, err := decode[[]Part](note)
	if err != nil || !slices.ContainsFunc(parts, isOther) {
		return err
	}
	return edit(ctx, u.Store, u.partNote(number), func(parts []Part) []Part {
		for i := range parts {
			if isOther(parts[i]) {
				parts[i].Twin = twin{}
			}
		}
		return parts
	})
}

// LandedTwins returns the ETags of the twins that have replaced chosen parts, by the chosen ones.
func (u Upload) LandedTwins(ctx context.Context, n Noted, chosen []object.ChosenPart) (map[string]string, error) {
	var twinned []Part
	for _, c := range chosen {
		for _, p := range n.parts[c.Number] {
			if p.ETag == c.ETag && p.Twin != (twin{}) {
				twinned = append(twinned, p)
			}
		}
	}
	if twinned == nil {
		return nil, nil
	}
	held, err := u.Link.Parts(ctx, u.Key, u.ID)
	if _, refused := errors.AsType[linked.Refusal](err); refused { // the Complete's own refusal stands
		return nil, nil
	}
	landed := map[string]string{}
	for _, p := range twinned {
		now, ok := held[p.Number]
		if ok && now.ETag != p.ETag && now.Size == p.Twin.Size && now.Has(p.Twin.Checksum) {
			landed[p.ETag] = now.ETag
		}
	}
	return landed, err
}

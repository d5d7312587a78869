package catalog

import (
	"context"

	"mayfly/internal/metadata/catalog/codec"
)

// A gateway that finds commits stuck leaves a note in the KV, so that gateways with no
// writes of their own look into it too. The note names the last entry that was applied,
// and so lapses as soon as the log moves. It is no part of the catalog's state.

// NoteStall says that no entry could be applied after the one at.
func (c *Catalog) NoteStall(ctx context.Context, at Head) error {
	return c.kv.Write(ctx, Batch{If: at.guard(), Writes: []Pair{{stallKey, codec.Encode(at.Number, codec.Number)}}})
}

// StallNoted reports whether somebody has noted a stall at the catalog's present head.
func (c *Catalog) StallNoted(ctx context.Context) (bool, error) {
	s, values, err := c.read(ctx, stallKey)
	if err != nil || values[0] == nil {
		return false, err
	}
	at, err := codec.Decode(values[0], codec.Number[uint64])
	return err == nil && at == s.Head.Number, err
}

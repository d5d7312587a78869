package checkpoint

// Checkpoints share tables, and any number of writers may be at work, paused at any step. Suppose that
// checkpoints 20 and 30 both have 10 as their base, and only 30 still has its table T. The writer of 20
// must not delete T, or else 30 must not be published. Three rules see to that, with no clock and no lock:
//
//  1. A writer stores its draft, and then looks for a checkpoint that is newer than its base. If there is one, it gives up.
//  2. A collector finds its checkpoint published, and then lists the drafts from that number on. It keeps what they name.
//  3. A key is used once: a table that comes back is stored again, in the new checkpoint's folder.
//
// If the collector of 20 misses the draft of 30, that was stored after 20 was published, and its writer gives up.
// Or it was deleted during the listing, by the collector of a still newer checkpoint, whose own draft sorts later and is seen.
// So however late a delete arrives, it hits nothing that the newest checkpoint names.

import (
	"context"
	"errors"
	"path"
	"regexp"

	"mayfly/internal/backing"
)

// Garbage returns the keys of older checkpoints' parts and drafts that nothing needs now that m is published.
func (m Manifest) Garbage(ctx context.Context, bucket backing.Bucket) (keys []string, err error) {
	needed, known, err := m.needed(ctx, bucket)
	if !known {
		return nil, err
	}
	for _, prefix := range []string{PartPrefix, SalvagePrefix} {
		end := numbered(prefix, m.Position.Number)
		err := backing.Walk(ctx, bucket, prefix, "", func(e backing.Entry) error {
			if table, _ := path.Split(e.Key); e.Key < end && !needed[table] && ownPart.MatchString(e.Key) {
				keys = append(keys, e.Key)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// ownPart matches the tokens and all in the folders of checkpoints, also those of earlier formats. Any other key is somebody else's.
var ownPart = regexp.MustCompile(`^[a-z-]+/[0-9]{20}/[A-Z2-7]+($|/)`)

// needed is rule 2. It returns the prefixes of tables. If they are not known, a later checkpoint's collector will know.
func (m Manifest) needed(ctx context.Context, bucket backing.Bucket) (needed map[string]bool, known bool, err error) {
	folders, err := Drafts(ctx, bucket, PartPrefix, m.Position.Number)
	if err != nil {
		return nil, false, err
	}
	needed = map[string]bool{}
	for _, folder := range append(folders, m.Folder) {
		draft := m
		if folder != m.Folder {
			draft, err = InFolder(ctx, bucket, folder)
		}
		if errors.Is(err, ErrIncomplete) || draft.KeepOlder {
			return nil, false, nil
		}
		if err != nil {
			return nil, false, err
		}
		for _, t := range draft.Tables {
			needed[t.Prefix] = true
		}
	}
	return needed, true, nil
}

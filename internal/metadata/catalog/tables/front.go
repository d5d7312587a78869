package tables

import (
	"bytes"
	"slices"
	"strings"

	"mayfly/internal/metadata/catalog"
)

// front is the few pairs that sort before a catalog's records, in order: its head, and what only raft knows, such as the
// verdicts on intents. No checkpoint gives them a value, but Pebble would still open a checkpoint's tables to look for
// them, and fail if those are lost. So every state has them in memory too, and reads them from there.
type front []catalog.Pair

// frontKeys is the range of those pairs.
func frontKeys() catalog.Range {
	return catalog.Range{From: positionKey + "\x00", To: catalog.AllRecords().From}
}

func (f front) find(key string) (at int, found bool) {
	return slices.BinarySearchFunc(f, key, func(p catalog.Pair, key string) int { return strings.Compare(p.Key, key) })
}

func (f front) get(key string) []byte {
	if at, found := f.find(key); found {
		return f[at].Value
	}
	return nil
}

func (f front) scan(q catalog.Query) (pairs []catalog.Pair, more bool) {
	from, _ := f.find(q.From)
	to, _ := f.find(max(q.From, q.To))
	return append(pairs, f[from:from+min(to-from, q.Limit)]...), to-from > q.Limit
}

// after returns the pairs that a batch leaves. Earlier states keep theirs.
func (f front) after(b catalog.Batch) front {
	f = slices.Clone(f)
	for _, r := range b.Clears {
		f = slices.DeleteFunc(f, func(p catalog.Pair) bool { return r.Contains(p.Key) })
	}
	keys := frontKeys()
	for _, p := range b.Writes {
		if !keys.Contains(p.Key) {
			continue
		}
		at, found := f.find(p.Key)
		if found {
			f = slices.Delete(f, at, at+1)
		}
		if p.Value != nil {
			f = slices.Insert(f, at, catalog.Pair{Key: p.Key, Value: bytes.Clone(p.Value)})
		}
	}
	return f
}

package catalog

// The keys that may have lost their first write.
//
// A rebuild cancels a write of one trip that lacks bytes, unless a member's note has its claim. Nearly always that write
// was merely under way, and nobody was told that it had succeeded. But the bucket looks just the same if the write was
// acknowledged, and then its segment and the notes were lost. So the catalog remembers such a key for the operator, until
// the key is written or deleted, or for a week.

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"mayfly/internal/metadata/catalog/codec"
)

const missingFor = 7 * 24 * time.Hour

// MissingKey is a key whose first write a rebuild has cancelled, because the bucket lacked its bytes.
type MissingKey struct{ Bucket, Key string }

func missingKey(bucket, key string) string { return missingKeys + bucket + "/" + key }

func (s *state) noteMissing(in *Intent) {
	s.put(missingKey(in.Bucket, in.Key), codec.Encode(time.Now(), (*codec.Coder).Time))
}

// readMissing lets a judge keep the few that there are in memory, so that no command has to read for them.
func (s *state) readMissing() map[string]time.Time {
	missing := map[string]time.Time{}
	for _, p := range s.all(missingKeys) {
		missing[p.Key] = *parse(s, p, (*codec.Coder).Time)
	}
	return missing
}

// forgetMissing is told that a key has been written or deleted.
func (s *state) forgetMissing(bucket, key string) {
	if s.intents == nil || len(s.intents.missing) == 0 {
		return
	}
	name := missingKey(bucket, key)
	if _, named := s.intents.missing[name]; named {
		delete(s.intents.missing, name)
		s.put(name, nil)
	}
}

func (s *state) forgetLongMissing() {
	for _, name := range slices.Sorted(maps.Keys(s.intents.missing)) {
		if time.Since(s.intents.missing[name]) > missingFor && !s.size.full() {
			delete(s.intents.missing, name)
			s.put(name, nil)
		}
	}
}

// NamesAsMissing reports whether the entry is the verdict that has cancelled an intent, and has named its key.
func (e *Entry) NamesAsMissing(in Intent) bool {
	record, _ := e.lookup(missingKey(in.Bucket, in.Key))
	return record != nil && e.Ends(in.ID)
}

// MissingKeys returns those whose versions would be among some records, in order.
func (s *Snapshot) MissingKeys(ctx context.Context, among Range) (keys []MissingKey, _ error) {
	err := s.each(ctx, under(missingKeys), func(p Pair) error {
		since, err := codec.Decode(p.Value, (*codec.Coder).Time)
		bucket, key, _ := strings.Cut(p.Key[len(missingKeys):], "/")
		if among.Contains(versionKey(bucket, key)) && time.Since(since) <= missingFor {
			keys = append(keys, MissingKey{bucket, key})
		}
		return err
	})
	return keys, err
}

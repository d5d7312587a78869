package catalog

import "context"

// Undecided returns the intents that may yet be either settled or cancelled.
func (s *Snapshot) Undecided(ctx context.Context) (undecided []Intent, _ error) {
	err := visitAll(ctx, s, intentKeys, codeIntent, func(in Intent) error {
		if in.State != Resolved {
			undecided = append(undecided, in)
		}
		return nil
	})
	return undecided, err
}

// Written returns the keys of the records that the intent would write.
func (in *Intent) Written() (keys []string) {
	for _, p := range in.writes {
		keys = append(keys, p.Key)
	}
	return keys
}

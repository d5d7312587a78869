package catalog

import (
	"context"
	"strings"

	"mayfly/internal/object"
)

// Feed tells of the values written to a KV, and of no deletes. It may be late,
// and may miss any of them.
type Feed interface {
	// Watch passes on writes to a range until ctx ends.
	Watch(ctx context.Context, r Range, changed func(Pair))
}

// Follow passes on keys' new versions until ctx ends. They are rumours: no answer may
// rest on them.
func Follow(ctx context.Context, feed Feed, changed func(bucket, key string, v *object.Version)) {
	feed.Watch(ctx, under(versionKeys), func(p Pair) {
		bucket, key, _ := strings.Cut(p.Key[len(versionKeys):], "/")
		if v, err := parseVersion(key, p.Value); err == nil {
			changed(bucket, key, v)
		}
	})
}

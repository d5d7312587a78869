// Package bydue keeps a queue in the order in which its items are due.
package bydue

import (
	"slices"
	"sort"
	"time"
)

// Insert adds an item to a queue that is sorted by due. It goes behind those that are due at the same time.
func Insert[T any](queue []T, item T, due func(T) time.Time) []T {
	at := sort.Search(len(queue), func(i int) bool { return due(queue[i]).After(due(item)) })
	return slices.Insert(queue, at, item)
}

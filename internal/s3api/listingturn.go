package s3api

import (
	"hash/crc32"

	"mayfly/internal/base/turns"
)

const (
	// listingsAtOnce are being made. Each has up to 16 MiB of records in hand, and a member as much.
	listingsAtOnce = 6
	// listingClasses are served in rotation, and a name chooses one.
	listingClasses = 64
)

// listingTurns bounds the listings that are being made. Buckets take turns, and so do the prefixes
// within each. With one line for both, a crowd on many prefixes would hold up other buckets.
type listingTurns struct {
	ofBucket [listingClasses]turns.Line
	all      turns.Line
}

func newListingTurns() *listingTurns {
	l := &listingTurns{all: turns.Line{Width: listingsAtOnce}}
	for i := range l.ofBucket {
		l.ofBucket[i].Width = listingsAtOnce
	}
	return l
}

func listingClass(name string) int { return int(crc32.ChecksumIEEE([]byte(name)) % listingClasses) }

// enter waits for a turn. It returns nil if stop is closed first.
func (l *listingTurns) enter(stop <-chan struct{}, bucket, prefix string) (leave func()) {
	class := listingClass(bucket)
	own := &l.ofBucket[class]
	admitted := own.EnterAs(stop, listingClass(prefix))
	if !admitted {
		return nil
	}
	admitted = l.all.EnterAs(stop, class)
	if !admitted {
		own.Leave()
		return nil
	}
	return func() {
		l.all.Leave()
		own.Leave()
	}
}

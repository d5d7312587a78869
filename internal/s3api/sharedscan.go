package s3api

import (
	"context"
	"sync"

	"mayfly/internal/object"
)

// sharedScans lets identical listings that wait together share one scan of the catalog. Otherwise a crowd on one prefix
// would need a scan each, and the last would be refused. A listing shares only a scan that began after it arrived, so
// its page is as fresh as its own would be. Only the last few scans are kept.
type sharedScans struct {
	mu     sync.Mutex
	begun  uint64
	recent [listingsAtOnce]*sharedScan
}

type scanQuery struct {
	bucket object.BucketRef
	object.Query
}

type sharedScan struct {
	number uint64
	query  scanQuery
	done   chan struct{}
	page   object.Page[object.Version] // nobody may change it
	err    error
}

// arrive returns the number of the first scan that a listing which arrives now may take.
func (s *sharedScans) arrive() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.begun
}

// page returns the page of a like scan that is new enough, or else calls scan.
func (s *sharedScans) page(ctx context.Context, arrived uint64, q scanQuery, scan func() (object.Page[object.Version], error)) (object.Page[object.Version], error) {
	shared, mine := s.join(arrived, q)
	if mine {
		defer close(shared.done)
		shared.page, shared.err = scan()
		return shared.page, shared.err
	}
	select {
	case <-shared.done:
	case <-ctx.Done():
		return object.Page[object.Version]{}, ctx.Err()
	}
	if shared.err != nil { // perhaps only because its own client has left
		return scan()
	}
	return shared.page, nil
}

func (s *sharedScans) join(arrived uint64, q scanQuery) (scan *sharedScan, mine bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, other := range s.recent {
		if other != nil && other.number >= arrived && other.query == q {
			return other, false
		}
	}
	// Until it has ended it counts as failed, so a panic gives nobody an empty page.
	scan = &sharedScan{number: s.begun, query: q, done: make(chan struct{}), err: object.ErrBusy}
	s.recent[s.begun%listingsAtOnce] = scan
	s.begun++
	return scan, true
}

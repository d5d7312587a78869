package commitlog

// How the leader shares its entries between users and buckets.
//
// A request waits in the lane of its signer and bucket. If more wait than an entry holds, every lane gets an equal share
// of that entry. But entries are applied in order, so a write also waits for all that is on its way already. A few bulk
// deletes would fill the pipeline with thousands of commands. So while clients send single writes, only a few hundred
// commands of batches are on their way at a time. One batch by itself fills no pipeline, and goes in one entry.
//
// This is only an order among concurrent commands, and no answer depends on it. See journal/leaders-queue.md.

import (
	"maps"
	"slices"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
)

const (
	// leastBatch is the fewest commands that count as a batch if they are sent together.
	leastBatch = 17
	// Batches yield for yieldFor after a client's single write. They then get batchedPerEntry commands of an entry, and
	// batchedOnTheirWay of all the entries that are not applied yet.
	yieldFor          = 2 * time.Second
	batchedPerEntry   = 200
	batchedOnTheirWay = 800
	// longestYield is how long a batch waits before it stops yielding, as it must if the bucket is slow. It leaves half of commitLimit.
	longestYield = commitLimit / 2
)

// lane is the requests that have one share.
type lane struct {
	signer uint64 // see catalog.Origin
	bucket string
	batch  bool
}

func laneOf(c catalog.Command, sentWith int) lane {
	l := lane{bucket: catalog.BucketOf(c.Op), batch: sentWith >= leastBatch}
	if c.Fence != nil {
		l.signer = c.Fence.Origin.Signer
	}
	return l
}

// roomForBatches returns how many commands of batches the next entry may have, if so many are on their way. The caller holds mu.
func (q *queue) roomForBatches(onTheirWay int) int {
	oldest := slices.IndexFunc(q.requests, func(r request) bool { return r.lane.batch })
	alone := onTheirWay == 0 && batchedIn(q.requests) <= history.MaxCommands
	if oldest < 0 || alone || time.Since(q.lastSingle) > yieldFor || time.Since(q.requests[oldest].queued) > longestYield {
		return history.MaxCommands
	}
	return max(0, min(batchedPerEntry, batchedOnTheirWay-onTheirWay))
}

// takeShares is take for the next entry.
func (q *queue) takeShares(batchedBefore int) []request {
	q.mu.Lock()
	defer q.mu.Unlock()
	room := q.roomForBatches(batchedBefore)
	if len(q.requests) <= room {
		return q.takeAdmitted(history.MaxCommands, maxBatchBytes, func(lane) bool { return true })
	}
	singles, batches := map[lane]int{}, map[lane]int{}
	for i := range q.requests {
		switch r := &q.requests[i]; {
		case !r.isWanted() || q.losers.holdBack(r.Command):
		case r.lane.batch:
			batches[r.lane]++
		default:
			singles[r.lane]++
		}
	}
	share := map[bool]int{false: fairShare(singles, history.MaxCommands), true: fairShare(batches, room)}
	taken := map[lane]int{}
	return q.takeAdmitted(history.MaxCommands, maxBatchBytes, func(l lane) bool {
		if taken[l] >= share[l.batch] || l.batch && room == 0 {
			return false
		}
		taken[l]++
		if l.batch {
			room--
		}
		return true
	})
}

// fairShare returns the most that any lane may take of the room, if lanes that want less leave the rest to the others.
// It is 1 if there are more lanes than places.
func fairShare(waiting map[lane]int, room int) int {
	wants := slices.Sorted(maps.Values(waiting))
	for i, want := range wants {
		if even := room / (len(wants) - i); want > even {
			return max(even, 1)
		}
		room -= want
	}
	return history.MaxCommands
}

func batchedIn(requests []request) (count int) {
	for i := range requests {
		if requests[i].lane.batch {
			count++
		}
	}
	return count
}

// batched counts the commands of batches that are on their way.
func (p *pipeline) batched() (count int) {
	for _, f := range p.flights {
		count += f.batched
	}
	return count
}

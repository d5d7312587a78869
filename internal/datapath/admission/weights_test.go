package admission

import (
	"testing"
	"time"

	"mayfly/internal/base/fair"
)

func standInLine(q *queue, user fair.User, stripes int) {
	for range stripes {
		j := &job{user: user, begun: true}
		q.room.waiting = append(q.room.waiting, &Pass{writer: &Writer{job: j}, size: 1 << 20, since: time.Now()})
	}
}

func TestWritersShareMemoryByWeightAndANewcomerNeedNotWait(t *testing.T) {
	q := newQueue(80 << 20)
	standInLine(q, fair.User{Name: "light", Weight: 1}, 100)
	standInLine(q, fair.User{Name: "heavy", Weight: 3}, 100)
	q.grantRoom(time.Now())
	standInLine(q, fair.User{Name: "new"}, 100)
	standInLine(q, fair.User{Name: "newer"}, 100)
	q.grantRoom(time.Now())
	if got := q.room.clients; got["light"] != 20<<20 || got["heavy"] != 60<<20 || got["new"] != 5<<20 || got["newer"] != 5<<20 {
		t.Errorf("they hold %v", got)
	}
}

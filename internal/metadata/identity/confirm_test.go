package identity_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/identity"
)

// writer is a gateway, and the leader that is its witness.
type writer struct {
	gateway, leader *node
	questions       int
	silence         error
}

// write sends one segment so many times, and has it confirmed.
func (w *writer) write(t *testing.T, key string, attempts int) error {
	ctx, doubts := backing.WithDoubts(t.Context())
	for range attempts {
		must(t, w.gateway.Bucket.Put(ctx, key))
	}
	return identity.Confirm(ctx, w.gateway.Bucket, doubts, func(ctx context.Context, question []byte) ([]byte, error) {
		w.questions++
		if w.silence != nil {
			return nil, w.silence
		}
		return identity.Testify(ctx, w.leader.Bucket, question)
	})
}

func TestNoSegmentCountsOverANewConnectionToACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := newStore(t)
		s := startServer(t, original)
		name := addressOf(s)
		w := &writer{gateway: startNode(t, name), leader: startNode(t, addressOf(s))}
		must(t, w.write(t, "ab/before", 1))

		name.Store(startServer(t, copyOf(t, original)))
		time.Sleep(time.Minute) // the connections are closed
		for _, key := range []string{"ab/first", "ab/second"} {
			if err := w.write(t, key, 1); !errors.Is(err, backing.ErrNotOurs) {
				t.Errorf("%s, which only the copy holds: %v", key, err)
			}
		}
	})
}

func TestAConnectionIsInDoubtUntilASegmentThatOnlyItCarriedIsSeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := addressOf(startServer(t, newStore(t)))
		w := &writer{gateway: startNode(t, a), leader: startNode(t, a), silence: context.DeadlineExceeded}
		must(t, w.write(t, "ab/unanswered", 1))
		w.silence = nil
		must(t, w.write(t, "ab/repeated", 2))
		must(t, w.write(t, "ab/proof", 1))
		must(t, w.write(t, "ab/proved", 1))
		if w.questions != 3 {
			t.Errorf("the leader was asked about %d writes; want all but the last", w.questions)
		}
	})
}

package simulation

// This file loses nodes just after a Create has been answered. From then on the bucket takes no entry, until after the loss.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

// loss is what fails just after a Create has been answered.
type loss struct{ gateway, leader, catalog bool }

// begun is an upload whose Create has been answered.
type begun struct {
	*history
	id   string
	dice *rand.Rand
}

const begunKey = "upload"

// persist repeats a request on any gateway until it is answered or refused.
func (u begun) persist(request func(context.Context, storetest.Gateway) error) (err error) {
	for range 200 {
		p := u.gateway(u.dice.IntN(gateways))
		err = request(p.ctx, p.store)
		if _, refused := errors.AsType[object.Refusal](err); err == nil || refused {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

func (u begun) isListed(want bool) error {
	return u.persist(func(ctx context.Context, g storetest.Gateway) error {
		page, err := g.Uploads(ctx, u.ref, object.Query{Limit: 10})
		count := len(slices.DeleteFunc(page.Items, func(listed object.Upload) bool { return listed.ID != u.id }))
		if err == nil && (count > 1 || (count == 1) != want) {
			return fmt.Errorf("the upload is listed %d times: %w", count, object.ErrPreconditionFailed)
		}
		return err
	})
}

func (u begun) lookUp(ctx context.Context, g storetest.Gateway) error {
	found, err := g.Upload(ctx, u.ref, begunKey, u.id)
	if err == nil && found.ACL != "private" {
		return fmt.Errorf("the upload has lost its attributes: %w", object.ErrPreconditionFailed)
	}
	return err
}

func (u begun) sendPart(ctx context.Context, g storetest.Gateway) error {
	_, err := g.PutPart(ctx, u.ref, begunKey, u.id, 1, storetest.Body(partBody(1)))
	return err
}

func (u begun) isRecorded() error {
	time.Sleep(15 * time.Second)
	return u.persist(func(ctx context.Context, _ storetest.Gateway) error {
		snapshot, err := u.snapshot()
		recorded := object.ErrNoSuchUpload
		if err == nil {
			err = snapshot.Uploads(ctx, u.ref.Name, func(object.Upload) error { recorded = 0; return nil })
		}
		if err == nil && recorded != 0 {
			return fmt.Errorf("nobody has logged the upload: %w", recorded)
		}
		return err
	})
}

// firstRequest makes one of the requests that a client may begin with, or waits.
func (u begun) firstRequest(kind int) error {
	switch kind {
	case 0:
		return u.isListed(true)
	case 1:
		return u.isRecorded()
	case 2:
		return u.persist(u.sendPart)
	case 3:
		return nil // so that is the abort
	}
	return errors.Join(u.persist(u.lookUp), u.isListed(true))
}

func (u begun) endsForGood() error {
	tries := 0
	err := u.persist(func(ctx context.Context, g storetest.Gateway) error {
		tries++
		return g.Abort(ctx, u.ref, begunKey, u.id)
	})
	if err != nil && (tries == 1 || !errors.Is(err, object.ErrNoSuchUpload)) {
		return fmt.Errorf("the abort: %w", err)
	}
	for range 2 {
		if err := u.persist(u.lookUp); !errors.Is(err, object.ErrNoSuchUpload) {
			return fmt.Errorf("an aborted upload gives %v", err)
		}
		if err := u.isListed(false); err != nil {
			return err
		}
		time.Sleep(10 * time.Second) // for late copies of the command
	}
	return nil
}

func createAndLose(seed uint64, lost loss, kind int) (*history, error) {
	u := begun{history: newHistory(newWorld(seed, settings{Way: direct})), dice: rand.New(rand.NewPCG(seed, 0))}
	defer u.close()
	for range 2 { // so that the leader has vouched for a commit
		u.do(0, request{put, 0, 1})
	}
	var err error
	if u.id, err = u.gateway(0).store.CreateUpload(u.ctx, u.ref, object.Upload{Key: begunKey, Attributes: object.Attributes{ACL: "private"}}); err != nil {
		return u.history, err
	}
	u.inject(func(_ *process, call string, _ *rand.Rand) fault {
		if strings.HasPrefix(call, "bucket create") {
			time.Sleep(time.Second)
			return loseRequest
		}
		return none
	})
	if lost.gateway {
		u.gateway(0).crash()
	}
	if lost.leader || lost.catalog {
		u.leader().crash()
	}
	if lost.catalog {
		u.replaceCatalog()
	}
	u.inject(func(_ *process, _ string, dice *rand.Rand) fault {
		if seed%2 == 0 && dice.IntN(50) == 0 {
			return []fault{loseRequest, loseReply, landLate, newLeader}[dice.IntN(4)]
		}
		return none
	})
	if err := u.firstRequest(kind); err != nil {
		return u.history, err
	}
	if err := u.endsForGood(); err != nil {
		return u.history, err
	}
	return u.history, u.finish()
}

func TestAnAnsweredUploadOutlivesItsNodes(t *testing.T) {
	t.Parallel()
	seeds := uint64(1)
	if thorough {
		seeds = 4
	}
	for _, lost := range []loss{{}, {leader: true}, {gateway: true, leader: true}, {catalog: true}, {gateway: true, catalog: true}} {
		for run := range 5 * seeds {
			seed, kind := 1+run/5, int(run%5)
			if h, err := inBubble(t, func() (*history, error) { return createAndLose(seed, lost, kind) }); err != nil {
				t.Fatalf("violation at seed %d, after the loss of %+v, with first request %d: %v\n%v", seed, lost, kind, err, h)
			}
		}
	}
}

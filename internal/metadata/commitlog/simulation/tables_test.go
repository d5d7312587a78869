package simulation

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/tables/tablestest"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/simulation/replay"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/object"
	"mayfly/internal/store/storetest"
)

// Two gateways write checkpoints from one base, through members of which only one still has its tables.
// Each is paused before one of its steps. Then the older runs to its end, and then the newer.
func TestRivalCheckpointsKeepEachOthersTables(t *testing.T) {
	for _, olderHasTables := range []bool{true, false} {
		for _, first := range checkpointSteps {
			for _, second := range checkpointSteps {
				replay.Run(t, func(t *testing.T) {
					if err := raceCheckpoints(t, olderHasTables, first, second); err != nil {
						t.Fatalf("violation when checkpoints wait at %q and at %q (%v): %v", first, second, olderHasTables, err)
					}
				})
			}
		}
	}
}

var checkpointSteps = []string{"draft", "publish", "delete"}

// stepGate is a bucket that holds up one step of a checkpoint.
type stepGate struct {
	backing.Bucket
	step string
	open chan struct{}
}

func (g stepGate) pass(step string, applies bool) {
	if applies && step == g.step {
		<-g.open
	}
}

func (g stepGate) Create(ctx context.Context, key string, body ...[]byte) error {
	g.pass("publish", strings.HasPrefix(key, checkpoint.ManifestPrefix))
	return g.Bucket.Create(ctx, key, body...)
}

func (g stepGate) Delete(ctx context.Context, keys ...string) error {
	_, _, inFolder := checkpoint.FolderOf(keys[len(keys)-1])
	g.pass("delete", inFolder)
	return g.Bucket.Delete(ctx, keys...)
}

// gatedMember stores its tables, and then waits to store their draft.
type gatedMember struct {
	*tablestest.Member
	stepGate stepGate
}

func (m gatedMember) Save(ctx context.Context, request checkpoint.Request) (string, error) {
	if request.Base == "" {
		// The base's only table is then in the last level, and one more flush starts no compaction that would replace it.
		if err := m.Tables.Reclaim(ctx); err != nil {
			return "", err
		}
	}
	draft, err := m.Upload(ctx, request)
	if err != nil {
		return "", err
	}
	m.stepGate.pass("draft", true)
	return draft.Folder, draft.WriteDraft(ctx, m.stepGate)
}

func raceCheckpoints(t *testing.T, olderHasTables bool, steps ...string) error {
	ctx, bucket := t.Context(), backingtest.New()
	members := tablestest.New(t, bucket, 2)
	live := catalog.New(members[0])
	if err := rebuild.Recover(ctx, quiet, live, bucket, 1); err != nil {
		return err
	}
	host := commitlog.NewHost(commitlog.HostConfig{Bucket: bucket, Others: commitlog.RemoteOthers{LeaderAddress: func() (string, bool) { return "", false }}})
	host.Admit(0)
	var running sync.WaitGroup
	running.Go(func() { host.Lead(ctx, live) })
	t.Cleanup(running.Wait)
	gateway := func(member *tablestest.Member, g stepGate) storetest.Log {
		return storetest.NewLog(commitlog.Config{Catalog: catalog.New(gatedMember{member, g}), Bucket: g, Members: host}, upkeep.Config{})
	}
	first := gateway(members[0], stepGate{Bucket: bucket})
	const name = "b"
	if _, err := first.Commit(ctx, catalog.CreateBucket{Bucket: object.Bucket{BucketRef: object.BucketRef{Name: name}}}); err != nil {
		return err
	}
	if err := first.Repair(ctx); err != nil {
		return err
	}
	order := []*tablestest.Member{members[1], members[0]}
	if olderHasTables {
		order = members
	}
	var gates []stepGate
	for i, step := range steps {
		g := stepGate{bucket, step, make(chan struct{})}
		gates = append(gates, g)
		running.Go(func() { gateway(order[i], g).Repair(ctx) }) // it may fail, but must lose nothing
		time.Sleep(time.Minute)
	}
	for _, g := range gates {
		close(g.open)
		time.Sleep(time.Minute)
	}
	view, err := rebuild.OpenView(ctx, bucket)
	if err != nil {
		return err
	}
	defer view.Close()
	_, err = view.Bucket(ctx, name)
	return err
}

// Package faults breaks a cluster through the lab API, by plans drawn from a
// seed, and records when each fault was in effect.
package faults

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

// never is when a fault ends that nothing has undone yet.
const never = history.Time(math.MaxInt64 / 2)

// Load is the clients, as far as a plan steers them.
type Load interface {
	Flood(ctx context.Context, writers int, size int64) (stop func())
	PrepareNibbling(ctx context.Context) (start func() (stop func()), err error)
	LeaveYoungObjects(ctx context.Context) error
	LeaveUploads(ctx context.Context) (stop func())
	Rush(ctx context.Context) (stop func())
	Chase(ctx context.Context) (stop func())
	OutrunExpiry(ctx context.Context) (stop func())
	WriteOnce(ctx context.Context, inParts bool)
	ReplaceInMidStream(ctx context.Context, loseMemory func())
	Rename(ctx context.Context) (finish func())
	Hush(ctx context.Context)
	ThinkAgain(ctx context.Context)
	BetweenWrites(do func())
	Lull(ctx context.Context, length time.Duration)
	Litter(ctx context.Context) error
	AwaitService(ctx context.Context, limit time.Duration) error
}

// Injector runs plans against one cluster.
type Injector struct {
	Cluster labapi.Cluster
	// MemberTLS is nil for plain links.
	MemberTLS *tls.Config
	Load      Load
	Recorder  *history.Recorder
	Seed      uint64
	// Progress gets a line for each episode.
	Progress io.Writer
}

func (in *Injector) api() labapi.Client { return labapi.Client{URL: in.Cluster.Lab} }

func (in *Injector) inject(ctx context.Context, episode string, fault labapi.Fault) error {
	residents, err := in.residents(ctx, fault)
	if err != nil {
		return err
	}
	record := history.Fault{Fault: fault, Episode: episode, Asked: in.Recorder.Now(), Undoing: never, Undone: never}
	record.Victims, err = in.api().Inject(ctx, fault)
	record.Began = in.Recorder.Now()
	if _, refused := errors.AsType[*labapi.Refusal](err); fault.Role == labapi.RoleInstance && (refused || err == nil && len(record.Victims) == 0) {
		return nil // they are all dead already; a run without enough of them fails later
	}
	if err != nil {
		return fmt.Errorf("injecting %s: %w", record.Name(), err)
	}
	lastsForGood := fault.Role == labapi.RoleInstance && (fault.Action == labapi.Kill || fault.Action == labapi.Duplicate || fault.Action == labapi.Forget)
	if fault.ForS > 0 || lastsForGood {
		record.Undoing, record.Undone = record.Asked+seconds(fault.ForS), record.Began+seconds(fault.OverS+fault.ForS)
	}
	in.Recorder.Update(func(h *history.History) { h.Faults = append(append(h.Faults, record), shares(record, residents)...) })
	return nil
}

// heal undoes every fault.
func (in *Injector) heal(ctx context.Context) error {
	undoing := in.Recorder.Now()
	err := in.api().Heal(ctx)
	in.closeFaults(undoing)
	return err
}

// closeFaults records that all faults from before undoing have ended since.
func (in *Injector) closeFaults(undoing history.Time) {
	undone := in.Recorder.Now()
	in.Recorder.Update(func(h *history.History) {
		for i := range h.Faults {
			if f := &h.Faults[i]; f.Began <= undoing {
				f.Undoing = min(f.Undoing, undoing)
				f.Undone = min(f.Undone, undone)
			}
		}
	})
}

func (in *Injector) dialMembers(urls ...string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: urls, TLS: in.MemberTLS, Logger: zap.NewNop()})
}

// leader asks the members which of them leads, and says 0 if none will tell.
func (in *Injector) leader(ctx context.Context) int {
	if etcd, err := in.dialMembers(in.Cluster.Etcd...); err == nil {
		defer etcd.Close()
		for i, url := range in.Cluster.Etcd {
			ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
			status, err := etcd.Status(ctx, url)
			cancel()
			if err == nil && status.Leader == status.Header.MemberId {
				return i
			}
		}
	}
	fmt.Fprintln(in.Progress, "         no member says that it leads")
	return 0
}

// watchRejoin records when every member has answered a linearizable read, which only one that votes can. It gives
// up at the end of the time to recover. Without its record a member gets that whole time.
func (in *Injector) watchRejoin(ctx context.Context) {
	phase := history.Phase{Kind: history.Rejoin, From: in.Recorder.Now()}
	ctx, cancel := context.WithTimeout(ctx, settling)
	defer cancel()
	for _, url := range in.Cluster.Etcd {
		for !in.answersARead(ctx, url) {
			sleep(ctx, 200*time.Millisecond)
			if ctx.Err() != nil {
				return
			}
		}
	}
	in.Recorder.EndPhase(phase)
}

func (in *Injector) answersARead(ctx context.Context, url string) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	etcd, err := in.dialMembers(url)
	if err != nil {
		return false
	}
	defer etcd.Close()
	_, err = etcd.Get(ctx, "any key")
	return err == nil
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func sleep(ctx context.Context, length time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
}

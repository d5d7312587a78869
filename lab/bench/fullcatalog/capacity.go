package fullcatalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/member/memberclient"
	"mayfly/internal/object"
	"mayfly/lab/cluster/labapi"
)

// readingGateways is how many gateways the lookups and listings stand for. Each has its own connections, and packs its own lookups.
const readingGateways = 8

// measureMembers calls the members as a gateway would, so that no S3 client or gateway takes the cores.
// Each kind of call runs by itself: first from one caller, and then from enough of them to fill the members.
func (s *site) measureMembers(ctx context.Context) error {
	bucket, err := s.catalog.Bucket(ctx, bucketName)
	if err != nil {
		return err
	}
	head, err := s.catalog.Head(ctx)
	if err != nil {
		return err
	}
	s.catalog.Expect(head.Store)
	log := commitlog.New(commitlog.Config{
		Catalog: s.catalog, Bucket: s.bucket, Members: commitlog.RemoteMembers{Client: s.etcd, Vetted: func() bool { return true }},
	})
	var readers [readingGateways]*catalog.Catalog
	for i := range readers {
		members, err := memberclient.New(memberclient.Config{Endpoints: s.lab.Etcd})
		if err != nil {
			return err
		}
		defer members.Close()
		readers[i] = catalog.New(remotekv.New(members))
	}
	defer debug.SetGCPercent(debug.SetGCPercent(100 * readingGateways)) // each gateway has a collector of its own
	fmt.Printf("%d objects, the members alone\n", s.Objects)
	for _, kind := range []struct {
		name    string
		callers int
		do      func(ctx context.Context, key string) error
	}{
		{"lookups", 1024, func(ctx context.Context, key string) error {
			_, err := readers[rand.IntN(len(readers))].Lookup(ctx, bucket.BucketRef, key)
			return err
		}},
		{"listings of 100", 64, func(ctx context.Context, key string) error {
			_, err := readers[rand.IntN(len(readers))].List(ctx, bucket.BucketRef, object.Query{After: key, Limit: 100, Summary: true})
			return err
		}},
		{"commits", 4000, func(ctx context.Context, key string) error {
			v := object.Version{Key: key + ".exitcode", Size: 2, Inline: []byte("0\n"), Modified: time.Now()}
			_, err := log.Commit(ctx, catalog.Put{Bucket: bucket.BucketRef, Version: v})
			return err
		}},
	} {
		for _, callers := range []int{1, kind.callers} {
			st := &stream{do: func(int) error {
				// As in a gateway, each call has its own context. Every wait locks its context's channel, so a shared one would be what is measured.
				ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
				defer cancel()
				return kind.do(ctx, keyOf(rand.IntN(s.Objects)))
			}}
			before, err := s.membersTime(ctx)
			if err != nil {
				return err
			}
			st.saturate(callers, s.Duration)
			after, err := s.membersTime(ctx)
			if err != nil {
				return err
			}
			fmt.Printf("  %-16s %4d callers %7.0f a second on %.1f cores  %v\n", kind.name, callers,
				float64(len(st.waits)-st.failed)/s.Duration.Seconds(), (after-before)/(warmUp+s.Duration).Seconds(), st)
		}
	}
	return s.printMemory(ctx)
}

// timeRejoining wipes one member in the middle of a turn of load, which shows whether anybody had to wait for it.
func (s *site) timeRejoining(ctx context.Context, role string) error {
	name, member, err := s.memberThatIs(ctx, role)
	if err != nil {
		return err
	}
	defer member.Close()
	streams := s.streams(ctx)
	var load sync.WaitGroup
	load.Go(func() { runTogether(ctx, streams, len(s.clients), 3*s.Duration) })
	time.Sleep(2 * warmUp)
	err = timed("a wiped "+role+" answers again", func() error {
		if _, err := s.lab.API.Inject(ctx, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Wipe, Names: []string{name}}); err != nil {
			return err
		}
		if err := s.lab.API.Heal(ctx); err != nil {
			return err
		}
		_, err := member.Epoch(ctx)
		return err
	})
	load.Wait()
	for _, st := range streams {
		fmt.Printf("  %-30s %v\n", st.name+" meanwhile", st)
	}
	return err
}

const leader, follower = "leader", "follower"

func (s *site) memberThatIs(ctx context.Context, role string) (name string, _ *memberclient.Client, _ error) {
	for i, endpoint := range s.lab.Etcd {
		member, err := memberclient.New(memberclient.Config{Endpoints: []string{endpoint}})
		if err != nil {
			return "", nil, err
		}
		if status, err := member.Status(ctx, ""); err == nil && (status.Leader == status.Header.MemberId) == (role == leader) {
			return fmt.Sprint("catalog-", i), member, nil
		}
		member.Close()
	}
	return "", nil, fmt.Errorf("no member is a %s", role)
}

// saturate is a closed loop: each caller calls again as soon as it has its answer.
func (s *stream) saturate(callers int, duration time.Duration) {
	var running sync.WaitGroup
	start := time.Now()
	var each []*stream // one lock for all callers would be what is measured
	for range callers {
		own := &stream{}
		each = append(each, own)
		running.Go(func() {
			for began := time.Now(); began.Sub(start) < warmUp+duration; began = time.Now() {
				err := s.do(0)
				if began.Sub(start) >= warmUp {
					own.record(time.Since(began), err)
				}
			}
		})
	}
	running.Wait()
	s.add(each...)
}

// eachMember visits the members' processes.
func (s *site) eachMember(ctx context.Context, visit func(name string, process procfs.Proc) error) error {
	processes, err := s.lab.API.Processes(ctx)
	for _, p := range processes {
		if p.Role != labapi.RoleCatalog {
			continue
		}
		process, err := procfs.NewProc(p.PID)
		if err == nil {
			err = visit(p.Name, process)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// membersTime returns the seconds of a core that all members have used.
func (s *site) membersTime(ctx context.Context) (seconds float64, err error) {
	err = s.eachMember(ctx, func(_ string, process procfs.Proc) error {
		stat, err := process.Stat()
		seconds += stat.CPUTime()
		return err
	})
	return seconds, err
}

// printMemory shows the members' resident memory. That includes the pages of files that they have mapped.
func (s *site) printMemory(ctx context.Context) error {
	return s.eachMember(ctx, func(name string, process procfs.Proc) error {
		status, err := process.NewStatus()
		fmt.Printf("  %-30s %.2f GB, and %.2f at most\n", name+"'s memory", float64(status.VmRSS)/1e9, float64(status.VmHWM)/1e9)
		return err
	})
}

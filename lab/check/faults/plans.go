package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

const (
	// settling outlasts the 20 s that the store gets to recover, so that the
	// next fault finds it without excuses.
	settling = 22 * time.Second
	// giveUp ends a run whose store does not come back.
	giveUp = 90 * time.Second
)

// act is episodes that play at once. A drizzle of instance faults may go with them.
type act struct {
	episodes []episode
	drizzle  bool
}

func (a act) name() string {
	var names []string
	for _, e := range a.episodes {
		names = append(names, e.name)
	}
	if a.drizzle {
		names = append(names, "drizzle")
	}
	return strings.Join(names, "+")
}

func (a act) harmless() bool {
	return !slices.ContainsFunc(a.episodes, func(e episode) bool { return !e.harmless })
}

func (a act) long() bool {
	return slices.ContainsFunc(a.episodes, func(e episode) bool { return e.long })
}

// Every lists each role and action of the lab API, as history.Fault names them,
// but for those that Rivals and Clocks play.
func Every() []string {
	return []string{
		"instance kill", "instance pause", "instance cut", "instance duplicate", "instance corrupt", "instance forget",
		"scheduler kill", "scheduler pause",
		"gateway kill", "gateway pause", "gateway cut", "gateway wipe", "gateway rollback",
		"catalog kill", "catalog pause", "catalog cut", "catalog wipe", "catalog rollback",
		"backing kill", "backing pause", "backing cut", "backing throttle",
		"backing errors", "backing resets", "backing hangs", "backing lost_replies",
	}
}

func (in *Injector) chosen(only *regexp.Regexp) (all, short []episode) {
	all = slices.Concat(hostEpisodes(in.Cluster), agentEpisodes(len(in.Cluster.Agents)), episodes(), slowEpisodes(len(in.Cluster.Agents)), zoneEpisodes(in.Cluster))
	all = slices.DeleteFunc(all, func(e episode) bool {
		if only == nil {
			return e.aimed
		}
		return !only.MatchString(e.name)
	})
	return all, slices.DeleteFunc(slices.Clone(all), func(e episode) bool { return e.long })
}

// Tour plays every short episode once, briefly, and goes on as soon as the store
// serves again. If only is not nil, it picks episodes by name.
func (in *Injector) Tour(ctx context.Context, only *regexp.Regexp) error {
	random := rand.New(rand.NewPCG(in.Seed, 0))
	all, short := in.chosen(only)
	if len(all) == 0 {
		return fmt.Errorf("--only %q picks no episode: some exist only with --up=--agents=2, or --up=--zones=3", only)
	}
	sleep(ctx, 5*time.Second) // a rollback needs a past
	// Faults in a row on two members would excuse an outage, so one takes them all.
	cast := scene{hold: 1500 * time.Millisecond, gateway: random.IntN(len(in.Cluster.S3)), member: in.leader(ctx)}
	for i, e := range short {
		if err := in.perform(ctx, act{episodes: []episode{e}, drizzle: only == nil && !e.harmless && i%3 == 0}, cast, random); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(short, func(e episode) bool { return !e.harmless }) {
		sleep(ctx, settling)
	}
	return ctx.Err()
}

// Soak plays episodes alone and together, in random order, until the clock says
// until. After each, the store gets its whole time to recover, and no more.
// A whole soak goes on beyond that until it has played every long episode.
func (in *Injector) Soak(ctx context.Context, only *regexp.Regexp, until history.Time, whole bool) error {
	random := rand.New(rand.NewPCG(in.Seed, 1))
	for acts := []act(nil); in.Recorder.Now() < until || whole && slices.ContainsFunc(acts, act.long); acts = acts[1:] {
		if len(acts) == 0 {
			acts = in.drawRound(only, random)
		}
		cast := scene{
			hold:    seconds([]float64{0.5, 2, 5, 8, 12}[random.IntN(5)]),
			gateway: random.IntN(len(in.Cluster.S3)), member: in.leader(ctx) + random.IntN(4)%members,
		}
		if err := in.perform(ctx, acts[0], cast, random); err != nil {
			return err
		}
		if err := in.settle(ctx, acts[0], random); err != nil {
			return err
		}
	}
	return nil
}

// drawRound has every episode alone, and half as many pairs. The second of a
// pair is of one node, or milder, so that the pair seldom excuses everything.
func (in *Injector) drawRound(only *regexp.Regexp, random *rand.Rand) (acts []act) {
	all, short := in.chosen(only)
	for _, e := range all {
		acts = append(acts, act{episodes: []episode{e}})
	}
	short = slices.DeleteFunc(short, func(e episode) bool { return e.alone })
	mild := short[:min(len(short), len(hostEpisodes(in.Cluster))+len(agentEpisodes(len(in.Cluster.Agents)))+len(memoryEpisodes())+len(singleNodeEpisodes()))]
	for range len(short) / 2 {
		first, second := short[random.IntN(len(short))], mild[random.IntN(len(mild))]
		acts = append(acts, act{episodes: []episode{first, second}, drizzle: true})
	}
	if only == nil || len(acts) == 0 {
		acts = append(acts, act{drizzle: true}, act{drizzle: true}, act{drizzle: true})
	}
	random.Shuffle(len(acts), func(i, j int) { acts[i], acts[j] = acts[j], acts[i] })
	// A round can outlast the soak. The tour has played all but the long ones, so they go first.
	long := slices.DeleteFunc(slices.Clone(acts), func(a act) bool { return !a.long() })
	return append(long, slices.DeleteFunc(acts, act.long)...)
}

// stage runs plays at once, each in a scene of its own. The first to fail ends them all.
func (in *Injector) stage(ctx context.Context, name string, cast scene, random *rand.Rand, plays ...func(*scene)) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var running sync.WaitGroup
	for _, play := range plays {
		s := cast
		s.Injector, s.ctx, s.fail, s.name, s.random = in, ctx, fail, name, rand.New(rand.NewPCG(random.Uint64(), 0))
		running.Go(func() { play(&s) })
	}
	running.Wait()
	return context.Cause(ctx)
}

// perform plays an act, heals it, and waits until every gateway serves.
func (in *Injector) perform(ctx context.Context, a act, cast scene, random *rand.Rand) error {
	fmt.Fprintf(in.Progress, "%7.1fs %s\n", in.Recorder.Now().Seconds(), a.name())
	var playing sync.WaitGroup
	var plays []func(*scene)
	for i, e := range a.episodes {
		playing.Add(1)
		plays = append(plays, func(s *scene) {
			defer playing.Done()
			s.wait(time.Duration(i) * seconds(s.random.Float64()*s.hold.Seconds()))
			e.play(s)
		})
	}
	if a.drizzle {
		plays = append(plays, func(s *scene) {
			stop, cancel := context.WithCancel(s.ctx)
			go func() {
				playing.Wait()
				cancel()
			}()
			drizzle(s, stop)
		})
	}
	if err := in.stage(ctx, a.name(), cast, random, plays...); err != nil {
		return err
	}
	if err := in.heal(ctx); err != nil {
		return err
	}
	go in.watchRejoin(ctx)
	defer in.Recorder.EndPhase(history.Phase{Kind: history.Recovery, Episode: a.name(), From: in.Recorder.Now()})
	return in.Load.AwaitService(ctx, giveUp)
}

// settle waits out the store's time to recover from an act. A drizzle goes on.
func (in *Injector) settle(ctx context.Context, a act, random *rand.Rand) error {
	var length time.Duration
	in.Recorder.Update(func(h *history.History) {
		for _, phase := range h.Phases {
			if phase.Kind == history.Recovery {
				length = phase.From + settling - in.Recorder.Now()
			}
		}
	})
	if a.harmless() && !a.drizzle {
		length = 2 * time.Second
	}
	stop, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	return in.stage(ctx, a.name(), scene{}, random, func(s *scene) {
		if a.drizzle {
			drizzle(s, stop)
		}
		<-stop.Done()
	})
}

// Storm runs calm for a minute, lets the clients rest, and then kills so many
// instances within a minute as they return, with a quarter as many duplicates about.
func (in *Injector) Storm(ctx context.Context, kills int, lull time.Duration) error {
	return in.stage(ctx, "storm", scene{}, rand.New(rand.NewPCG(in.Seed, 2)), func(s *scene) {
		s.wait(10 * time.Second)
		from := in.Recorder.Now()
		s.wait(time.Minute)
		in.Recorder.EndPhase(history.Phase{Kind: history.Calm, From: from})
		// Taken afterwards, the time would leave out the clients who woke before we did.
		from = in.Recorder.Now() + lull
		in.Load.Lull(ctx, lull)
		fmt.Fprintf(in.Progress, "%7.1fs storm\n", from.Seconds())
		s.start(labapi.Fault{Role: labapi.RoleInstance, Action: labapi.Duplicate, Count: (kills + 3) / 4, OverS: 30})
		s.suffer(labapi.Fault{Role: labapi.RoleInstance, Action: labapi.Kill, Count: kills, OverS: 60}, time.Minute)
		in.Recorder.EndPhase(history.Phase{Kind: history.Storm, From: from})
	})
}

// Finale has destroy end the whole cluster, while writes queue for a slow
// bucket: any that was acknowledged too early is then lost. It records that as
// the death of every gateway and agent.
func (in *Injector) Finale(ctx context.Context, destroy func()) error {
	fmt.Fprintf(in.Progress, "%7.1fs finale\n", in.Recorder.Now().Seconds())
	return in.stage(ctx, history.Finale, scene{}, rand.New(rand.NewPCG(in.Seed, 3)), func(s *scene) {
		flood := usualBacklog()
		s.start(flood.throttle())
		defer in.Load.Flood(ctx, flood.writers, flood.size)()
		defer in.Load.LeaveUploads(ctx)() // a part is acknowledged by other rules than a PUT
		s.wait(5 * time.Second)
		death := history.Fault{Episode: s.name, Asked: in.Recorder.Now(), Undoing: never, Undone: never}
		destroy()
		death.Began = in.Recorder.Now()
		death.Role = labapi.RoleGateway
		death.Action = labapi.Kill
		for i := range in.Cluster.S3 {
			death.Victims = append(death.Victims, fmt.Sprint("gateway-", i))
		}
		for i := range in.Cluster.Agents {
			death.Victims = append(death.Victims, fmt.Sprint("agent-", i))
		}
		in.Recorder.Update(func(h *history.History) { h.Faults = append(h.Faults, death) })
	})
}

// Restarted records that the cluster of the Finale serves again.
func (in *Injector) Restarted() { in.closeFaults(in.Recorder.Now()) }

package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

const members = 3

// episode is a short story of faults. Whoever plays it heals them afterwards.
type episode struct {
	name string
	play func(*scene)
	// harmless means that the store gets no time to recover from it.
	harmless bool
	// long episodes are played only in a soak, and only alone.
	long bool
	// alone keeps a short one out of pairs, since it has the other clients rest, and so a second fault would meet none.
	alone bool
	// aimed episodes are played only if they are picked by name.
	aimed bool
}

// scene is one playing of an episode. A fault that cannot be injected ends ctx.
type scene struct {
	*Injector
	ctx    context.Context
	fail   context.CancelCauseFunc
	name   string
	random *rand.Rand
	// hold is how long a fault lasts, unless the episode knows better.
	hold time.Duration
	// gateway and member are the victims, where one is needed.
	gateway, member int
}

func (s *scene) start(fault labapi.Fault) {
	if err := s.inject(s.ctx, s.name, fault); err != nil {
		s.fail(err)
	}
}

func (s *scene) wait(length time.Duration) { sleep(s.ctx, length) }

func (s *scene) suffer(fault labapi.Fault, length time.Duration) {
	s.start(fault)
	s.wait(length)
}

func onAll(role labapi.Role, action labapi.Action) labapi.Fault {
	return labapi.Fault{Role: role, Action: action, Count: labapi.All}
}

func onMembers(action labapi.Action, indexes ...int) labapi.Fault {
	fault := labapi.Fault{Role: labapi.RoleCatalog, Action: action}
	for _, i := range indexes {
		fault.Names = append(fault.Names, fmt.Sprint("catalog-", i%members))
	}
	return fault
}

func (s *scene) onGateway(action labapi.Action) labapi.Fault {
	return labapi.Fault{Role: labapi.RoleGateway, Action: action, Names: []string{fmt.Sprint("gateway-", s.gateway)}}
}

func instanceActions() []labapi.Action {
	return []labapi.Action{labapi.Corrupt, labapi.Duplicate, labapi.Forget, labapi.Pause, labapi.Cut, labapi.Kill}
}

func nodeActions() []labapi.Action {
	return []labapi.Action{labapi.Pause, labapi.Cut, labapi.Kill, labapi.Rollback, labapi.Wipe}
}

// episodes go from mild to grave, so that in one quick pass the time that the
// store is given to recover from one never excuses it in a milder one.
func episodes() []episode {
	return slices.Concat(memoryEpisodes(), singleNodeEpisodes(), edgeEpisodes(), linkedEpisodes(), backingEpisodes(),
		outageEpisodes(), momentEpisodes(), longEpisodes(), aimedEpisodes())
}

func memoryEpisodes() (all []episode) {
	for _, action := range instanceActions() {
		all = append(all, episode{name: "instances-" + string(action), harmless: true, play: func(s *scene) {
			s.suffer(labapi.Fault{Role: labapi.RoleInstance, Action: action, Count: 3}, s.hold/2)
			s.suffer(onAll(labapi.RoleInstance, action), s.hold)
		}})
	}
	for _, action := range []labapi.Action{labapi.Pause, labapi.Kill} {
		all = append(all, episode{name: "scheduler-" + string(action), harmless: true, play: func(s *scene) {
			s.suffer(onAll(labapi.RoleScheduler, action), s.hold)
		}})
	}
	return all
}

func singleNodeEpisodes() (all []episode) {
	// A fault that ends sooner than this could never cause a forbidden stall.
	const outlastsStall = 4 * time.Second
	hold := func(s *scene, action labapi.Action) time.Duration {
		if action == labapi.Rollback || action == labapi.Wipe {
			return s.hold // while they last, these are kills
		}
		return max(s.hold, outlastsStall)
	}
	for _, action := range nodeActions() {
		all = append(all, episode{name: "member-" + string(action), play: func(s *scene) {
			s.suffer(onMembers(action, s.member), hold(s, action))
		}})
	}
	for _, action := range nodeActions() {
		all = append(all, episode{name: "gateway-" + string(action), play: func(s *scene) {
			s.suffer(s.onGateway(action), hold(s, action))
		}})
	}
	return all
}

func backingEpisodes() (all []episode) {
	all = append(all, episode{name: "backing-throttle", harmless: true, play: func(s *scene) {
		s.suffer(labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Throttle, Factor: 0.1}, s.hold)
	}})
	for _, action := range []labapi.Action{labapi.Errors, labapi.Resets, labapi.LostReplies, labapi.Hangs} {
		all = append(all, episode{name: "backing-" + string(action), play: func(s *scene) {
			s.suffer(labapi.Fault{Role: labapi.RoleBacking, Action: action, Rate: 0.1 + 0.4*s.random.Float64()}, s.hold)
		}})
	}
	for _, action := range []labapi.Action{labapi.Kill, labapi.Pause} {
		all = append(all, episode{name: "backing-" + string(action), play: func(s *scene) {
			s.suffer(onAll(labapi.RoleBacking, action), s.hold)
		}})
	}
	return append(all, episode{name: "backing-cut", play: func(s *scene) {
		s.suffer(onAll(labapi.RoleBacking, labapi.Cut), 11*time.Second) // writes get 10 s to be refused
	}})
}

func outageEpisodes() (all []episode) {
	for _, action := range nodeActions() {
		all = append(all, episode{name: "majority-" + string(action), play: func(s *scene) {
			s.suffer(onMembers(action, s.member, s.member+1), s.hold)
		}})
	}
	for _, action := range []labapi.Action{labapi.Rollback, labapi.Wipe} {
		all = append(all, episode{name: "catalog-" + string(action), play: func(s *scene) {
			s.suffer(onAll(labapi.RoleCatalog, action), s.hold)
		}})
	}
	return append(all,
		episode{name: "flicker", play: flicker}, episode{name: "alone", play: alone},
		episode{name: "amnesia", play: amnesia}, episode{name: "blackout", play: blackout})
}

// flicker cuts off each member in turn, so that whichever a gateway reads from
// falls behind the others under it.
func flicker(s *scene) {
	for i := range 2 * members {
		fault := onMembers(labapi.Cut, s.member+i)
		fault.ForS = 0.5
		s.suffer(fault, time.Second)
	}
}

// alone leaves each member in turn without the others, too briefly for gateways
// to move. So whichever one a gateway reads from is asked while it must not answer.
func alone(s *scene) {
	for i := range 2 * members {
		fault := onMembers(labapi.Pause, i+1, i+2)
		fault.ForS = 0.5
		s.suffer(fault, time.Second)
	}
}

// amnesia is the case that loses data in plain etcd. Writes reach only the
// leader and one follower; then the leader dies, that follower forgets them,
// and it meets the member that never had them.
func amnesia(s *scene) {
	leader := s.leader(s.ctx)
	lag, forget := onMembers(labapi.Cut, leader+1), onMembers(labapi.Rollback, leader+2)
	lag.ForS, forget.ForS = 4, 0.5
	s.suffer(lag, 3*time.Second)
	s.start(onMembers(labapi.Kill, leader))
	s.suffer(forget, max(s.hold, 6*time.Second))
}

// blackout kills every process at once.
func blackout(s *scene) {
	for _, role := range []labapi.Role{labapi.RoleGateway, labapi.RoleBacking, labapi.RoleScheduler, labapi.RoleCatalog} {
		s.start(onAll(role, labapi.Kill))
	}
	s.wait(time.Second)
}

func longEpisodes() []episode {
	const outlastsHang = 33 * time.Second
	return []episode{
		{name: "backlog", long: true, harmless: true, play: usualBacklog().play},
		{name: "blink", long: true, play: blink},
		{name: "rewarm", long: true, play: func(s *scene) {
			// With the bucket gone, only what is back in memory can be read.
			s.suffer(onAll(labapi.RoleInstance, labapi.Kill), 23*time.Second)
			s.suffer(onAll(labapi.RoleBacking, labapi.Cut), 11*time.Second)
		}},
		{name: "long-instances-pause", long: true, harmless: true, play: func(s *scene) {
			s.suffer(onAll(labapi.RoleInstance, labapi.Pause), outlastsHang)
		}},
		{name: "long-backing-hangs", long: true, play: func(s *scene) {
			// Long enough for hung uploads to fill a gateway, which must be rid of them in time.
			s.suffer(labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Hangs, Rate: 0.5}, 13*time.Second)
		}},
		{name: "long-gateway-cut", long: true, play: func(s *scene) { s.suffer(s.onGateway(labapi.Cut), outlastsHang) }},
		{name: "long-gateway-cut_bucket", long: true, play: func(s *scene) {
			// Agents get 10 s to send their writes elsewhere, and must then be seen to do so.
			s.suffer(s.onGateway(labapi.CutBucket), 20*time.Second)
		}},
		{name: "long-gateway-pause", long: true, play: func(s *scene) { s.suffer(s.onGateway(labapi.Pause), 25*time.Second) }},
		{name: "long-majority-pause", long: true, play: func(s *scene) {
			s.suffer(onMembers(labapi.Pause, s.member, s.member+1), outlastsHang)
		}},
	}
}

// blink cuts off the leader for about as long as an election takes, so that it
// returns in the middle of one. It keeps to that member, since a second would excuse a stall.
func blink(s *scene) {
	fault := onMembers(labapi.Cut, s.leader(s.ctx))
	fault.ForS = 0.9
	for range 6 {
		s.suffer(fault, 2*time.Second)
	}
}

// backlog is writers that offer far more than the bucket takes.
type backlog struct {
	writers int
	size    int64
	mbPerS  float64
	length  time.Duration
}

func usualBacklog() backlog {
	return backlog{writers: 48, size: 2 << 20, mbPerS: 40, length: 30 * time.Second}
}

func (b backlog) throttle() labapi.Fault {
	return labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Throttle, TotalMBPerS: b.mbPerS}
}

// play opens and closes its phase while no write is under way. The bytes of
// one that spanned either end would use the bandwidth, and count as wasted.
func (b backlog) play(s *scene) {
	fault := b.throttle()
	fault.OwnOnly = true
	var from history.Time
	s.Load.BetweenWrites(func() {
		s.start(fault)
		from = s.Recorder.Now()
	})
	defer s.Load.Flood(s.ctx, b.writers, b.size)()
	s.wait(b.length)
	s.Load.BetweenWrites(func() {
		s.Recorder.EndPhase(history.Phase{Kind: history.Backlog, From: from, Bandwidth: b.mbPerS * 1e6})
	})
}

// drizzle hits a few instances about three times a second, until stop ends.
func drizzle(s *scene, stop context.Context) {
	for ; stop.Err() == nil; sleep(stop, 300*time.Millisecond) {
		fault := labapi.Fault{Role: labapi.RoleInstance, Count: 1, ForS: 0.1 + 2*s.random.Float64()}
		fault.Action = instanceActions()[s.random.IntN(len(instanceActions()))]
		if s.random.IntN(20) == 0 {
			fault.Count = 6 // more than a stripe's parity
		}
		s.start(fault)
	}
}

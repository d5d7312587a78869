package faults

// This file has the faults at the edges of a cluster: between it and its clients, in one direction, in its
// power supply and in a linked bucket. They are played only if they are picked by name. Most need the lab's filters.

import (
	"slices"
	"time"

	"mayfly/lab/cluster/labapi"
)

// outlastsQuitters is longer than any client that gives up waits, and than a stall may be.
const outlastsQuitters = 5 * time.Second

func aimedAt(name string, play func(*scene)) episode {
	return episode{name: name, aimed: true, play: play}
}

func (s *scene) onMember(action labapi.Action) labapi.Fault { return onMembers(action, s.member) }

// edgeEpisodes each have one node for their victim.
func edgeEpisodes() []episode {
	lasting := func(name string, victim func(*scene, labapi.Action) labapi.Fault, action labapi.Action, least time.Duration) episode {
		return aimedAt(name, func(s *scene) { s.suffer(victim(s, action), max(s.hold, least)) })
	}
	member, gateway := (*scene).onMember, (*scene).onGateway
	// Agents get 10 s to send their writes elsewhere, and must then be seen to do so.
	const outlastsDiverting = 14 * time.Second
	return []episode{
		lasting("one-way-member-in", member, labapi.CutIn, outlastsQuitters),
		lasting("one-way-member-out", member, labapi.CutOut, outlastsQuitters),
		lasting("refused-member", (*scene).onLeader, labapi.Refused, outlastsQuitters),
		aimedAt("power-member", func(s *scene) { s.losePower(s.onLeader("")) }),
		lasting("drain", gateway, labapi.Drain, time.Second),
		lasting("clients-cut", gateway, labapi.CutClients, outlastsQuitters),
		aimedAt("clients-unheard", unheard),
		lasting("one-way-gateway-in", gateway, labapi.CutIn, outlastsQuitters),
		lasting("one-way-gateway-out", gateway, labapi.CutOut, outlastsQuitters),
		lasting("refused-gateway", gateway, labapi.Refused, outlastsDiverting),
		{name: "clients-and-nodes-cut", aimed: true, long: true, play: func(s *scene) {
			s.start(s.onGateway(labapi.Cut))
			s.suffer(s.onGateway(labapi.CutClients), 15*time.Second)
		}},
		aimedAt("power-gateway", func(s *scene) { s.losePower(s.onGateway("")) }),
	}
}

// unheard cuts a gateway from its clients until they have given up, and made their next calls elsewhere.
// Their kernels then send the first requests again, but the FINs behind those never arrive.
func unheard(s *scene) {
	// TCP tries again 6.2 s after its first try.
	const retransmitted = 9 * time.Second
	cut := s.onGateway(labapi.CutClients)
	cut.ForS = outlastsQuitters.Seconds()
	s.start(s.onGateway(labapi.LoseHangUps))
	s.suffer(cut, retransmitted)
}

// losePower differs from a kill in that nobody is told: the victims fall silent, and are dead only when
// they are heard of again. A member gets an older disk, which lacks more than what it had not synced.
func (s *scene) losePower(victims ...labapi.Fault) {
	strike := func(action labapi.Action, roles ...labapi.Role) {
		for _, fault := range victims {
			if slices.Contains(roles, fault.Role) {
				fault.Action = action
				s.start(fault)
			}
		}
	}
	strike(labapi.Pause, labapi.RoleBacking, labapi.RoleCatalog, labapi.RoleGateway, labapi.RoleScheduler)
	strike(labapi.Cut, labapi.RoleCatalog, labapi.RoleGateway)
	strike(labapi.CutClients, labapi.RoleGateway)
	s.wait(max(s.hold, outlastsQuitters))
	strike(labapi.Kill, labapi.RoleBacking, labapi.RoleGateway, labapi.RoleScheduler)
	strike(labapi.Rollback, labapi.RoleCatalog)
}

func powerOutage(s *scene) {
	s.losePower(onAll(labapi.RoleBacking, ""), onAll(labapi.RoleCatalog, ""), onAll(labapi.RoleGateway, ""), onAll(labapi.RoleScheduler, ""))
}

// linkedEpisodes fail a linked bucket alone. Requests for the store's own have no excuse meanwhile.
func linkedEpisodes() (all []episode) {
	for _, action := range []labapi.Action{labapi.Conflicts, labapi.Errors, labapi.Resets, labapi.LostReplies, labapi.Hangs} {
		all = append(all, aimedAt("linked-"+string(action), func(s *scene) {
			s.suffer(labapi.Fault{Role: labapi.RoleBacking, Action: action, Rate: 0.3, LinkedOnly: true}, max(s.hold, 3*time.Second))
		}))
	}
	return append(all, aimedAt("linked-cut", func(s *scene) {
		s.suffer(labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Cut, LinkedOnly: true}, 12*time.Second) // refusals get 10 s
	}))
}

package faults

import (
	"fmt"
	"time"

	"mayfly/lab/cluster/labapi"
)

// slowEpisodes are aimed because each takes half a minute, and its verdict needs a quiet machine. See journal/slow-nodes-and-zones.md.
func slowEpisodes(agents int) []episode {
	const (
		// calm outlasts what the judge compares with, and length the 10 s that the store gets to notice.
		calm   = 10 * time.Second
		length = 20 * time.Second
	)
	slow := func(name string, victim func(*scene) labapi.Fault) episode {
		return episode{name: name + "-slow", aimed: true, play: func(s *scene) {
			s.wait(calm)
			fault := victim(s)
			if fault.Role == labapi.RoleScheduler {
				fault.DelayMS = 800
			} else {
				fault.Factor = 0.1
			}
			s.suffer(fault, length)
		}}
	}
	all := []episode{
		slow("scheduler", func(*scene) labapi.Fault { return onAll(labapi.RoleScheduler, labapi.Slow) }),
		slow("follower", func(s *scene) labapi.Fault { return onMembers(labapi.Slow, s.leader(s.ctx)+1) }),
		slow("leader", func(s *scene) labapi.Fault { return onMembers(labapi.Slow, s.leader(s.ctx)) }),
		slow("gateway", func(s *scene) labapi.Fault { return s.onGateway(labapi.Slow) }),
	}
	if agents > 1 {
		all = append(all, slow("agent", func(*scene) labapi.Fault {
			return labapi.Fault{Role: labapi.RoleAgent, Action: labapi.Slow, Names: []string{fmt.Sprint("agent-", agents-1)}}
		}))
	}
	return all
}

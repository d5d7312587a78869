package faults

import (
	"fmt"
	"time"

	"mayfly/lab/cluster/labapi"
)

// agentEpisodes pause and kill the last of a cluster's agents, if it has any. The
// others are then without excuse when the gateways' faults follow.
func agentEpisodes(agents int) (all []episode) {
	if agents == 0 {
		return nil
	}
	// An agent that is paused for this long wakes to find every probe overdue.
	const outlastsProbes = 4 * time.Second
	for _, action := range []labapi.Action{labapi.Pause, labapi.Kill} {
		fault := labapi.Fault{Role: labapi.RoleAgent, Action: action, Names: []string{fmt.Sprint("agent-", agents-1)}}
		all = append(all, episode{name: "agent-" + string(action), play: func(s *scene) { s.suffer(fault, max(s.hold, outlastsProbes)) }})
	}
	return all
}

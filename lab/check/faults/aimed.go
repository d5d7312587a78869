package faults

import (
	"time"

	"mayfly/lab/cluster/labapi"
)

// aimedEpisodes each set up one case that the others meet only by luck, or never.
func aimedEpisodes() []episode {
	return []episode{
		{name: "garbled-bodies", aimed: true, play: func(s *scene) {
			s.suffer(labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Garbles, Rate: 0.2}, 10*time.Second)
		}},
		// The log goes on, so parts are announced whose bytes never arrive. Give --transfers.
		{name: "denied-segments", aimed: true, play: func(s *scene) {
			s.suffer(labapi.Fault{Role: labapi.RoleBacking, Action: labapi.DeniesSegments, Rate: 0.3}, 15*time.Second)
		}},
		{name: "cold-outage", aimed: true, play: coldOutage},
		{name: "stuttering-log", aimed: true, play: stutteringLog},
	}
}

// coldOutage takes the bucket away for longer than a request may hang, while a crowd asks for what only the bucket has.
func coldOutage(s *scene) {
	s.start(onAll(labapi.RoleBacking, labapi.Cut))
	s.start(onAll(labapi.RoleInstance, labapi.Kill))
	defer s.Load.Rush(s.ctx)()
	s.wait(40 * time.Second)
}

// stutteringLog stops the bucket for longer than a client of --retries waits, but not for so long that
// writes are refused. So a write that was given up and the one sent in its place reach the log together.
func stutteringLog(s *scene) {
	fault := onAll(labapi.RoleBacking, labapi.Pause)
	fault.ForS = 2.8
	for range 5 {
		s.suffer(fault, 5*time.Second)
	}
}

package faults

import (
	"time"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

// aimedEpisodes each set up one case that the others meet only by luck, or never.
func aimedEpisodes() []episode {
	return []episode{
		// Give --up=--shared-prefix-limit, or the reads are spread over too many prefixes to meet the limit.
		{name: "storm-at-the-rate-limit", aimed: true, harmless: true, play: stormAtTheRateLimit},
		// Give --up=--gateways=8. Each of them alone has room for more than the bucket takes.
		{name: "wide-overflow", aimed: true, harmless: true, play: backlog{writers: 120, size: 8 << 20, mbPerS: 20, length: time.Minute}.play},
		{name: "skew-by-days", aimed: true, play: skewByDays},
		{name: "conflicting-writes", aimed: true, play: func(s *scene) {
			s.suffer(labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Conflicts, Rate: 0.3}, 5*time.Second)
		}},
		{name: "garbled-bodies", aimed: true, play: func(s *scene) {
			s.suffer(labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Garbles, Rate: 0.2}, 10*time.Second)
		}},
		// The log goes on, so writes are staged whose bytes never arrive. Give --transfers.
		{name: "denied-segments", aimed: true, play: func(s *scene) {
			s.suffer(labapi.Fault{Role: labapi.RoleBacking, Action: labapi.DeniesSegments, Rate: 0.3}, 15*time.Second)
		}},
		{name: "cold-outage", aimed: true, play: coldOutage},
		{name: "stuttering-log", aimed: true, play: stutteringLog},
		{name: "power-all", aimed: true, play: powerOutage},
		{name: "crash-loop", aimed: true, play: crashLoop},
	}
}

// stormAtTheRateLimit kills every instance three times, while hundreds of clients read small ranges and
// the bucket takes a tenth of its usual requests. Every read must succeed.
func stormAtTheRateLimit(s *scene) {
	startReaders, err := s.Load.PrepareNibbling(s.ctx)
	if err != nil {
		s.fail(err)
		return
	}
	s.start(labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Throttle, Factor: 0.1})
	s.start(onAll(labapi.RoleInstance, labapi.Kill))
	defer s.Recorder.EndPhase(history.Phase{Kind: history.RateLimit, From: s.Recorder.Now()})
	defer startReaders()()
	s.wait(5 * time.Second)
	s.suffer(onAll(labapi.RoleInstance, labapi.Kill), 5*time.Second)
	s.suffer(onAll(labapi.RoleScheduler, labapi.Kill), 10*time.Second) // so that none comes back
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

// crashLoop kills the gateways in turn, so that agents have gone back to each before its next death. Give --stream.
func crashLoop(s *scene) {
	for i := range 12 {
		s.gateway = i % len(s.Cluster.S3)
		fault := s.onGateway(labapi.Kill)
		fault.ForS = 0.5
		s.suffer(fault, 4*time.Second)
	}
}

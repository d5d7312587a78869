package faults

import (
	"time"

	"mayfly/lab/cluster/labapi"
)

// momentEpisodes bring clients of their own, which aim at a moment of some milliseconds. They look for wrong
// answers, which no fault excuses, so they lose nothing by following the gravest episodes.
func momentEpisodes() []episode {
	return []episode{
		{name: "renames", harmless: true, play: func(s *scene) {
			defer s.Load.Rename(s.ctx)()
			s.suffer(onAll(labapi.RoleInstance, labapi.Kill), 8*time.Second) // for the collector
		}},
		{name: "chased-writes", harmless: true, play: func(s *scene) {
			defer s.Load.Chase(s.ctx)()
			s.suffer(onAll(labapi.RoleInstance, labapi.Kill), 5*time.Second)
		}},
		{name: "outrun-expiry", harmless: true, play: func(s *scene) {
			defer s.Load.OutrunExpiry(s.ctx)()
			s.suffer(onAll(labapi.RoleInstance, labapi.Kill), 20*time.Second)
		}},
		{name: "replaced-in-mid-stream", harmless: true, play: func(s *scene) {
			s.Load.ReplaceInMidStream(s.ctx, func() { s.start(onAll(labapi.RoleInstance, labapi.Kill)) })
		}},
		{name: "second-thoughts", alone: true, play: secondThoughts},
		{name: "wipe-behind-a-write", alone: true, play: wipeBehindAWrite},
	}
}

// secondThoughts stops the bucket under an idle log, while clients give up a write and send another. So both begin
// at the same entry, and both reach the log. A busy log would keep the first in its queue, and drop it when its client left.
func secondThoughts(s *scene) {
	pause := onAll(labapi.RoleBacking, labapi.Pause)
	pause.ForS = 0.6
	for range 3 {
		s.Load.Hush(s.ctx)
		s.start(pause)
		s.Load.ThinkAgain(s.ctx)
		s.wait(seconds(pause.ForS))
	}
}

// wipeBehindAWrite loses the catalog as soon as a write is acknowledged, when the log has not yet settled it. Another
// entry may settle it first, so there are several tries.
func wipeBehindAWrite(s *scene) {
	for try := range 4 {
		leader := s.leader(s.ctx)
		wipe := onMembers(labapi.Wipe, leader, leader+1, leader+2)
		wipe.ForS = 0.5
		s.Load.Hush(s.ctx)
		s.Load.WriteOnce(s.ctx, try%2 == 1)
		s.suffer(wipe, time.Second)
		if err := s.Load.AwaitService(s.ctx, giveUp); err != nil {
			s.fail(err)
			return
		}
	}
}

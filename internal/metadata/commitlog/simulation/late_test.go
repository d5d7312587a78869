package simulation

// These tests have a judge's entries land after another has taken its place. The gateways have sent their commands
// again by then, so the successor may judge the same commands on the same state. Faults that are drawn for single
// calls almost never bring all of that together.

import (
	"math/rand/v2"
	"testing"
	"time"

	stored "mayfly/internal/metadata/commitlog/history"
)

// ending is how a judge loses its place.
type ending int

const (
	dies ending = iota
	isDeposed
	isRefused // its first entry gets 403, so the same leader starts again with a new judge
	endings
)

// landing is when a late request reaches the bucket.
type landing int

const (
	withSuccessor landing = iota // just before the successor's first entry, and so after it has looked for such requests
	afterSuccessor
	beforeSuccessor
	never
	landings
)

// succession is two requests whose entries are on their way when their judge loses its place.
type succession struct {
	first, second request
	apart         time.Duration
	secondDies    bool // its gateway does, so that only the first is sent again
	ending        ending
	landings      [4]landing // of the two entries' originals and copies
}

// play reports whether it came to that: both entries were held up, and a successor sent one of its own.
func (s *script) play(c succession) bool {
	before, err := s.snapshot()
	if err != nil {
		return false
	}
	leader := s.leader()
	var late []*gate
	for _, number := range []uint64{before.Head.Number + 1, before.Head.Number + 2} {
		for _, key := range stored.EntryKeys(number) {
			late = append(late, s.hold(leader.name, "bucket create "+key, 0))
		}
	}
	s.begin(1, c.first)
	late[0].reachedWithin(time.Second)
	time.Sleep(c.apart)
	s.begin(2, c.second)
	bothHeld := late[2].reachedWithin(time.Second)
	time.Sleep(time.Millisecond) // for its copy
	if c.secondDies {
		s.gateway(2).crash()
		time.Sleep(time.Millisecond)
	}

	for _, g := range late {
		g.retired.Store(true)
	}
	successor := s.hold("member", "bucket create log/0", 0)
	due := map[landing][]*gate{}
	switch c.ending {
	case dies:
		leader.crash()
	case isDeposed:
		s.depose(0)
	}
	for i, g := range late {
		switch {
		case c.ending != isRefused:
			due[c.landings[i]] = append(due[c.landings[i]], g)
		case i < 2:
			g.open(refuse)
		default:
			g.open(none)
		}
	}
	openAll(due[beforeSuccessor], landAnyway)
	succeeded := successor.reachedWithin(3 * time.Second)
	openAll(due[withSuccessor], landAnyway)
	successor.open(none)
	time.Sleep(90 * time.Millisecond) // its entry has landed, and the next has not
	openAll(due[afterSuccessor], landAnyway)
	openAll(due[never], loseRequest)
	s.clients.Wait()
	time.Sleep(3 * time.Second) // for all to be back
	for key := range keys {
		s.do(0, request{verb: get, key: key})
	}
	return bothHeld && succeeded
}

func openAll(gates []*gate, f fault) {
	for _, g := range gates {
		g.open(f)
	}
}

func mustPlay(t *testing.T, c succession) {
	for _, way := range []way{direct, witnessed, unclaimed} {
		playScript(t, 1, settings{Way: way, HangUps: true}, func(s *script) {
			if !s.play(c) {
				t.Errorf("in the %v way, no successor met two late entries", way)
			}
		})
	}
}

func TestALateEntryOfADeadLeaderCancelsNothing(t *testing.T) {
	// The second entry cancels the first one's intent: for its age, and then for a change of its source.
	mustPlay(t, succession{first: request{put, 0, 2}, second: request{put, 1, 3}, apart: 4 * time.Second, secondDies: true})
	mustPlay(t, succession{first: request{copyOver, 1, 0}, second: request{put, 0, 3}, secondDies: true})
}

func TestAnEntryBehindARefusedOneCancelsNothing(t *testing.T) {
	mustPlay(t, succession{first: request{copyOver, 1, 0}, second: request{put, 0, 3}, secondDies: true, ending: isRefused})
}

func drawSuccession(dice *rand.Rand, value byte) succession {
	draw := func(value byte) request { return request{verb(1 + dice.IntN(int(verbs)-1)), dice.IntN(keys), value} }
	c := succession{
		first: draw(value), second: draw(value + 1), secondDies: dice.IntN(3) > 0, ending: ending(dice.IntN(int(endings))),
		apart: time.Duration(dice.IntN(2))*4*time.Second + between(dice, 0, 100*time.Millisecond),
	}
	for i := range c.landings {
		c.landings[i] = landing(max(0, dice.IntN(2*int(landings))-int(landings))) // most land with the successor
	}
	return c
}

func TestLateSeeds(t *testing.T) {
	t.Parallel()
	const rounds = 3
	var played [endings]int
	for seed := uint64(1); seed <= max(*seeds/20, 20); seed++ {
		dice := rand.New(rand.NewPCG(seed, 0))
		playScript(t, seed, settings{Way: wayOf(seed), HangUps: dice.IntN(4) > 0}, func(s *script) {
			for round := range rounds {
				if c := drawSuccession(dice, byte(2+3*round)); s.play(c) { // the first value is staged, and the second inline
					played[c.ending]++
				}
				if dice.IntN(3) == 0 {
					s.rebuild()
				}
			}
		})
	}
	t.Logf("successions by ending: %v", played)
	if min(played[dies], played[isDeposed], played[isRefused]) == 0 {
		t.Fatal("the runs were too tame to show anything")
	}
}

package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mayfly/lab/cluster/labtest"
)

// released returns the real program of the last release, which has the same format as this build.
func released(t *testing.T) string {
	program := filepath.Join(labtest.Bin(t), "505ead59", "mayfly")
	if _, err := os.Stat(program); err != nil {
		t.Skip("`make released` has not built it, which needs the project's history")
	}
	return program
}

func (u *upgrade) rollGateways(program string) {
	for i := range 2 {
		u.gateway(i, program)
		u.awaitGateway(i)
		u.awaitWrites()
	}
}

func TestTheLastReleaseIsUpgradedUnderLoadAndCanBeGoneBackTo(t *testing.T) {
	t.Parallel()
	old := released(t)
	u := &upgrade{site: newSite(t), running: map[int]func(){}}
	u.startBucket("mayfly")
	u.startAll(old)
	u.client(9000).makeBucket(t)
	u.expectNoLoss(append(u.oldAgent(old), u.client(9000), u.client(9001)), func() {
		// A loss of power interrupts the first try, so members of both releases rebuild together.
		u.member(0, "mayfly")
		u.awaitWrites()
		u.stop(2380, 2381, 2382)
		for i, program := range []string{"mayfly", old, old} {
			u.member(i, program)
		}
		u.awaitWrites()
		u.awaitVotes(0, 1, 2)

		u.rollMembers("mayfly")
		u.rollGateways("mayfly")

		u.rollGateways(old)
		u.rollMembers(old)
		u.stop(9090, 9091, 2380, 2381, 2382)
		u.startAll(old) // which rebuilds from what this build has stored
		u.awaitWrites()

		u.asTheGuideSays()
	})
}

func TestABackupOfTheLastReleaseOpensAndCanBeBroughtUpToDate(t *testing.T) {
	t.Parallel()
	old := released(t)
	u := &upgrade{site: newSite(t), running: map[int]func(){}}
	u.startBucket("mayfly", "untouched", "continued")
	backUp := func(program, target string) {
		if output, err := u.command(program, "backup --to "+target+siteBucket+siteCatalog).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
	u.startAll(old)
	e := u.client(9000)
	e.makeBucket(t)
	held := map[string][]byte{"inline": randomBytes(100), "whole": randomBytes(mb), "in parts": randomBytes(9 * mb)}
	must(t, e.put(t.Context(), "inline", held["inline"]))
	must(t, e.put(t.Context(), "whole", held["whole"]))
	putInParts(t, e, "in parts", held["in parts"])
	backUp(old, "untouched")
	backUp(old, "continued")
	u.asTheGuideSays()
	later := randomBytes(mb)
	must(t, e.put(t.Context(), "later", later))
	backUp("mayfly", "continued")
	u.stop(9090, 9091, 2380, 2381, 2382)

	for _, target := range []string{"untouched", "continued"} {
		s := newSite(t)
		onBackup := strings.NewReplacer(siteBucket, " --backing-bucket "+target+" --backing-endpoint "+u.url(9200)).Replace
		for i := range 3 {
			s.start(2380+i, "mayfly", onBackup(memberArguments(i)))
		}
		s.start(9090, "mayfly", onBackup(s.gatewayArguments(0)))
		s.awaitGateway(0)
		for key, data := range held {
			s.client(9000).eventuallyHolds(t, key, data)
		}
		held["later"] = later
	}
}

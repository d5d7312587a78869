package test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/lab/cluster/labtest"
)

// These are the releases of format 7.
const lastRelease, releaseBefore = "b4d63ebe", "505ead59"

// released returns the real program of one.
func released(t *testing.T, commit string) string {
	program := filepath.Join(labtest.Bin(t), commit, "mayfly")
	if _, err := os.Stat(program); err != nil {
		t.Skip("`make released` has not built it, which needs the project's history")
	}
	return program
}

func TestAnInterruptedUpgradeFromTheLastReleaseLosesNothing(t *testing.T) {
	t.Parallel()
	old := released(t, lastRelease)
	upgradeUnderLoad(t, old, func(u *upgrade) { u.interrupted(old) })
}

func TestAnInterruptedUpgradeFromTheReleaseBeforeLosesNothing(t *testing.T) {
	t.Parallel()
	old := released(t, releaseBefore)
	upgradeUnderLoad(t, old, func(u *upgrade) { u.interrupted(old) })
}

func TestReplacingTheLastReleaseOneNodeAtATimeLosesNothing(t *testing.T) {
	t.Parallel()
	upgradeUnderLoad(t, released(t, lastRelease), (*upgrade).oneAtATime)
}

// interrupted loses power at each stage of the upgrade, and tries the old program in between.
func (u *upgrade) interrupted(old string) {
	// A single new member has changed nothing, so the old ones rebuild beside it and serve.
	u.stop(9090, 9091, 2380, 2381, 2382)
	for i, program := range []string{"mayfly", old, old} {
		u.member(i, program)
	}
	u.gateway(0, old)
	u.gateway(1, old)
	u.awaitWrites()

	// A majority of new ones has marked the store, and has had no time to rebuild.
	u.stop(9090, 9091, 2380, 2381, 2382)
	records := func() int {
		return len(slices.DeleteFunc(u.epochKeys(), func(key string) bool { return strings.HasPrefix(key, "epochs/-") })) // such as a challenge
	}
	before := records()
	for i := range 3 {
		u.member(i, "mayfly")
	}
	for deadline := time.Now().Add(patience); records() == before; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			u.t.Fatal("the new members have written no epoch record")
		}
	}
	u.expectRefusal(old)
	u.awaitWrites()

	// The log now has entries of both formats.
	u.asTheGuideSays()
}

func TestABackupOfTheLastReleaseOpensAndCanBeBroughtUpToDate(t *testing.T) {
	expectBackupsToOpen(t, lastRelease)
}

func TestABackupOfTheReleaseBeforeOpensAndCanBeBroughtUpToDate(t *testing.T) {
	expectBackupsToOpen(t, releaseBefore)
}

func expectBackupsToOpen(t *testing.T, release string) {
	t.Parallel()
	old := released(t, release)
	u := &upgrade{site: newSite(t), running: map[int]func(){}}
	u.startBucket("mayfly", "untouched", "continued", "new")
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
	backUp("mayfly", "new")
	u.stop(9090, 9091, 2380, 2381, 2382)

	for _, target := range []string{"untouched", "continued", "new"} {
		s := newSite(t)
		onBackup := strings.NewReplacer(siteBucket, " --backing-bucket "+target+" --backing-endpoint "+u.url(9200)).Replace
		vouch := ""
		if target == "new" { // the old program refuses it, and does it no harm
			alone := strings.Replace(onBackup(memberArguments(0)), ",m1=IP:2381,m2=IP:2382", "", 1)
			newSite(t).expectLaterVersionNeeded(old, alone)
			vouch = " --old-catalog-stopped"
		}
		for i := range 3 {
			s.start(2380+i, "mayfly", onBackup(memberArguments(i))+vouch)
		}
		s.start(9090, "mayfly", onBackup(s.gatewayArguments(0)))
		s.awaitGateway(0)
		for key, data := range held {
			s.client(9000).eventuallyHolds(t, key, data)
		}
		held["later"] = later
		if said, err := u.command("mayfly", "lifecycle --admin-url "+s.url(9090)).CombinedOutput(); !strings.Contains(string(said), "are paused") {
			t.Errorf("of the lifecycle rules in %q, it says %s: %v", target, said, err)
		}
	}
}

// expectLaterVersionNeeded runs a member that must exit, because the store's level is above its own.
func (s site) expectLaterVersionNeeded(program, arguments string) {
	ctx, member := within(s.t, patience), s.command(program, arguments)
	defer context.AfterFunc(ctx, func() { _ = member.Process.Kill() })()
	if output, _ := member.CombinedOutput(); member.ProcessState.ExitCode() <= 0 || !strings.Contains(string(output), "needs a later version") {
		s.t.Errorf("a member of the lower level ends with %v: %s", member.ProcessState, output)
	}
}

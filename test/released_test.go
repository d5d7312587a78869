package test

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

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

// newStore runs this build's members and two of its gateways, and has a bucket.
func newStore(t *testing.T) *upgrade {
	u := &upgrade{site: newSite(t), running: map[int]func(){}}
	u.startBucket("mayfly")
	u.startAll("mayfly")
	u.client(9000).makeBucket(t)
	return u
}

func TestAnOlderGatewayNamesBothFormatsAndServesNothing(t *testing.T) {
	t.Parallel()
	programs := []string{released(t, lastRelease), released(t, releaseBefore)}
	u := newStore(t)
	must(t, u.client(9000).put(t.Context(), "key", randomBytes(100)))
	for _, old := range programs {
		u.awaitWords(old, "the store has format 8, and this version of Mayfly reads up to format 7", map[int]string{9092: u.gatewayArguments(2)})
		ready, _ := fetch(u.url(9092) + "/readyz")
		read := u.client(9002).holds(t.Context(), "key", nil)
		write := u.client(9002).put(t.Context(), "key", nil)
		if statuses := []int{ready, httpStatus(read), httpStatus(write)}; !slices.Equal(statuses, []int{503, 503, 503}) {
			t.Errorf("/readyz, a GET and a PUT at %s got %v", old, statuses)
		}
		u.stop(9092)
	}
}

// Agents store nothing and a gateway judges each of their requests, so an older one needs no refusal.
// Its objects are large here, since only those are read by a plan, which has gained fields.
func TestAnOlderAgentIsServedInBlocksAndOutlastsAGateway(t *testing.T) {
	t.Parallel()
	programs := []string{released(t, lastRelease), released(t, releaseBefore)}
	u := newStore(t)
	for i, old := range programs {
		stop := u.start(9010, old, "agent --gateway http://IP:9000 --listen IP:9010 --access-key "+siteKey)
		agent, data := u.client(9010), randomBytes(60*mb)
		labtest.Eventually(t, patience, func() error { return agent.put(t.Context(), "first", nil) })
		putInParts(t, agent, "large", data)
		var readers sync.WaitGroup
		for range 3 {
			readers.Go(func() {
				if err := agent.holds(t.Context(), "large", data); err != nil {
					t.Errorf("through %s: %v", old, err)
				}
			})
		}
		readers.Wait()

		download, err := agent.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(bucket), Key: new("large"), Range: new("bytes=1000-")})
		must(t, err)
		u.stop(9090 + i)
		if got, err := io.ReadAll(download.Body); err != nil || !bytes.Equal(got, data[1000:]) {
			t.Errorf("after a gateway's death, %s gave %d bytes, which are not those of the range: %v", old, len(got), err)
		}
		download.Body.Close()
		stop()
		u.gateway(i, "mayfly")
		u.awaitGateway(i)
	}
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
		if target == "new" && release != firstOfFormatEight { // the old program refuses it, and does it no harm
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

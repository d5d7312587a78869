package test

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/lab/cluster/labtest"
)

var earlier = flag.String("earlier", "", "paths of earlier releases' mayfly programs, with commas between them, to upgrade from")

// This fixture holds the keys of the others. Eight clients raced for each, so its log has writes that were overtaken.
func TestAStoreOfFormatTwoOpens(t *testing.T) { expectToOpen(t, "testdata/bucket-ced245f.zip") }

// This one was made in the same way.
func TestAStoreOfFormatThreeOpens(t *testing.T) { expectToOpen(t, "testdata/bucket-11bfd11.zip") }

// In this one each key was written once.
func TestAStoreOfFormatFourOpens(t *testing.T) { expectToOpen(t, "testdata/bucket-20a6b0f.zip") }

// So it was in this one.
func TestAStoreOfFormatFiveOpens(t *testing.T) { expectToOpen(t, "testdata/bucket-32b5cf1.zip") }

// This one also has, both in its checkpoint and in its log, a copy, a refused copy, an upload in parts, and an
// overwrite that took effect over a second after its date. Its log has forecasts.
func TestAStoreOfFormatSixOpens(t *testing.T) {
	e := expectToOpen(t, "testdata/bucket-45033b0.zip")
	for folder, copied := range map[string]int{"before/": 40_000, "after/": 50_000} {
		for key, size := range map[string]int{"copied": copied, "parts": 6000, "late": 50} {
			e.eventuallyHolds(t, folder+key, fixtureBytes(size))
		}
		expectGone(t, e, folder+"refused")
	}
}

// This one has level 1. Both its checkpoint and its log have an overwrite, a copy with tags, an upload in parts and an open
// upload. Its members were killed just after the last PUT, so the log ends with that one's claimed intent.
func TestAStoreOfFormatSevenOpens(t *testing.T) {
	expectFormatSeven(t, expectToOpen(t, "testdata/bucket-b4d63ebe.zip"), 9000)
}

// This is a backup of that store, from before its last PUT.
func TestABackupOfFormatSevenOpens(t *testing.T) {
	expectFormatSeven(t, expectToOpen(t, "testdata/backup-b4d63ebe.zip"), 8000)
}

func expectFormatSeven(t *testing.T, e endpoint, last int) {
	ctx := t.Context()
	e.eventuallyHolds(t, "last", fixtureBytes(last))
	rules, err := e.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: new(bucket)})
	if err != nil || len(rules.Rules) != 1 || *rules.Rules[0].Expiration.Days != 3 {
		t.Errorf("the lifecycle rules are %+v: %v", rules, err)
	}
	for folder, copied := range map[string]int{"before/": 40_000, "after/": 50_000} {
		_, err := e.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: new(folder + "striped")})
		must(t, err)
		tags, err := e.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: new(bucket), Key: new(folder + "copied")})
		if err != nil || len(tags.TagSet) != 1 || *tags.TagSet[0].Value != "b" {
			t.Errorf("%scopied has the tags %+v: %v", folder, tags, err)
		}
		open, err := e.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: new(bucket), Prefix: &folder})
		if err != nil || len(open.Uploads) != 1 {
			t.Fatalf("%s has the uploads %+v: %v", folder, open, err)
		}
		upload := open.Uploads[0]
		parts := []types.CompletedPart{{PartNumber: new(int32(1)), ETag: new(fmt.Sprintf("%x", md5.Sum(fixtureBytes(7000))))}}
		_, err = e.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: new(bucket), Key: upload.Key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		})
		must(t, err)
		for key, size := range map[string]int{"copied": copied, "parts": 6000, "open": 7000} {
			e.eventuallyHolds(t, folder+key, fixtureBytes(size))
		}
	}
}

func expectToOpen(t *testing.T, fixture string) endpoint {
	t.Parallel()
	dir := t.TempDir()
	c := labtest.StartIn(t, dir)
	replaceStore(t, c, fixture)
	must(t, c.Stop())
	c = labtest.StartIn(t, dir)
	expectFixture(t, c)
	return gateway(c, 0)
}

// upgrade is a site whose nodes run one program or another, and clients that never stop writing.
type upgrade struct {
	site
	running map[int]func() // kills the node on a port
	acked   atomic.Int64
	// vouch is a flag for new members, if the old ones did not record their addresses.
	vouch string
	// gatewayFlags are added to every gateway's.
	gatewayFlags string
}

func (u *upgrade) stop(ports ...int) {
	for _, port := range ports {
		if kill := u.running[port]; kill != nil {
			kill()
		}
	}
}

func (u *upgrade) member(i int, program string) {
	u.stop(2380 + i)
	arguments := memberArguments(i)
	if program == "mayfly" {
		arguments += u.vouch
	}
	u.running[2380+i] = u.start(2380+i, program, arguments)
}

func (u *upgrade) gateway(i int, program string) {
	u.stop(9090 + i)
	u.running[9090+i] = u.start(9090+i, program, u.gatewayArguments(i)+u.gatewayFlags)
}

func (u *upgrade) startAll(program string) {
	for i := range 3 {
		u.member(i, program)
	}
	for i := range 2 {
		u.gateway(i, program)
		u.awaitGateway(i)
	}
}

func (u *upgrade) awaitWrites() {
	u.t.Helper()
	want := u.acked.Load() + 100
	labtest.Eventually(u.t, patience, func() error {
		if u.acked.Load() < want {
			return fmt.Errorf("%d more writes are to be acknowledged", want-u.acked.Load())
		}
		return nil
	})
}

// write puts new keys and deletes every third, until ctx ends. It returns what was acknowledged, with nil for a delete.
func (u *upgrade) write(ctx context.Context, e endpoint, prefix string) map[string][]byte {
	held := map[string][]byte{}
	for n := 0; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		n++
		key, data := fmt.Sprint(prefix, n), randomBytes(100+n%2*50_000)
		if e.put(ctx, key, data) != nil {
			continue
		}
		u.acked.Add(1)
		if n%3 != 0 {
			held[key] = data
		} else if _, err := e.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key}); err == nil {
			held[key] = nil
		}
	}
	return held
}

// asTheGuideSays stops every node first.
func (u *upgrade) asTheGuideSays() {
	u.stop(9090, 9091, 2380, 2381, 2382)
	u.startAll("mayfly")
}

// oneAtATime is what an operator does by mistake, and the CDK stack by itself. It leaves an old gateway beside new members for a while.
func (u *upgrade) oneAtATime() {
	u.gateway(0, "mayfly")
	for i := range 3 {
		u.member(i, "mayfly")
		time.Sleep(5 * time.Second)
	}
	u.awaitGateway(0)
	u.awaitWrites()
	if err := u.client(9001).put(within(u.t, patience), "through an old gateway", nil); err == nil {
		u.t.Error("an old gateway has written beside new members")
	}
	u.gateway(1, "mayfly")
	u.awaitGateway(1)
}

// The programs are built from the project's history, which not every checkout has. See CONTRIBUTING.md.
func TestAnUpgradeUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	if *earlier == "" {
		t.Skip("no -earlier programs were given")
	}
	for old := range strings.SplitSeq(*earlier, ",") {
		for name, steps := range map[string]func(*upgrade){"as the guide says": (*upgrade).asTheGuideSays, "one at a time": (*upgrade).oneAtATime} {
			t.Run(old+", "+name, func(t *testing.T) { upgradeUnderLoad(t, old, steps) })
		}
	}
}

// upgradeUnderLoad fails if the steps lose an acknowledged write, or if the old program serves the store afterwards.
func upgradeUnderLoad(t *testing.T, old string, steps func(*upgrade)) {
	u := &upgrade{site: newSite(t), running: map[int]func(){}}
	u.startBucket("mayfly")
	u.startAll(old)
	if u.isFirstRelease() {
		u.vouch = " --old-catalog-stopped"
	}
	u.client(9000).makeBucket(t)
	ways := append(u.oldAgent(old), u.client(9000), u.client(9001))
	u.expectNoLoss(ways, func() { steps(u) })
	u.expectRefusal(old)
}

// isFirstRelease goes by the first epoch record, which then names no format.
func (u *upgrade) isFirstRelease() bool {
	record, err := u.client(9200).GetObject(u.t.Context(), &s3.GetObjectInput{Bucket: new("mayfly"), Key: new("epochs/4294967294")})
	must(u.t, err)
	defer record.Body.Close()
	text, err := io.ReadAll(record.Body)
	must(u.t, err)
	return !bytes.Contains(text, []byte(`"format"`))
}

// signal reaches every member and gateway.
func (u *upgrade) signal(s syscall.Signal) {
	for port := range u.running {
		must(u.t, u.processes[port].Signal(s))
	}
}

// The operator has vouched for it by mistake. Later releases would answer the new members' challenge, so they
// are paused during the upgrade. The old gateways would sweep twice a second.
func TestAnUpgradeStopsTheWritesOfAFirstReleaseThatIsLeftRunning(t *testing.T) {
	t.Parallel()
	if *earlier == "" {
		t.Skip("no -earlier programs were given")
	}
	for program := range strings.SplitSeq(*earlier, ",") {
		t.Run(program, func(t *testing.T) {
			old := &upgrade{site: newSite(t), running: map[int]func(){}, gatewayFlags: " --time-scale 600"}
			old.startBucket("mayfly")
			old.startAll(program)
			old.client(9000).makeBucket(t)
			if !old.isFirstRelease() {
				old.signal(syscall.SIGSTOP)
			}

			next, elsewhere := newSite(t), strings.NewReplacer("IP:9200", old.ip+":9200")
			for i := range 3 {
				next.start(2380+i, "mayfly", elsewhere.Replace(memberArguments(i))+" --old-catalog-stopped")
			}
			next.start(9090, "mayfly", elsewhere.Replace(next.gatewayArguments(0)))
			next.awaitGateway(0)
			data := randomBytes(mb)
			must(t, next.client(9000).put(t.Context(), "unknown to the old catalog", data))
			var keys types.Delete
			for i := range 1000 {
				keys.Objects = append(keys.Objects, types.ObjectIdentifier{Key: new(sampleKey(i))})
			}
			for range 21 { // enough for a checkpoint
				_, err := next.client(9000).DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: new(bucket), Delete: &keys})
				must(t, err)
			}
			labtest.Eventually(t, patience, func() error {
				log, err := old.client(9200).ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new("mayfly"), Prefix: new("log/")})
				if err == nil && len(log.Contents) > 20 {
					err = errors.New("the log is not truncated")
				}
				return err
			})
			old.signal(syscall.SIGCONT)
			if old.client(9000).put(within(t, patience), "through an old gateway", nil) == nil {
				t.Error("the old catalog has acknowledged a write")
			}
			time.Sleep(10 * time.Second) // for a sweep
			fsck := next.command("mayfly", elsewhere.Replace("fsck "+siteBucket+siteCatalog))
			if output, err := fsck.CombinedOutput(); err != nil {
				t.Errorf("fsck: %v: %s", err, output)
			}
			must(t, next.client(9000).holds(t.Context(), "unknown to the old catalog", data))
		})
	}
}

// oldAgent starts one, unless that release had none. It runs on through the upgrade.
func (u *upgrade) oldAgent(old string) []endpoint {
	help, _ := u.command(old, "--help").CombinedOutput() // its status does not matter
	if !bytes.Contains(help, []byte("agent")) {
		return nil
	}
	u.start(9010, old, "agent --gateway http://IP:9000 --listen IP:9010 --access-key "+siteKey)
	return []endpoint{u.client(9010)}
}

func (u *upgrade) expectNoLoss(ways []endpoint, during func()) {
	t := u.t
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var writers sync.WaitGroup
	held := make([]map[string][]byte, 2*len(ways))
	for i := range held {
		writers.Go(func() { held[i] = u.write(ctx, ways[i/2], fmt.Sprint(i, "/")) })
	}
	u.awaitWrites()
	during()
	u.awaitWrites()
	stop()
	writers.Wait()
	for i, keys := range held {
		labtest.Eventually(t, patience, func() error { return ways[i/2].put(t.Context(), "afterwards", randomBytes(mb)) })
		for key, data := range keys {
			err := ways[i/2].holds(t.Context(), key, data)
			if data != nil && err != nil || data == nil && httpStatus(err) != http.StatusNotFound {
				t.Errorf("%s, of which %d bytes were acknowledged: %v", key, len(data), err)
			}
		}
	}
	t.Logf("%d writes were acknowledged", u.acked.Load())
	if output, err := u.command("mayfly", "fsck "+siteBucket+siteCatalog).CombinedOutput(); err != nil {
		t.Errorf("fsck: %v: %s", err, output)
	}
}

func (u *upgrade) epochKeys() (keys []string) {
	page, err := u.client(9200).ListObjectsV2(u.t.Context(), &s3.ListObjectsV2Input{Bucket: new("mayfly"), Prefix: new("epochs/")})
	must(u.t, err)
	for _, o := range page.Contents {
		keys = append(keys, *o.Key)
	}
	return keys
}

// expectRefusal tries to go back, and then forward again.
func (u *upgrade) expectRefusal(old string) {
	t := u.t
	u.stop(9090, 9091, 2380, 2381, 2382)
	refusal := "has format 8"
	if u.isFirstRelease() {
		refusal = "find the last epoch: invalid character" // it knows no formats, and stops at the guard
	}
	before := u.epochKeys()
	u.awaitWords(old, refusal, map[int]string{2380: memberArguments(0), 2381: memberArguments(1), 2382: memberArguments(2)})
	if after := u.epochKeys(); !slices.Equal(before, after) {
		t.Errorf("the old members have changed %v to %v", before, after)
	}
	u.asTheGuideSays()
	must(t, u.client(9000).put(t.Context(), "at last", nil))
}

// awaitWords runs a program with each port's arguments, and returns once one of these nodes has logged the words.
func (u *upgrade) awaitWords(program, words string, nodes map[int]string) {
	t := u.t
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	for _, port := range slices.Sorted(maps.Keys(nodes)) {
		node := u.command(program, nodes[port])
		node.Stderr = log
		must(t, node.Start())
		u.running[port] = func() {
			_ = node.Process.Kill() // fails only if it has ended
			_ = node.Wait()
		}
		t.Cleanup(u.running[port])
	}
	labtest.Eventually(t, patience, func() error {
		said, err := os.ReadFile(log.Name())
		if err == nil && !bytes.Contains(said, []byte(words)) {
			err = fmt.Errorf("the old nodes do not say %q:\n%.2000s", words, said)
		}
		return err
	})
}

package test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	bucketclient "mayfly/internal/backing"
	"mayfly/internal/backup"
	"mayfly/internal/metadata/gc"
	"mayfly/internal/stripe"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// operator runs commands with the bucket's credentials, in a folder of its own. It has no cluster secret.
type operator struct {
	t   testing.TB
	c   *harness.Cluster
	dir string
}

func newOperator(t *testing.T, c *harness.Cluster, buckets ...string) operator {
	for _, name := range buckets {
		_, err := backing(c).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &name})
		must(t, err)
	}
	o := operator{t, c, t.TempDir()}
	settings, err := json.Marshal(map[string]string{"etcd": strings.Join(c.Etcd, ","), "backing-bucket": c.Backing.Bucket})
	must(t, errors.Join(err, os.WriteFile(o.dir+"/gateway.json", settings, 0o600)))
	return o
}

func (o operator) command(arguments string) *exec.Cmd {
	command := exec.CommandContext(within(o.t, 3*patience), filepath.Join(labtest.Bin(o.t), "mayfly"), strings.Fields(arguments)...)
	command.Dir = o.dir
	b := o.c.Backing
	command.Env = []string{
		"AWS_ACCESS_KEY_ID=" + b.AccessKey, "AWS_SECRET_ACCESS_KEY=" + b.SecretKey, "AWS_SHARED_CREDENTIALS_FILE=credentials",
		"AWS_EC2_METADATA_DISABLED=true", "MAYFLY_BACKING_ENDPOINT=" + b.Endpoint,
	}
	return command
}

// try returns what the command has printed, and its complaints as part of any error.
func (o operator) try(arguments string) (string, error) {
	command := o.command(arguments)
	var complaints strings.Builder
	command.Stderr = &complaints
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", arguments, err, &complaints)
	}
	return string(output), err
}

func (o operator) run(arguments string) string {
	o.t.Helper()
	output, err := o.try(arguments)
	must(o.t, err)
	return output
}

func (o operator) expectRefusal(arguments, words string) {
	o.t.Helper()
	if _, err := o.try(arguments); err == nil || !strings.Contains(err.Error(), words) {
		o.t.Errorf("want a refusal that says %q, got %v", words, err)
	}
}

// file returns nil for one that is absent.
func (o operator) file(name string) []byte {
	data, err := os.ReadFile(filepath.Join(o.dir, name))
	if !errors.Is(err, fs.ErrNotExist) {
		must(o.t, err)
	}
	return data
}

// restore opens a backup with three new members, a gateway and a platform without any instance. They have the original's users, and another secret.
func (o operator) restore(t *testing.T, name string) (site, endpoint) {
	s := newSite(t)
	b := o.c.Backing
	s.env = []string{"AWS_ACCESS_KEY_ID=" + b.AccessKey, "AWS_SECRET_ACCESS_KEY=" + b.SecretKey}
	onBackup := strings.NewReplacer(siteBucket, " --backing-bucket "+name+" --backing-endpoint "+b.Endpoint).Replace
	s.startScheduler("")
	for i := range 3 {
		s.start(2380+i, "mayfly", onBackup(memberArguments(i)))
	}
	s.start(9090, "mayfly", onBackup(s.gatewayArguments(0))+" --time-scale 60 --gateway-cache 0 --users-file "+filepath.Join(o.c.Dir, "users.json"))
	s.awaitGateway(0)
	return s, dial(s.url(9000), o.c.Region, o.c.AccessKey, o.c.SecretKey)
}

func TestTheCommandsOfTheGuidesToBackupAndExportWork(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), labtest.Start(t, "--max-instances=0")
	o, e := newOperator(t, c, "my-backup", "my-plain"), gateway(c, 0)
	e.makeBucket(t)
	large, small := randomBytes(30*mb), randomBytes(100_000)
	putInParts(t, e, "results/large", large)
	_, err := e.PutObject(ctx, &s3.PutObjectInput{
		Bucket: new(bucket), Key: new("results/a b+c"), Body: bytes.NewReader(small),
		ContentType: new("text/csv"), CacheControl: new("no-cache"), ContentEncoding: new("gzip"), Metadata: map[string]string{"sample": "7"}, Tagging: new("stage=a%20b"),
	})
	must(t, err)
	var printed string
	for _, guide := range []string{"backup", "export"} {
		page, err := os.ReadFile("../docs/guide/" + guide + ".md")
		must(t, err)
		for _, line := range regexp.MustCompile(`(?m)^mayfly ([^#\n]*)`).FindAllStringSubmatch(string(page), -1) {
			printed += o.run(strings.ReplaceAll(line[1], "my-store", c.Backing.Bucket))
		}
	}
	for _, words := range []string{"2 objects", "s3://" + bucket, "100000  results/a b+c"} {
		if !strings.Contains(printed, words) {
			t.Errorf("%q is not in:\n%s", words, printed)
		}
	}
	for key, want := range map[string][]byte{"results/large": large, "results/a b+c": small} {
		for i, got := range [][]byte{o.file("restored/" + key), o.file("out/" + key), contentOf(t, backing(c), "my-plain", "saved/"+key)} {
			if !bytes.Equal(got, want) {
				t.Errorf("copy %d of %s has wrong bytes", i, key)
			}
		}
	}
	head, err := backing(c).HeadObject(ctx, &s3.HeadObjectInput{Bucket: new("my-plain"), Key: new("saved/results/a b+c")})
	must(t, err)
	tags, err := backing(c).GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: new("my-plain"), Key: new("saved/results/a b+c")})
	must(t, err)
	if *head.ContentType != "text/csv" || *head.CacheControl != "no-cache" || *head.ContentEncoding != "gzip" || head.Metadata["sample"] != "7" || *tags.TagSet[0].Value != "a b" {
		t.Errorf("the plain object has %+v and %+v", head, tags)
	}

	export := "export --backing-bucket " + c.Backing.Bucket + " s3://" + bucket
	if again := o.run(export + " s3://my-plain/saved"); !strings.Contains(again, "wrote 0 objects") {
		t.Errorf("a second export says: %s", again)
	}
	must(t, e.put(ctx, "later", large))
	before := stats(t, c).Backing
	o.run("backup --config gateway.json --to my-backup")
	if after := stats(t, c).Backing; after.PutBytes-before.PutBytes > mb {
		t.Errorf("the server did not copy: %+v, then %+v", before, after)
	}
	o.expectRefusal(export+" s3://my-backup", "holds a store or a backup")
	o.expectRefusal(export+" s3://"+c.Backing.Bucket, "holds a store or a backup")
	o.expectRefusal(export+" s3:/my-plain", "not of the form")
	o.expectRefusal("export --backing-bucket my-plain", "neither a store nor a backup")
	o.expectRefusal("backup --config gateway.json --to "+c.Backing.Bucket, "opened as a store")
	o.expectRefusal("backup --config gateway.json --to absent", "NoSuchBucket")
}

func TestACopyOnTheServerOfSpoiltBytesDoesNotReplaceASoundBackup(t *testing.T) {
	t.Parallel()
	backUpSpoiltBytes(t, func(*harness.Cluster, *sync.Map) string { return "--backing-is-s3" })
}

func TestAChecksumThatItsServerOnlyRepeatsDoesNotReplaceASoundBackup(t *testing.T) {
	t.Parallel()
	backUpSpoiltBytes(t, func(c *harness.Cluster, storedSums *sync.Map) string {
		server, err := url.Parse(c.Backing.Endpoint)
		must(t, err)
		proxy := httputil.NewSingleHostReverseProxy(server)
		proxy.ModifyResponse = func(answer *http.Response) error {
			_, key, _ := strings.Cut(answer.Request.Header.Get("X-Amz-Copy-Source"), "/")
			stored, isSpoilt := storedSums.Load(key)
			if !isSpoilt {
				return nil
			}
			body, err := io.ReadAll(answer.Body)
			body = regexp.MustCompile(`CRC32C>.{8}<`).ReplaceAllLiteral(body, fmt.Appendf(nil, "CRC32C>%s<", stored))
			err = errors.Join(err, answer.Body.Close())
			answer.Body = io.NopCloser(bytes.NewReader(body))
			return err
		}
		repeating := httptest.NewServer(proxy)
		t.Cleanup(repeating.Close)
		return "--backing-endpoint " + repeating.URL
	})
}

// backUpSpoiltBytes gives flagsFor a map that will hold the checksum which each spoilt segment had when it was sound.
func backUpSpoiltBytes(t *testing.T, flagsFor func(c *harness.Cluster, storedSums *sync.Map) string) {
	ctx, c := t.Context(), labtest.Start(t, "--max-instances=0", "--gateways=1", "--profile=brief")
	o, e, sound := newOperator(t, c, "backup"), gateway(c, 0), randomBytes(100_000)
	var storedSums sync.Map
	backUp := "backup --config gateway.json --to backup " + flagsFor(c, &storedSums)
	e.makeBucket(t)
	must(t, e.put(ctx, "k", sound))
	o.run(backUp)
	backedUp := storedKeys(t, c, "backup", "")
	must(t, e.put(ctx, "k", randomBytes(100_001)))
	for _, key := range storedKeys(t, c, c.Backing.Bucket, "") {
		if isSegment(key) && !slices.Contains(backedUp, key) {
			data := contentOf(t, backing(c), c.Backing.Bucket, key)
			storedSums.Store(key, bucketclient.ChecksumOf(data))
			data[len(data)/2]++
			_, err := backing(c).PutObject(ctx, &s3.PutObjectInput{Bucket: &c.Backing.Bucket, Key: &key, Body: bytes.NewReader(data)})
			must(t, err)
		}
	}
	o.expectRefusal(backUp, "has lost bytes")
	o.run("export --backing-bucket backup s3://" + bucket + " out")
	if !bytes.Equal(o.file("out/k"), sound) {
		t.Error("the backup has lost the last sound version")
	}
}

// contentOf returns nil for a key that is absent.
func contentOf(t *testing.T, e endpoint, name, key string) []byte {
	t.Helper()
	object, err := e.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &name, Key: &key})
	if httpStatus(err) == http.StatusNotFound {
		return nil
	}
	must(t, err)
	data, err := io.ReadAll(object.Body)
	must(t, errors.Join(err, object.Body.Close()))
	return data
}

func TestStoresOfEarlierFormatsAreExportedUnchanged(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--max-instances=0")
	fixtures, err := filepath.Glob("testdata/bucket-*.zip")
	must(t, err)
	for _, path := range fixtures {
		name := strings.TrimSuffix(filepath.Base(path), ".zip")
		o := newOperator(t, c, name)
		plantFixture(t, c, name, path)
		before := storedKeys(t, c, name, "")
		flags, sizes := "", map[string]int{"before/inline": 100, "before/striped": 40_000, "after/inline": 200, "after/striped": 50_000}
		if name == "bucket-b4d63ebe" { // whose members were killed before the log had settled this write
			flags = " --accept-presumed"
			sizes["last"] = 9000
		}
		o.run("export --backing-bucket " + name + flags + " s3://" + bucket + " out")
		for key, size := range sizes {
			if !bytes.Equal(o.file("out/"+key), fixtureBytes(size)) {
				t.Errorf("%s: %s has wrong bytes", name, key)
			}
		}
		if after := storedKeys(t, c, name, ""); o.file("out/deleted") != nil || !slices.Equal(before, after) {
			t.Errorf("%s: a deleted key is back, or the bucket has changed to %q", name, after)
		}
	}
}

func TestAStoreOnTwoServersIsBackedUpToOneAndExported(t *testing.T) {
	t.Parallel()
	s, both, one := twoServers(t), siteBucket+secondServer, " --backing-bucket backup"+secondServer
	_, err := s.client(9201).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("backup")})
	must(t, err)
	s.openStore(both)
	s.start(9090, "mayfly", s.gatewayArguments(0)+secondServer+" --max-instances 0")
	s.awaitGateway(0)
	e, data := s.client(9000), randomBytes(100_000)
	e.makeBucket(t)
	for i := range 20 {
		must(t, e.put(t.Context(), fmt.Sprint(i), data))
	}
	s.expectExit("export"+siteBucket, "servers/")
	ofStore, ofBackup := t.TempDir(), t.TempDir()
	for _, arguments := range []string{
		"backup --etcd IP:2370 --to backup --to-endpoint http://IP:9201" + both, "export s3://" + bucket + " " + ofStore + both, "export s3://" + bucket + " " + ofBackup + one,
	} {
		if output, err := s.command("mayfly", arguments).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", arguments, err, output)
		}
	}
	for i := range 20 {
		for _, dir := range []string{ofStore, ofBackup} {
			if got, err := os.ReadFile(fmt.Sprint(dir, "/", i)); !bytes.Equal(got, data) {
				t.Errorf("%s/%d has wrong bytes (%v)", dir, i, err)
			}
		}
	}
}

func TestACopyOfABackupIsRestoredOntoTheOldDirectories(t *testing.T) {
	t.Parallel()
	ctx, s, dir := t.Context(), newSite(t), t.TempDir()
	s.startBucket("mayfly", "backup", "copy")
	run := func(arguments string) {
		t.Helper()
		if output, err := s.command("mayfly", arguments).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", arguments, err, output)
		}
	}
	startOn := func(name string) (kills []func()) {
		for i := range 3 {
			kills = append(kills, s.start(2380+i, "mayfly", fmt.Sprintf("%s --dir %s/%d --backing-bucket %s", memberArguments(i), dir, i, name)))
		}
		kills = append(kills, s.start(9090, "mayfly", s.gatewayArguments(0)+" --max-instances 0 --backing-bucket "+name))
		s.awaitGateway(0)
		return kills
	}
	kills := startOn("mayfly")
	e, server, data := s.client(9000), s.client(9200), randomBytes(100_000)
	e.makeBucket(t)
	must(t, e.put(ctx, "before", data))
	run("backup --to backup" + siteCatalog + siteBucket)
	must(t, e.put(ctx, "after", data))
	for _, kill := range kills {
		kill()
	}

	saved, err := server.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: new("backup")})
	must(t, err)
	for _, object := range saved.Contents {
		_, err := server.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new("copy"), Key: object.Key, CopySource: new("backup/" + *object.Key)})
		must(t, err)
	}
	run("restore --accept-loss" + siteBucket + " --backing-bucket copy")
	startOn("copy")
	e = s.client(9000)
	must(t, errors.Join(e.holds(ctx, "before", data), e.put(ctx, "new", data)))
	if contentOf(t, e, bucket, "after") != nil {
		t.Error("the restored store has a key that was written after the backup")
	}
}

func TestABackupToAnotherServerKeepsToTheStoresEncryption(t *testing.T) {
	t.Parallel()
	c, s := labtest.Start(t, "--max-instances=0", "--pretend-encryption=aws:kms,arn:aws:kms:us-east-1:111122223333:key/k"), newSite(t)
	s.startBucket("backup")
	o, e := newOperator(t, c, "encrypted"), gateway(c, 0)
	e.makeBucket(t)
	must(t, e.put(t.Context(), "k", randomBytes(mb)))
	must(t, os.WriteFile(o.dir+"/credentials", fmt.Appendf(nil, "[other]\naws_access_key_id=%s\naws_secret_access_key=%s\n", siteKey, siteSecret), 0o600))
	o.run("backup --config gateway.json --to encrypted")
	elsewhere := "backup --config gateway.json --to backup --to-profile other --to-endpoint " + s.url(9200)
	o.expectRefusal(elsewhere, "encrypts with aws:kms")
	if output := o.run(elsewhere + " --allow-weaker-encryption --json"); strings.Contains(output, `"copied_segments": 0`) {
		t.Errorf("the backup that was refused has copied the bytes: %s", output)
	}
}

// change is one recorded PUT, or a DELETE if its size is 0.
type change struct {
	size         int
	began        time.Time
	acknowledged time.Time // zero if it failed, and so may or may not have taken effect
}

// changeLog has the changes of each key in order, since each key has one writer. The first stands for the key's absence.
type changeLog map[string][]change

func bodyOf(key string, index, size int) []byte {
	if size == 0 {
		return nil
	}
	label := fmt.Appendf(nil, "%s %d;", key, index)
	return bytes.Repeat(label, size/len(label)+1)[:size]
}

// recordChanges overwrites and deletes keys through both gateways until stop is called.
func recordChanges(t *testing.T, c *harness.Cluster) (stop func() changeLog) {
	const writers, keysEach = 6, 5
	ctx, cancel := context.WithCancel(t.Context())
	histories := make([][]change, writers*keysEach)
	var writing sync.WaitGroup
	for w := range writers {
		writing.Go(func() {
			e, random := gateway(c, w%2), rand.New(rand.NewPCG(1, uint64(w)))
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				k := w*keysEach + random.IntN(keysEach)
				key, next := fmt.Sprint("k", k), change{size: []int{0, 100, 20_000, 300_000}[random.IntN(4)], began: time.Now()}
				var err error
				if next.size == 0 {
					_, err = e.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key})
				} else {
					err = e.put(ctx, key, bodyOf(key, len(histories[k])+1, next.size))
				}
				if err == nil {
					next.acknowledged = time.Now()
				}
				histories[k] = append(histories[k], next)
			}
		})
	}
	t.Cleanup(writing.Wait)
	return func() changeLog {
		cancel()
		writing.Wait()
		log := changeLog{}
		for k, changes := range histories {
			log[fmt.Sprint("k", k)] = append([]change{{}}, changes...)
		}
		return log
	}
}

// period is when a key may have held some content.
type period struct{ from, to time.Time }

func (l changeLog) periodsOf(key string, content []byte) (periods []period) {
	for i, c := range l[key] {
		if c.size != len(content) || !bytes.Equal(content, bodyOf(key, i, c.size)) {
			continue
		}
		p := period{c.began, time.Now()}
		later := l[key][i+1:]
		if next := slices.IndexFunc(later, func(c change) bool { return !c.acknowledged.IsZero() }); next >= 0 {
			p.to = later[next].acknowledged
		}
		periods = append(periods, p)
	}
	return periods
}

func (p period) meets(other period) bool { return !p.from.After(other.to) && !other.from.After(p.to) }

// expectOneMoment fails unless there was a moment in the period at which every key may have held what read gives.
func (l changeLog) expectOneMoment(t *testing.T, during period, read func(key string) []byte) {
	t.Helper()
	possible := []period{during}
	for key := range l {
		var narrowed []period
		content := read(key)
		for _, held := range l.periodsOf(key, content) {
			for _, p := range possible {
				if p.meets(held) {
					ends := slices.SortedFunc(slices.Values([]time.Time{p.from, p.to, held.from, held.to}), time.Time.Compare)
					narrowed = append(narrowed, period{ends[1], ends[2]})
				}
			}
		}
		slices.SortFunc(narrowed, func(a, b period) int { return 2*a.from.Compare(b.from) + a.to.Compare(b.to) })
		if possible = slices.Compact(narrowed); len(possible) == 0 {
			t.Fatalf("no moment of the backup fits both the other keys and %s, which holds %.20q", key, content)
		}
	}
}

func TestBackupsAndExportsUnderLoadAndFaultsFitTheRecordedHistory(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), labtest.Start(t, "--time-scale=60")
	o, e := newOperator(t, c, "backup"), gateway(c, 0)
	e.makeBucket(t)
	cold := randomBytes(40 * mb)
	putInParts(t, e, "cold", cold)
	stop := recordChanges(t, c)
	const backUp = "backup --config gateway.json --to backup --json"

	// The first backup is killed while it copies, which the throttle makes last.
	inject(t, c, labapi.Fault{Role: labapi.RoleBacking, Action: labapi.Throttle, Factor: 0.05})
	killed := o.command(backUp)
	must(t, killed.Start())
	labtest.Eventually(t, patience, func() error {
		page, err := backing(c).ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: new("backup"), Prefix: new("salvage-parts/")})
		if err == nil && len(page.Contents) == 0 {
			return errors.New("the backup has stored no table")
		}
		return err
	})
	must(t, killed.Process.Kill())
	if killed.Wait() == nil {
		t.Fatal("the backup finished before it was killed")
	}
	must(t, c.API.Heal(ctx))
	o.expectRefusal("export --backing-bucket backup", "backing it up")

	var rounds []period
	var reports []string
	for i, faults := range [][]labapi.Fault{
		nil,
		{{Role: labapi.RoleGateway, Action: labapi.Kill, ForS: 2}, {Role: labapi.RoleCatalog, Action: labapi.Pause, ForS: 2}},
		{{Role: labapi.RoleBacking, Action: labapi.Errors, Rate: 0.05}, {Role: labapi.RoleBacking, Action: labapi.Resets, Rate: 0.05}, {Role: labapi.RoleBacking, Action: labapi.LostReplies, Rate: 0.05}},
		{{Role: labapi.RoleBacking, Action: labapi.Kill, ForS: 2}},
		{{Role: labapi.RoleCatalog, Action: labapi.Wipe, Count: labapi.All, ForS: 1}},
	} {
		began := time.Now()
		var output string
		var backedUp, exported error
		var commands sync.WaitGroup
		commands.Go(func() { output, backedUp = o.try(backUp) })
		commands.Go(func() { _, exported = o.try(fmt.Sprintf("export --config gateway.json s3://%s live%d", bucket, i)) })
		time.Sleep(time.Second)
		for _, fault := range faults {
			inject(t, c, fault)
		}
		commands.Wait()
		rounds = append(rounds, period{began, time.Now()})
		reports = append(reports, fmt.Sprint(exported))
		var result backup.Result
		must(t, errors.Join(backedUp, json.Unmarshal([]byte(output), &result), c.API.Heal(ctx)))
		if i > 0 && result.CopiedBytes >= int64(len(cold)) {
			t.Errorf("backup %d has copied old bytes again: %+v", i, result)
		}
		o.run(fmt.Sprintf("export --backing-bucket backup s3://%s backup%d", bucket, i))
	}
	log := stop()
	for i, round := range rounds {
		log.expectOneMoment(t, round, func(key string) []byte { return o.file(fmt.Sprint("backup", i, "/", key)) })
		for key := range log {
			content := o.file(fmt.Sprint("live", i, "/", key))
			reported := content == nil && strings.Contains(reports[i], "key="+key+` reason="cannot be exported: its bytes are gone`)
			if !reported && !slices.ContainsFunc(log.periodsOf(key, content), round.meets) {
				t.Errorf("export %d gives %s %.20q, which it did not hold then: %s", i, key, content, reports[i])
			}
		}
		if !bytes.Equal(o.file(fmt.Sprint("live", i, "/cold")), cold) {
			t.Errorf("export %d lacks the object that never changed: %s", i, reports[i])
		}
	}
	for key, changes := range log {
		if made := slices.DeleteFunc(slices.Clone(changes), func(c change) bool { return c.acknowledged.IsZero() }); len(made) < 3 {
			t.Errorf("only %d changes of %s were acknowledged", len(made), key)
		}
	}

	// The hold of the killed backup runs out.
	e.eventuallyHolds(t, "cold", cold)
	awaitAudit(t, c, func(r gc.Report) bool { return r.Released.Segments == 0 })

	original := strayLike(t, c, "gateway-0")
	_, restored := o.restore(t, "backup")
	o.expectRefusal(backUp, "opened as a store")
	inject(t, c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Count: labapi.All})
	original.expectExit(t, []string{"--backing-bucket=backup"}, "wrong bucket")
	for _, role := range []labapi.Role{labapi.RoleCatalog, labapi.RoleScheduler} {
		inject(t, c, labapi.Fault{Role: role, Action: labapi.Kill, Count: labapi.All})
	}
	log.expectOneMoment(t, rounds[len(rounds)-1], func(key string) []byte { return contentOf(t, restored, bucket, key) })
	must(t, restored.holds(ctx, "cold", cold))
	must(t, restored.put(ctx, "new", cold[:mb]))
	expectNoCrashes(t, c)
}

// BenchmarkExport compares the whole command with 64 readers that fetch the same segments, and throw them away.
// Set TMPDIR to a file system in memory, or the disk is what it measures.
func BenchmarkExport(b *testing.B) {
	for _, shape := range []struct{ objects, size int }{{20_000, 20_000}, {30, 100 * mb}} {
		b.Run(fmt.Sprint(shape.objects, "x", shape.size), func(b *testing.B) {
			ctx, c := b.Context(), labtest.Start(b, "--max-instances=0", "--gateways=1", "--gateway-cache=0")
			o, e, bare, data := operator{b, c, b.TempDir()}, gateway(c, 0), backing(c), randomBytes(shape.size)
			e.makeBucket(b)
			inParallel := func(width, count int, do func(int) error) time.Duration {
				began := time.Now()
				var calls errgroup.Group
				calls.SetLimit(width)
				for i := range count {
					calls.Go(func() error { return do(i) })
				}
				must(b, calls.Wait())
				return time.Since(began)
			}
			inParallel(min(128, 200*mb/shape.size), shape.objects, func(i int) error { return e.put(ctx, fmt.Sprint(i%100, "/", i), data) })
			var segments []string
			for pages := s3.NewListObjectsV2Paginator(bare, &s3.ListObjectsV2Input{Bucket: &c.Backing.Bucket}); pages.HasMorePages(); {
				page, err := pages.NextPage(ctx)
				must(b, err)
				for _, stored := range page.Contents {
					if _, isSegment := stripe.ParseSegmentKey(*stored.Key); isSegment {
						segments = append(segments, *stored.Key)
					}
				}
			}
			keepAlive := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64, ReadBufferSize: 256 << 10}}
			for b.Loop() {
				read := inParallel(64, len(segments), func(i int) error {
					object, err := bare.GetObject(ctx, &s3.GetObjectInput{Bucket: &c.Backing.Bucket, Key: &segments[i]}, func(o *s3.Options) { o.HTTPClient = keepAlive })
					if err != nil {
						return err
					}
					_, err = io.Copy(io.Discard, object.Body)
					return errors.Join(err, object.Body.Close())
				})
				export := o.command("export --backing-bucket " + c.Backing.Bucket + " s3://" + bucket + " out")
				exported := inParallel(1, 1, func(int) error { return export.Run() })
				listed := inParallel(1, 1, func(int) error { return o.command("export --backing-bucket " + c.Backing.Bucket).Run() })
				b.Logf("the readers took %v; the export %v, and %v of a core; a listing of the buckets %v",
					read, exported, export.ProcessState.UserTime()+export.ProcessState.SystemTime(), listed)
				must(b, os.RemoveAll(o.dir+"/out"))
			}
		})
	}
}

func TestAnOpenedBackupExpiresNothingUntilItsRulesAreResumed(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), labtest.Start(t, "--max-instances=0", "--gateways=1", "--profile=brief")
	o, e := newOperator(t, c, "backup"), gateway(c, 0)
	e.makeBucket(t)
	must(t, e.put(ctx, "k", randomBytes(100_000)))
	o.run("backup --config gateway.json --to backup")
	s, restored := o.restore(t, "backup")
	_, err := restored.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: new(bucket), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			ID: new("too-wide"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{},
			Expiration: &types.LifecycleExpiration{Date: new(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))},
		}}},
	})
	must(t, err)
	admin := " --admin-url " + s.url(9090)
	status := func() string { said, _ := o.try("status --json" + admin); return said }
	exists := func() bool {
		_, err := restored.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: new("k")})
		_, gone := errors.AsType[*types.NotFound](err)
		return !gone
	}
	labtest.Eventually(t, patience, func() error {
		if said := status(); !strings.Contains(said, "rules that wait: 1") {
			return fmt.Errorf("status says %s", said)
		}
		return nil
	})
	if said := o.run("lifecycle" + admin); !exists() || !strings.Contains(said, "too-wide") || !strings.Contains(said, "paused") {
		t.Fatalf("the object exists: %v; and the command says %s", exists(), said)
	}
	o.run("lifecycle resume" + admin)
	labtest.Eventually(t, patience, func() error {
		if said := status(); exists() || strings.Contains(said, "lifecycle-paused") {
			return fmt.Errorf("the object exists: %v; and status says %s", exists(), said)
		}
		return nil
	})
}

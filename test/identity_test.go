package test

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/metadata/gc"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/metadata/recovery/salvage"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// stray runs a command with the arguments and environment of one of the cluster's processes.
type stray struct{ args, env []string }

func strayLike(t *testing.T, c *harness.Cluster, name string) stray {
	fields := func(file string) []string {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pids(t, c)[name], file))
		must(t, err)
		return strings.Split(strings.TrimSuffix(string(text), "\x00"), "\x00")
	}
	args := slices.DeleteFunc(fields("cmdline"), func(arg string) bool { return arg == "--old-catalog-stopped" })
	return stray{args, fields("environ")}
}

// expectExit wants one line of complaint, last, that has all the words. Flags replace earlier ones.
func (s stray) expectExit(t *testing.T, flags []string, words ...string) {
	t.Helper()
	command := exec.CommandContext(within(t, patience), s.args[0], slices.Concat(s.args[1:], flags)...)
	command.Env = s.env
	output, _ := command.CombinedOutput()
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	for _, word := range words {
		if command.ProcessState.ExitCode() != 1 || !strings.Contains(lines[len(lines)-1], word) {
			t.Fatalf("%v: want an exit that names %s, got %v:\n%s", flags, word, command.ProcessState, output)
		}
	}
}

func storedKeys(t *testing.T, c *harness.Cluster, name, prefix string) (keys []string) {
	t.Helper()
	page, err := backing(c).ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: &name, Prefix: &prefix})
	must(t, err)
	for _, o := range page.Contents {
		keys = append(keys, *o.Key)
	}
	return keys
}

func lose(t *testing.T, c *harness.Cluster, keys ...string) {
	t.Helper()
	for _, key := range keys {
		_, err := backing(c).DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &c.Backing.Bucket, Key: &key})
		must(t, err)
	}
}

func plant(t *testing.T, c *harness.Cluster, name, key string, data []byte) {
	t.Helper()
	_, err := backing(c).PutObject(t.Context(), &s3.PutObjectInput{Bucket: &name, Key: &key, Body: bytes.NewReader(data)})
	must(t, err)
}

func TestEveryNodeWithTheWrongBucketExitsAndChangesNothing(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t)
	gateway(c, 0).makeBucket(t)
	must(t, gateway(c, 0).put(t.Context(), "key", []byte("value")))
	for _, name := range []string{"empty", "foreign"} {
		_, err := backing(c).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &name})
		must(t, err)
	}
	plant(t, c, "foreign", "epochs/4294967294", []byte(`{"format": 2, "store": "FOREIGN", "epoch": 1}`))

	strayGateway, strayMember := strayLike(t, c, "gateway-1"), strayLike(t, c, "catalog-2")
	inject(t, c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Names: []string{"gateway-1"}})
	inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Kill, Names: []string{"catalog-2"}})
	tool := func(args ...string) stray {
		reach := []string{"--etcd", strings.Join(c.Etcd, ","), "--backing-endpoint", c.Backing.Endpoint}
		return stray{slices.Concat(strayGateway.args[:1], args, reach), strayGateway.env}
	}
	for _, s := range []stray{strayGateway, strayMember, tool("fsck", "--repair"), tool("salvage", "--accept-loss")} {
		s.expectExit(t, []string{"--backing-bucket=empty"}, `bucket "empty"`, `bucket "mayfly"`)
		s.expectExit(t, []string{"--backing-bucket=foreign"}, `bucket "foreign"`, "FOREIGN")
	}
	strayGateway.expectExit(t, []string{"--backing-bucket=absent"}, `bucket "absent"`, `bucket "mayfly"`)
	if written := slices.Concat(storedKeys(t, c, "empty", ""), storedKeys(t, c, "foreign", "")); len(written) != 1 {
		t.Errorf("the other buckets hold %v", written)
	}

	// A second catalog has the right bucket, names and secret, but addresses of its own.
	twin := []string{"--peer-listen=127.0.0.1:0", "--members=catalog-0=127.0.0.1:1,catalog-1=127.0.0.1:2,catalog-2=127.0.0.1:3"}
	strayMember.expectExit(t, twin, "one bucket cannot have two catalogs", "127.0.0.1:3")

	must(t, gateway(c, 0).holds(t.Context(), "key", []byte("value")))
	must(t, gateway(c, 0).put(t.Context(), "key", nil))
	expectNoCrashes(t, c)
}

// All members restart with empty disks and another bucket, and so open an empty store at the addresses that gateways know.
func TestARunningGatewayLeavesACatalogThatHasChangedItsBucket(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t)
	e := gateway(c, 0)
	e.makeBucket(t)
	must(t, e.put(t.Context(), "key", []byte("value")))
	_, err := backing(c).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("staging")})
	must(t, err)
	strays := []stray{strayLike(t, c, "catalog-0"), strayLike(t, c, "catalog-1")}
	inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Wipe, Count: labapi.All})
	for _, s := range strays {
		member := exec.Command(s.args[0], append(s.args[1:], "--backing-bucket=staging")...)
		member.Env = s.env
		must(t, member.Start())
		t.Cleanup(func() { _, _ = member.Process.Kill(), member.Wait() })
	}
	labtest.Eventually(t, patience, func() error {
		if err := e.holds(t.Context(), "key", []byte("value")); httpStatus(err) == http.StatusNotFound {
			t.Fatalf("an answer from the other store's catalog: %v", err)
		}
		log, err := os.ReadFile(c.Dir + "/logs/gateway-0.log")
		if err == nil && !bytes.Contains(log, []byte(`the catalog belongs to bucket "staging"`)) {
			err = errors.New("the gateway has not exited")
		}
		return err
	})
}

func expectGone(t *testing.T, e endpoint, key string) {
	t.Helper()
	if err := e.holds(t.Context(), key, nil); httpStatus(err) != http.StatusNotFound {
		t.Errorf("%s: %v", key, err)
	}
}

type fsckFindings struct {
	History  rebuild.Proof
	Repaired bool
}

func TestALostEntryStopsARebuildUntilTheOperatorAcceptsIt(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t)
	e := gateway(c, 0)
	e.makeBucket(t)

	// While there is a catalog, fsck finds damage and mends it.
	for _, folder := range []string{"log/", "log-copies/"} {
		plant(t, c, c.Backing.Bucket, storedKeys(t, c, c.Backing.Bucket, folder)[0], []byte("damaged"))
	}
	var found fsckFindings
	if direct(t, c, c.Etcd, &found, "fsck") == nil || found.History.Rebuilds {
		t.Errorf("fsck says %+v", found)
	}
	var salvaged salvage.Salvaged
	if direct(t, c, c.Etcd, &salvaged, "salvage", "--accept-loss") == nil {
		t.Error("a loss was accepted beside a catalog that serves")
	}
	must(t, direct(t, c, c.Etcd, &found, "fsck", "--repair"))
	if !found.Repaired || !found.History.Rebuilds {
		t.Errorf("fsck says %+v", found)
	}

	must(t, e.put(t.Context(), "kept", []byte("kept")))
	kept := slices.Max(storedKeys(t, c, c.Backing.Bucket, "log/"))
	must(t, e.put(t.Context(), "lost-too", []byte("tiny")))
	must(t, e.put(t.Context(), "lost", randomBytes(mb)))
	inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Wipe, Count: labapi.All})
	// Each PUT's entry was applied. A third entry, which settles the second, need not have been.
	lost := slices.DeleteFunc(storedKeys(t, c, c.Backing.Bucket, "log/"), func(key string) bool { return key <= kept })
	for _, key := range lost {
		lose(t, c, key, strings.Replace(key, "log/", "log-copies/", 1))
	}
	must(t, c.API.Heal(t.Context()))
	labtest.Eventually(t, patience, func() error {
		if _, reason := fetch(strings.TrimSuffix(c.Metrics[0], "metrics") + "readyz"); !strings.Contains(reason, lost[0]) {
			return errors.New(reason)
		}
		return nil
	})
	lostUpTo := func(last string) bool { return slices.Equal(salvaged.Lost, []string{lost[0] + " to " + last}) }
	if direct(t, c, c.Etcd, &salvaged, "salvage") == nil || !slices.ContainsFunc(lost[1:], lostUpTo) {
		t.Errorf("salvage, without the operator's word, says %v", salvaged.Lost)
	}
	if err := e.holds(t.Context(), "lost", nil); httpStatus(err) != http.StatusServiceUnavailable {
		t.Errorf("before the loss was accepted: %v", err)
	}

	var report struct{ Unnamed []gc.Leak }
	must(t, direct(t, c, c.Etcd, &report, "salvage", "--accept-loss"))
	if len(report.Unnamed) != 1 {
		t.Errorf("salvage names %v as the bytes of the lost write", report.Unnamed)
	}
	e.eventuallyHolds(t, "kept", []byte("kept"))
	expectGone(t, e, "lost")
	expectGone(t, e, "lost-too")
	must(t, e.put(t.Context(), "new", randomBytes(mb)))
	must(t, direct(t, c, c.Etcd, &found, "fsck"))
	expectNoCrashes(t, c)
}

// The fixture is every object of a bucket that `mayfly up` of commit e720583 wrote: a charter without
// a store id, a checkpoint without copies, entries without marks, and segments. Byte i of an object is i % 251.
func TestAStoreFromBeforeStoreIdsOpens(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := labtest.StartIn(t, dir)
	member := strayLike(t, c, "catalog-0")
	replaceStore(t, c, "testdata/bucket-e720583.zip")
	member.expectExit(t, nil, "the first release", "--old-catalog-stopped")
	must(t, c.Stop())
	expectFixture(t, labtest.StartIn(t, dir)) // `mayfly up` gives its members that flag
}

// This fixture holds the same keys. A gateway of commit 662a557 wrote it, beside an outside etcd.
func TestAStoreMovesFromAnOutsideEtcdToEmbeddedMembers(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := labtest.StartIn(t, dir)
	member := strayLike(t, c, "catalog-0")
	replaceStore(t, c, "testdata/bucket-662a557-outside-etcd.zip")
	member.expectExit(t, nil, "an outside etcd", "--old-catalog-stopped")
	must(t, c.Stop())
	expectFixture(t, labtest.StartIn(t, dir)) // `mayfly up` gives its members that flag
}

// replaceStore stops the gateways and the members, and gives the bucket the objects of a fixture in place of its own.
func replaceStore(t *testing.T, c *harness.Cluster, path string) {
	inject(t, c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Count: labapi.All})
	inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Wipe, Count: labapi.All})
	lose(t, c, storedKeys(t, c, c.Backing.Bucket, "")...)
	plantFixture(t, c, c.Backing.Bucket, path)
}

func plantFixture(t *testing.T, c *harness.Cluster, name, path string) {
	fixture, err := zip.OpenReader(path)
	must(t, err)
	defer fixture.Close()
	for _, file := range fixture.File {
		data, err := fs.ReadFile(fixture, file.Name)
		must(t, err)
		plant(t, c, name, file.Name, data)
	}
}

func fixtureBytes(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(i % 251)
	}
	return data
}

func expectFixture(t *testing.T, c *harness.Cluster) {
	e := gateway(c, 1)
	for key, size := range map[string]int{"before/inline": 100, "before/striped": 40_000, "after/inline": 200, "after/striped": 50_000} {
		e.eventuallyHolds(t, key, fixtureBytes(size))
	}
	expectGone(t, e, "deleted")
	must(t, e.put(t.Context(), "new", randomBytes(mb)))
	// If the old checkpoint has no copies, the cluster replaces it by itself.
	labtest.Eventually(t, patience, func() error { return direct(t, c, c.Etcd, new(fsckFindings), "fsck") })
	expectNoCrashes(t, c)
}

package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/commitlog/checkpoint"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/member/memberclient"
	"mayfly/internal/object"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// etcd's quota is half of what the records may take, and has no say in it.
func TestANearlyFullDiskRefusesWritesUntilDeletesMakeRoom(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--catalog-flag=--disk-limit=16MiB", "--catalog-flag=--quota=8MiB")
	e, data := gateway(c, 0), randomBytes(object.MaxInline)
	e.makeBucket(t)
	stored := fillUntilRefused(t, e, data)
	if stored*len(data) < 8<<20 {
		t.Errorf("refused after only %d objects", stored)
	}

	etcd, err := memberclient.New(memberclient.Config{Endpoints: c.Etcd})
	must(t, err)
	defer etcd.Close()
	status, err := etcd.Status(t.Context(), "")
	must(t, err)
	if status.DbSize >= status.DbSizeQuota || len(status.Errors) > 0 {
		t.Errorf("etcd's file has %d bytes, of a quota of %d; alarms: %v", status.DbSize, status.DbSizeQuota, status.Errors)
	}

	for i := range c.S3 {
		must(t, gateway(c, i).holds(t.Context(), sampleKey(0), data))
		_, err := gateway(c, i).ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new(bucket)})
		must(t, err)
	}
	deleteSamples(t, c, 1, stored)

	for i := range c.S3 {
		labtest.Eventually(t, patience, func() error { return gateway(c, i).put(t.Context(), "again", data) })
	}
	if again := fillUntilRefused(t, e, data); again < stored/2 {
		t.Errorf("there was room for %d objects, and after their deletion for only %d", stored, again)
	}
	expectNoCrashes(t, c)
}

// These rules are twice etcd's quota, and arrive before it can drop any history.
func TestABurstOfRulesDoesNotStopASmallCatalog(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--catalog-flag=--quota=8MiB")
	e := gateway(c, 0)
	e.makeBucket(t)
	must(t, e.put(t.Context(), "key", nil))
	var rules types.BucketLifecycleConfiguration
	for i := range 300 {
		rules.Rules = append(rules.Rules, types.LifecycleRule{
			ID: new(strconv.Itoa(i)), Status: types.ExpirationStatusEnabled,
			Filter: &types.LifecycleRuleFilter{Prefix: new(strings.Repeat("-", 1000))}, Expiration: &types.LifecycleExpiration{Days: new(int32(1))},
		})
	}
	var names []*string
	for i := range 56 {
		names = append(names, new(fmt.Sprint("burst-", i)))
		_, err := e.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: names[i]})
		must(t, err)
	}
	var burst sync.WaitGroup
	for i, name := range names {
		burst.Go(func() { // each may be refused
			in := &s3.PutBucketLifecycleConfigurationInput{Bucket: name, LifecycleConfiguration: &rules}
			_, _ = gateway(c, i%len(c.S3)).PutBucketLifecycleConfiguration(t.Context(), in)
		})
	}
	burst.Wait()

	labtest.Eventually(t, patience, func() error {
		_, err := e.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("key")})
		return err
	})
	expectNoCrashes(t, c)
}

// hasOwnMounts runs the test again in a process whose mounts end with it, and reports whether this is that one.
func hasOwnMounts(t *testing.T) bool {
	const variable = "MAYFLY_TEST_OWN_MOUNTS"
	if os.Getenv(variable) != "" {
		return true
	}
	again := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), variable+"=1")
	again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	output, err := again.CombinedOutput()
	if errors.Is(err, os.ErrPermission) {
		t.Skipf("it needs mounts, and so root: %v", err)
	}
	if err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()) {
		t.Skipf("%s", output)
	}
	if err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()) {
		t.Errorf("it has not passed (%v): %s", err, output)
	}
	return false
}

// smallDisks mounts a disk for each of a cluster's members.
func smallDisks(t *testing.T, dir string) (disks []string) {
	for i := range 3 {
		disk := filepath.Join(dir, fmt.Sprint("catalog-", i))
		must(t, errors.Join(os.Mkdir(disk, 0o700), unix.Mount("none", disk, "tmpfs", 0, "size=320m")))
		t.Cleanup(func() { must(t, unix.Unmount(disk, unix.MNT_DETACH)) })
		disks = append(disks, disk)
	}
	return disks
}

// keepFull is another program that takes every free byte, until it is told to give them back.
func keepFull(t *testing.T, disk string) (giveBack func()) {
	file, err := os.Create(filepath.Join(disk, "other"))
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	block := make([]byte, 1<<20)
	fill := func() {
		for err := error(nil); err == nil; {
			_, err = file.Write(block)
		}
	}
	fill()
	var filling sync.WaitGroup
	filling.Go(func() {
		for sleep.For(ctx, 5*time.Millisecond) {
			fill()
		}
	})
	giveBack = sync.OnceFunc(func() {
		stop()
		filling.Wait()
		must(t, errors.Join(file.Truncate(0), file.Close()))
	})
	t.Cleanup(giveBack)
	return giveBack
}

// makeMembersWrite has etcd take a snapshot, and the tables be flushed for a checkpoint.
func makeMembersWrite(t *testing.T, c *harness.Cluster) {
	etcd, err := memberclient.New(memberclient.Config{Endpoints: c.Etcd})
	must(t, err)
	defer etcd.Close()
	for range 600 {
		_, err := etcd.Put(t.Context(), "filler", "")
		must(t, err)
	}
	_, _ = remotekv.New(etcd).Save(within(t, 3*time.Second), checkpoint.Request{Token: history.LastKeys()[0]}) // which finds no room
}

func TestReadsGoOnWhileTheMembersDisksTakeNoByte(t *testing.T) {
	t.Parallel()
	if !hasOwnMounts(t) {
		return
	}
	dir := t.TempDir()
	disks := smallDisks(t, dir)
	c := labtest.StartIn(t, dir, "--max-instances=0")
	e := gateway(c, 0)
	e.makeBucket(t)
	must(t, errors.Join(e.put(t.Context(), "key", []byte("value")), e.put(t.Context(), "deleted", nil)))
	var giveBacks []func()
	for _, disk := range disks {
		giveBacks = append(giveBacks, keepFull(t, disk))
	}
	_ = e.put(within(t, time.Second), "other", nil) // which may well be refused
	makeMembersWrite(t, c)
	for began := time.Now(); time.Since(began) < 10*time.Second; {
		must(t, e.holds(within(t, 3*time.Second), "key", []byte("value")))
		_, err := e.DeleteObject(within(t, 3*time.Second), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("deleted")})
		must(t, err)
	}
	if err := e.put(t.Context(), "new", nil); httpStatus(err) != http.StatusInsufficientStorage {
		t.Errorf("a new object gets %v", err)
	}
	for _, giveBack := range giveBacks {
		giveBack()
	}
	labtest.Eventually(t, patience, func() error { return e.put(t.Context(), "new", nil) })
	expectNoCrashes(t, c)
}

func TestTheOthersDoNotCountOnAMemberThatWaitsForRoom(t *testing.T) {
	t.Parallel()
	if !hasOwnMounts(t) {
		return
	}
	dir := t.TempDir()
	disks := smallDisks(t, dir)
	c := labtest.StartIn(t, dir, "--max-instances=0")
	status := "http://" + flagValue(strayLike(t, c, "catalog-0").args, "--peer-listen") + "/status"
	inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Kill, Count: labapi.All})
	must(t, os.RemoveAll(filepath.Join(disks[0], "etcd")))
	must(t, unix.Mount("none", disks[0], "tmpfs", unix.MS_REMOUNT, "size=8m"))
	must(t, c.API.Heal(t.Context()))
	labtest.Eventually(t, patience, func() error {
		if _, text := fetch(status); !strings.Contains(text, "no room") {
			return fmt.Errorf("its status is %s", text)
		}
		return nil
	})
	expectNoCrashes(t, c)
}

// fillUntilRefused returns how many keys it tried. Every refusal must say why.
func fillUntilRefused(t *testing.T, e endpoint, data []byte) int {
	var (
		next    atomic.Int64
		writers errgroup.Group
	)
	for range 64 {
		writers.Go(func() (err error) {
			for err == nil {
				n := int(next.Add(1) - 1)
				if n*len(data) > 32<<20 {
					return errors.New("twice the limit was accepted")
				}
				err = e.put(t.Context(), sampleKey(n), data)
			}
			if httpStatus(err) == http.StatusInsufficientStorage && strings.Contains(err.Error(), "the catalog is nearly full") {
				return nil
			}
			return err
		})
	}
	must(t, writers.Wait())
	return int(next.Load())
}

func deleteSamples(t *testing.T, c *harness.Cluster, from, to int) {
	for ; from < to; from += object.MaxPage {
		var keys types.Delete
		for i := from; i < min(to, from+object.MaxPage); i++ {
			keys.Objects = append(keys.Objects, types.ObjectIdentifier{Key: new(sampleKey(i))})
		}
		reply, err := gateway(c, 1).DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: new(bucket), Delete: &keys})
		must(t, err)
		if len(reply.Errors) > 0 {
			t.Fatalf("%d deletes failed: %s", len(reply.Errors), *reply.Errors[0].Message)
		}
	}
}

package test

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/metadata/etcdclient"
	"mayfly/internal/object"
	"mayfly/lab/cluster/harness"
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

	etcd, err := etcdclient.New(etcdclient.Config{Endpoints: c.Etcd})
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

// A limit on the size of files stands for another program that takes every free byte.
func TestReadsGoOnWhileTheMembersDisksTakeNoByte(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--max-instances=0")
	e := gateway(c, 0)
	e.makeBucket(t)
	must(t, e.put(t.Context(), "key", []byte("value")))
	for name, pid := range pids(t, c) {
		if strings.HasPrefix(name, "catalog-") {
			must(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
		}
	}
	_ = e.put(within(t, time.Second), "other", nil) // which may well be refused
	var failure error
	for began := time.Now(); failure == nil && time.Since(began) < 10*time.Second; {
		failure = e.holds(within(t, 3*time.Second), "key", []byte("value"))
	}
	knownissue.Allow(t, "bugs/members-crash-on-full-disks.md", failure)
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

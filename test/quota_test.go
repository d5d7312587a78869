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

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"mayfly/internal/cluster/etcdclient"
	"mayfly/internal/object"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labtest"
)

func TestANearlyFullEtcdRefusesWritesUntilDeletesMakeRoom(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--catalog-flag=--quota=16MiB")
	e, data := gateway(c, 0), randomBytes(object.MaxInline)
	e.makeBucket(t)
	stored := fillUntilRefused(t, e, data)

	etcd, err := etcdclient.New(etcdclient.Config{Endpoints: c.Etcd})
	must(t, err)
	defer etcd.Close()
	status, err := etcd.Status(t.Context(), "")
	must(t, err)
	if status.DbSizeInUse < status.DbSizeQuota/2 || status.DbSize >= status.DbSizeQuota || len(status.Errors) > 0 {
		t.Errorf("refused with %d of %d bytes in use, in a file of %d; alarms: %v", status.DbSizeInUse, status.DbSizeQuota, status.DbSize, status.Errors)
	}

	for i := range c.S3 {
		must(t, gateway(c, i).holds(t.Context(), sampleKey(0), data))
		_, err := gateway(c, i).ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new(bucket)})
		must(t, err)
	}
	deleteSamples(t, c, 1, stored)

	// A member compacts by itself, but only what is five minutes old.
	now, err := etcd.Get(t.Context(), etcdclient.EpochKey)
	must(t, err)
	_, err = etcd.Compact(t.Context(), now.Header.Revision)
	must(t, err)
	for i := range c.S3 {
		labtest.Eventually(t, patience, func() error { return gateway(c, i).put(t.Context(), "again", data) })
	}
	if again := fillUntilRefused(t, e, data); again < stored/2 {
		t.Errorf("there was room for %d objects, and after their deletion for only %d", stored, again)
	}
	expectNoCrashes(t, c)
}

// Gateways measure the catalog once a second, so they let in most of these rules, which are twice its quota.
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

// fillUntilRefused returns how many keys it tried. Every refusal must say why.
func fillUntilRefused(t *testing.T, e endpoint, data []byte) int {
	var (
		next    atomic.Int64
		writers errgroup.Group
	)
	for range 16 {
		writers.Go(func() (err error) {
			for err == nil {
				n := int(next.Add(1) - 1)
				if n*len(data) > 32<<20 {
					return errors.New("twice the quota was accepted")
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

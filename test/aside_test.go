package test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// hitEachMember gives every member a fault in turn, so that one of them is
// whichever serves bulk scans. Meanwhile it repeats each of turns.
func hitEachMember(t *testing.T, c *harness.Cluster, action labapi.Action, length time.Duration, turns ...func() error) {
	t.Helper()
	hitting, stop := context.WithCancel(t.Context())
	defer stop()
	var clients errgroup.Group
	for _, turn := range turns {
		clients.Go(func() (err error) {
			for err == nil && hitting.Err() == nil {
				err = turn()
			}
			return err
		})
	}
	for i := range c.Etcd {
		time.Sleep(2 * time.Second) // for the last one to catch up
		inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: action, Names: []string{fmt.Sprint("catalog-", i)}})
		time.Sleep(length)
		must(t, c.API.Heal(t.Context()))
	}
	stop()
	must(t, clients.Wait())
}

// Listing buckets is a scan of a whole range too, but a client waits for it.
func TestListingBucketsDoesNotWaitForAPausedMember(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t)
	gateway(c, 0).makeBucket(t)
	var turns []func() error
	for i := range c.S3 {
		e := gateway(c, i)
		turns = append(turns, func() error {
			time.Sleep(10 * time.Millisecond)
			began := time.Now()
			_, err := e.ListBuckets(t.Context(), &s3.ListBucketsInput{})
			if took := time.Since(began); took > 3*time.Second {
				return fmt.Errorf("a listing took %v", took)
			}
			return err
		})
	}
	hitEachMember(t, c, labapi.Pause, 4*time.Second, turns...)
}

// A sweep whose scans came back short would take live segments for orphans.
func TestASweepSparesLiveDataWhileMembersStop(t *testing.T) {
	t.Parallel()
	const objects, stripedEvery = 10_000, 50 // a scan of them takes three pages
	c := labtest.Start(t, "--gateway-cache=0", "--time-scale=600")
	e, inline, striped := gateway(c, 0), randomBytes(object.MaxInline), randomBytes(200_000)
	fill(t, c, objects, inline)
	eachStriped := func(do func(context.Context, string, []byte) error) {
		var clients errgroup.Group
		clients.SetLimit(16)
		for i := 0; i < objects; i += stripedEvery {
			clients.Go(func() error { return do(t.Context(), sampleKey(i), striped) })
		}
		must(t, clients.Wait())
	}
	eachStriped(e.put)

	// Only a sweep that has suspects goes on to delete.
	var orphans []string
	store := backing(c)
	orphan := func() error {
		time.Sleep(200 * time.Millisecond)
		key := stripe.NewBlob(stripe.ContentID(randomBytes(len(stripe.ContentID{}))), 1, stripe.Shape{Data: 1, Rows: 1}).SegmentKeys()[0]
		orphans = append(orphans, key)
		// An empty object would be a plug, which no sweep may delete.
		_, err := store.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &c.Backing.Bucket, Key: &key, Body: strings.NewReader("x")})
		return err
	}
	hitEachMember(t, c, labapi.Pause, 4*time.Second, orphan)
	hitEachMember(t, c, labapi.Pause, 400*time.Millisecond, orphan)
	if _, err := store.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &c.Backing.Bucket, Key: &orphans[0]}); httpStatus(err) != http.StatusNotFound {
		t.Fatal(errors.Join(errors.New("no sweep finished among the faults"), err))
	}

	awaitAudit(t, c, tidy)
	inject(t, c, labapi.Fault{Role: labapi.RoleScheduler, Action: labapi.Kill})
	eachStriped(e.holds)
}

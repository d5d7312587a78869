package test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

func TestEvictEmptiesTheCacheEvenOfAGatewayThatWasAway(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--profile=brief", "--max-instances=0")
	data := randomBytes(mb)
	gateway(c, 0).makeBucket(t)
	must(t, gateway(c, 0).put(t.Context(), "key", data))
	cachedCopies := func() int { return int(gauge(t, c, "cache_bytes")) / mb }
	for i := range c.S3 {
		must(t, gateway(c, i).holds(t.Context(), "key", data))
	}
	awaitCopies := func(want int) {
		t.Helper()
		labtest.Eventually(t, patience, func() error {
			if got := cachedCopies(); got != want {
				return fmt.Errorf("%d copies are cached, not %d", got, want)
			}
			return nil
		})
	}
	awaitCopies(2)

	inject(t, c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Pause, Names: []string{"gateway-1"}})
	labtest.Eventually(t, patience, func() error { // it may ask to be tried again while the shard moves
		_, err := mayfly[residency](t, c, "evict", "s3://"+bucket)
		return err
	})
	must(t, c.API.Heal(t.Context()))
	awaitCopies(0)
}

func TestRevocationAndEvictReachYoungStripesAndAgents(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--profile=brief", "--gateways=1", "--agents=1", "--min-instances=16", "--max-instances=16")
	ctx, data := t.Context(), randomBytes(2*mb)
	owner := dial(c.Agents[0], c.Region, c.AccessKey, c.SecretKey)
	guests := []endpoint{dial(c.Agents[0], c.Region, c.AltAccessKey, c.AltSecretKey), dial(c.S3[0], c.Region, c.AltAccessKey, c.AltSecretKey)}
	owner.makeBucket(t)

	// Every try must give the right answers. Only one that was quick enough proves anything.
	labtest.Eventually(t, patience, func() error {
		_, err := owner.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: new("key"), Body: bytes.NewReader(data), GrantRead: new("id=alt")})
		must(t, err)
		for _, guest := range guests {
			must(t, guest.holds(ctx, "key", data))
		}
		_, err = owner.PutObjectAcl(ctx, &s3.PutObjectAclInput{Bucket: new(bucket), Key: new("key"), ACL: "private"})
		must(t, err)
		for _, guest := range guests {
			stranger := endpoint{s3.New(guest.Options(), func(o *s3.Options) { o.Credentials = nil })}
			for _, reader := range []endpoint{guest, stranger} {
				if err := reader.holds(ctx, "key", data); httpStatus(err) != http.StatusForbidden {
					t.Fatalf("a reader without the right got %v", err)
				}
			}
		}
		if gauge(t, c, "young_bytes") == 0 {
			return errors.New("the stripe was no longer young")
		}
		return nil
	})

	_, err := mayfly[residency](t, c, "evict", "s3://"+bucket)
	must(t, err)
	if left := gauge(t, c, "young_bytes") + gauge(t, c, "cache_bytes"); left > 0 {
		t.Errorf("the gateway still has %.0f bytes", left)
	}
	time.Sleep(4 * time.Second) // which the guide gives agents
	before := stats(t, c).Backing.GetBytes
	must(t, owner.holds(ctx, "key", data))
	if sent := stats(t, c).Backing.GetBytes - before; sent < int64(len(data)) {
		t.Errorf("the bucket sent only %d bytes, so some memory still had the rest", sent)
	}
}

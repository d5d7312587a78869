package s3api_test

import (
	"net/http"
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/s3api"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
)

func TestNeitherAWriteNorAnAnswerIsDatedByAFastBucket(t *testing.T) {
	clock := backingtest.ClockAhead(t, 10*time.Minute)
	clock.NoteLeader(time.Now())
	rig := storetest.New(t)
	s := &site{t: t, store: store.New(store.Config{Catalog: rig.Catalog, CommitLog: rig.CommitLog, Tier: storetest.Tier{}, Clock: clock})}
	c := s.gateway(func(c *s3api.Config) { c.Clock = clock })
	c.do("PUT /bkt", "").is("200")
	c.do("PUT /bkt/k", "x").is("200")
	got := c.do("HEAD /bkt/k", "")
	for _, name := range []string{"Last-Modified", "Date"} {
		date, err := http.ParseTime(got.header.Get(name))
		must(t, err)
		if ahead := time.Until(date); ahead > time.Second {
			t.Errorf("%s is %v ahead", name, ahead)
		}
	}
}

func TestTheGoSDKKeepsASlowGatewayAndLeaderFromOutvotingTheBucket(t *testing.T) {
	const behind = 10 * time.Minute
	clock := backingtest.ClockAhead(t, behind)
	c := newSite(t).gateway(func(c *s3api.Config) { c.Clock = clock })
	c.sendAlone(c.signedAt(time.Now().Add(behind), "GET /", "", "User-Agent: aws-sdk-go-v2/1.39")).is("200")
	clock.NoteLeader(time.Now())
	if ahead := time.Until(clock.Date()); ahead < behind/2 {
		t.Errorf("a write is dated %v before the bucket's time", behind-ahead)
	}
}

// The client has followed the answers' Date while the bucket's lead was too small to be outvoted.
func TestTheGoSDKDoesNotSecondABucketWhoseClockDriftsAhead(t *testing.T) {
	clock := backingtest.ClockAhead(t, 5*time.Second)
	c := newSite(t).gateway(func(c *s3api.Config) { c.Clock = clock })
	c.sendAlone(c.signedAt(time.Now().Add(4*time.Second), "GET /", "", "User-Agent: aws-sdk-go-v2/1.39")).is("200")
	clock.NoteLeader(time.Now())
	if ahead := time.Until(clock.Date()); ahead > time.Second {
		t.Errorf("a write is dated %v ahead", ahead)
	}
}

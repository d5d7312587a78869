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

func TestWritesAndAnswersAreDatedByTheBucketWhateverTheGatewaysClockSays(t *testing.T) {
	for _, ahead := range []time.Duration{10 * time.Minute, -10 * time.Minute} {
		clock := backingtest.ClockAhead(t, ahead)
		rig := storetest.New(t)
		s := &site{t: t, store: store.New(store.Config{Catalog: rig.Catalog, CommitLog: rig.CommitLog, Tier: storetest.Tier{}, Clock: clock})}
		c := s.gateway(func(c *s3api.Config) { c.Clock = clock })
		c.do("PUT /bkt", "").is("200")
		c.do("PUT /bkt/k", "x").is("200")
		got := c.do("HEAD /bkt/k", "")
		for _, name := range []string{"Last-Modified", "Date"} {
			date, err := http.ParseTime(got.header.Get(name))
			must(t, err)
			if off := time.Until(date) - ahead; off > time.Second || off < -time.Minute {
				t.Errorf("the bucket is %v ahead, and %s is %v from its time", ahead, name, off)
			}
		}
	}
}

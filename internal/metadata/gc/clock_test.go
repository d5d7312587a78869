package gc

import (
	"testing"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
)

const day = 24 * time.Hour

// writeThrough makes a gateway whose bucket's clock is ahead of its own write an object and open an upload.
func (r *rig) writeThrough(bucketAhead time.Duration) (upload string) {
	r.Gateway = storetest.NewGateway(store.Config{
		Catalog: r.Catalog, CommitLog: r.CommitLog, Tier: storetest.Tier{Bucket: r.Backing}, Clock: backingtest.ClockAhead(r.t, bucketAhead),
	})
	r.put("put", nil)
	r.copy("put", "copy")
	return r.upload("upload")
}

func TestAFastCollectorExpiresNothingEarly(t *testing.T) {
	r := newRig(t)
	upload := r.writeThrough(0)
	r.setRules(object.Rule{ExpireOn: time.Now().Add(-day)})
	r.collector.cfg.Clock = backingtest.ClockAhead(t, -40*day)
	r.expire()
	r.expectKeys("copy", "put")
	_, err := r.Upload(t.Context(), r.bucket, "upload", upload)
	r.must(err)
}

func TestASlowWriterDoesNotMakeItsWritesOld(t *testing.T) {
	r := newRig(t)
	id := r.writeThrough(40 * day)
	upload, err := r.Upload(t.Context(), r.bucket, "upload", id)
	r.must(err)
	dates := map[string]time.Time{"upload": upload.Initiated}
	for _, key := range []string{"put", "copy"} {
		reading := r.get(key)
		reading.Close()
		dates[key] = reading.Version.Modified
	}
	for key, date := range dates {
		if time.Until(date) < 39*day {
			t.Errorf("%s is dated %v, by its gateway's clock alone", key, date)
		}
	}
}

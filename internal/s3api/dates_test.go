package s3api_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/metadata/catalog"
)

func TestATimeAfterAnObjectsDateIsBelievedOnlyIfItReplacedNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		for _, key := range []string{"first", "replaced", "again"} {
			c.do("PUT /bkt/"+key, "bytes").is("200")
		}
		time.Sleep(time.Second) // so that each version has a second of its own
		c.do("PUT /bkt/replaced", "bytes").is("200")
		c.do("DELETE /bkt/again", "").is("204")
		c.do("PUT /bkt/again", "bytes").is("200")

		const failed, refused = "412 PreconditionFailed", "501 NotImplemented"
		type answers struct{ modified, unmodified, copyIfModified string }
		before, asOnS3, uncertain := answers{"200", failed, "200"}, answers{"304", "200", failed}, answers{"200", refused, refused}
		for key, later := range map[string]answers{"first": asOnS3, "replaced": uncertain, "again": uncertain} {
			own, _ := http.ParseTime(c.do("HEAD /bkt/"+key, "").header.Get("Last-Modified"))
			itsOwn := asOnS3
			if key != "first" { // a client may have downloaded the version before in that very second
				itsOwn.modified, itsOwn.copyIfModified = "200", "200"
			}
			for after, want := range map[time.Duration]answers{-time.Second: before, 0: itsOwn, time.Second: later, time.Hour: asOnS3} {
				date := own.Add(after).Format(http.TimeFormat)
				c.do("GET /bkt/"+key, "", "If-Modified-Since: "+date).is(want.modified)
				c.do("GET /bkt/"+key, "", "If-Unmodified-Since: "+date).is(want.unmodified)
				c.do("GET /bkt/"+key, "", "If-Unmodified-Since: "+date, "If-Match: "+etagOf("bytes")).is("200")
				c.do("GET /bkt/"+key, "", "If-Modified-Since: "+date, "If-None-Match: "+etagOf("bytes")).is("304")
				for _, rewrites := range []string{"X-Amz-Metadata-Directive: COPY", "X-Amz-Checksum-Algorithm: SHA256"} {
					source := "X-Amz-Copy-Source: bkt/" + key
					c.do("PUT /bkt/copy", "", source, rewrites, "X-Amz-Copy-Source-If-Modified-Since: "+date).is(want.copyIfModified)
					c.do("PUT /bkt/copy", "", source, rewrites, "X-Amz-Copy-Source-If-Unmodified-Since: "+date).is(want.unmodified)
				}
			}
		}
	})
}

func TestATimeBeforeARebuildMayBeTheDateOfAVersionThatWasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := withBucket(t)
		now := func() string { time.Sleep(2 * time.Second); return time.Now().UTC().Format(http.TimeFormat) }
		c.do("PUT /bkt/k", "old").is("200")
		own, lost := c.do("HEAD /bkt/k", "").header.Get("Last-Modified"), now()
		c.do("GET /bkt/k", "", "If-Modified-Since: "+lost).is("304")

		now()
		records := catalog.New(s.kv)
		snapshot, err := records.Snapshot(t.Context())
		must(t, err)
		rebuilt := snapshot.Head
		rebuilt.Opening = catalog.NewOpening(rebuilt.Number)
		must(t, records.Move(t.Context(), snapshot.Head, rebuilt))

		later := now()
		for date, want := range map[string][2]string{lost: {"200", "501 NotImplemented"}, own: {"304", "200"}, later: {"304", "200"}} {
			c.do("GET /bkt/k", "", "If-Modified-Since: "+date).is(want[0])
			c.do("GET /bkt/k", "", "If-Unmodified-Since: "+date).is(want[1])
			c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: bkt/k", "X-Amz-Copy-Source-If-Unmodified-Since: "+date).is(want[1])
			c.rename("k", "k", "X-Amz-Rename-Source-If-Unmodified-Since: "+date).is(want[1])
		}
	})
}

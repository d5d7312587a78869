package s3api_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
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
			for after, want := range map[time.Duration]answers{-time.Second: before, 0: asOnS3, time.Second: later, time.Hour: asOnS3} {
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

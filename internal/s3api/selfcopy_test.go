package s3api_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestACopyOntoItselfInPartsUndoesNothing(t *testing.T) {
	const tagging = "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
	for name, k := range map[string]struct{ line, body, completion, read, holds string }{
		"another key is written": {"PUT /bkt/other", "", "200", "200", "old"},
		"it is deleted":          {"DELETE /bkt/k", "", "404 NoSuchKey", "404 NoSuchKey", ""},
		"it is overwritten":      {"PUT /bkt/k", "new", "412 ConditionalRequestConflict", "200", "new"},
		"it is tagged":           {"PUT /bkt/k?tagging", tagging, "412 ConditionalRequestConflict", "200", "old"},
	} {
		t.Run(name, func(t *testing.T) {
			_, c := withBucket(t)
			c.do("PUT /bkt/k", "old").is("200")
			upload := "/bkt/k?uploadId=" + c.do("POST /bkt/k?uploads", "").is("200").all("UploadId")
			parts := c.copyOwnKey(upload)
			c.do(k.line, k.body)
			c.do("POST "+upload, parts).is(k.completion)
			c.do("POST "+upload, parts).is(k.completion)
			if got := c.do("GET /bkt/k", "").is(k.read); k.holds != "" {
				got.holds(k.holds)
			}
		})
	}
}

func TestACopyOntoItselfInPartsTakesNoVersionThatIsNewerThanItsUpload(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/k", "old").is("200")
	upload := "/bkt/k?uploadId=" + c.do("POST /bkt/k?uploads", "").is("200").all("UploadId")
	c.do("PUT /bkt/k", "longer").is("200")
	c.do("POST "+upload, c.copyOwnKey(upload, "X-Amz-Copy-Source-Range: bytes=0-2")).is("412 ConditionalRequestConflict")
	c.do("POST "+upload, c.copyOwnKey(upload, "X-Amz-Copy-Source-If-Match: "+etagOf("longer"))).is("412 ConditionalRequestConflict")
	c.do("GET /bkt/k", "").holds("longer")
}

func TestACopyOntoItselfInPartsNeedsItsKeyAsItWasWhenItBegan(t *testing.T) {
	t.Parallel()
	const tagging = "<Tagging><TagSet><Tag><Key>keep</Key><Value>yes</Value></Tag></TagSet></Tagging>"
	c := newLinkRig(t).client
	changes := map[string]func(key string){
		"tags":     func(key string) { c.do("PUT "+key+"?tagging", tagging).is("200") },
		"metadata": func(key string) { c.do("PUT "+key, "same", "X-Amz-Meta-Run: 2", "X-Amz-Tagging: keep=yes").is("200") },
	}
	for _, bucket := range []string{"/bkt/", "/refs/"} {
		for name, change := range changes {
			for _, when := range []string{"before-the-part", "after-the-part"} {
				key := bucket + name + "-" + when
				c.do("PUT "+key, "same", "X-Amz-Tagging: keep=no").is("200")
				p := c.beginCopy(key)
				if when == "before-the-part" {
					change(key)
				}
				p.copyRange(1, key, 0, 4, "X-Amz-Copy-Source-If-Match: "+etagOf("same")).is("200")
				if when == "after-the-part" {
					change(key)
				}
				p.complete("same").is("412 ConditionalRequestConflict")
				c.do("GET "+key+"?tagging", "").says("Value: yes")
			}
		}

		key := bucket + "absent"
		p := c.beginCopy(key)
		changes["metadata"](key)
		outcome := p.copyRange(1, key, 0, 4)
		if outcome.status == 200 {
			outcome = p.complete("same")
		}
		outcome.is("412 ConditionalRequestConflict")
	}
}

// copyOwnKey makes an upload's first part from the key "k", and returns the body of its Complete.
func (c client) copyOwnKey(upload string, headers ...string) string {
	etag := c.do("PUT "+upload+"&partNumber=1", "", append(headers, "X-Amz-Copy-Source: bkt/k")...).is("200").all("ETag")
	return fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", etag)
}

func TestADownloadThatIsResumedByDateDoesNotMixVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, c := withBucket(t)
		resume := func(date string) answer {
			return c.do("GET /bkt/k", "", "Range: bytes=1-", "If-Unmodified-Since: "+date)
		}
		date := func() string { return c.do("HEAD /bkt/k", "").header.Get("Last-Modified") }
		c.do("PUT /bkt/k", "v0").is("200")
		for i := 1; i <= 5; i++ {
			earlier := date()
			c.do("PUT /bkt/k", fmt.Sprint("v", i)).is("200")
			if date() == earlier {
				resume(earlier).is("501 NotImplemented")
			} else {
				resume(earlier).is("412 PreconditionFailed")
			}
		}
		c.do("GET /bkt/k", "", "Range: bytes=1-", "If-Match: "+etagOf("v5")).is("206").holds("5")
		time.Sleep(time.Second) // so that the next version has a second of its own
		c.do("PUT /bkt/k", "v6").is("200")
		resume(date()).is("206").holds("6")
	})
}

func TestAnUploadThatReplacesAKeyGetsNoChecksumUnasked(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/k", "old").is("200")
	upload := c.begin()
	c.do("PUT "+upload+"&partNumber=1", "new").is("200")
	if got := c.do("POST "+upload, chosen(1, "new")).is("200").body; strings.Contains(got, "Checksum") {
		t.Errorf("Complete says %s", got)
	}
}

package s3api_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"mayfly/internal/protocol"
)

func TestNewBytesKeepWhatTheNamedVersionHas(t *testing.T) {
	inBothKinds(t, func(t *testing.T, c *linkRig, path string) {
		bucket := c.client
		if strings.HasPrefix(path, "/refs") {
			bucket = c.direct
		}
		bucket.do("PUT "+path, "old", "X-Amz-Grant-Read: id=bob", "X-Amz-Storage-Class: STANDARD_IA", "X-Amz-Tagging: t=v").is("200")
		keep := protocol.KeepHeader + ": " + c.idAt(path)
		c.do("PUT "+path+"2", "new", keep).is("404 NoSuchKey")
		c.do("PUT "+path, "new", keep, "X-Amz-Storage-Class: STANDARD").is("400 InvalidRequest")
		c.do("PUT "+path, "new", keep, "X-Amz-Tagging: u=w").is("400 InvalidRequest")
		c.do("PUT "+path, "new", keep).is("200")
		bucket.as("bob").do("GET "+path, "").holds("new").has("X-Amz-Storage-Class: STANDARD_IA", "X-Amz-Tagging-Count: 1")
		c.do("PUT "+path, "later", keep).is("412 PreconditionFailed")
		c.do("POST "+path+"?uploads", "", keep).is("412 PreconditionFailed")
	})
}

func TestNewBytesKeepALinkedObjectsKMSKey(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	const keyHeader = "X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id"
	c.direct.do("PUT /refs/a", "secret").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("X-Amz-Server-Side-Encryption", "aws:kms")
		w.Header().Set(keyHeader, "patients")
		if r.Header.Get(keyHeader) == "patients" {
			refuse(w, http.StatusBadRequest, "Seen") // the second site has no KMS
			return true
		}
		return false
	})
	keep := protocol.KeepHeader + ": " + c.idAt("/refs/a")
	c.do("PUT /refs/a", "more", keep).is("400 Seen")
	c.do("POST /refs/a?uploads", "", keep).is("400 Seen")
}

func TestNewBytesUndoNoTaggingOfALinkedObject(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	tag := func(value string) {
		c.do("PUT /refs/k?tagging", "<Tagging><TagSet><Tag><Key>expire</Key><Value>"+value+"</Value></Tag></TagSet></Tagging>").is("200")
	}
	id := c.do("PUT /refs/k", "old", "X-Amz-Tagging: expire=yes", askID).id()
	keep, match := protocol.KeepHeader+": "+id, "If-Match: "+id

	upload := "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "", keep).all("UploadId")
	c.do("PUT "+upload+"&partNumber=1", "new").is("200")
	tag("no")
	c.do("POST "+upload, onePart(etagOf("new")), match).is("412 PreconditionFailed")

	var tagsRead, tagged atomic.Bool
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && r.URL.Query().Has("tagging") {
			tagsRead.Store(true)
		} else if tagsRead.Load() && !tagged.Swap(true) {
			tag("never")
		}
		return false
	})
	c.do("PUT /refs/k", "new", keep, match).is("412 PreconditionFailed")
	c.do("PUT /refs/k", "new", keep, match).is("200")
	c.do("GET /refs/k?tagging", "").says("Value: never")
}

func TestNoChangeThatKeepsALinkedObjectsGrantsUndoesARevocation(t *testing.T) {
	for name, change := range map[string]func(c *linkRig, id string){
		"a PUT": func(c *linkRig, id string) {
			c.do("PUT /refs/k", "new", protocol.KeepHeader+": "+id, "If-Match: "+id).is("412 PreconditionFailed")
			c.do("PUT /refs/k", "new", protocol.KeepHeader+": "+id, "If-Match: "+id).is("200")
		},
		"an upload": func(c *linkRig, id string) {
			for _, want := range []string{"412 PreconditionFailed", "200"} {
				upload := "/refs/k?uploadId=" + c.do("POST /refs/k?uploads", "", protocol.KeepHeader+": "+id).all("UploadId")
				c.do("PUT "+upload+"&partNumber=1", "new").is("200")
				c.do("POST "+upload, onePart(etagOf("new")), "If-Match: "+id).is(want)
			}
		},
		"a copy onto itself": func(c *linkRig, _ string) {
			c.do("PUT /refs/k", "", "X-Amz-Copy-Source: refs/k", "X-Amz-Metadata-Directive: REPLACE", protocol.KeepHeader+": true").is("200")
		},
		"a rename": func(c *linkRig, id string) {
			c.do("PUT /refs/moved?renameObject", "", "X-Amz-Rename-Source: k", "X-Amz-Rename-Source-If-Match: "+id, "X-Amz-Meta-"+protocol.WriteName+": 1").is("200")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newLinkRig(t)
			c.direct.do("PUT /refs/k", "old", "X-Amz-Grant-Read: id=bob").is("200")
			var answered atomic.Bool
			c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
				if !r.URL.Query().Has("acl") || answered.Swap(true) {
					return false
				}
				granted := c.direct.do("GET /refs/k?acl", "").body
				c.direct.do("PUT /refs/k?acl", "", "X-Amz-Acl: private").is("200")
				fmt.Fprintf(w, "%s", granted)
				return true
			})
			change(c, c.idAt("/refs/k"))
			for _, key := range []string{"k", "moved"} {
				c.direct.as("bob").do("GET /refs/"+key, "").is("403 AccessDenied")
			}
		})
	}
}

func TestALinkedIdSaysForHowLongAnIdenticalWriteCouldShareIt(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "same").is("200")
	for _, fresh := range []bool{false, true} {
		c.fresh.Store(fresh)
		if wait := c.do("HEAD /refs/k", "", askID).header.Get(protocol.UnsettledHeader); (wait != "") != fresh {
			t.Errorf("it is in its own second: %v, and is unsettled for %q", fresh, wait)
		}
	}
}

func TestNewBytesOfAnEncryptedOwnObjectStayOutOfTheLog(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t, bucketApplies("AES256", ""))
	c.do("PUT /bkt/k", "secret", sse+"AES256").is("200")
	rewrite := func(c client) answer {
		return c.do("PUT /bkt/k", "secret, and more", protocol.KeepHeader+": "+c.idAt("/bkt/k"))
	}
	rewrite(c).is("200").has(sse + "AES256")
	rewrite(s.gateway(bucketApplies("aws:kms", keyARN))).is("200").has(sse + "aws:kms")
	rewrite(s.gateway(bucketApplies("", ""))).is("501 NotImplemented")
	s.expectWrites(3)
}

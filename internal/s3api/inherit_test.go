package s3api_test

import (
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

package s3api_test

import (
	"net/http"
	"strings"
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

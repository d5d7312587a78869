package s3api_test

import (
	"encoding/base64"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"mayfly/internal/s3api"
)

func TestAPartIsCopiedToALinkedBucketThatSpellsNoChecksumAsNull(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /bkt/k", "own").is("200")
	part := "PUT /refs/k?partNumber=1&uploadId=" + c.do("POST /refs/k?uploads", "").all("UploadId")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		lists := r.Method == http.MethodGet && r.URL.Query().Has("uploadId")
		if lists {
			_, _ = io.WriteString(w, "<ListPartsResult><ChecksumAlgorithm>null</ChecksumAlgorithm></ListPartsResult>")
		}
		return lists
	})
	c.do(part, "", "X-Amz-Copy-Source: /bkt/k").is("200")
}

func TestARefusedWebIdentityAddsLittleToTheLog(t *testing.T) {
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, strings.Repeat("x", 5000), http.StatusNotFound) // the warning quotes whatever the error does
	}))
	defer issuer.Close()
	var log countedLog
	_, ada := withBucket(t, issuesKeys, func(c *s3api.Config) { c.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
	ada.reload(adaWithRole(`, "issuer": "` + issuer.URL + `", "audience": "a", "subject": "*"`))
	claims := base64.RawURLEncoding.EncodeToString([]byte(`{"iss": "` + issuer.URL + `", "aud": "a"}`))
	before := log.bytes.Load()
	ada.bare("POST /", "Action=AssumeRoleWithWebIdentity&RoleArn=any&WebIdentityToken=e30."+claims+".AA").is("400 IDPCommunicationError")
	if n := log.bytes.Load() - before; n == 0 || n > 1000 {
		t.Errorf("the refusal added %d bytes", n)
	}
}

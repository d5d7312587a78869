package linked

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
)

// flawsOf returns a bucket's objections, by the check that finds each. Its object and its upload's only part have the ETag "held".
func flawsOf(r *http.Request) map[string]string {
	body, _ := io.ReadAll(r.Body)
	sum := md5.Sum(body)
	flaws := map[string]string{}
	check := func(name string, fails bool, status int, code string) {
		if fails {
			flaws[name] = fmt.Sprintf("%d No\r\n\r\n<Error><Code>%s</Code></Error>", status, code)
		}
	}
	differs := func(header, right string) bool { return r.Header.Get(header) != "" && r.Header.Get(header) != right }
	check("condition", differs("If-Match", "held"), 412, "PreconditionFailed")
	check("MD5", differs("Content-Md5", base64.StdEncoding.EncodeToString(sum[:])), 400, "BadDigest")
	check("SHA-256", differs("X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256(body))), 400, "XAmzContentSHA256Mismatch")
	check("part's ETag", r.Method == http.MethodPost && !strings.Contains(string(body), "held"), 400, "InvalidPart")
	check("part's number", r.Method == http.MethodPost && !strings.Contains(string(body), ">1<"), 400, "InvalidPart")
	return flaws
}

func TestARehearsalIsRefusedWhicheverCheckAServerLeavesOut(t *testing.T) {
	for _, leftOut := range []string{"condition", "MD5", "SHA-256", "part's ETag", "part's number"} {
		synctest.Test(t, func(t *testing.T) {
			b := watchedLink(t, func(r *http.Request) string {
				if r.Method == http.MethodGet {
					return absence
				}
				for check, refusal := range flawsOf(r) {
					if check != leftOut {
						return refusal
					}
				}
				if r.Method != http.MethodDelete || leftOut != "condition" { // which is the change itself
					t.Errorf("a server that ignores the %s takes a rehearsed %s", leftOut, r.Method)
				}
				return "204 Done\r\n\r\n"
			})
			held := &http.Response{Header: http.Header{"Etag": {"held"}}}
			for method, states := range map[string][]*http.Response{http.MethodPut: {held, nil}, http.MethodPost: {held, nil}, http.MethodDelete: {held}} {
				c := &change{Bucket: b, request: Request{Method: method, Key: "k"}, client: patientClient()}
				if method == http.MethodPost {
					c.request.Query = map[string][]string{"uploadId": {"1"}}
				}
				for _, present := range states {
					if err := c.rehearse(t.Context(), present); err != nil {
						t.Errorf("without the %s, a %s is not let through: %v", leftOut, method, err)
					}
				}
			}
		})
	}
}

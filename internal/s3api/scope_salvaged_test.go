package s3api_test

import (
	"strings"
	"testing"

	"mayfly/internal/object"
)

func TestAPolicyThatDeniesAKeyDeniesItsSalvagedCandidates(t *testing.T) {
	_, ada := withBucket(t, issuesKeys)
	limited := ada.assume(`{"Statement": [{"Effect": "Allow", "Action": "s3:*", "Resource": "*"},
		{"Effect": "Deny", "Action": "s3:*", "Resource": "arn:aws:s3:::bkt/secret/*"}]}`)
	for key, readable := range map[string]bool{
		"open/k": true, "secret/k": false, "secret/" + strings.Repeat("k", 1000): false, object.CandidatesOf("secret/k") + "1": false,
	} {
		candidate := "/bkt/" + object.CandidatesOf(key) + "1"
		ada.do("PUT "+candidate, "bytes").is("200")
		if readable {
			limited.do("GET "+candidate, "").holds("bytes")
			continue
		}
		limited.do("GET "+candidate, "").is(denied)
		limited.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: "+candidate).is(denied)
		limited.do("DELETE "+candidate, "").is(denied)
	}
}

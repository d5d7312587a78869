package s3api_test

import (
	"testing"

	"mayfly/internal/metadata/catalog"
)

func TestAGatewayThatLacksALinkDoesNotCallItsObjectsAbsent(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	c.do("GET /refs/k", "").is("404 NoSuchBucket")
	_, err := s.log.Commit(t.Context(), catalog.LinkName{Name: "refs"})
	must(t, err)
	for _, line := range []string{"GET /refs/k", "PUT /refs/k", "DELETE /refs/k", "GET /refs"} {
		c.do(line, "").is("503 ServiceUnavailable")
	}
	c.do("PUT /bkt/k", "", "X-Amz-Copy-Source: /refs/k").is("503 ServiceUnavailable")
	c.do("PUT /refs", "").is("409 BucketAlreadyExists")
}

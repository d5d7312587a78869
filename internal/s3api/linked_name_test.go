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

// The rig's gateway has the link, and has not heard that its name was freed.
func TestAGatewayServesNoLinkWhoseNameABucketHasTaken(t *testing.T) {
	t.Parallel()
	rig := newLinkRig(t)
	rig.direct.do("PUT /refs/k", "linked").is("200")
	other := rig.site.gateway()
	other.do("PUT /refs", "").is("200")
	other.do("PUT /refs/k", "own").is("200")
	for _, line := range []string{"GET /refs/k", "GET /refs/absent", "GET /refs", "PUT /refs/k", "DELETE /refs/k", "PUT /refs"} {
		rig.do(line, "").is("503 ServiceUnavailable")
	}
	rig.do("PUT /bkt/k", "", "X-Amz-Copy-Source: /refs/k").is("503 ServiceUnavailable")
	rig.direct.do("GET /refs/k", "").holds("linked")
}

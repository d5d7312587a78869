package s3api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
)

func TestADownloadOutlivesAnOverwriteAndThenItsGateway(t *testing.T) {
	rig := newLinkRig(t)
	withLinks := func(c *s3api.Config) { c.Linked = rig.links }
	first, second := rig.site.gateway(servesAgents, withLinks), rig.site.gateway(servesAgents, withLinks)
	body := strings.Repeat("0123456789", 200_000)
	rig.direct.do("PUT /refs/k", body).is("200")
	download, err := first.http.Do(first.request("GET /refs/k", "", protocol.HolderHeader+": ada"))
	must(t, err)
	resume := func() answer {
		return second.do("POST "+protocol.ResumePath, download.Header.Get(protocol.TicketHeader), protocol.OffsetHeader+": 4")
	}
	resume().is("200").holds(body[4:]) // without an overwrite

	rig.direct.do("PUT /refs/k", "new").is("200")
	download.Body.Close()
	first.stop()
	var failure error
	if rest := resume(); rest.status == http.StatusOK {
		rest.holds(body[4:])
	} else {
		failure = fmt.Errorf("the other gateway answers the request for the rest with %d", rest.status)
	}
	knownissue.Expect(t, "bugs/linked-overwrite-breaks-download.md", failure)
}

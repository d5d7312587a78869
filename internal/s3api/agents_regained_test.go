package s3api_test

import (
	"errors"
	"net/http"
	"testing"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/base/knownissue"
)

func TestAGuestWhoGotAnObjectBackKeepsItsTicketAfterADelete(t *testing.T) {
	const bob = "X-Amz-Grant-Read: id=bob"
	_, ada := withBucket(t, servesAgents)
	text := guestsTicket(ada, bob)
	ada.do("PUT /bkt/k?acl", "", "X-Amz-Acl: private").is("200")
	ada.do("PUT /bkt/k?acl", "", bob).is("200")
	ada.do("DELETE /bkt/k", "").is("204")
	var failure error
	if renewal := ada.as("bob").do("POST "+protocol.RenewPath, text); renewal.status != http.StatusOK {
		renewal.is(denied)
		failure = errors.New("the ticket has ended, though the last ACL let its guest read")
	}
	knownissue.Expect(t, "bugs/another-guests-loss-ends-a-download.md", failure)
}

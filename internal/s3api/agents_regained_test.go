package s3api_test

import (
	"testing"

	"mayfly/internal/protocol"
)

func TestAGuestWhoGotAnObjectBackKeepsItsTicketAfterADelete(t *testing.T) {
	const bob = "X-Amz-Grant-Read: id=bob"
	for line, headers := range map[string][]string{
		"PUT /bkt/k?acl": {bob},
		"PUT /bkt/k":     {bob, "X-Amz-Copy-Source: /bkt/k", "X-Amz-Metadata-Directive: REPLACE"},
	} {
		_, ada := withBucket(t, servesAgents)
		text := guestsTicket(ada, bob)
		ada.do("PUT /bkt/k?acl", "", "X-Amz-Acl: private").is("200")
		ada.do(line, "", headers...).is("200")
		ada.do("DELETE /bkt/k", "").is("204")
		ada.as("bob").do("POST "+protocol.RenewPath, text).is("200")
	}
}

package s3api_test

import (
	"fmt"
	"net/http"
	"testing"

	"mayfly/internal/base/knownissue"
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

func TestAGuestsTicketFollowsItsVersionThroughARename(t *testing.T) {
	const bob = "X-Amz-Grant-Read: id=bob"
	for acl, want := range map[string]string{"X-Amz-Acl: private": "403 AccessDenied", bob: "200"} {
		_, ada := withBucket(t, servesAgents)
		text := guestsTicket(ada, bob+", id=ada")
		ada.rename("k", "moved").is("200")
		text = ada.as("bob").do("POST "+protocol.RenewPath, text).is("200").header.Get(protocol.TicketHeader)
		ada.rename("moved", "again").is("200")
		ada.do("PUT /bkt/again?acl", "", acl).is("200")
		ada.as("bob").do("POST "+protocol.RenewPath, text).is(want)
		ada.do("DELETE /bkt/again", "").is("204")
		ada.as("bob").do("POST "+protocol.RenewPath, text).is(want)
	}
}

func TestAGrantOfAnEditedObjectGivesNoneOfTheBytesThatTheEditRemoved(t *testing.T) {
	const bob = "X-Amz-Grant-Read: id=bob"
	for revokes, want := range map[bool]string{true: "403 AccessDenied", false: "200"} {
		_, ada := withBucket(t, servesAgents)
		first, _ := ada.uploadSource()
		ada.do("PUT /bkt/k?acl", "", bob).is("200")
		text := ada.as("bob").do("GET /bkt/k", "", protocol.HolderHeader+": bob").is("200").header.Get(protocol.TicketHeader)
		if revokes {
			ada.do("PUT /bkt/k?acl", "", "X-Amz-Acl: private").is("200")
		}
		edit := partCopy{ada, "/bkt/k", "/bkt/k?uploadId=" + ada.do("POST /bkt/k?uploads", "", bob).all("UploadId")}
		edit.copyParts(1, 1).is("200")
		edit.send(2, "[withdrawn]")
		edit.complete(first, "[withdrawn]").is("200")
		ada.as("bob").do("POST "+protocol.RenewPath, text).is(want)
		ada.do("DELETE /bkt/k", "").is("204")
		ada.as("bob").do("POST "+protocol.RenewPath, text).is(want)
	}
}

func TestAGuestsTicketOutlastsTheEndOfACopysGrant(t *testing.T) {
	const bob = "X-Amz-Grant-Read: id=bob"
	_, ada := withBucket(t, servesAgents)
	text := guestsTicket(ada, bob)
	ada.do("PUT /bkt/archived", "", "X-Amz-Copy-Source: bkt/k", bob).is("200")
	ada.do("PUT /bkt/k", "next", bob).is("200")
	ada.do("PUT /bkt/archived?acl", "", "X-Amz-Acl: private").is("200")
	ada.as("bob").do("POST "+protocol.RenewPath, text).is("200")
}

func TestAGuestsTicketOutlastsAnEditAndAnotherReadersLoss(t *testing.T) {
	const bob, both = "X-Amz-Grant-Read: id=bob", "X-Amz-Grant-Read: id=bob, id=ada"
	_, ada := withBucket(t, servesAgents)
	first, _ := ada.uploadSource()
	ada.do("PUT /bkt/k?acl", "", both).is("200")
	text := ada.as("bob").do("GET /bkt/k", "", protocol.HolderHeader+": bob").is("200").header.Get(protocol.TicketHeader)
	edit := partCopy{ada, "/bkt/k", "/bkt/k?uploadId=" + ada.do("POST /bkt/k?uploads", "", both).all("UploadId")}
	edit.copyParts(1, 1).is("200")
	edit.send(2, "another end")
	edit.complete(first, "another end").is("200")
	ada.do("PUT /bkt/k?acl", "", bob).is("200")
	var failure error
	if got := ada.as("bob").do("POST "+protocol.RenewPath, text); got.status != http.StatusOK {
		failure = fmt.Errorf("the ticket of a guest who never lost its grant got %d", got.status)
	}
	knownissue.Expect(t, "bugs/guest-ticket-outlives-a-rename.md", failure)
}

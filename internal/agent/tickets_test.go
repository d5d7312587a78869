package agent

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/sync/semaphore"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/agent/route"
	"mayfly/internal/base/knownissue"
)

func TestADownloadKeepsNoTicketForWhichThereIsNoRoom(t *testing.T) {
	a := &Agent{tickets: semaphore.NewWeighted(2 * smallTicket)}
	found := &answer{Response: &http.Response{Header: http.Header{protocol.TicketHeader: {strings.Repeat("x", 3*smallTicket)}}}}
	reply := httptest.NewRecorder()
	err := a.download(reply, httptest.NewRequest(http.MethodGet, "/bkt/k", nil), found, route.AnyKey())
	if err != errNoRoomForTicket || len(reply.Header()) > 0 {
		t.Errorf("got %v, and the client got %v", err, reply.Header())
	}
}

// A download without its ticket cannot be resumed, and so ends with its gateway.
func TestADownloadKeepsItsTicketWhateverOthersHold(t *testing.T) {
	const budget = 100 * smallTicket
	a := &Agent{tickets: semaphore.NewWeighted(budget)}
	if err := a.tickets.Acquire(t.Context(), budget); err != nil { // as stalled readers do
		t.Fatal(err)
	}
	found := &answer{Response: &http.Response{Header: http.Header{protocol.TicketHeader: {strings.Repeat("x", 2*smallTicket)}}}}
	err := a.download(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/bkt/k", nil), found, route.AnyKey())
	if err != nil && err != errNoRoomForTicket {
		t.Fatal(err)
	}
	knownissue.Expect(t, "bug-large-download-has-no-ticket.md", err)
}

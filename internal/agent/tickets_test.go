package agent

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/sync/semaphore"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/agent/route"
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

package agent

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"mayfly/internal/agent/route"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/stripe"
)

func TestADownloadKeepsNoTicketForWhichThereIsNoRoom(t *testing.T) {
	a := &Agent{crowd: crowd{memory: allowances{tickets: smallTicket, spare: smallTicket}}}
	found := &answer{Response: &http.Response{Header: http.Header{protocol.TicketHeader: {strings.Repeat("x", 3*smallTicket)}}}}
	reply := httptest.NewRecorder()
	err := a.download(reply, httptest.NewRequest(http.MethodGet, "/bkt/k", nil), found, route.AnyKey(), t.Context())
	if err != nil || !strings.Contains(reply.Body.String(), "SlowDown") || a.crowd.tickets.Load() != 0 {
		t.Errorf("got %v, and the client got %q", err, reply.Body)
	}
}

// A download without its ticket cannot be resumed, and so would end with its gateway.
func TestADownloadKeepsItsTicketWhateverOthersHold(t *testing.T) {
	var largest ticket.Ticket
	for part := range object.MaxParts {
		largest.Blobs = append(largest.Blobs, stripe.NewPart(stripe.ContentID{7}, part+1, 8<<20, stripe.Shape{Data: 10, Rows: 64, Key: 9}))
	}
	text, err := ticket.Sealer{}.Seal(largest, "ada")
	if err != nil {
		t.Fatal(err)
	}
	memory := divideMemory(256e6, false)
	budget := &crowd{memory: memory}
	for reader := range memory.connections {
		if _, fits := budget.holdTicket(int64(len(text))); !fits {
			t.Fatalf("only %d of %d connections can have a ticket of %d bytes", reader, memory.connections, len(text))
		}
	}
	if !budget.crowded() {
		t.Error("downloads may read ahead into the memory that tickets have taken")
	}
}

package agent

import (
	"bufio"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"unsafe"
	"weak"

	"mayfly/internal/protocol"
)

func TestAnAnswersHeaderDoesNotKeepItsTicketInMemory(t *testing.T) {
	const size = 50_000
	head := "HTTP/1.1 200 OK\r\nEtag: x\r\n" + protocol.TicketHeader + ": " + strings.Repeat("t", size) + "\r\n\r\n"
	response, err := http.ReadResponse(bufio.NewReader(strings.NewReader(head)), nil)
	if err != nil {
		t.Fatal(err)
	}
	ticket := takeTicket(response.Header)
	if len(ticket) != size {
		t.Fatalf("the ticket has %d bytes", len(ticket))
	}
	bytes := weak.Make(unsafe.StringData(ticket))
	runtime.GC()
	if bytes.Value() != nil {
		t.Error("the ticket is still in memory")
	}
	runtime.KeepAlive(response)
}

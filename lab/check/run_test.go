package check

import (
	"testing"
	"time"

	"mayfly/internal/protocol"
	"mayfly/lab/check/history"
)

func TestGarbageMayOutlastOnlyTheTicketsOfAgents(t *testing.T) {
	const size = 160 << 20
	read := history.Op{Kind: history.Get, Version: history.Version{Write: 1, Content: history.NewContent(1, size)}}
	if got := longestLease([]history.Op{read}); got != 0 {
		t.Errorf("a direct read keeps garbage for %v", got)
	}
	read.Agent = true
	if beyond := longestLease([]history.Op{read}) - protocol.TicketLife(size); beyond < 30*time.Second || beyond > time.Minute {
		t.Errorf("a read through an agent keeps garbage for %v beyond its ticket", beyond)
	}
}

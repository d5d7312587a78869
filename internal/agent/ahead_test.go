package agent

import (
	"testing"

	"mayfly/internal/agent/blocks"
	"mayfly/internal/protocol"
)

func TestReadAheadThatHasReachedItsEndNarrowsNoWindow(t *testing.T) {
	const step, size = 1 << 20, 8 << 20
	a := newPacedAgent(t)
	ahead := &stretch{download: &download{Agent: a, length: step, place: protocol.Place{Offset: size - step}, plan: protocol.Plan{Lengths: []int64{step}}}}
	ahead.reader = a.table.Open(blocks.Download{Object: "file", From: size - step, To: size})
	ahead.expect(byteRange{size - step/2, size}, step) // the client has asked for the last block by itself

	next := a.table.Open(blocks.Download{Object: "file", To: size})
	if window := next.Window(firstWindow); window != firstWindow {
		t.Errorf("the next reader of the file has a window of %d bytes", window)
	}
}

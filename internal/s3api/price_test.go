package s3api_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"mayfly/internal/datapath/ledger"
	"mayfly/internal/s3api"
)

func TestAnUnfinishedHeadHoldsNoMoreThanItsConnectionsPrice(t *testing.T) {
	const senders = 400
	for lines, length := range map[int]int{190: 150, 250: 1, 1: 30_000} {
		t.Run(fmt.Sprint(lines, " lines"), func(t *testing.T) {
			var holder idleHolder
			memory := ledger.New(2e9, &holder)
			memory.CountConnections(100 << 20) // more than is paid for in advance
			c := newSite(t).gateway(func(c *s3api.Config) { c.Memory = memory })
			head := "GET / HTTP/1.1\r\nHost: x\r\n"
			for i := range lines {
				head += fmt.Sprintf("H%d: %s\r\n", i, strings.Repeat("v", length))
			}
			before, whole := liveHeap(), holder.allowance.Load()
			for range senders {
				conn := c.dial()
				defer conn.Close()
				_, err := io.WriteString(conn, head)
				must(t, err)
			}
			rounds := 20
			if lines == 190 { // the costliest shape is watched for 10 s
				rounds = 200
			}
			for range rounds {
				time.Sleep(50 * time.Millisecond)
				held := liveHeap() - before
				const slack = 1 << 20 // the ledger's step
				if counted := whole - holder.allowance.Load(); held > counted+slack {
					t.Fatalf("each holds %d KiB, and counts for %d", held/senders>>10, counted/senders>>10)
				}
			}
		})
	}
}

package s3api_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
)

func TestAnUnfinishedHeadHoldsNoMoreThanItsConnectionsPrice(t *testing.T) {
	const senders, price = 400, 20 << 10 // the ledger's
	c := newSite(t).gateway()
	head := "GET / HTTP/1.1\r\nHost: x\r\n"
	for i := range 190 {
		head += fmt.Sprintf("H%d: %s\r\n", i, strings.Repeat("v", 150))
	}
	before := liveHeap()
	for range senders {
		conn := c.dial()
		defer conn.Close()
		_, err := io.WriteString(conn, head)
		must(t, err)
	}
	var failure error
	for end := time.Now().Add(10 * time.Second); failure == nil && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if each := (liveHeap() - before) / senders; each > price {
			failure = fmt.Errorf("each holds %d KiB", each>>10)
		}
	}
	knownissue.Expect(t, "bugs/requests-hold-more-than-their-price.md", failure)
}

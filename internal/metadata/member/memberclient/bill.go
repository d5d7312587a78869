package memberclient

// Members write the commit log, which is most of the bill for small objects, but only gateways have an access log.
// So a member hands what it has spent to whichever gateway probes it next. A lost answer loses the count of a fraction of a second.

import (
	"context"
	"encoding/json"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"mayfly/internal/base/bill"
)

// billKey is in a probe that will take the member's bill, and has the bill in the answer's trailer.
const billKey = "mayfly-bill"

// TakeMembersBill returns what members have handed to this client since the last call. They hand it nothing before the first.
func (c *Client) TakeMembersBill() bill.Counts {
	c.bills.wanted.Store(true)
	return c.bills.Take()
}

// HandOverBill adds a member's bill to the answer to a probe, if the prober wants it.
func HandOverBill(probe context.Context, take func() bill.Counts) {
	if len(metadata.ValueFromIncomingContext(probe, billKey)) == 0 {
		return
	}
	if counts := take(); counts != (bill.Counts{}) {
		text, _ := json.Marshal(counts)                                   // only finite numbers
		_ = grpc.SetTrailer(probe, metadata.Pairs(billKey, string(text))) // it fails only if the caller has gone
	}
}

type membersBills struct {
	bill.Tally
	wanted atomic.Bool
}

func (b *membersBills) askIn(probe context.Context) context.Context {
	if !b.wanted.Load() {
		return probe
	}
	return metadata.AppendToOutgoingContext(probe, billKey, "wanted")
}

func (b *membersBills) addFrom(trailer metadata.MD) {
	for _, text := range trailer[billKey] {
		var counts bill.Counts
		if json.Unmarshal([]byte(text), &counts) == nil {
			b.Add(counts)
		}
	}
}

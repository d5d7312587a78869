package backing

// This file counts requests as S3 bills them. It does so in the transport, which every hedge, retry and probe passes.

import (
	"net/http"
	"strings"

	"mayfly/internal/base/bill"
)

// TakeBill returns the requests since the last call to a bucket, as Flags.Open returned it.
func TakeBill(bare Bucket) (all bill.Counts) {
	for _, server := range servers(bare) {
		all = all.Plus(server.transport.bill.Take())
	}
	return all
}

// chargeFor takes a request that has ended, and its response if it got one. S3 does not charge for its own
// errors. Of the requests without an answer, those that the caller gave up have most likely arrived, as a hedge's loser has.
func chargeFor(r *http.Request, response *http.Response, givenUp bool) bill.Counts {
	switch {
	case response == nil && !givenUp, response != nil && response.StatusCode >= http.StatusInternalServerError:
		return bill.Counts{}
	case r.Method == http.MethodPut, strings.Contains(r.URL.RawQuery, "list-type="):
		return bill.Counts{BucketWrites: 1}
	case r.Method == http.MethodGet, r.Method == http.MethodHead:
		return bill.Counts{BucketReads: 1}
	}
	return bill.Counts{} // a node's only POSTs are deletes
}

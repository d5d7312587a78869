package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"

	"mayfly/internal/admin/worth"
)

const reportPath = "/api/v1/report"

// pricesIn names the prices as the query of a report does.
func pricesIn(p *worth.Prices) map[string]*float64 {
	return map[string]*float64{"task": &p.Task, "gateway": &p.Gateway, "member": &p.Member}
}

func (c Config) report(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	q := worth.Question{Bucket: query.Get("bucket"), Prefix: query.Get("prefix"), Prices: worth.ListPrices}
	var err error
	for name, price := range pricesIn(&q.Prices) {
		if query.Has(name) && err == nil {
			*price, err = strconv.ParseFloat(query.Get(name), 64)
		}
	}
	var report worth.Report
	if err == nil {
		report, err = c.Report(r.Context(), q)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(report)
}

// Report returns what a run has gained and cost.
func (c Client) Report(ctx context.Context, q worth.Question) (worth.Report, error) {
	query := url.Values{"bucket": {q.Bucket}, "prefix": {q.Prefix}}
	for name, price := range pricesIn(&q.Prices) {
		query.Set(name, strconv.FormatFloat(*price, 'g', -1, 64))
	}
	return getJSON[worth.Report](ctx, c, reportPath+"?"+query.Encode())
}

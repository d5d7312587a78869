package audit

// This file keeps each user's sums as metrics. A gateway cannot share out the real bill by itself,
// since it also spends on other gateways' requests. So its dollars are a fixed price for each byte.

import "github.com/prometheus/client_golang/prometheus"

// The prices of a byte are those of the measured peak in docs/guide/cost.md, through agents:
// the dollars of an hour, over the bytes of that hour. They leave out gateways, the catalog and storage.
const (
	peakRead    = 25e9 * 3600
	peakWritten = 6e9 * 3600
	// functionDollars is the instances' time and their calls, for each byte read or written.
	functionDollars = (27.2 + 17.5) / (peakRead + peakWritten)
	// bucketDollars is the bucket's requests, which are nearly all writes, for each byte written.
	bucketDollars = 29.9 / peakWritten
)

func (e Entry) dollars() float64 {
	return float64(e.BytesRead+e.BytesWritten)*functionDollars + float64(e.BytesWritten)*bucketDollars
}

// Meter counts each user's usage of one gateway, as metrics. Only users whom the gateway has
// authenticated get a label, so a stranger cannot make it grow.
type Meter struct {
	requests, read, written, dollars *prometheus.CounterVec
}

// NewMeter registers the metrics. They name users, so the registry must not be open to all.
func NewMeter(registry prometheus.Registerer) *Meter {
	counter := func(name, help string) *prometheus.CounterVec {
		c := prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"user"})
		registry.MustRegister(c)
		return c
	}
	return &Meter{
		requests: counter("mayfly_user_requests_total", "Requests, refused ones and agents' blocks included."),
		read:     counter("mayfly_user_read_bytes_total", "Bytes of objects sent to the user."),
		written:  counter("mayfly_user_written_bytes_total", "Bytes of objects and parts stored for the user."),
		dollars:  counter("mayfly_user_estimated_dollars_total", "Functions and the bucket's requests, estimated from those bytes. No gateways, catalog or storage."),
	}
}

// Add counts a request.
func (m *Meter) Add(e Entry) {
	m.requests.WithLabelValues(e.User).Inc()
	m.read.WithLabelValues(e.User).Add(float64(e.BytesRead))
	m.written.WithLabelValues(e.User).Add(float64(e.BytesWritten))
	m.dollars.WithLabelValues(e.User).Add(e.dollars())
}

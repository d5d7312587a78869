package audit

import (
	"bufio"
	"encoding/json"
	"io"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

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

// Usage is what the requests of one user, bucket or top-level prefix come to.
type Usage struct {
	Requests     int64   `json:"requests"`
	BytesRead    int64   `json:"bytes_read"`
	BytesWritten int64   `json:"bytes_written"`
	Dollars      float64 `json:"estimated_dollars"`
	// These are what is stored now, and are not priced.
	Objects     int64 `json:"objects,omitempty"`
	BytesStored int64 `json:"bytes_stored,omitempty"`
}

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

// Report is the sum of some access logs.
type Report struct {
	Users map[string]Usage `json:"users"`
	// Buckets and Prefixes have the same totals as Users. Requests that name no bucket are under "".
	Buckets map[string]Usage `json:"buckets"`
	// Prefixes are named BUCKET/FOLDER/, or BUCKET/ for all that is in no folder.
	Prefixes map[string]Usage `json:"prefixes"`
	// LostLines is what the logs admit to lacking, and DamagedLines what could not be read of them.
	LostLines    int64 `json:"lost_lines"`
	DamagedLines int64 `json:"damaged_lines"`
}

// Add sums one log's requests that arrived at from or later, and before to. A zero time is no bound.
func (r *Report) Add(log io.Reader, from, to time.Time) error {
	r.prepare()
	lines := bufio.NewScanner(log)
	lines.Buffer(nil, maxWaiting)
	for lines.Scan() {
		var line struct {
			Entry
			Lost int64 `json:"lost_lines"`
		}
		err := json.Unmarshal(lines.Bytes(), &line)
		switch {
		case err != nil || line.Operation == "" && line.Lost == 0:
			r.DamagedLines++
		case line.Time.Before(from):
		case line.Lost > 0: // a gap is noted when it ends, so a later one may reach back into the period
			r.LostLines += line.Lost
		case to.IsZero() || line.Time.Before(to):
			r.count(line.User, line.Bucket, line.Key, Usage{Requests: 1, BytesRead: line.BytesRead, BytesWritten: line.BytesWritten, Dollars: line.dollars()})
		}
	}
	return lines.Err()
}

// AddStored counts an object, against the owner of its bucket.
func (r *Report) AddStored(owner, bucket, key string, size int64) {
	r.prepare()
	r.count(owner, bucket, key, Usage{Objects: 1, BytesStored: size})
}

func (r *Report) prepare() {
	if r.Users == nil {
		r.Users = map[string]Usage{}
		r.Buckets = map[string]Usage{}
		r.Prefixes = map[string]Usage{}
	}
}

func (r *Report) count(user, bucket, key string, more Usage) {
	prefix := ""
	if bucket != "" {
		prefix = bucket + "/" + key[:strings.Index(key, "/")+1]
	}
	addTo(r.Users, user, more)
	addTo(r.Buckets, bucket, more)
	addTo(r.Prefixes, prefix, more)
}

// Any client can make up names, so those beyond mostRows share the row otherRows. It is a round number that was not measured.
const (
	mostRows  = 1_000_000
	otherRows = "(others)"
)

func addTo(rows map[string]Usage, name string, more Usage) {
	if _, known := rows[name]; !known && len(rows) >= mostRows {
		name = otherRows
	}
	u := rows[name]
	u.Requests += more.Requests
	u.BytesRead += more.BytesRead
	u.BytesWritten += more.BytesWritten
	u.Dollars += more.Dollars
	u.Objects += more.Objects
	u.BytesStored += more.BytesStored
	rows[name] = u
}

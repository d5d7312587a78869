package audit

// This file sums access logs, and shares out the bill that they record.
//
// One invocation or one entry of the commit log serves many users, so no request has a cost of its own.
// Each item of the bill is instead shared in proportion to what drives it. See journal/usage.md.

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"mayfly/internal/base/bill"
	"mayfly/internal/object"
	"mayfly/internal/s3api"
)

// Usage is what one user, bucket or top-level prefix comes to.
type Usage struct {
	Requests     int64 `json:"requests"`
	BytesRead    int64 `json:"bytes_read"`
	BytesWritten int64 `json:"bytes_written"`
	// These are what is stored at the end.
	Objects     int64 `json:"objects"`
	BytesStored int64 `json:"bytes_stored"`
	// Counts is its share of the bill, and Dollars the price of that.
	bill.Counts
	Dollars float64 `json:"estimated_dollars"`

	work Work
}

func (u Usage) plus(v Usage) Usage {
	return Usage{
		u.Requests + v.Requests, u.BytesRead + v.BytesRead, u.BytesWritten + v.BytesWritten, u.Objects + v.Objects, u.BytesStored + v.BytesStored,
		u.Counts.Plus(v.Counts), u.Dollars + v.Dollars, u.work.Plus(v.work),
	}
}

// Work is what requests have asked of the store. Only proportions matter.
type Work struct {
	Bytes, Chunks                 float64 // to and from instances
	SegmentsWritten, SegmentsRead float64
	Changes                       float64
}

// Plus returns the sum.
func (w Work) Plus(v Work) Work {
	return Work{w.Bytes + v.Bytes, w.Chunks + v.Chunks, w.SegmentsWritten + v.SegmentsWritten, w.SegmentsRead + v.SegmentsRead, w.Changes + v.Changes}
}

// These are the usual sizes. journal/usage.md compares the shares that they give with what each workload costs alone.
const (
	chunkSize   = 1 << 20
	segmentSize = 4 << 20
	withParity  = 1.4
	// An instance could send callSize bytes in the time that it is awake for an empty call.
	callSize = 256 << 10
)

// Work is what the request has asked.
func (e Entry) Work() (w Work) {
	if e.BytesRead > object.MaxInline {
		w.Bytes = float64(e.BytesRead)
		w.SegmentsRead = math.Ceil(w.Bytes / segmentSize)
	}
	if e.Operation == s3api.SpillOperation { // no instance had a part in it
		w.Bytes = 0
	}
	if e.BytesWritten > object.MaxInline {
		w.Bytes = withParity * float64(e.BytesWritten)
		w.SegmentsWritten = math.Ceil(float64(e.BytesWritten) / segmentSize)
	}
	w.Chunks = math.Ceil(w.Bytes / chunkSize)
	w.Bytes += w.Chunks * callSize
	changes := func(verb string) bool { return strings.HasPrefix(e.Operation, verb) }
	if e.Status/100 == 2 && slices.ContainsFunc([]string{"Put", "Upload", "Copy", "Create", "Complete", "Delete", "Abort", "Rename"}, changes) {
		w.Changes = 1
	}
	return w
}

// ShareOf returns the part of what was spent that some of all the work has caused.
func (s Spent) ShareOf(some, all Work) bill.Counts {
	return bill.Counts{
		GBSeconds:    s.Gateway.GBSeconds * fraction(some.Bytes, all.Bytes),
		Invocations:  s.Gateway.Invocations * fraction(some.Chunks, all.Chunks),
		BucketWrites: s.Gateway.BucketWrites*fraction(some.SegmentsWritten, all.SegmentsWritten) + s.Members.BucketWrites*fraction(some.Changes, all.Changes),
		BucketReads: s.Gateway.BucketReads*fraction(some.SegmentsRead+some.SegmentsWritten, all.SegmentsRead+all.SegmentsWritten) +
			s.Members.BucketReads*fraction(some.Changes, all.Changes),
	}
}

func fraction(some, all float64) float64 {
	if all == 0 {
		return 0
	}
	return some / all
}

// idleWork has a unit of each kind of work that nobody has asked for. So it takes all of the items that would have no payer.
func idleWork(all Work) Work {
	unless := func(asked float64) float64 { return 1 - fraction(asked, asked) }
	return Work{unless(all.Bytes), unless(all.Chunks), unless(all.SegmentsWritten), 0, unless(all.Changes)}
}

// Report is the sum of some access logs. Add them, then any objects, and then call Finish.
type Report struct {
	// Users, Buckets and Prefixes each add up to Total. Requests that name no bucket are under "".
	Users   map[string]Usage `json:"users"`
	Buckets map[string]Usage `json:"buckets"`
	// Prefixes are named BUCKET/FOLDER/, or BUCKET/ for what is in no folder. What is stored in unknown folders is under BUCKET/*.
	Prefixes map[string]Usage `json:"prefixes"`
	Total    Usage            `json:"total"`
	// Metered is false if the logs record no bill, as earlier releases' do not. The dollars are then those of the Meter.
	Metered bool `json:"metered"`
	// MeteredFrom is set if the logs begin well before their bill does, as they do across an upgrade.
	MeteredFrom time.Time `json:"metered_from,omitzero"`
	// StorageAtMost means that storage and its dollars are an upper bound, since some logs count each copy in full.
	StorageAtMost bool `json:"storage_is_upper_bound,omitempty"`
	// LostLines is what the logs admit to lacking, and DamagedLines what could not be read of them.
	LostLines    int64 `json:"lost_lines"`
	DamagedLines int64 `json:"damaged_lines"`

	spent    Spent
	storage  map[holder]*storage
	spans    []span
	storedAt time.Time // of the latest line that says what is stored

	firstRequest, firstBill time.Time
}

type holder struct{ owner, bucket string }

// storage is what is known of one bucket's contents.
type storage struct {
	gbMonths float64
	latest   Stored
	at       time.Time
	// folders has the objects that were added, by their row of Prefixes.
	folders map[string]Usage
}

// NewReport returns an empty one.
func NewReport() *Report {
	return &Report{Users: map[string]Usage{}, Buckets: map[string]Usage{}, Prefixes: map[string]Usage{}, storage: map[holder]*storage{}}
}

const gzipMagic = "\x1f\x8b"

// Add sums one log's lines that are dated from or later, and before to. A zero time is no bound.
func (r *Report) Add(log io.Reader, from, to time.Time) error {
	lines := bufio.NewScanner(transform.NewReader(log, unicode.BOMOverride(transform.Nop)))
	lines.Buffer(nil, maxWaiting)
	var count, damaged int64
	for lines.Scan() {
		count++
		var line struct {
			Entry
			charges
			Lost int64 `json:"lost_lines"`
		}
		err := json.Unmarshal(lines.Bytes(), &line)
		switch {
		case count == 1 && bytes.HasPrefix(lines.Bytes(), []byte(gzipMagic)):
			return errors.New("it is compressed: pipe it through zcat, and give - as the file")
		case err != nil || line.Operation == "" && line.Lost == 0 && line.Spent == nil && line.Seconds == 0:
			damaged++
		case line.Time.Before(from):
		case line.Lost > 0: // a gap is noted when it ends, so a later one may reach back into the period
			r.LostLines += line.Lost
		case !to.IsZero() && !line.Time.Before(to):
		case line.Spent != nil:
			r.Metered = true
			r.firstBill = earlier(r.firstBill, line.Time)
			r.spent = r.spent.Plus(*line.Spent)
		case line.Seconds != 0:
			r.addStorage(line.Time, line.charges)
		default:
			r.firstRequest = earlier(r.firstRequest, line.Time)
			r.count(line.User, line.Bucket, prefixOf(line.Bucket, line.Key),
				Usage{Requests: 1, BytesRead: line.BytesRead, BytesWritten: line.BytesWritten, Dollars: line.dollars(), work: line.Work()})
		}
	}
	if damaged == count && count > 1 { // a gateway that is killed may leave one torn line, and no other
		return errors.New("it is not an access log")
	}
	r.DamagedLines += damaged
	return lines.Err()
}

// earlier takes a zero first for no time yet.
func earlier(first, other time.Time) time.Time {
	if first.IsZero() || other.Before(first) {
		return other
	}
	return first
}

func (r *Report) addStorage(at time.Time, c charges) {
	if at.After(r.storedAt) {
		r.storedAt = at
	}
	r.spans = appendSpan(r.spans, at, c)
	r.charge(c.Stored, c.Seconds)
	for _, stored := range c.Stored {
		r.StorageAtMost = r.StorageAtMost || !c.CopiesKnown
		s := r.storageOf(holder{stored.Owner, stored.Bucket})
		if at.After(s.at) {
			s.at = at
			s.latest = stored
		}
	}
}

func (r *Report) charge(all []Stored, seconds float64) {
	for _, stored := range all {
		r.storageOf(holder{stored.Owner, stored.Bucket}).gbMonths += seconds * bill.Storage(stored.Bytes-stored.Spared, time.Second).GBMonths
	}
}

func (r *Report) storageOf(h holder) *storage {
	if r.storage[h] == nil {
		r.storage[h] = &storage{folders: map[string]Usage{}}
	}
	return r.storage[h]
}

// AddObject tells which folder holds some of a bucket's bytes, which the logs do not say. Add all of a bucket's objects, or none.
func (r *Report) AddObject(owner, bucket, key string, size int64) {
	row := addTo(r.Prefixes, prefixOf(bucket, key), Usage{})
	addTo(r.storageOf(holder{owner, bucket}).folders, row, Usage{Objects: 1, BytesStored: size})
}

// Finish shares out the bill.
func (r *Report) Finish() {
	factor := correction(r.spans, r.charge)
	for h, s := range r.storage {
		s.gbMonths *= factor
		r.shareStorage(h, s)
	}
	if !r.Metered {
		return
	}
	if r.firstBill.Sub(cmp.Or(r.firstRequest, r.firstBill)) > time.Minute { // far more than longestUnbilled
		r.MeteredFrom = r.firstBill
	}
	idle := idleWork(r.Total.work)
	if r.spent.ShareOf(idle, idle.Plus(r.Total.work)) != (bill.Counts{}) {
		r.count(idleRow, idleRow, idleRow, Usage{work: idle})
	}
	all := r.Total.work
	priced := func(u Usage) Usage {
		u.Counts = u.Plus(r.spent.ShareOf(u.work, all))
		u.Dollars = u.Counts.Dollars()
		return u
	}
	for _, rows := range []map[string]Usage{r.Users, r.Buckets, r.Prefixes} {
		for name, u := range rows {
			rows[name] = priced(u)
		}
	}
	r.Total = priced(r.Total)
}

// shareStorage charges a bucket's owner. Its folders pay in proportion to what they hold now.
func (r *Report) shareStorage(h holder, s *storage) {
	var inFolders float64
	for _, u := range s.folders {
		inFolders += float64(u.BytesStored)
	}
	for row, u := range s.folders {
		u.GBMonths = s.gbMonths * fraction(float64(u.BytesStored), inFolders)
		r.count(h.owner, h.bucket, row, u)
	}
	var rest Usage
	if inFolders == 0 {
		rest.GBMonths = s.gbMonths
	}
	if len(s.folders) == 0 && s.at.Equal(r.storedAt) { // or else the bucket has been emptied since
		rest.Objects = s.latest.Objects
		rest.BytesStored = s.latest.Bytes
	}
	if rest != (Usage{}) {
		r.count(h.owner, h.bucket, h.bucket+"/*", rest)
	}
}

func prefixOf(bucket, key string) string {
	if bucket == "" {
		return ""
	}
	return bucket + "/" + key[:strings.Index(key, "/")+1]
}

func (r *Report) count(user, bucket, prefix string, more Usage) {
	addTo(r.Users, user, more)
	addTo(r.Buckets, bucket, more)
	addTo(r.Prefixes, prefix, more)
	r.Total = r.Total.plus(more)
}

const (
	// Any client can make up names, so those beyond mostRows share the row otherRows.
	mostRows  = 1_000_000
	otherRows = "(others)"
	// idleRow has the items that nobody has caused in the period, such as keeping instances warm while nobody reads.
	idleRow = "(idle)"
)

func addTo(rows map[string]Usage, name string, more Usage) (row string) {
	if _, known := rows[name]; !known && len(rows) >= mostRows {
		name = otherRows
	}
	rows[name] = rows[name].plus(more)
	return name
}

// Package timing describes a client's request as the node that faces the client saw it. That is an agent if there is one,
// since a gateway then sees only parts. Agents post these to a gateway, and package worth sums them for `mayfly report`.
package timing

import (
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// MostPosted is how many requests an agent posts at once, and MaxPost the most bytes that they take.
	MostPosted = 128
	MaxPost    = MostPosted * (MaxName + 384)
	// MaxName is how much of BUCKET/KEY is kept. A report's prefix can be no longer.
	MaxName = 320
	// PostPeriod is how often an agent posts, while it has anything to.
	PostPeriod = time.Second
	maxHost    = 253
)

// Kind is what a request asks of S3.
type Kind uint8

const (
	// None is for a request that another node times, or that is no client's.
	None Kind = iota
	Read
	Write
	Copy
	// Look is a HEAD, or a GET of anything but an object or a listing. Change is any other write, or a listing, which costs as much.
	Look
	Change
	Delete
	// Refused is a request that the store could not serve. Its wait was for nothing.
	Refused
	Kinds
)

// Request is one client's request.
type Request struct {
	_ struct{} `cbor:",toarray"`

	Kind Kind
	// Name is BUCKET/KEY, or BUCKET/PREFIX for a listing. An agent sends the path, and the Host, which may name the bucket.
	Name, Host string
	// Piece is 0 for a whole object. For a range or a part it tells which.
	Piece int64
	// Port is the client's, and tells its connections apart. It is 0 if unknown.
	Port uint16
	// Bytes are the object's, that were sent, received or copied.
	Bytes int64
	// Start is in Unix microseconds, by the clock of the node that timed it.
	Start int64
	// Took is until the last byte. ClientTook is the part of that in which the node waited for the client to take or send bytes.
	Took, ClientTook time.Duration
}

// Of fills in what a request says of itself. Its name is BUCKET/KEY, or just a path. Call Named once the bucket is known.
func Of(r *http.Request, query url.Values, name string) Request {
	remote, _ := netip.ParseAddrPort(r.RemoteAddr)
	t := Request{Kind: Change, Name: name, Port: remote.Port()}
	isCopy := r.Header.Get("X-Amz-Copy-Source") != ""
	switch {
	case r.Method == http.MethodDelete:
		t.Kind = Delete
	case r.Method == http.MethodGet && (query.Has("list-type") || query.Has("prefix")):
		t.Name = strings.TrimSuffix(name, "/") + "/" + query.Get("prefix")
	case r.Method == http.MethodHead, r.Method == http.MethodGet && asksOfSettings(query):
		t.Kind = Look
	case r.Method == http.MethodGet:
		t.Kind = Read
	case r.Method != http.MethodPut || asksOfSettings(query):
	case isCopy:
		t.Kind = Copy
		first, last := rangeIn(r.Header.Get("X-Amz-Copy-Source-Range"))
		t.Bytes = max(0, last-first)
	default:
		t.Kind = Write
	}
	if part := query.Get("partNumber"); part != "" {
		t.Piece, _ = strconv.ParseInt(part, 10, 64) // a malformed one is refused
	} else if ranged := r.Header.Get("Range"); ranged != "" {
		first, _ := rangeIn(ranged)
		t.Piece = first + 1
	}
	t.Name = Cut(t.Name)
	return t
}

// Cut returns as much of a name as is counted. It makes a copy, so that it keeps no longer text in memory.
func Cut(name string) string { return strings.Clone(name[:min(len(name), MaxName)]) }

// WithHost is for an agent, which does not know the gateways' domains.
func (t Request) WithHost(host string) Request {
	t.Host = strings.Clone(host[:min(len(host), maxHost)])
	return t
}

// Named completes a request whose path does not begin with its bucket, if hostBucket is set. Only then can a
// request on an object be told from one on a bucket.
func (t Request) Named(hostBucket string) Request {
	if hostBucket != "" {
		t.Name = hostBucket + "/" + strings.TrimPrefix(t.Name, "/")
	}
	bucket, key, _ := strings.Cut(t.Name, "/")
	t.Name = Cut(bucket + "/" + key)
	t.Host = ""
	switch {
	case key == "" && t.Kind == Read:
		t.Kind, t.Bytes = Look, 0
	case key == "" && (t.Kind == Write || t.Kind == Copy):
		t.Kind, t.Bytes = Change, 0
	}
	return t
}

func asksOfSettings(query url.Values) bool {
	return query.Has("tagging") || query.Has("acl") || query.Has("attributes") || query.Has("uploadId") && !query.Has("partNumber")
}

// rangeIn takes what is absent or malformed for 0.
func rangeIn(header string) (first, last int64) {
	left, right, _ := strings.Cut(strings.TrimPrefix(header, "bytes="), "-")
	first, _ = strconv.ParseInt(left, 10, 64)
	last, _ = strconv.ParseInt(right, 10, 64)
	return first, last
}

// Ended completes a request that has been answered. It takes the bytes that the client got and sent. One that was refused
// for its key is not counted.
func (t Request) Ended(start time.Time, status int, bytesOut, bytesIn int64) Request {
	t.Start, t.Took = start.UnixMicro(), time.Since(start)
	switch {
	case t.Kind == None, status == 0, status == http.StatusForbidden:
		return Request{}
	case status >= 500 && status != http.StatusNotImplemented:
		t.Kind, t.Bytes = Refused, 0
	case status/100 != 2:
		t.Bytes = 0
	case t.Kind == Read:
		t.Bytes = bytesOut
	case t.Kind == Write:
		t.Bytes = bytesIn
	}
	return t
}

// Valid reports whether a request that an agent has posted makes sense.
func (t Request) Valid() bool {
	const mostBytes, longest = 50 << 40, 7 * 24 * time.Hour
	return None < t.Kind && t.Kind < Kinds && len(t.Name) <= MaxName && 0 <= t.Bytes && t.Bytes <= mostBytes &&
		0 <= t.ClientTook && 0 <= t.Took && t.Took <= longest && 0 < t.Start && t.Start < 1<<52
}

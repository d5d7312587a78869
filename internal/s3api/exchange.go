package s3api

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/base/clock"
	"mayfly/internal/base/fair"
	"mayfly/internal/datapath/ledger"
	"mayfly/internal/datapath/spool"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/auth"
	"mayfly/internal/s3api/clientconn"
	"mayfly/internal/s3api/payload"

	"golang.org/x/sync/semaphore"
)

const requestIDLength = 16

// exchange is one request and its answer, on a client's connection. It knows no user, no bucket and no store.
// reply.go answers, document.go holds whole bodies, keepalive.go and waiting.go speak ahead of the outcome, and
// accesslog.go logs.
type exchange struct {
	*commons
	ctx      context.Context
	w        http.ResponseWriter
	r        *http.Request
	query    url.Values
	identity auth.Identity // what the signature says of the body, among other things
	conn     clientconn.Conn
	body     clientconn.Body
	start    time.Time
	served   Served
	draft    *Served // see draftLine

	held       int64         // of the budget for XML bodies
	received   *spool.Buffer // the body, if it is needed whole
	endListing func()        // set while it has a turn at making a listing
	counted    *fair.User    // the user under whom the ledger counts the request, if it does
	leavePlace func()        // nil unless it has had a place at the entrance

	preview atomic.Pointer[http.Header] // of a part's answer: see protocol.EarlyHeader

	// interim is held to send anything ahead of the outcome, which two goroutines may do.
	interim     sync.Mutex
	keptAlive   bool // the answer has begun, ahead of its outcome
	isAgentCall bool // it is no request of S3's, but one of package protocol
	polled      bool // it is an agent's poll of the status, which comes twice a second and touches no data
	unobserved  bool // it is an agent's upkeep, which would drown the clients' requests in the metrics
}

// commons is what all the exchanges of a server share.
type commons struct {
	stallLimit time.Duration
	clock      *clock.Clock
	memory     *ledger.Ledger // nil if nothing bounds it
	spool      *spool.Disk
	documents  *semaphore.Weighted // bytes of large XML bodies being held
	replies    *semaphore.Weighted // and of large answers
	drafts     *drafts
}

func (s *commons) newExchange(w http.ResponseWriter, r *http.Request) *exchange {
	c := &exchange{commons: s, w: w, r: r, start: time.Now(), conn: clientconn.Of(r)}
	c.body = clientconn.NewBody(w, r, s.stallLimit)
	c.served = Served{RequestID: rand.Text()[:requestIDLength], Start: c.start, Remote: r.RemoteAddr, Zone: agentZone(r), Operation: "Unknown"}
	c.ctx = trace.NewContext(r.Context(), &c.served.Read)
	c.set("x-amz-request-id", c.served.RequestID)
	c.set("Server", "Mayfly")
	return c
}

func (c *exchange) header(name string) string { return c.r.Header.Get(name) }

// set spells a response header as given. Clients mind: htslib looks for "ETag",
// and boto3 keeps the case of x-amz-meta-* names.
func (c *exchange) set(name, value string) {
	if value != "" {
		c.w.Header()[name] = []string{value}
	}
}

// promise is what the client says that the body will be.
func (c *exchange) promise() (payload.Promise, error) {
	if c.identity.Chain == nil {
		return payload.Parse(c.r, c.identity.Payload, nil)
	}
	return payload.Parse(c.r, c.identity.Payload, c.identity.Chain)
}

// agentName tells the agent that sent this request from others, and is empty if it did not say.
func (c *exchange) agentName() string {
	name := c.header(protocol.AgentHeader)
	if len(name) > protocol.MaxAgentName {
		return ""
	}
	return name
}

func (c *exchange) isRead() bool {
	return c.r.Method == http.MethodGet || c.r.Method == http.MethodHead
}

func (c *exchange) isCopy() bool {
	return c.served.Operation == "CopyObject" || c.served.Operation == "UploadPartCopy"
}

func (c *exchange) isRename() bool { return c.served.Operation == "RenameObject" }

// repeated returns how long ago the agent got the request, and the ids of its earlier tries. Both are zero for a first one.
func (c *exchange) repeated() (held time.Duration, ids []string) {
	text, rest, _ := strings.Cut(c.header(protocol.RepeatHeader), " ")
	milliseconds, _ := strconv.ParseUint(text, 10, 32) // a malformed number counts as 0
	return time.Duration(milliseconds) * time.Millisecond, strings.Fields(rest)
}

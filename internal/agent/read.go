package agent

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"mayfly/internal/agent/protocol"
	"mayfly/internal/agent/route"
)

// spillRun is how many bytes of crowded objects go to one gateway before the agent
// picks another. Within a run, one client's ranges still meet.
const spillRun = 64 << 20

// longRange is the shortest range that is split. A client that asks for shorter ones,
// as the AWS CLI does, has several flows of its own.
const longRange = 16 << 20

// answer is a gateway's answer, as far as it has been read. Its body is in one of three places.
type answer struct {
	*http.Response
	address string

	whole []byte // in memory, and the connection has been given back
	flows *flows // an object's bytes, to be taken from their connections
	conn  *conn  // anything else, in Response.Body

	plan *protocol.Plan // in place of a body, for a direct read

	release func() // of the memory for whole
}

// close may be called on nil, and more than once.
func (r *answer) close() {
	switch {
	case r == nil:
	case r.flows != nil:
		r.flows.close()
	case r.conn != nil:
		r.conn.close()
	case r.release != nil:
		r.release()
		r.release = nil
	}
}

// read serves a request that changes nothing, and so may be sent to several gateways.
func (a *Agent) read(w http.ResponseWriter, r *http.Request, request request) {
	d := &download{Agent: a, ctx: r.Context()}
	defer d.close()
	first, last, ranged := parseRange(r.Header.Get("Range"))
	d.key = keyOf(r, uint64(first/protocol.Block))
	if r.Method == http.MethodGet {
		request = request.with(protocol.HolderHeader, a.config.AccessKey)
		// htslib hangs up after a header or a region, with or without a range. More flows
		// would fetch more in vain. If it does read on fast, the download widens later.
		skims := ranged && last < 0 || strings.Contains(r.UserAgent(), "htslib")
		if a.direct != nil && !skims && (!ranged || last-first+1 >= protocol.DirectFrom) {
			request = request.with(protocol.DirectHeader, "1")
		}
		if !skims && (!ranged || last-first+1 >= longRange) {
			d.reserveSplit()
		}
	}
	found, err := d.begin(request, r.URL.Path)
	if err != nil {
		a.unavailable(w, r, err)
		return
	}
	d.adopt(found)
	copyHeaders(w, found.Response)
	switch {
	case found.flows != nil, found.plan != nil:
		err = d.serve(w)
	case found.conn != nil:
		defer context.AfterFunc(r.Context(), found.conn.close)()
		w.WriteHeader(found.StatusCode)
		err = relayBody(w, found.Body)
	default:
		w.WriteHeader(found.StatusCode)
		_, _ = w.Write(found.whole) // a client that has left needs no answer
	}
	if err != nil {
		panic(http.ErrAbortHandler) // net/http's way to break the connection, so that the body never looks whole
	}
}

// begin asks the gateway where the object's readers meet, and another if they are too many.
func (d *download) begin(r request, path string) (*answer, error) {
	if d.maySplit {
		r = r.with(protocol.SplitHeader, "1")
	}
	ask := func(r request) (*answer, error) {
		s := d.newSearch(d.ctx, d.key)
		if r.header.Get(protocol.DirectHeader) != "" {
			s.plan.HedgeAfter = planHedge
		}
		return s.run(func(ctx context.Context, address string) (*answer, error) {
			return d.fetch(ctx, address, r, fetchMode{})
		})
	}
	found, err := ask(r.with(protocol.SpillHeader, "1"))
	if err != nil || found.Header.Get(protocol.CrowdedHeader) == "" {
		return found, err
	}
	found.close()
	length, _ := strconv.ParseUint(found.Header.Get(protocol.CrowdedHeader), 10, 64) // 0 only prolongs a run
	d.key = route.KeyOf(path, d.spilled.Add(length)/spillRun)
	return ask(r)
}

type fetchMode struct {
	resumes bool // the request is for the rest of a ticket's bytes
	slow    bool // its client has been found slow
}

// fetch sends a request, and reads enough of the answer that a later failure of the
// gateway can be hidden: all of it, unless it comes with a ticket or resumes one.
// Only a long listing that finds the memory taken is passed on unprotected.
func (a *Agent) fetch(ctx context.Context, address string, r request, mode fetchMode) (*answer, error) {
	c, response, err := a.pool.send(ctx, address, r)
	if err != nil {
		return nil, err
	}
	found := &answer{Response: response, address: address}
	if response.Header.Get(protocol.DirectHeader) != "" {
		return a.readPlan(ctx, c, found)
	}
	if response.StatusCode/100 == 2 && (mode.resumes || response.Header.Get(protocol.TicketHeader) != "") {
		found.flows, err = a.joinFlows(ctx, c, response, mode.slow)
		if err != nil {
			return nil, err
		}
		return found, nil
	}
	size := response.ContentLength
	if response.Body == http.NoBody {
		size = 0
	}
	release, fits := a.buffers.reserve(size)
	if size < 0 || !fits {
		found.conn = c
		return found, nil
	}
	found.release = release
	found.whole, err = c.readAll(ctx, response, size)
	if err != nil {
		release()
		return nil, err
	}
	a.pool.put(c)
	return found, nil
}

// joinFlows opens the other flows of a body that is split. If it fails, it closes the first too.
func (a *Agent) joinFlows(ctx context.Context, first *conn, head *http.Response, slow bool) (*flows, error) {
	transfer := head.Header.Get(protocol.TransferHeader)
	if transfer == "" {
		return a.newFlows(head.ContentLength, []*conn{first}, []*http.Response{head}, slow)
	}
	conns, heads := [protocol.Flows]*conn{first}, [protocol.Flows]*http.Response{head}
	var errs [protocol.Flows]error
	var length int64
	length, errs[0] = strconv.ParseInt(head.Header.Get(protocol.LengthHeader), 10, 64)
	join := a.signer.own(http.MethodGet, first.address, protocol.JoinPath, "").with(protocol.TransferHeader, transfer)
	var joining sync.WaitGroup
	for i := 1; i < protocol.Flows; i++ {
		joining.Go(func() {
			conns[i], heads[i], errs[i] = a.pool.send(ctx, first.address, join.with(protocol.FlowHeader, strconv.Itoa(i)))
			if errs[i] == nil && (heads[i].StatusCode != http.StatusOK || heads[i].ContentLength != protocol.Share(length, i)) {
				errs[i] = fmt.Errorf("gateway %s answered %s for a flow", first.address, heads[i].Status)
			}
		})
	}
	joining.Wait()
	if err := cmp.Or(errs[:]...); err != nil {
		closeAll(conns[:])
		return nil, err
	}
	return a.newFlows(length, conns[:], heads[:], slow)
}

func closeAll(conns []*conn) {
	for _, c := range conns {
		if c != nil {
			c.close()
		}
	}
}

// keyOf says which requests should meet on a gateway: those for one share of one
// object. Listings, and other calls on a bucket, have nothing to share.
func keyOf(r *http.Request, share uint64) route.Key {
	_, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if key == "" && r.URL.RawQuery != "" {
		return route.Key(rand.Uint64())
	}
	return route.KeyOf(r.URL.Path, share)
}

// parseRange reads "bytes=FIRST-LAST", where last is -1 if it is left out. This only
// steers the request: the gateway decides what a Range means.
func parseRange(header string) (first, last int64, ok bool) {
	left, right, _ := strings.Cut(strings.TrimPrefix(header, "bytes="), "-")
	first, err := strconv.ParseInt(left, 10, 64)
	if err != nil {
		return 0, -1, false
	}
	last, err = strconv.ParseInt(right, 10, 64)
	if err != nil {
		return first, -1, true
	}
	return first, last, true
}

package agent

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"mayfly/internal/agent/route"
	"mayfly/internal/base/owntime"
	"mayfly/internal/protocol"
)

// startLimit bounds a read's search for a gateway, a try at the bucket and the search for its first block together.
// Clients are promised an answer within 30 s.
const startLimit = 28 * time.Second

var (
	errGoneAtOnce = errors.New("the linked object was replaced before its client had been answered")
	errNoStart    = errors.New("no gateway sent the first bytes in time")
)

// delivery is how the body of a GET is asked for.
type delivery int

const (
	inBlocks delivery = iota
	inOnePiece
	// atOnce is like inOnePiece, but the gateway may not defer the body to a later request.
	atOnce
)

// answer is a gateway's answer, as far as it has been read. Its body is in one of two places.
type answer struct {
	*http.Response
	address string
	holder  string // of its ticket, if it has one
	lapsed  bool   // the request was a repeat, and was refused only because its signature had expired meanwhile
	turn    *turn  // in which it was asked for

	whole []byte // in memory, and the connection has been given back
	conn  *conn  // still on the connection

	release func() // of the memory for whole
}

// close may be called on nil, and more than once.
func (r *answer) close() {
	switch {
	case r == nil:
	case r.conn != nil:
		r.conn.close()
	case r.release != nil:
		r.release()
		r.release = nil
	}
}

// holds reports whether the answer is a success whose body has that length, and is yet to be read.
func (r *answer) holds(length int64) bool {
	return r.StatusCode == http.StatusOK && r.conn != nil && r.ContentLength == length
}

// refers reports whether the gateway names another agent, and its hashes are yet to be read.
func (r *answer) refers() bool { return r.StatusCode == protocol.StatusReferred && r.conn != nil }

// spills reports whether the gateway sends the agent to the bucket.
func (r *answer) spills() bool { return r.StatusCode == protocol.StatusSpilled }

// crowded reports whether the gateway has sent the agent elsewhere.
func (r *answer) crowded() bool { return r.StatusCode == http.StatusMisdirectedRequest }

// gone reports whether a ticket's bytes have left their linked bucket.
func (r *answer) gone() bool { return r.StatusCode == http.StatusGone }

// refused reports whether the gateway has failed in a way that another might not.
func (r *answer) refused() bool {
	return r.StatusCode == http.StatusInternalServerError || r.StatusCode == http.StatusServiceUnavailable
}

// read serves a request that changes nothing, and so may be sent to several gateways.
func (a *Agent) read(w http.ResponseWriter, r *http.Request, request request) {
	how := inBlocks
	if skims(r) {
		how = inOnePiece
	}
	inTime, stop := owntime.WithTimeout(context.Background(), startLimit)
	defer stop()
	err := a.readOnce(w, r, request, how, inTime)
	if err == errGoneAtOnce {
		// Without a plan the gateway sends the body itself, and it can pass on a version that has just arrived.
		err = a.readOnce(w, r, request, atOnce, inTime)
	}
	if err != nil {
		panic(http.ErrAbortHandler) // net/http's way to break the connection, so that the body never looks whole
	}
}

// readOnce makes one try at a read. After errGoneAtOnce the client has been sent nothing. Any other error means that
// the body broke off after it had begun. Once inTime has ended, the read is refused unless its body has begun.
func (a *Agent) readOnce(w http.ResponseWriter, r *http.Request, request request, how delivery, inTime context.Context) error {
	first, last, _ := parseRange(r.Header.Get("Range"))
	// A range shows its length, so in a crowd it waits for its turn before it costs a lookup and a lease.
	var turn *turn
	if r.Method == http.MethodGet && how == inBlocks && a.cache == nil && !asksToHold(r) {
		turn = a.crowd.awaitTurn(r.Context(), r.URL.Path, first, last+1)
		defer turn.end()
	}
	block := uint64(first / protocol.UsualBlock)
	switch {
	case r.Method != http.MethodGet || how != inBlocks:
	case a.crowd.crowded() && a.cache == nil && !asksToHold(r):
		request = request.with(protocol.BlockHeader, protocol.IfShort)
	default:
		request = askingForPlan(request)
		if a.series.areReadAhead(r.URL.Path) {
			request.header.Set(protocol.BlockHeader, protocol.ReadAhead)
		}
	}
	if offer := a.spillOffer(protocol.InColumns); r.Method == http.MethodGet && how != atOnce && offer != "" {
		request = request.with(protocol.SpillHeader, offer)
	}
	if r.Method == http.MethodGet && how != atOnce && a.cache != nil {
		request = request.with(protocol.KeptHeader, a.keptAt(r.URL.Path, first).String())
	}
	key := keyOf(r, block)
	asking := r.Context()
	if turn != nil { // the search's own limit does not count the wait
		var stop func()
		asking, stop = context.WithCancel(asking)
		defer stop()
		defer context.AfterFunc(inTime, stop)()
	}
	found, err := a.askFirst(asking, request, key)
	switch {
	case err != nil:
		a.unavailable(w, r, err)
		return nil
	case found.lapsed || turn != nil && request.hasLapsed(found.Response, found.whole):
		found.close()
		a.unavailable(w, r, errLapsed)
		return nil
	case found.StatusCode/100 == 2 && found.Header.Get(protocol.TicketHeader) != "":
		found.turn = turn
		return a.download(w, r, found, key, inTime)
	}
	return passOn(w, r, found)
}

// askFirst sends an S3 request that changes nothing.
func (a *Agent) askFirst(ctx context.Context, r request, key route.Key) (*answer, error) {
	var tries atomic.Int64
	return a.askHome(ctx, route.Search{Key: key}, func(ctx context.Context, address string, mayTurnAway bool) (*answer, error) {
		isRepeat := tries.Add(1) > 1
		found, err := a.fetch(ctx, address, a.askingForTicket(r), mayTurnAway)
		if err == nil {
			found.lapsed = isRepeat && r.hasLapsed(found.Response, found.whole)
		}
		return found, err
	})
}

func askingForPlan(r request) request {
	r = r.with(protocol.BlockHeader, "1")
	r.header.Set(protocol.SecuredHeader, protocol.ByAgent)
	return r
}

// askingForTicket makes a GET ask for a ticket, by naming the ticket's holder, which is this agent's key. The agent
// learns that name from a gateway, so a new agent does not know it until a search has found one.
func (a *Agent) askingForTicket(r request) request {
	if r.method != http.MethodGet {
		return r
	}
	r = r.with(protocol.HolderHeader, *a.signer.holder.Load())
	r.header.Set(protocol.AgentHeader, a.signer.agent)
	return r
}

// download serves an object's bytes. Its errors are those of readOnce.
func (a *Agent) download(w http.ResponseWriter, r *http.Request, found *answer, key route.Key, inTime context.Context) error {
	if size := ticketMemory(found); size > smallTicket {
		release, fits := a.crowd.holdTicket(size)
		defer release()
		if !fits {
			found.close()
			refuse(w, r, http.StatusServiceUnavailable, "SlowDown", "The Mayfly agent's memory is full of downloads of objects of many parts.")
			return nil
		}
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	d := &download{Agent: a, ctx: ctx, path: r.URL.Path, skims: skims(r), turn: found.turn}
	defer d.close()
	err := d.takeOver(found, key)
	if err == nil && tooLateFor(r, d.length) {
		refuseAsTooLate(w, r)
		return nil
	}
	if err == nil && d.reader != nil && asksToHold(r) {
		return d.hold(w, found)
	}
	hit := d.disk.has(0, d.length)
	if hit {
		d.disk.noteRead(d.length)
	}
	if d.reader != nil {
		if d.turn == nil && !hit && !d.place.MayVanish {
			d.turn = a.crowd.awaitTurn(ctx, d.path, d.place.Offset, d.place.Offset+d.length)
		}
		d.topUp()
		d.noteRange(r.Host, found.Header.Get("Content-Range"))
	}
	if err == nil {
		stop := context.AfterFunc(inTime, cancel)
		if err = d.awaitStart(); !stop() {
			err = errNoStart
		}
	}
	if errors.Is(err, errGone) {
		return errGoneAtOnce
	}
	if err != nil {
		a.unavailable(w, r, err)
		return nil
	}
	copyHeaders(w, found.Response)
	if hit {
		w.Header().Set(CacheHeader, CacheHit)
	}
	return d.serve(w, found.StatusCode)
}

// ticketMemory is what a download keeps of an answer. A plan is kept as text and as numbers.
func ticketMemory(found *answer) int64 {
	return int64(len(found.Header.Get(protocol.TicketHeader)) + 2*len(found.Header.Get(protocol.PlanHeader)) + 2*len(found.Header.Get(protocol.PositionsHeader)))
}

// passOn gives the client an answer that needs no download, because it is an error or has no ticket.
func passOn(w http.ResponseWriter, r *http.Request, found *answer) error {
	defer found.close()
	copyHeaders(w, found.Response)
	w.WriteHeader(found.StatusCode)
	if found.conn == nil {
		_, _ = w.Write(found.whole) // a client that has left needs no answer
		return nil
	}
	defer context.AfterFunc(r.Context(), found.conn.close)()
	return relayBody(w, found.Body)
}

// askHome asks a block's home, where its readers meet. If the home has too many of them, it asks a gateway at random,
// which may not turn it away.
func (a *Agent) askHome(ctx context.Context, plan route.Search, ask func(ctx context.Context, address string, mayTurnAway bool) (*answer, error)) (*answer, error) {
	search := func(key route.Key, mayTurnAway bool) (*answer, error) {
		plan.Key = key
		return a.newSearch(ctx, plan).run(func(ctx context.Context, address string) (*answer, error) { return ask(ctx, address, mayTurnAway) })
	}
	found, err := search(plan.Key, true)
	if err != nil || !found.crowded() {
		return found, err
	}
	found.close()
	return search(route.AnyKey(), false)
}

// fetch sends a request. It reads the whole answer into memory, so that the client notices nothing if the gateway then
// fails. A body that has a ticket is left on the connection, since another gateway can resume it. An answer without a
// length, or one for which memory has no room, is left there too, and breaks off if its gateway fails.
func (a *Agent) fetch(ctx context.Context, address string, r request, mayTurnAway bool) (*answer, error) {
	if mayTurnAway {
		r = r.with(protocol.CrowdHeader, "1")
	}
	c, response, err := a.pool.send(ctx, address, r)
	if err != nil {
		return nil, err
	}
	found := &answer{Response: response, address: address, holder: r.header.Get(protocol.HolderHeader)}
	size := response.ContentLength
	if response.Body == http.NoBody {
		size = 0
	}
	ofTicket := r.target == protocol.ResumePath || response.Header.Get(protocol.TicketHeader) != ""
	if size < 0 || size > 0 && ofTicket && response.StatusCode/100 == 2 {
		found.conn = c
		return found, nil
	}
	release, fits := a.buffers.reserve(size)
	if !fits {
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

// skims reports whether the client will probably hang up early, so that blocks would be fetched
// in vain. htslib does so after a header or a region, with or without a range.
func skims(r *http.Request) bool {
	_, last, ranged := parseRange(r.Header.Get("Range"))
	return ranged && last < 0 || strings.Contains(r.UserAgent(), "htslib")
}

// keyOf says which requests should meet on a gateway: those for one block of one
// object. Listings, and other calls on a bucket, have nothing to share.
func keyOf(r *http.Request, block uint64) route.Key {
	_, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	if key == "" && r.URL.RawQuery != "" {
		return route.AnyKey()
	}
	return route.KeyOf(r.URL.Path, block)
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

// Package remotekv lets a gateway use the catalog.KV of a member. KV is the gateway's end,
// and Serve the member's. Every call ends within seconds; one that no member answered
// fails with object.ErrUnavailable.
package remotekv

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mayfly/internal/base/patience"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

const (
	// callTimeout outlasts an election.
	callTimeout = 5 * time.Second
	// A request that went to a leader who has just stopped is lost without a
	// word. A try gets this long, and more if it is large.
	tryLimit     = 700 * time.Millisecond
	slowestBytes = 128 << 10 // a second
	retryPause   = 25 * time.Millisecond
)

// Members takes a request to Serve on a member that works. memberclient.Client is one.
type Members interface {
	// Records asks the member in use.
	Records(ctx context.Context, request []byte) ([]byte, error)
	// RecordsAside asks another, if one is keeping up.
	RecordsAside(ctx context.Context, request []byte) ([]byte, error)
}

// KV implements catalog.KV.
type KV struct {
	members  Members
	shared   sharer
	patience patience.Patience // with the answer to a lookup
}

// New returns the KV that the members hold.
func New(members Members) *KV {
	kv := &KV{members: members}
	kv.shared.get = kv.get
	return kv
}

// timeFor is how much longer a call may take for moving so many bytes.
func timeFor(size int) time.Duration { return time.Duration(size) * time.Second / slowestBytes }

// callFunc is one of the methods of Members.
type callFunc func(ctx context.Context, request []byte) ([]byte, error)

// call repeats a request until a member answers, by each of the ways in turn. Each try gets extra time.
func call(ctx context.Context, request message, extra time.Duration, ways ...callFunc) (*fields, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout+2*extra)
	defer cancel()
	for i := 0; ; i++ {
		try, cancel := context.WithTimeout(ctx, tryLimit+extra)
		reply, err := ways[i%len(ways)](try, request)
		cancel()
		if err == nil {
			return &fields{rest: reply}, nil
		}
		if !sleep.For(ctx, retryPause) {
			return nil, fmt.Errorf("%w: the catalog: %w", object.ErrUnavailable, err)
		}
	}
}

// The first field of a request says what it is.
const (
	getCall = iota + 1
	scanCall
	writeCall
	usageCall
	saveCall
	listCall
	siftCall
)

// Get implements catalog.KV.
func (kv *KV) Get(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	if len(keys) <= tripKeys && length(keys) <= tripBytes {
		return kv.shared.read(ctx, keys)
	}
	values := make([][]byte, len(keys))
	revision, err := kv.get(ctx, keys, values)
	return values, revision, err
}

// Peek implements catalog.KV.
func (kv *KV) Peek(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	return kv.Get(ctx, keys...)
}

func length(keys []string) (size int) {
	for _, key := range keys {
		size += len(key)
	}
	return size
}

func (kv *KV) get(ctx context.Context, keys []string, values [][]byte) (revision int64, err error) {
	request := message{}.number(getCall)
	for _, key := range keys {
		request = request.text(key)
	}
	reply, err := call(ctx, request, timeFor(max(len(keys)<<8, len(request))), kv.askPastSilence)
	if err != nil {
		return 0, err
	}
	revision = reply.number()
	for i := range values {
		values[i] = reply.bytes()
	}
	return revision, reply.err
}

// askPastSilence asks the member in use, and a second one too if that answer is overdue. Either answer is linearizable.
// The client takes longer to leave a silent member, since that breaks off the writes in flight.
func (kv *KV) askPastSilence(ctx context.Context, request []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked, second := time.Now(), make(chan []byte, 1)
	defer time.AfterFunc(kv.patience.Limit(asked), func() {
		if reply, err := kv.members.RecordsAside(ctx, request); err == nil {
			second <- reply
			cancel()
		}
	}).Stop()
	reply, err := kv.members.Records(ctx, request)
	if err == nil {
		kv.patience.Note(time.Now(), time.Since(asked))
	} else if len(second) > 0 {
		return <-second, nil
	}
	return reply, err
}

// Scan implements catalog.KV.
func (kv *KV) Scan(ctx context.Context, q catalog.Query) (pairs []catalog.Pair, more bool, err error) {
	reply, err := kv.callToScan(ctx, q, message{}.number(scanCall).query(q))
	if err != nil {
		return nil, false, err
	}
	more = reply.flag()
	pairs = reply.pairs()
	return pairs, more, reply.err
}

// Sift implements catalog.Sifter.
func (kv *KV) Sift(ctx context.Context, q catalog.Query, f catalog.Filter) (catalog.Sifted, error) {
	reply, err := kv.callToScan(ctx, q, message{}.number(siftCall).query(q).filter(f))
	if err != nil {
		return catalog.Sifted{}, err
	}
	sifted := catalog.Sifted{Examined: reply.number(), Next: reply.text(), Chosen: reply.pairs()}
	return sifted, reply.err
}

func (kv *KV) callToScan(ctx context.Context, q catalog.Query, request message) (*fields, error) {
	// A member that has just copied its tables lacks the earlier revisions, so a scan tries two.
	ways := []callFunc{kv.members.Records, kv.members.RecordsAside}
	if q.Bulk { // which stays out of the way of lookups
		slices.Reverse(ways)
	}
	return call(ctx, request, timeFor(q.Limit<<4), ways...)
}

// List implements catalog.Lister.
func (kv *KV) List(ctx context.Context, l catalog.Listing) (catalog.Listed, error) {
	request := message{}.number(listCall).text(l.Bucket).span(l.Range).number(int64(l.Limit)).groups(l.Groups).flag(l.Summaries)
	reply, err := call(ctx, request, timeFor(l.Limit<<4), kv.members.Records)
	if err != nil {
		return catalog.Listed{}, err
	}
	listed := catalog.Listed{Head: reply.bytes(), Bucket: reply.bytes(), Revision: reply.number(), More: reply.flag(), Pairs: reply.pairs()}
	return listed, reply.err
}

// Write implements catalog.KV.
func (kv *KV) Write(ctx context.Context, b catalog.Batch) error {
	request := message{}.number(writeCall).bytes(EncodeBatch(b))
	reply, err := call(ctx, request, timeFor(len(request)), kv.members.Records)
	if err != nil {
		return err
	}
	if conflict := reply.flag(); conflict {
		return catalog.ErrConflict
	}
	return reply.err
}

// Usage implements catalog.KV.
func (kv *KV) Usage(ctx context.Context) (used, quota int64, err error) {
	reply, err := call(ctx, message{}.number(usageCall), 0, kv.members.Records)
	if err != nil {
		return 0, 0, err
	}
	used = reply.number()
	quota = reply.number()
	return used, quota, reply.err
}

// Serve answers one request of a KV from the member's own.
func Serve(ctx context.Context, kv catalog.KV, encoded []byte) ([]byte, error) {
	request := &fields{rest: encoded}
	switch kind := request.number(); kind {
	case getCall:
		return serveGet(ctx, kv, request)
	case scanCall:
		return serveScan(ctx, kv, request)
	case siftCall:
		return serveSift(ctx, kv, request)
	case listCall:
		return serveList(ctx, kv, request)
	case writeCall:
		return serveWrite(ctx, kv, request)
	case usageCall:
		used, quota, err := kv.Usage(ctx)
		return message{}.number(used).number(quota), err
	case saveCall:
		if member, saves := kv.(SavePoller); saves {
			return serveSave(ctx, member, request)
		}
		fallthrough
	default:
		return nil, fmt.Errorf("this member does not know the call %d", kind)
	}
}

func serveGet(ctx context.Context, kv catalog.KV, request *fields) (message, error) {
	var keys []string
	for request.more() {
		keys = append(keys, request.text())
	}
	if request.err != nil {
		return nil, request.err
	}
	values, revision, err := kv.Get(ctx, keys...)
	reply := message{}.number(revision)
	for _, value := range values {
		reply = reply.bytes(value)
	}
	return reply, err
}

func serveScan(ctx context.Context, kv catalog.KV, request *fields) (message, error) {
	q := request.query()
	if request.err != nil {
		return nil, request.err
	}
	pairs, more, err := kv.Scan(ctx, q)
	return message{}.flag(more).pairs(pairs), err
}

func serveSift(ctx context.Context, kv catalog.KV, request *fields) (message, error) {
	q := request.query()
	f := request.filter()
	if request.err != nil {
		return nil, request.err
	}
	sifted, err := catalog.Sift(ctx, kv, q, f)
	return message{}.number(sifted.Examined).text(sifted.Next).pairs(sifted.Chosen), err
}

func serveList(ctx context.Context, kv catalog.KV, request *fields) (message, error) {
	l := catalog.Listing{Bucket: request.text(), Range: request.span(), Limit: int(request.number()), Groups: request.groups(), Summaries: request.flag()}
	if request.err != nil {
		return nil, request.err
	}
	listed, err := catalog.ReadListing(ctx, kv, l)
	return message{}.bytes(listed.Head).bytes(listed.Bucket).number(listed.Revision).flag(listed.More).pairs(listed.Pairs), err
}

func serveWrite(ctx context.Context, kv catalog.KV, request *fields) (message, error) {
	b, err := DecodeBatch(request.bytes())
	if err == nil {
		err = kv.Write(ctx, b)
	}
	if errors.Is(err, catalog.ErrConflict) {
		return message{}.flag(true), nil
	}
	return message{}.flag(false), err
}

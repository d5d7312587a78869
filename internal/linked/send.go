package linked

// This file sends requests to a bucket. They are plain HTTP, signed by the SDK, so that what a
// client and the bucket say to each other passes through without being rebuilt field by field.

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"mayfly/internal/base/owntime"
	"mayfly/internal/base/s3answer"
	"mayfly/internal/base/sleep"
	"mayfly/internal/base/twin"
	"mayfly/internal/object"
)

const (
	// An object's bytes are given up after readStall without progress, and are asked for again within
	// retryPeriod. A body that stalls and two further attempts must fit in 10 s. See journal/runs/fifth-review.md.
	readStall   = 3 * time.Second
	retryPeriod = 3 * time.Second
	// Other reads are sent again after firstStall without an answer, and then after each laterStall.
	// An agent may ask two gateways in turn, and must hear of an unreachable bucket within 10 s. See journal/runs/fifth-review.md.
	firstStall = 1500 * time.Millisecond
	laterStall = 3 * time.Second
	// A change is sent only once, so it is not given up while the bucket answers a HEAD. That is sent after each
	// changeStall without progress, and fails in 4.5 s. With slowStall it must fit in 30 s. See journal/runs/fourth-round-check.md.
	changeStall = 3500 * time.Millisecond
	slowStall   = 20 * time.Second
	// completionStall applies once the answer to a POST has begun. A bucket that is joining
	// the parts of an upload sends only a space now and then.
	completionStall = 25 * time.Second

	// maxHeads allows for a key that is deleted and written again between a HEAD and its GET, time after time.
	maxHeads = 8

	complaintGap = 10 * time.Second
	maxErrorBody = 16 << 10
	unsignedBody = "UNSIGNED-PAYLOAD"
)

var (
	errStalled = errors.New("it stopped answering")
	errSlow    = fmt.Errorf("%w: a linked bucket answers, but is too slow to take a change", object.ErrBusy)
)

// Request is an S3 request, without its bucket and its signature.
type Request struct {
	Method string
	Key    string // empty for the bucket itself
	// Subresource is the parameter of Query that selects the operation, if a client's request has one.
	Subresource string
	Query       url.Values
	Header      http.Header
	// LikelyAbsent has a change's first try require that its key is absent, without a HEAD. If it is wrong, that try is lost.
	LikelyAbsent bool
	// TellsID has the answer to a change that makes a version carry its id, in protocol.VersionHeader.
	TellsID bool
	// Moves, if set, makes a PUT the first half of a rename of that version. See move.go.
	Moves *Named

	expires bool // its signature is good for signatureLife only
	// ofVersion marks a read of a version that has been looked up. Any other may stand for a lookup, and must fail as soon.
	ofVersion bool
	spare     bool // its answer may never be read
	unpaid    bool // it does not offer to pay, even if the bucket is known to ask for that
	// forChange marks a change, and the reads that it needs. If the bucket has stopped accepting the
	// link's credentials, these fail after two tries, since other changes are waiting for the key's lock.
	forChange bool
}

// Refusal is a bucket's definite answer that a request was wrong, and changed nothing.
type Refusal struct {
	Status        int `xml:"-"`
	Code, Message string
}

func (r Refusal) Error() string { return fmt.Sprintf("%d %s: %s", r.Status, r.Code, r.Message) }

// Is lets callers know an absent key or a failed condition in either kind of bucket. The answer to a HEAD has only its status for a code.
func (r Refusal) Is(target error) bool {
	return target == object.ErrNoSuchKey && (r.Code == "NoSuchKey" || r.Code == "NotFound") ||
		target == object.ErrPreconditionFailed && r.Status == http.StatusPreconditionFailed
}

// throttles reports whether the answer is only a rate limit. S3 passes that of KMS on as a 400.
func (r Refusal) throttles() bool {
	_, listed := retry.DefaultThrottleErrorCodes[strings.TrimPrefix(r.Code, "KMS.")]
	return listed || r.Status == http.StatusTooManyRequests
}

// statusOf is 0 unless err is a Refusal.
func statusOf(err error) int {
	refusal, _ := errors.AsType[Refusal](err)
	return refusal.Status
}

// Ask sends a request that changes nothing. The answer is a success or a 304, and its body must
// be closed. An error is a Refusal, or wraps object.ErrUnavailable or object.ErrBusy.
func (b *Bucket) Ask(ctx context.Context, r Request) (*http.Response, error) {
	if err := b.admit(ctx, r); err != nil {
		return nil, err
	}
	if r.Key == "" || r.ofVersion || len(r.Query) > 0 && (r.Query.Has("uploadId") || !r.Query.Has("partNumber")) {
		return b.askPromptly(ctx, r)
	}
	return b.askPastRivals(ctx, r.Key, func() (*http.Response, error) { return b.askPromptly(ctx, r) })
}

func (b *Bucket) askPromptly(ctx context.Context, r Request) (*http.Response, error) {
	ask := b.ask
	if r.Method == http.MethodHead {
		ask = b.head
	}
	if !r.mayBeShortRead() {
		return ask(ctx, r)
	}
	r.Header, r.Query = r.Header.Clone(), nil // the later twin outlasts this call
	return twin.Ask(ctx, &b.twins, func(ctx context.Context) (*http.Response, error) { return ask(ctx, r) },
		func(answer **http.Response) *io.ReadCloser { return &(*answer).Body })
}

// mayBeShortRead reports whether a client waits for the start of the answer, and perhaps for little more.
func (r Request) mayBeShortRead() bool {
	var first, last int64
	n, _ := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last) // a suffix gives a negative first
	isLong := n == 2 && last-first >= twin.Short || -first > twin.Short
	return r.Key != "" && len(r.Query) == 0 && !r.spare && !r.forChange && !isLong
}

// head is ask for a HEAD, whose refusal has no code. The key may be absent, or the whole bucket, or a proxy's route.
// The request may be wrong, or the link's credentials. So a refusal counts only if a small GET of the same thing gets it too.
func (b *Bucket) head(ctx context.Context, r Request) (*http.Response, error) {
	probe := ProbeOf(r.Key)
	probe.forChange = r.forChange
	for try := range maxHeads {
		answer, err := b.ask(ctx, r)
		status := statusOf(err)
		// One that keeps coming is the HEAD's own. A 400 may be KMS's rate limit, which strikes at random.
		mayBeLinks := status == http.StatusForbidden && try == 0 || status == http.StatusBadRequest && try < maxHeads-1
		if status != http.StatusNotFound && !mayBeLinks {
			return answer, err
		}
		answer, why := b.ask(ctx, probe)
		if why == nil {
			answer.Body.Close()
		} else if statusOf(why) == 0 || statusOf(why) == status {
			return nil, why
		}
	}
	return nil, b.unavailable(errors.New("its HEADs miss a key that its GETs find"))
}

// ProbeOf is a small GET of a key, or of the bucket if that is empty.
func ProbeOf(key string) Request {
	if key == "" {
		return Request{Method: http.MethodGet, Query: url.Values{"list-type": {"2"}, "max-keys": {"1"}}}
	}
	return Request{Method: http.MethodGet, Key: key, Header: http.Header{"Range": {"bytes=0-0"}}}
}

// headBeforeChange is head, but for a 404, which the change itself will explain.
func (b *Bucket) headBeforeChange(ctx context.Context, r Request) (*http.Response, error) {
	answer, err := b.ask(ctx, r)
	if status := statusOf(err); status != 0 && status != http.StatusNotFound {
		return b.head(ctx, r)
	}
	return answer, err
}

// changing returns a context for a change, which outlasts its client's.
func changing(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	return context.WithCancelCause(context.WithoutCancel(ctx))
}

// exchange is one request and its answer. It is abandoned if the bucket makes no progress while
// the watchdog runs. That is stopped whenever it is the client that is being waited for.
type exchange struct {
	*Bucket
	ctx       context.Context
	end       context.CancelCauseFunc
	began     time.Time
	watchdog  *owntime.Timer
	abandoned func() bool // see Client.Abandoned
	// progress counts a change's steps, and its answer.
	progress atomic.Int64

	// final means that the next write to the socket may complete the request, and delivered that one may have.
	final, delivered atomic.Bool
	// answering means that the head of an answer has come.
	answering atomic.Bool
	// concluded means that the bucket has done all that it will do, and refusal is what it said against it.
	concluded bool
	refusal   Refusal
	broken    bool // the connection failed by itself
}

func (b *Bucket) newExchange(ctx context.Context, stall time.Duration) *exchange {
	x := &exchange{Bucket: b}
	x.ctx, x.end = context.WithCancelCause(ctx)
	x.watchdog = owntime.AfterFunc(stall, x.giveUp)
	return x
}

// newChange returns an exchange that waits for a slow bucket, but not for a silent one.
func (b *Bucket) newChange(ctx context.Context, abandoned func() bool) *exchange {
	x := &exchange{Bucket: b, abandoned: abandoned}
	x.ctx, x.end = context.WithCancelCause(ctx)
	x.watchdog = owntime.NewTimer(x.waitWhileBucketAnswers) // it starts when there is something to send
	return x
}

func (x *exchange) giveUp() {
	x.transport.CloseIdleConnections() // after a partition they are as dead as this one
	x.end(errStalled)
}

// waitWhileBucketAnswers deals with a change that shows no progress. Sockets hold megabytes of a body, so a slow
// bucket may be taking it all the while. To give up then would waste what the bucket has taken.
func (x *exchange) waitWhileBucketAnswers() {
	deadline := time.Now().Add(slowStall - changeStall)
	for seen := x.progress.Load(); x.progress.Load() == seen && x.ctx.Err() == nil; sleep.For(x.ctx, changeStall) {
		if time.Now().After(deadline) {
			x.end(errSlow)
			return
		}
		answer, err := x.ask(x.ctx, Request{Method: http.MethodHead, forChange: true})
		if err == nil {
			answer.Body.Close()
		}
		if errors.Is(err, object.ErrUnavailable) && x.progress.Load() == seen {
			x.giveUp()
		}
	}
}

// noteProgress stops the watchdog, also if it has begun to outwait the bucket.
func (x *exchange) noteProgress() {
	x.watchdog.Stop()
	x.progress.Add(1)
}

func (x *exchange) close() {
	x.watchdog.Stop()
	x.end(nil)
}

func (x *exchange) send(r Request, bodyHash string, sent io.ReadCloser, length int64) (*http.Response, error) {
	answer, err := x.roundTrip(r, bodyHash, sent, length)
	if err != nil {
		defer x.close()
		x.broken = x.ctx.Err() == nil
		if context.Cause(x.ctx) == errSlow {
			return nil, errSlow
		}
		return nil, x.unavailable(cmp.Or(context.Cause(x.ctx), err))
	}
	x.noteProgress()
	x.answering.Store(true)
	x.heard.Store(new(time.Now()))
	x.clock.note(answer.Header)
	body := watchedBody{body: answer.Body, exchange: x, stall: readStall}
	if r.Method == http.MethodPost {
		body.stall = completionStall
	}
	answer.Body = body
	if err := s3answer.Correct(answer, r.Key != ""); err != nil {
		return nil, err
	}
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	if answer.StatusCode/100 == 2 || answer.StatusCode == http.StatusNotModified && reads {
		return answer, nil
	}
	defer answer.Body.Close()
	err = x.explain(r.Method, answer.StatusCode, answer.Body)
	if x.refusal.Code == "AccessDenied" && statusOf(err) != 0 && x.shutOut(x.ctx, r) {
		return nil, x.unavailable(errShutOut)
	}
	return nil, err
}

// urlOf leaves "." and ".." in a key as they are.
func (b *Bucket) urlOf(key string, query url.Values) *url.URL {
	target := b.root
	if key != "" || target.Path == "" {
		target.Path = strings.TrimSuffix(target.Path, "/") + "/" + key
	}
	target.RawPath = httpbinding.EscapePath(target.Path, false)
	target.RawQuery = query.Encode()
	return &target
}

// roundTrip follows no redirect.
func (x *exchange) roundTrip(r Request, bodyHash string, body io.ReadCloser, length int64) (*http.Response, error) {
	request := &http.Request{Method: r.Method, URL: x.urlOf(r.Key, r.Query), Header: http.Header{}, Body: body, ContentLength: length}
	for name, values := range r.Header {
		request.Header[http.CanonicalHeaderKey(name)] = values
	}
	if x.requesterPays.Load() && !r.unpaid {
		request.Header.Set(PayerHeader, requester)
	}
	if err := x.sign(request, bodyHash, x.dateFor(r)); err != nil {
		return nil, err
	}
	transport := x.transport
	if r.spare {
		transport = x.spareTransport
	}
	return transport.RoundTrip(request.WithContext(x.guarded()))
}

func (x *exchange) sign(request *http.Request, bodyHash string, date time.Time) error {
	if x.Anonymous {
		return nil
	}
	request.Header.Set("X-Amz-Content-Sha256", bodyHash)
	key, err := x.credentials.Retrieve(x.ctx)
	if err != nil {
		return err
	}
	return x.signer.SignHTTP(x.ctx, key, request, bodyHash, "s3", x.Region, date)
}

// explain keeps only the code and the message of an error, because S3 quotes the request and its
// credentials in the rest. What is wrong with the link is the operator's business, not the client's.
func (x *exchange) explain(method string, status int, document io.Reader) error {
	if status == http.StatusNotModified { // how some servers refuse a change for its If-None-Match
		status = http.StatusPreconditionFailed
	}
	refusal := Refusal{Status: status}
	_ = xml.NewDecoder(io.LimitReader(document, maxErrorBody)).Decode(&refusal) // the answer to a HEAD has no body
	if status == http.StatusNotFound && refusal.Code == "NoSuchKey" {
		x.namesAbsence.Store(true)
	}
	fromProxy := status == http.StatusNotFound && refusal.Code == "" && method != http.MethodHead && (x.onS3 || x.namesAbsence.Load())
	refusal.Code = cmp.Or(refusal.Code, strings.ReplaceAll(http.StatusText(refusal.Status), " ", ""))
	x.refusal = refusal
	x.concluded = status < 400 || refuses(status) || refusal.Code == "SlowDown"
	faultsOfTheLink := []string{
		"InvalidAccessKeyId", "SignatureDoesNotMatch", "ExpiredToken", "InvalidToken", "AuthorizationHeaderMalformed", "RequestTimeTooSkewed",
		"NoSuchBucket", "KMS.KMSInternalException", "KMS.DependencyTimeoutException", "KMS.KeyUnavailableException",
	}
	switch {
	case refusal.throttles():
		x.twins.Rest()
		return fmt.Errorf("%w: linked bucket %s: %v", object.ErrBusy, x.Bucket.Bucket, refusal)
	case !refuses(status), slices.Contains(faultsOfTheLink, refusal.Code), fromProxy:
		return x.unavailable(refusal)
	case refusal.Code == "AccessDenied":
		refusal.Message = "The linked bucket denied access." // AWS names the link's identity
	}
	return refusal
}

// refuses reports whether a status says that a request was not carried out. A proxy that gives up on one
// which it has passed on may answer 408, or a number of its own such as 460 or 499. S3 uses none of those.
func refuses(status int) bool {
	standard := status >= http.StatusBadRequest && status <= http.StatusRequestHeaderFieldsTooLarge
	return standard && status != http.StatusRequestTimeout || status == http.StatusNotImplemented
}

// unavailable also tells the operator, unless the client has merely left.
func (b *Bucket) unavailable(cause error) error {
	if !errors.Is(cause, context.Canceled) {
		b.noteFailure()
		b.complaints.Do(func() { b.set.config.Logger.Warn("a linked bucket cannot be used", "bucket", b.Bucket, "error", cause) })
	}
	return fmt.Errorf("%w: linked bucket %s: %v", object.ErrUnavailable, b.Bucket, cause)
}

// watchedBody runs a watchdog only inside Read: a slow client is not a stall.
type watchedBody struct {
	body     io.ReadCloser
	exchange *exchange
	stall    time.Duration
}

func (w watchedBody) Read(p []byte) (int, error) {
	defer owntime.AfterFunc(w.stall, w.exchange.giveUp).Stop()
	n, err := w.body.Read(p)
	if err != nil && err != io.EOF { // or a body that ends early would pass for the client's
		err = w.exchange.unavailable(cmp.Or(context.Cause(w.exchange.ctx), err))
	}
	return n, err
}

func (w watchedBody) Close() error {
	defer w.exchange.close()
	return w.body.Close()
}

// Pace waits until so many bytes of an answer may be passed on to a client.
func (b *Bucket) Pace(ctx context.Context, bytes int) { b.set.config.Pace(ctx, int64(bytes)) }

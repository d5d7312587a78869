package linked

// This file gets a change its turn at a key, so that a faulty node keeps nobody else waiting.
//
// A change first takes its place in the key's line (package keylock), and then asks whether its client
// still waits. So whatever the client sends after giving it up is behind it. The question is dealt with
// while the line moves, and all that is left for its front are reads of the catalog and requests to the bucket.
//
//   - A change whose client is slow to answer leaves the line, and joins it again when the answer has come.
//   - A change whose gateway does not hear from the bucket stops renewing its place, as if the gateway had died.
//     Those behind it are refused, because its last byte may be on its way.
//   - So does a change whose client has left, since a key may be refused only for 60 s after its client has heard of
//     a failure. It sends nothing more, and it still frees the key at once if the bucket answers.
//   - When the bucket's silence has lasted for outageTime, the change ends, whichever step it has reached.
//
// See journal/bugs/faulty-node-holds-linked-keys.md.

import (
	"context"
	"net/http"
	"time"

	"mayfly/internal/base/owntime"
)

const (
	// askTime is how long a change keeps its place without an answer from its client. A client that is always
	// slower must be able to write too, so the question is asked again, and has no such limit at the last of maxAsks.
	askTime = time.Second
	maxAsks = 3
	// While changes are in line, a bucket that has not been heard for probeGap is sent a HEAD.
	// quietTime, with the time that keylock gives a silent change, must stay well under 3 s.
	probeGap  = 300 * time.Millisecond
	quietTime = 600 * time.Millisecond
	// outageTime leaves room to release the lock, and to refuse the change within 10 s.
	outageTime = 8 * time.Second
	// lingerTime is how long a change without a client is still renewed, so that its rivals can wait for a slow
	// answer. With the 49 s in which a lock lapses, it must stay under 60 s.
	lingerTime = 5 * time.Second
)

// Hold is a place in the lines of some names, as package keylock gives it.
type Hold interface {
	Await(ctx context.Context, after ...string) error
	Delayed(lost time.Duration)
	Good() bool
	PassedAnother() bool
	Release(inDoubt []string)
}

// Client is whoever waits for a change, and may give it up. Waiting, Admit and Check
// are called in that order, before anything can take effect.
type Client struct {
	// Waiting may return nil only if the client was waiting for its answer at some moment during the call.
	Waiting func() error
	// Record keeps what the request says of itself, for Admit of other requests. See record.go.
	Record func(names []string) error
	// Admit must fail if the request itself shows that its client has gone on to a later one that was recorded.
	Admit func() error
	// Check is called, like Admit, when no other change of the names can take effect.
	Check func() error
	// BeforePart is called after those, and only for a part.
	BeforePart func(PartTry) error
	// Abandoned is asked just before each write to the bucket's socket, and ends the request
	// by returning true. It must not block, and may be called even after the request has ended.
	Abandoned func() bool
	// Ended, if set, is told whether the bucket has made the change or may yet, once nothing more of it will be sent.
	Ended func(mayBeMade bool)
	// Since is when it began to wait, if that was before the call.
	Since time.Time

	turn *turn // set by InTurn
}

// PartTry is a part that is about to be sent.
type PartTry struct {
	Digest string // see Body
	Size   int64
	// HasTwin means that an earlier try with the same bytes may land after this one. A part has no condition to stop that.
	HasTwin bool
}

// takeTurn returns once a change may be sent. await is how it waits in line.
func (b *Bucket) takeTurn(ctx context.Context, names []string, effect string, client Client, await func(context.Context, Hold) error) (Hold, error) {
	hold, err := b.joinWhileWanted(ctx, names, effect, client)
	if err != nil {
		return nil, err
	}
	err = await(ctx, hold)
	if err == nil {
		err = client.Admit()
	}
	if err == nil {
		err = client.Check()
	}
	if err != nil {
		hold.Release(nil)
		return nil, err
	}
	return hold, nil
}

func (b *Bucket) joinWhileWanted(ctx context.Context, names []string, effect string, client Client) (Hold, error) {
	if client.turn != nil {
		return client.turn, nil
	}
	for ask := 1; ; ask++ {
		hold, err := b.set.config.Join(ctx, names, effect, b.canGetOn(client))
		if err != nil {
			return nil, err
		}
		leave := time.AfterFunc(askTime, func() { hold.Release(nil) })
		if ask == maxAsks {
			leave.Stop()
		}
		err = client.Waiting()
		inLine := leave.Stop() || ask == maxAsks
		if err != nil {
			hold.Release(nil)
			return nil, err
		}
		if inLine {
			return hold, nil
		}
	}
}

// canGetOn returns what tells one hold whether to renew its place.
func (b *Bucket) canGetOn(client Client) func() bool {
	wanted := time.Now()
	return func() bool {
		if !client.Abandoned() {
			wanted = time.Now()
		}
		return b.silence() < quietTime && time.Since(wanted) < lingerTime
	}
}

// silence is for how long this gateway has had no answer from the bucket.
func (b *Bucket) silence() time.Duration { return time.Since(*b.heard.Load()) }

// endInOutage keeps in touch with the bucket until ctx ends, and ends that if the bucket falls silent.
func (b *Bucket) endInOutage(ctx context.Context, end context.CancelCauseFunc) {
	const step = probeGap / 3
	for silence := time.Duration(0); owntime.Sleep(ctx, step); {
		silence = min(silence+step, b.silence())
		if silence > outageTime {
			end(errStalled)
		} else if silence >= probeGap {
			b.probes.Do(func() { go b.probe(context.WithoutCancel(ctx)) })
		}
	}
}

// probe does not wait for the one before it, which may have met a dead connection.
func (b *Bucket) probe(ctx context.Context) {
	answer, err := b.newExchange(ctx, outageTime).send(Request{Method: http.MethodHead, forChange: true}, unsignedBody, http.NoBody, 0)
	if err == nil {
		answer.Body.Close()
	}
}

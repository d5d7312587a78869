package identity

// A copy of a bucket has the original's id, and may have its name. So has a list of servers with
// one too many, or in another order. What tells them apart is that a write through one way
// is not seen through the other. So a node leaves a token on each of its servers, and asks
// a member of the catalog whether it finds them there.
//
// That proof holds for its moment. For what each write needs besides, see direct.go.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/stripe"
)

const (
	// headsPerQuestion bounds the requests that one question makes the leader send at once.
	headsPerQuestion = 768
	// answerWithin outlasts an election, and keeps a refusal within 10 s of the loss of the bucket.
	answerWithin = 8 * time.Second
	// findWithin leaves the witness time to say that the bucket is at its rate limit.
	findWithin    = answerWithin - time.Second
	askAgainAfter = 2 * time.Second
)

// throttled is a witness's answer, beside true and false, if the bucket's rate limit kept it from finding out.
const throttled = `"throttled"`

// tokens names the objects that a node has just left on its servers.
type tokens struct {
	Name    string `json:"name"`
	Servers int    `json:"servers"`
	// Blob, if set, stands in for the tokens.
	Blob *stripe.Blob `json:"blob,omitempty"`
	// Direct says that the blob was stored at S3 itself.
	Direct bool `json:"direct,omitempty"`
}

func (t tokens) key(place int) string { return fmt.Sprintf("probe/token-%s-%d", t.Name, place) }

// Witness takes a question to a member's Testify, and returns its answer.
type Witness func(ctx context.Context, question []byte) ([]byte, error)

// ErrUnseen is the ErrMismatch of a node whose writes the catalog does not see.
var ErrUnseen = fmt.Errorf("%w: the catalog does not see what this node writes, so it was given a copy of the bucket, or another list of servers", ErrMismatch)

// Prove returns nil if the witness has the very servers that bucket has, and ErrUnseen if not.
// Any other error decides nothing.
func Prove(ctx context.Context, bucket backing.Bucket, witness Witness) error {
	err := proveOnce(ctx, bucket, witness)
	if errors.Is(err, ErrUnseen) { // a restore may have taken the tokens while the question waited for a leader
		return proveOnce(ctx, bucket, witness)
	}
	return err
}

func proveOnce(ctx context.Context, bucket backing.Bucket, witness Witness) error {
	servers := backing.Servers(bucket)
	left := tokens{Name: rand.Text(), Servers: len(servers)}
	defer onEach(servers, func(place int, server backing.Bucket) error { // at worst a few bytes stay behind
		return server.Delete(ctx, left.key(place))
	})
	err := onEach(servers, func(place int, server backing.Bucket) error {
		return server.Put(ctx, left.key(place), backing.AnyEncryption, []byte(left.Name))
	})
	if err != nil {
		return err
	}
	return witness.ask(ctx, left)
}

// Confirm returns nil only if the witness has all segments of the blob, and ErrUnseen if it lacks one.
// If both nodes are direct, the witness knows that without a look.
func (n Node) Confirm(ctx context.Context, blob stripe.Blob, witness Witness) error {
	insistent := Witness(func(ctx context.Context, question []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, answerWithin)
		defer cancel()
		return backing.Insist(ctx, askAgainAfter, func(ctx context.Context) ([]byte, error) { return witness(ctx, question) })
	})
	return insistent.ask(ctx, tokens{Servers: len(backing.Servers(n.Bucket)), Blob: &blob, Direct: n.Direct})
}

func (witness Witness) ask(ctx context.Context, left tokens) error {
	question, err := json.Marshal(left)
	if err != nil {
		return err
	}
	answer, err := witness(ctx, question)
	if err != nil {
		return err
	}
	if string(answer) == throttled {
		return backing.ErrThrottled
	}
	var seen bool
	if err := json.Unmarshal(answer, &seen); err != nil || seen {
		return err
	}
	return ErrUnseen
}

// Testify answers whether each token of Prove, or segment of Confirm, is on the server that has its place in n's list.
func (n Node) Testify(ctx context.Context, question []byte) ([]byte, error) {
	var left tokens
	if err := json.Unmarshal(question, &left); err != nil {
		return nil, err
	}
	if len(backing.Servers(n.Bucket)) != left.Servers {
		return json.Marshal(false)
	}
	if left.Blob != nil && left.Direct && n.Direct {
		return json.Marshal(true)
	}
	err := left.find(ctx, n.Bucket)
	if errors.Is(err, backing.ErrThrottled) {
		return []byte(throttled), nil
	}
	if err != nil && !errors.Is(err, backing.ErrNotFound) {
		return nil, err
	}
	return json.Marshal(err == nil)
}

func (t tokens) find(ctx context.Context, bucket backing.Bucket) error {
	if t.Blob == nil {
		return onEach(backing.Servers(bucket), func(place int, server backing.Bucket) error {
			_, err := server.Get(ctx, t.key(place))
			return err
		})
	}
	ctx, cancel := context.WithTimeout(ctx, findWithin)
	defer cancel()
	lacking, err := backing.Lacking(ctx, bucket, []stripe.Blob{*t.Blob}, headsPerQuestion)
	if len(lacking) > 0 {
		return backing.ErrNotFound
	}
	return err
}

// LookForSegments fails unless each server of bucket answers when it is asked for a segment, as Testify would ask it.
func LookForSegments(ctx context.Context, bucket backing.Bucket) error {
	key := stripe.Blob{Size: 1, Shape: stripe.Shape{Data: 1, Rows: 1}}.SegmentKeys()[0]
	var group errgroup.Group
	for _, server := range backing.Servers(bucket) {
		group.Go(func() error { return backing.AnswersFor(ctx, server, key) })
	}
	return group.Wait()
}

func onEach(servers []backing.Bucket, do func(place int, server backing.Bucket) error) error {
	var group errgroup.Group
	for place, server := range servers {
		group.Go(func() error { return do(place, backing.WithRetry(server)) })
	}
	return group.Wait()
}

package identity

// A copy of a bucket has the original's id, and may have its name. So has a list of servers with
// one too many, or in another order. What tells them apart is that a write through one way
// is not seen through the other. So a node leaves a token on each of its servers, and asks
// a member of the catalog whether it finds them there.
//
// That proof holds for its moment. For what each write needs besides, see package witness.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
)

// tokens names the objects that a node has just left on its servers.
type tokens struct {
	Name    string `json:"name"`
	Servers int    `json:"servers"`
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

func (witness Witness) ask(ctx context.Context, left tokens) error {
	question, err := json.Marshal(left)
	if err != nil {
		return err
	}
	answer, err := witness(ctx, question)
	if err != nil {
		return err
	}
	var seen bool
	if err := json.Unmarshal(answer, &seen); err != nil || seen {
		return err
	}
	return ErrUnseen
}

// Testify answers whether each token of Prove is on the server that has its place in bucket's list.
func Testify(ctx context.Context, bucket backing.Bucket, question []byte) ([]byte, error) {
	var left tokens
	if err := json.Unmarshal(question, &left); err != nil {
		return nil, err
	}
	servers := backing.Servers(bucket)
	if len(servers) != left.Servers {
		return json.Marshal(false)
	}
	err := onEach(servers, func(place int, server backing.Bucket) error {
		_, err := server.Get(ctx, left.key(place))
		return err
	})
	if err != nil && !errors.Is(err, backing.ErrNotFound) {
		return nil, err
	}
	return json.Marshal(err == nil)
}

func onEach(servers []backing.Bucket, do func(place int, server backing.Bucket) error) error {
	var group errgroup.Group
	for place, server := range servers {
		group.Go(func() error { return do(place, backing.WithRetry(server)) })
	}
	return group.Wait()
}

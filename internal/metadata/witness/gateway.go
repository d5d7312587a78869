package witness

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/commitlog/continuity"
	"mayfly/internal/stripe"
)

const (
	// answerWithin outlasts an election, and keeps a refusal within 10 s of the loss of the bucket.
	answerWithin  = 8 * time.Second
	askAgainAfter = 2 * time.Second
)

// ErrMissing means that the members have looked for a write, and too few of them have found it.
var ErrMissing = errors.New("the catalog's members do not find the write in their bucket, so this gateway or some of them are led to a copy of it")

// Gateway asks the members about a gateway's writes.
type Gateway struct {
	// Leader reaches Panel.Decide in the catalog's leader.
	Leader Call
	// Servers counts the servers of the gateway's bucket.
	Servers int
	// AtS3 says that the gateway talks to S3 itself.
	AtS3 bool
}

// ConfirmSegments returns nil only if the store's bucket has all segments of the blob. If both the gateway and the
// leader talk to S3 itself, that takes no look, unless mustLook is set.
func (g Gateway) ConfirmSegments(ctx context.Context, blob stripe.Blob, mustLook bool) error {
	return g.ask(ctx, Question{Blob: &blob, AtS3: g.AtS3, Direct: g.AtS3 && !mustLook})
}

// ConfirmCommands implements commitlog.Witnesses.
func (g Gateway) ConfirmCommands(ctx context.Context, commands []continuity.Command, since uint64) error {
	if g.AtS3 {
		return nil
	}
	return g.ask(ctx, Question{Commands: commands, Since: since})
}

func (g Gateway) ask(ctx context.Context, q Question) error {
	q.Servers = g.Servers
	encoded, err := json.Marshal(q)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	answer, err := backing.Insist(ctx, askAgainAfter, func(ctx context.Context) ([]byte, error) { return g.Leader(ctx, encoded) })
	if err != nil {
		return err
	}
	switch Answer(answer) {
	case Found:
		return nil
	case Missing:
		return ErrMissing
	case Throttled:
		return backing.ErrThrottled
	}
	return fmt.Errorf("the catalog's leader gives the unknown answer %q", answer)
}

// Package witness makes sure that a client's write is in the store's bucket, and not in a copy of it.
//
// Any address but Amazon S3's can come to lead to a copy, even behind an open connection. A copy gives every answer that
// the original would, so no node can tell by itself. The store's bucket is therefore defined as the one that a majority
// of the catalog's members sees, and each member looks by its own address:
//
//   - Before a write takes effect, the leader and one follower must find its segments.
//   - Before a write is answered, two members must find its entry and no gap before it, while its gateway looks too
//     (commitlog/confirm.go).
//
// So nothing is acknowledged into a copy unless the gateway and a majority of the members are all led there. In return,
// writes stop if one member is down and another has lost the bucket. Repairs wait for no witness.
//
// A gateway that talks to S3 itself (identity/direct.go) cannot be led astray, so what it has stored or read is in the
// original. It needs no follower.
//
// gateway.go asks the questions, member.go is one member's look, and panel.go is the leader's count of the answers.
// See journal/majority-of-witnesses.md.
package witness

import (
	"context"
	"encoding/json"

	"mayfly/internal/metadata/commitlog/continuity"
	"mayfly/internal/stripe"
)

// Call takes an encoded Question to a member, and returns its Answer. An error decides nothing.
type Call func(ctx context.Context, question []byte) ([]byte, error)

// Question asks whether the bucket holds a blob's segments, or some commands. With its flags unset it asks for every look.
type Question struct {
	// Servers is over how many servers the gateway deals segments.
	Servers int `json:"servers"`
	// A question has either a blob or commands.
	Blob     *stripe.Blob         `json:"blob,omitempty"`
	Commands []continuity.Command `json:"commands,omitempty"`
	// Since is an entry up to which a majority has found the log whole, so that no member searches further back.
	Since uint64 `json:"since,omitempty"`
	// AtS3 says that the gateway talks to S3 itself, so that the leader's answer is enough.
	AtS3 bool `json:"at_s3,omitempty"`
	// Direct also lets a leader that talks to S3 itself answer without a look.
	Direct bool `json:"direct,omitempty"`

	encoded []byte
}

// Parse decodes a question. It returns false for any other message, such as the questions of identity.Prove.
func Parse(encoded []byte) (Question, bool) {
	q := Question{encoded: encoded}
	err := json.Unmarshal(encoded, &q)
	return q, err == nil && (q.Blob != nil || len(q.Commands) > 0)
}

// Answer is what a member, or a majority of them, has found.
type Answer string

// The answers, as they are sent.
const (
	Found   Answer = `true`
	Missing Answer = `false`
	// Throttled means that the bucket's rate limit kept a member from finding out.
	Throttled Answer = `"throttled"`
)

package catalog

// Release 62376a93 answered a CreateMultipartUpload before its entry was stored. It kept such a promised command in raft,
// and in the upload's id. This file reads both, so that an upgrade loses no upload. No node makes a promise any more.
//
// A new leader queues the commands that raft holds before it takes any other, and the entry that judges one deletes it.
// See journal/create-without-a-trip.md.

import (
	"context"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// DecodePromised returns the command that an id of 62376a93 carries. That leaves out the bucket, the key and the id itself.
func DecodePromised(data []byte, b object.BucketRef, key, id string) (Command, error) {
	op, err := codec.Decode(data, codePromised)
	op.Bucket = b
	op.Upload.Key = key
	op.Upload.ID = id
	return op.asPromised(), err
}

func codePromised(c *codec.Coder, o *CreateUpload) {
	codeID(c, &o.Promise)
	codeRef(c, &o.Bucket)
	codeUploadRecord(c, &o.Upload)
}

// asPromised has no fence, which could only refuse what has been answered.
func (o CreateUpload) asPromised() Command { return Command{ID: o.Promise, First: o.Promise, Op: o} }

func promiseKey(id CommandID) string { return promiseKeys + ordered(id.Seen) + string(id.Nonce[:]) }

// Promised returns the commands that raft held when the judge took over.
func (j *Judge) Promised() []Command { return j.promised }

// forgetPromise is called for every command that an entry judges, whatever its result.
func (s *state) forgetPromise(c Command) {
	if op, isCreate := c.Op.(CreateUpload); isCreate && op.Promise != (CommandID{}) {
		s.put(promiseKey(op.Promise), nil)
	}
}

// IsPending reports whether a command has not been judged, and still can be. A receipt is kept until its command has
// expired, so an upload that has ended is never pending again.
func (c *Catalog) IsPending(ctx context.Context, id CommandID) (bool, error) {
	s, values, err := c.read(ctx, id.receiptKey())
	if err != nil {
		return false, err
	}
	return values[0] == nil && id.Seen <= s.Head.Number && s.Head.Number < id.Seen+CommandLife, nil
}

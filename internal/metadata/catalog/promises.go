package catalog

// How a CreateMultipartUpload takes no trip to the bucket.
//
// It stores no data, and nothing but its bucket can refuse it. So its client is answered as soon as the command is sure to be
// judged. Such a command is promised. Package commitlog/intentmodel shows what goes wrong without each of these rules.
//
//  1. The gateway looks the key up, and fixes all of the command: its id, the bucket's incarnation, the key's stamp and the
//     date. So it makes the same upload whenever it is judged.
//  2. The leader publishes the command through raft, as it does a verdict, and then queues it. Only then is the client
//     answered. A new judge queues the promises that it finds, and the entry that judges one deletes it.
//  3. A rebuild loses what only raft had. So the gateway sends the command again if it is not logged soon. The upload's id
//     carries it too, and any request that finds it in neither the log nor raft sends it (store/create.go).
//  4. A promised upload is open until its command has a receipt or has expired. From then on only its record says so.
//     A receipt is kept until its command has expired, so an upload that has ended never comes back.
//
// See journal/create-without-a-trip.md.

import (
	"context"
	"math"
	"slices"
	"strings"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
)

// Promise is the command that opens an upload.
type Promise struct {
	ID     CommandID
	Bucket object.BucketRef
	Upload object.Upload
}

// Command returns it without a fence, which could only refuse what has been answered.
func (p Promise) Command() Command {
	return Command{ID: p.ID, First: p.ID, Op: CreateUpload{Bucket: p.Bucket, Upload: p.Upload, Promise: p.ID}}
}

// Encode returns the bytes that DecodePromise reads.
func (p Promise) Encode() []byte { return codec.Encode(p, codePromise) }

// DecodePromise is the inverse of Encode.
func DecodePromise(data []byte) (Promise, error) { return codec.Decode(data, codePromise) }

func codePromise(c *codec.Coder, p *Promise) {
	codeID(c, &p.ID)
	codeRef(c, &p.Bucket)
	codeUploadRecord(c, &p.Upload)
}

func promiseKey(id CommandID) string { return promiseKeys + ordered(id.Seen) + string(id.Nonce[:]) }

// Promise returns the verdict that a CreateUpload will be judged. It returns false if the command's fence might refuse it by then.
// The caller must queue the command once it has published the verdict, or else drop the judge.
func (j *Judge) Promise(c Command) (IntentVerdict, bool) {
	op, isCreate := c.Op.(CreateUpload)
	if !isCreate || op.Promise != c.ID || c.ID.Seen+fenceSpan/2 <= j.view.end.Number {
		return IntentVerdict{}, false
	}
	record := Pair{promiseKey(c.ID), Promise{c.ID, op.Bucket, op.Upload}.Encode()}
	return IntentVerdict{changes: Entry{Writes: []Pair{record}}}, true
}

// Promised returns the commands that raft held when the judge took over.
func (j *Judge) Promised() []Command { return j.promised }

// keepPromise is called for every command that an entry judges, whatever its result.
func (s *state) keepPromise(c Command) {
	if op, isCreate := c.Op.(CreateUpload); isCreate && op.Promise != (CommandID{}) {
		s.put(promiseKey(op.Promise), nil)
	}
}

// Standing is how far a promised command has got.
type Standing int

// The standings.
const (
	Judged    Standing = iota // or it has expired, so only the upload's record counts
	InRaft                    // so a leader will judge it
	Forgotten                 // by all but the upload's id, and perhaps its gateway
)

// PromisedUpload is Upload for one that may have no record yet. It is open unless its standing is Judged and it has none.
func (c *Catalog) PromisedUpload(ctx context.Context, p Promise) (object.Upload, Standing, *Snapshot, error) {
	s, values, err := c.readIn(ctx, p.Bucket, uploadKey(p.Bucket.Name, p.Upload.Key, p.Upload.ID), p.ID.receiptKey(), promiseKey(p.ID))
	if err != nil {
		return object.Upload{}, Judged, nil, err
	}
	record, receipt, inRaft := values[0], values[1], values[2]
	switch {
	case record != nil:
		u, err := codec.Decode(record, codeUploadRecord)
		return u, Judged, s, err
	case receipt != nil || !s.mayJudge(p.ID):
		return object.Upload{}, Judged, nil, object.ErrNoSuchUpload
	case inRaft != nil:
		return p.Upload, InRaft, s, nil
	}
	return p.Upload, Forgotten, s, nil
}

// mayJudge is false for a command that has expired, or is of a later state than the one to which the store was restored.
func (s *Snapshot) mayJudge(id CommandID) bool {
	return id.Seen <= s.Head.Number && s.Head.Number < id.Seen+CommandLife
}

// promisedIn returns the records that a bucket's promised uploads will have within a range, in order.
func (s *Snapshot) promisedIn(ctx context.Context, b object.BucketRef, r Range) (records []Pair, _ error) {
	unexpired := Range{promiseKeys + ordered(s.Head.Number-min(s.Head.Number, CommandLife)), under(promiseKeys).To}
	promises, err := collect(ctx, s, unexpired, math.MaxInt, codePromise)
	promises = slices.DeleteFunc(promises, func(p Promise) bool {
		return p.Bucket != b || !s.mayJudge(p.ID) || !r.Contains(uploadKey(b.Name, p.Upload.Key, p.Upload.ID))
	})
	if err != nil || len(promises) == 0 {
		return nil, err
	}
	keys := make([]string, len(promises))
	for i, p := range promises {
		keys[i] = p.ID.receiptKey()
	}
	_, receipts, err := s.catalog.read(ctx, keys...)
	if err != nil {
		return nil, err
	}
	for i, p := range promises {
		// A command that was sent twice can be in raft again after its upload has ended.
		if judged, err := codec.Decode(receipts[i], codeResult); receipts[i] == nil || err == nil && judged.Entry > s.Head.Number {
			records = append(records, UploadRecord(b.Name, p.Upload))
		}
	}
	slices.SortFunc(records, func(a, b Pair) int { return strings.Compare(a.Key, b.Key) })
	return records, nil
}

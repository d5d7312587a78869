package traffic

// This file has the clients of Config.Quitters. Each turn is on a key of its own. The client sends a
// write of some kind and gives it up. At once it sends, by any way in, a write that the first would undo,
// and repeats that until it succeeds. Then it leaves the key to the audit, which must find the second.
//
// The bodies are small, so that hundreds of these clients fit on a few cores.

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/lab/check/history"
)

// quitterRest is the most that a quitter waits between two turns.
const quitterRest = 2 * time.Second

// quit is one kind of write to give up.
type quit struct {
	name string
	play func(q *quitter, ctx context.Context, key string) history.Op
}

// objectQuits are played in both kinds of bucket.
func objectQuits() []quit {
	return []quit{
		{"put", (*quitter).quitPut}, {"create", (*quitter).quitCreate}, {"delete", (*quitter).quitDelete},
		{"batch", (*quitter).quitBatch}, {"copy", (*quitter).quitCopy}, {"complete", (*quitter).quitComplete},
	}
}

// ownQuits need calls that the lab's object server lacks, so that a linked bucket cannot show their outcome.
func ownQuits() []quit {
	return []quit{
		{"part", (*quitter).quitPart}, {"abort", (*quitter).quitAbort},
		{"tags", (*quitter).quitTags}, {"acl", (*quitter).quitACL}, {"bucket", (*quitter).quitBucket},
	}
}

// Quits names the kinds of write that quitters give up: in the store's own bucket, and then in a linked one.
func Quits(linked bool) (names []string) {
	for _, q := range append(objectQuits(), ownQuits()...) {
		names = append(names, q.name)
	}
	for i := 0; linked && i < len(objectQuits()); i++ {
		names = append(names, history.LinkedPrefix+objectQuits()[i].name)
	}
	return names
}

type quitter struct {
	retrier
	home  int
	quits []quit
}

// startQuitters has every third of them use the linked bucket, if there is one.
func (t *Traffic) startQuitters(ctx context.Context) {
	for i := range t.config.Quitters {
		q := &quitter{retrier: retrier{client: t.newClient(i)}, home: i % len(t.gateways), quits: objectQuits()}
		if t.config.Linked && i/len(t.gateways)%3 == 2 {
			q.prefix = t.linkedPrefix()
		} else {
			q.quits = append(q.quits, ownQuits()...)
		}
		t.repeat(func() history.Op { return q.quitNext(ctx) })
	}
}

func (q *quitter) quitNext(ctx context.Context) history.Op {
	sleep(q.running, time.Duration(q.random.Int64N(int64(quitterRest))))
	q.leaveKey()
	next := q.quits[q.random.IntN(len(q.quits))]
	return next.play(q, ctx, fmt.Sprintf("%s%s%s-%d-%d", q.prefix, history.Quitting, next.name, q.id, q.keys))
}

// giveUp sends a write to the client's own endpoint, and then moves to any. Half of the time it waits
// about as long as a write takes, so that writes are left at every step. Otherwise only a fault makes it quit.
func (q *quitter) giveUp(ctx context.Context, send sender, op history.Op) {
	patience := []time.Duration{hastyTimeout, readTimeout}[q.random.IntN(2)]
	ctx, cancel := context.WithTimeoutCause(ctx, time.Duration(q.random.Int64N(int64(patience))), errGaveUp)
	defer cancel()
	op.Try = 1
	q.moveTo(q.home)
	send(ctx, op)
	q.moveTo(q.random.IntN(len(q.gateways)))
}

func (q *quitter) call(ctx context.Context, send sender, op history.Op) history.Op {
	op.Try = 1
	return q.insist(ctx, send, op)
}

func (q *quitter) fresh(inParts bool) history.Version {
	if q.random.IntN(8) == 0 {
		return q.contents.fresh(q.between(128*kiB+1, 200*kiB), inParts)
	}
	return q.contents.fresh(q.between(16, 4*kiB), inParts)
}

func (q *quitter) fill(ctx context.Context, key string) history.Op {
	return q.call(ctx, q.send, history.Op{Key: key, Version: q.fresh(false)})
}

// overrule replaces the object or deletes it.
func (q *quitter) overrule(ctx context.Context, key string) history.Op {
	if q.random.IntN(2) == 0 {
		return q.fill(ctx, key)
	}
	return q.call(ctx, q.send, history.Op{Key: key})
}

func (q *quitter) quitPut(ctx context.Context, key string) history.Op {
	q.giveUp(ctx, q.send, history.Op{Key: key, Version: q.fresh(false)})
	return q.overrule(ctx, key)
}

// quitCreate gives up a write whose condition holds again after the next.
func (q *quitter) quitCreate(ctx context.Context, key string) history.Op {
	q.giveUp(ctx, q.send, history.Op{Key: key, Version: q.fresh(false), IfAbsent: true})
	return q.call(ctx, q.send, history.Op{Key: key})
}

func (q *quitter) quitDelete(ctx context.Context, key string) history.Op {
	if q.random.IntN(2) == 0 {
		q.fill(ctx, key)
	}
	q.giveUp(ctx, q.send, history.Op{Key: key})
	return q.fill(ctx, key)
}

func (q *quitter) quitBatch(ctx context.Context, key string) history.Op {
	if q.random.IntN(2) == 0 {
		q.fill(ctx, key)
	}
	q.giveUp(ctx, q.sendBatch, history.Op{Key: key, Each: []history.Op{{Kind: history.Delete, Key: key}}})
	return q.fill(ctx, key)
}

func (q *quitter) quitCopy(ctx context.Context, key string) history.Op {
	source := q.fill(ctx, key+"-source")
	if source.Outcome != history.Done {
		return source
	}
	content := source.Version.Content
	q.giveUp(ctx, q.sendCopy, history.Op{Key: key, Source: source.Key, IfMatch: content, Version: q.contents.copyOf(content)})
	return q.overrule(ctx, key)
}

func (q *quitter) quitComplete(ctx context.Context, key string) history.Op {
	op := history.Op{Kind: history.Complete, Key: key, Version: q.fresh(true)}
	id, last := q.begin(ctx, op)
	if id == nil {
		return last
	}
	parts, last := q.sendParts(ctx, op, id)
	if last.Outcome != history.Done {
		return last
	}
	q.giveUp(ctx, func(ctx context.Context, op history.Op) history.Op { return q.complete(ctx, op, id, parts) }, op)
	return q.overrule(ctx, key)
}

// firstPart makes up bytes for the only part of a watched upload.
func (q *quitter) firstPart(upload history.Op) (sender, history.Op) {
	content := q.fresh(false).Content
	part := types.Part{PartNumber: new(int32(1)), ETag: q.contents.etag(content), Size: new(content.Size())}
	send := func(ctx context.Context, op history.Op) history.Op {
		return q.putWatchedPart(ctx, op, part, section(content, 0, content.Size()))
	}
	return send, history.Op{Key: upload.Key, Upload: upload.Upload, Parts: versionOf([]types.Part{part})}
}

func (q *quitter) quitPart(ctx context.Context, key string) history.Op {
	upload := q.beginWatched(ctx, key, q.fresh(true))
	if upload.Outcome != history.Done {
		return upload
	}
	send, op := q.firstPart(upload)
	q.giveUp(ctx, send, op)
	send, op = q.firstPart(upload)
	return q.call(ctx, send, op)
}

func (q *quitter) quitAbort(ctx context.Context, key string) history.Op {
	upload := q.beginWatched(ctx, key, q.fresh(true))
	if upload.Outcome != history.Done {
		return upload
	}
	_, id, _ := strings.Cut(upload.Upload, history.UploadMark)
	q.giveUp(ctx, func(ctx context.Context, op history.Op) history.Op { return q.abort(ctx, op, &id) }, upload)
	send, op := q.firstPart(upload)
	op.MayBeClosed = true
	return q.call(ctx, send, op)
}

func (q *quitter) quitTags(ctx context.Context, key string) history.Op {
	if last := q.fill(ctx, key); last.Outcome != history.Done {
		return last
	}
	return q.quitSetting(ctx, key+objectTagsKey)
}

func (q *quitter) quitACL(ctx context.Context, key string) history.Op {
	if last := q.fill(ctx, key); last.Outcome != history.Done {
		return last
	}
	return q.quitSetting(ctx, key+objectACLKey)
}

func (q *quitter) quitBucket(ctx context.Context, name string) history.Op {
	return q.quitSetting(ctx, name+bucketKey)
}

// quitSetting gives up setting or clearing, repeats that as an SDK would, and then does the opposite.
// Without the repeat, a bucket's opposite would often be refused, and so be no write.
func (q *quitter) quitSetting(ctx context.Context, key string) history.Op {
	s, _ := settingOf(key)
	send := func(ctx context.Context, op history.Op) history.Op { return q.writeSetting(ctx, s, op) }
	first := history.Op{Kind: history.Put, Key: key, Version: history.Version{Write: 1}}
	opposite := history.Op{Kind: history.Delete, Key: key}
	if q.random.IntN(2) == 0 {
		first, opposite = opposite, first
		q.call(ctx, send, opposite)
	}
	q.giveUp(ctx, send, first)
	if last := q.call(ctx, send, first); !last.Outcome.Succeeded() {
		return last
	}
	return q.call(ctx, send, opposite)
}

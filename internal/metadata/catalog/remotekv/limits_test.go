package remotekv_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// twins judges and applies commands at a real member and at the fake, which has the catalog's own limits.
type twins struct {
	t        *testing.T
	kvs      [2]catalog.KV
	head     catalog.Head
	bucket   object.BucketRef
	commands uint64
}

func newTwins(t *testing.T) *twins {
	w := &twins{t: t, kvs: [2]catalog.KV{realMember(t), memkv.New()}, head: catalog.Head{Epoch: 1, Ready: true}}
	for _, kv := range w.kvs {
		must(t, catalog.New(kv).Move(t.Context(), catalog.Head{}, w.head))
	}
	w.bucket = object.BucketRef{Name: "b", Incarnation: 1}
	w.apply(w.command(catalog.CreateBucket{Bucket: object.Bucket{BucketRef: w.bucket}}))
	return w
}

func (w *twins) command(op catalog.Op) catalog.Command {
	w.commands++
	id := catalog.CommandID{Seen: w.head.Number}
	binary.BigEndian.PutUint64(id.Nonce[:], w.commands)
	return catalog.Command{ID: id, Op: op}
}

// apply makes as few entries of the commands as it can, and returns how many took effect.
func (w *twins) apply(commands ...catalog.Command) (effective int) {
	w.t.Helper()
	for len(commands) > 0 {
		var applied [2]catalog.Applied
		for i, kv := range w.kvs {
			c := catalog.New(kv)
			e, _, err := c.NewJudge(w.head).Decide(w.t.Context(), commands)
			must(w.t, err)
			// Only the judges' names may differ, so without those the hashes must be equal.
			e.Writes = slices.DeleteFunc(e.Writes, func(p catalog.Pair) bool { return strings.HasPrefix(p.Key, "j") })
			e.Seal()
			applied[i], err = c.Apply(w.t.Context(), w.head, []catalog.Entry{e})
			must(w.t, err)
		}
		if !reflect.DeepEqual(applied[0], applied[1]) {
			w.t.Fatalf("the member and the fake disagree on entry %d", w.head.Number+1)
		}
		w.head = applied[0].Head
		commands = commands[len(applied[0].Results):]
		for _, result := range applied[0].Results {
			if result.Err() == nil {
				effective++
			}
		}
	}
	return effective
}

// Before commands had limits, any user could log these, and nothing could be applied after them.
func TestCommandsWithHugeUploadIDsStopNothing(t *testing.T) {
	w := newTwins(t)
	var aborts []catalog.Command
	for i := range 400 {
		aborts = append(aborts, w.command(catalog.Abort{Bucket: w.bucket, Key: "k", ID: fmt.Sprint(i, strings.Repeat("!", 32<<10))}))
	}
	if _, err := aborts[0].AsSent(); !errors.Is(err, object.ErrTooLarge) {
		t.Errorf("such a command can still enter the log: %v", err)
	}
	w.apply(aborts[:100]...) // few enough keys for one read, but too many bytes
	w.apply(aborts[100:]...)
	if w.apply(w.command(catalog.Put{Bucket: w.bucket, Version: object.Version{Key: "k"}})) != 1 {
		t.Error("the next write was refused")
	}
}

// shortReplies fails a read whose values are large together, as one that a member cannot answer in time does.
type shortReplies struct{ catalog.KV }

func (kv shortReplies) Peek(ctx context.Context, keys ...string) ([][]byte, int64, error) {
	values, revision, err := kv.KV.Peek(ctx, keys...)
	size := 0
	for _, value := range values {
		size += len(value)
	}
	if size > catalog.MaxBatchBytes {
		return nil, 0, object.ErrUnavailable
	}
	return values, revision, err
}

func TestSmallCommandsOnLargeRecordsAreApplied(t *testing.T) {
	w := newTwins(t)
	var deletes []catalog.Command
	for i := range 20 {
		v := object.Version{Key: fmt.Sprint(i), Inline: make([]byte, 200<<10)}
		w.apply(w.command(catalog.Put{Bucket: w.bucket, Version: v}))
		deletes = append(deletes, w.command(catalog.Delete{Bucket: w.bucket, Key: v.Key}))
	}
	w.kvs[1] = shortReplies{w.kvs[1]}
	if w.apply(deletes...); w.head.Objects != 0 {
		t.Errorf("%d objects are left", w.head.Objects)
	}
}

// giant draws ops whose fields are as large as they may be, or larger.
type giant struct {
	*twins
	random *rand.Rand
}

func (g giant) key() string {
	return fmt.Sprint(g.random.IntN(2)) + strings.Repeat("k", []int{0, 1023, 1023, 1023, 1023, 1990, 32 << 10}[g.random.IntN(7)])
}

func (g giant) content() (c stripe.ContentID) {
	binary.BigEndian.PutUint64(c[:], g.random.Uint64())
	return c
}

// blob has nothing in common with others, so it takes the most room.
func (g giant) blob(content stripe.ContentID) stripe.Blob {
	shape := stripe.Shape{Data: uint8(g.random.Uint32()), Rows: uint16(g.random.Uint32())}
	shape.Key = stripe.KeyID(^shape.Rows)
	return stripe.Blob{Content: content, Attempt: g.random.Uint64(), Size: 1 + g.random.Int64N(1<<62), Shape: shape}
}

func (g giant) attempts() []catalog.Attempt {
	attempts := make([]catalog.Attempt, object.MaxPage+g.random.IntN(4)/3)
	for i := range attempts {
		attempts[i] = catalog.Attempt{Content: g.content(), Attempt: g.random.Uint64()}
	}
	return attempts
}

// padded returns the op that build makes with the most padding that a command can take.
func padded(build func(padding string) catalog.Op) catalog.Op {
	const slack = 32 // for the lengths, and the command's id
	return build(strings.Repeat("p", max(0, catalog.MaxCommand-slack-catalog.Command{Op: build("")}.Size())))
}

// op puts the bulk of a command in a field drawn at random.
func (g giant) op() catalog.Op {
	b, key, other, content := g.bucket, g.key(), g.key(), g.content()
	kind, place, attempts := g.random.IntN(14), g.random.IntN(5), g.attempts()
	v, id := object.Version{Key: key, Content: content}, object.NewUploadID(time.Unix(0, 0), content)
	for range g.random.IntN(2) * object.MaxPage {
		v.Blobs = append(v.Blobs, g.blob(content))
	}
	return padded(func(padding string) catalog.Op {
		var fields [5]string
		fields[place] = padding
		tags, when := map[string]string{"t": fields[0] + fields[1]}, object.Condition{NoneMatch: []string{"-" + fields[2]}}
		v.Tags, v.ETag = tags, "e"+fields[3]
		key, id := key+fields[4], id+fields[3]
		switch kind {
		case 0:
			return catalog.CreateBucket{Bucket: object.Bucket{BucketRef: object.BucketRef{Name: key}, Tags: tags}}
		case 1:
			return catalog.SetBucket{Bucket: b, Settings: object.Settings{Tags: &tags}}
		case 2, 3:
			return catalog.Put{Bucket: b, Version: v, If: when, Began: 1 << 40}
		case 4:
			return catalog.Copy{Bucket: b, Key: key, If: when, Source: object.Copy{From: b, FromKey: other, Attributes: v.Attributes, ReplaceTags: place == 0}}
		case 5:
			return catalog.SetObject{Bucket: b, Key: key, Settings: object.Settings{Tags: &tags}, If: when}
		case 6:
			return catalog.Delete{Bucket: b, Key: key, If: when}
		case 7:
			return catalog.CreateUpload{Bucket: b, Upload: object.Upload{Key: key, ID: id, Attributes: v.Attributes}}
		case 8:
			return catalog.PutPart{Bucket: b, Key: key, ID: id, Part: object.Part{Number: 1, Inline: []byte(fields[0])}}
		case 9:
			return catalog.Abort{Bucket: b, Key: key, ID: id}
		case 10:
			return catalog.DropUpload{Bucket: other, Key: key, ID: id}
		case 11:
			return catalog.DeleteBucket{Bucket: object.BucketRef{Name: key}}
		case 12:
			return catalog.Condemn{Attempts: attempts}
		}
		return catalog.Horizon{Tombstones: attempts}
	})
}

// FuzzTheLargestCommands holds that whatever may enter the log can be applied to a real member.
func FuzzTheLargestCommands(f *testing.F) {
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) {
		g := giant{newTwins(t), rand.New(rand.NewPCG(seed, 0))}
		effective, turnedAway := 0, 0
		for range 12 {
			var commands []catalog.Command
			for range 12 {
				command, err := g.command(g.op()).AsSent()
				if err != nil {
					turnedAway++
					continue
				}
				commands = append(commands, command)
			}
			effective += g.apply(commands...)
		}
		if effective < 10 || turnedAway < 10 {
			t.Errorf("%d commands took effect and %d were turned away, which tests too little", effective, turnedAway)
		}
	})
}

// The most that one command writes is a Complete of the largest size that leaves out 9,999
// parts and replaces an object of 10,000. Here it follows as much as a batch may hold before others.
func TestTheLargestCompleteFitsItsBatch(t *testing.T) {
	g := giant{newTwins(t), rand.New(rand.NewPCG(1, 0))}
	key, old, content := strings.Repeat("k", 1024), g.content(), g.content()
	id, replaced := object.NewUploadID(time.Unix(0, 0), content), object.Version{Key: key, Content: old}
	commands := []catalog.Command{g.command(catalog.CreateUpload{Bucket: g.bucket, Upload: object.Upload{Key: key, ID: id}})}
	var part object.Part
	for number := range object.MaxParts {
		part = object.Part{Number: number + 1, Blob: g.blob(content)}
		commands = append(commands, g.command(catalog.PutPart{Bucket: g.bucket, Key: key, ID: id, Part: part}))
		replaced.Blobs = append(replaced.Blobs, g.blob(old))
	}
	g.apply(append(commands, g.command(catalog.Put{Bucket: g.bucket, Version: replaced}))...)

	complete, err := g.command(padded(func(padding string) catalog.Op {
		v := object.Version{Key: key, Content: content, Parts: []object.Part{{Number: part.Number}}, Blobs: []stripe.Blob{part.Blob}}
		v.ACL = padding
		return catalog.Complete{Bucket: g.bucket, ID: id, Version: v}
	})).AsSent()
	must(t, err)
	filler := g.command(catalog.Put{Bucket: g.bucket, Version: object.Version{Key: "filler", Inline: make([]byte, 290<<10)}})
	if g.apply(filler, complete) != 2 {
		t.Error("the upload was not completed")
	}
}

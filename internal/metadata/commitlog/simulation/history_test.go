package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

const keys = 2

type verb int

const (
	get verb = iota
	put
	create // put, if the key is absent
	remove
	copyOver // from the other key
	verbs
)

// request writes a value that no other request writes. 0 stands for an absent key.
type request struct {
	verb  verb
	key   int
	value byte
}

type reply struct {
	value   byte
	refused bool
	unknown bool
}

func (r request) String() string {
	return fmt.Sprint([]string{"get", "put", "create", "delete", "copy to"}[r.verb], " key ", r.key, " value ", r.value)
}

// step is the specification. An operation of unknown fate ends at the end of
// time, so it can always be placed where it affects nothing.
func step(state, input, output any) (bool, any) {
	values, in, out := state.([keys]byte), input.(request), output.(reply)
	switch refused := in.verb == create && values[in.key] != 0 || in.verb == copyOver && values[1-in.key] == 0; {
	case in.verb == get:
		return out.value == values[in.key], values
	case refused:
		return out.refused || out.unknown, values
	case in.verb == remove:
		values[in.key] = 0
	case in.verb == copyOver:
		values[in.key] = values[1-in.key]
	default:
		values[in.key] = in.value
	}
	return !out.refused, values
}

// history is what clients sent and got back.
type history struct {
	*world
	ref   object.BucketRef
	start time.Time
	send  sender

	mu         sync.Mutex
	operations []porcupine.Operation
	wrong      []error
}

func newHistory(w *world) *history {
	s := w.gateway(0).store
	err := s.CreateBucket(w.ctx, object.Bucket{BucketRef: object.BucketRef{Name: "b"}})
	b, _ := s.Bucket(w.ctx, "b")
	if err != nil {
		panic(err)
	}
	return &history{world: w, ref: b.BucketRef, start: time.Now(), send: sendOnce}
}

// justAfterNow is the time at which to record a call. The fake clock stands still between a
// client's answer and its next call, and the checker takes equal times to mean an overlap.
func (h *history) justAfterNow() time.Duration { return time.Since(h.start) + time.Nanosecond }

// do performs and records a request, and reports whether it got a definite answer.
func (h *history) do(gateway int, in request) bool {
	p, called := h.gateway(gateway), h.justAfterNow()
	ctx, cancel := context.WithTimeout(p.ctx, 15*time.Second)
	defer cancel()
	value, err := h.send(ctx, h, gateway, in)
	op := porcupine.Operation{Input: in, Call: int64(called), Output: reply{value: value}, Return: int64(time.Since(h.start))}
	_, refusal := errors.AsType[object.Refusal](err)

	h.mu.Lock()
	defer h.mu.Unlock()
	if s, notReady := h.snapshot(); notReady == nil { // at the end of the run, a repair may have hidden a missing copy
		h.wrong = append(h.wrong, h.entriesAreStoredTwice(s.Head.Number))
	}
	switch {
	case err == nil, errors.Is(err, object.ErrNoSuchKey) && in.verb == get:
	case errors.Is(err, object.ErrNoSuchKey), errors.Is(err, object.ErrPreconditionFailed):
		op.Output = reply{refused: true}
	case refusal, errors.Is(err, errWrongBytes):
		h.wrong = append(h.wrong, fmt.Errorf("%v: %w", in, err))
		return false
	case in.verb == get:
		return false
	default:
		op.Output, op.Return = reply{unknown: true}, math.MaxInt64
	}
	h.operations = append(h.operations, op)
	return op.Return != math.MaxInt64
}

var errWrongBytes = errors.New("read bytes that nobody wrote")

// body is inline for every third value.
func body(value byte) []byte {
	if value%3 == 0 {
		return []byte{value}
	}
	return bytes.Repeat([]byte{value}, object.MaxInline+1)
}

// sender takes a request to a gateway.
type sender func(ctx context.Context, h *history, gateway int, in request) (value byte, _ error)

func sendOnce(ctx context.Context, h *history, gateway int, in request) (byte, error) {
	p := h.gateway(gateway)
	return h.perform(ctx, p, p.store.Write, in)
}

func (h *history) perform(ctx context.Context, p *process, w *store.Write, in request) (value byte, err error) {
	key, always := fmt.Sprint(in.key), object.Condition{}
	switch in.verb {
	case put:
		_, err = w.Put(ctx, h.ref, key, object.Attributes{}, always, storetest.Body(body(in.value)))
	case create:
		_, err = w.Put(ctx, h.ref, key, object.Attributes{}, object.Condition{NoneMatch: []string{object.Any}}, storetest.Body(body(in.value)))
	case remove:
		err = w.Delete(ctx, h.ref, key, always)
	case copyOver:
		_, err = w.Copy(ctx, h.ref, key, always, object.Copy{From: h.ref, FromKey: fmt.Sprint(1 - in.key)})
	case get:
		return h.read(ctx, p, key)
	}
	return 0, err
}

func (h *history) read(ctx context.Context, p *process, key string) (byte, error) {
	r, err := p.store.Get(ctx, h.ref, key)
	if err != nil {
		return 0, err
	}
	defer r.Close()
	stream, err := r.Open(ctx, 0, r.Version.Size, store.Intent{})
	if err != nil {
		return 0, err
	}
	data, _ := io.ReadAll(stream)
	if len(data) == 0 || !bytes.Equal(data, body(data[0])) {
		return 0, errWrongBytes
	}
	return data[0], nil
}

// finish ends the faults and judges the run.
func (h *history) finish() error {
	h.heal()
	time.Sleep(20 * time.Second)
	if err := h.serves(); err != nil {
		return err
	}
	live, _ := h.dump()
	if err := h.entriesAreStoredTwice(live.at.Number); err != nil {
		return err
	}
	h.replaceCatalog()
	time.Sleep(5 * time.Second)
	if rebuilt, err := h.dump(); err != nil || !rebuilt.matches(live) {
		return fmt.Errorf("the bucket alone gives another catalog: %v, then %v (%v)", live, rebuilt, err)
	}
	if err := errors.Join(append(h.wrong, h.serves(), h.bytesAreKept(), h.accountsAddUp(), h.claimsWereKept())...); err != nil {
		return err
	}
	model := porcupine.Model{Init: func() any { return [keys]byte{} }, Step: step}
	if !porcupine.CheckOperations(model, h.operations) {
		return errors.New("the history is not linearizable")
	}
	return nil
}

// serves reads before it writes, and writes a key of no interest, so as to hide nothing.
func (h *history) serves() error {
	for i := range gateways {
		for key := range keys {
			if !h.do(i, request{verb: get, key: key}) {
				_, err := h.read(h.ctx, h.gateway(i), fmt.Sprint(key))
				return fmt.Errorf("gateway %d does not read after the faults; asked again, it says %v", i, err)
			}
		}
		if err := h.gateway(i).store.Delete(h.ctx, h.ref, "other", object.Condition{}); err != nil {
			return fmt.Errorf("gateway %d does not write after the faults: %w", i, err)
		}
	}
	return nil
}

// entriesAreStoredTwice checks the copy of each entry that has been applied, and that a rebuild needs.
func (h *history) entriesAreStoredTwice(applied uint64) error {
	for number := applied; number > 0; number-- {
		original, _ := h.bucket.Get(h.ctx, fmt.Sprintf("log/%020d", number))
		copied, _ := h.bucket.Get(h.ctx, fmt.Sprintf("log-copies/%020d", number))
		if original != nil && bytes.Equal(original, copied) {
			continue
		}
		newer, _ := h.bucket.List(h.ctx, "checkpoints/", fmt.Sprintf("checkpoints/%020d~", number-1))
		if len(newer.Entries) == 0 {
			return fmt.Errorf("entry %d was applied, and the bucket does not hold it twice", number)
		}
		break
	}
	return nil
}

func (h *history) snapshot() (*catalog.Snapshot, error) {
	kv, _ := h.catalogNow()
	return catalog.New(kv).Snapshot(h.ctx)
}

type contents struct {
	at      catalog.Position
	records []catalog.Pair
}

func (c contents) String() string {
	return fmt.Sprintf("%d records after %d entries and %d commands", len(c.records), c.at.Number, c.at.Stamp)
}

// matches allows c to have passed further entries only if they were void: those
// leave the hash as it is, and one may lie just beyond where the live catalog stopped.
func (c contents) matches(live contents) bool {
	live.at.Number = max(live.at.Number, c.at.Number)
	return reflect.DeepEqual(c, live)
}

func (h *history) dump() (c contents, err error) {
	s, err := h.snapshot()
	if err != nil {
		return c, err
	}
	c.at = s.Head.Position
	err = s.Records(h.ctx, func(p catalog.Pair) error {
		c.records = append(c.records, p)
		return nil
	})
	return c, err
}

func (h *history) accountsAddUp() error {
	s, err := h.snapshot()
	if err != nil {
		return err
	}
	return storetest.CheckAccounts(h.ctx, s)
}

// bytesAreKept checks that no blob is released twice, or while a key holds it.
func (h *history) bytesAreKept() error {
	s, err := h.snapshot()
	if err != nil {
		return err
	}
	named := map[stripe.Blob]bool{}
	s.Versions(h.ctx, h.ref.Name, "", func(v object.Version) error {
		for _, b := range v.Blobs {
			named[b] = true
		}
		return nil
	})
	kv, _ := h.catalogNow()
	releases, err := catalog.New(kv).Released(h.ctx, 0, 1000)
	for _, r := range releases {
		if named[r.Blobs[0]] {
			return errors.New("a blob is released twice, or while in use")
		}
		named[r.Blobs[0]] = true
	}
	return err
}

func (h *history) String() string {
	var lines []string
	for _, op := range h.operations {
		lines = append(lines, fmt.Sprintf("%13.9f to %13.9f s  %v: %+v", float64(op.Call)/1e9, min(float64(op.Return)/1e9, 999), op.Input, op.Output))
	}
	slices.Sort(lines)
	return strings.Join(append(lines, h.trace()), "\n")
}

package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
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

// This file is the specification of multipart uploads, and the clients that are held to it.
// To keep bodies small, an upload is completed with just one of its parts.

const partNumbers = 2

type partVerb int

const (
	sendPart    partVerb = iota
	sendBadPart          // its checksum is wrong
	listPart             // what a listing says of one part number
	complete
	abort
	readObject
)

// partRequest concerns one upload. Every part that is sent has a value of its own, and 0 means none.
type partRequest struct {
	verb   partVerb
	upload int
	number int
	value  byte
}

func (r partRequest) String() string {
	verb := []string{"send", "send bad", "list", "complete", "abort", "read"}[r.verb]
	return fmt.Sprint(verb, " upload ", r.upload, " part ", r.number, " value ", r.value)
}

type partReply struct {
	value   byte
	refusal object.Refusal
	unknown bool
}

// uploadState is what one upload and its key should hold.
type uploadState struct {
	parts  [partNumbers + 1]byte // by number
	closed bool
	chosen int // the number of the part that it was completed with, if it was
}

func stepUpload(state, input, output any) (bool, any) {
	s, in, out := state.(uploadState), input.(partRequest), output.(partReply)
	ends := func(refusal object.Refusal) bool { return out.unknown || out.refusal == refusal }
	switch {
	case in.verb == readObject:
		return out.value == s.parts[s.chosen], s
	case s.closed && in.verb == complete && in.number == s.chosen:
		// A repeated Complete succeeds. One that names other bytes may, since their ETag is not kept.
		return ends(0) || in.value != s.parts[s.chosen] && ends(object.ErrNoSuchUpload), s
	case s.closed:
		return ends(object.ErrNoSuchUpload), s
	case in.verb == listPart:
		return ends(0) && out.value == s.parts[in.number], s
	case in.verb == complete && s.parts[in.number] != in.value:
		return ends(object.ErrInvalidPart), s
	case in.verb == complete:
		s.closed = true
		s.chosen = in.number
	case in.verb == abort:
		s.closed = true
	case in.verb == sendPart:
		s.parts[in.number] = in.value
	}
	return ends(0), s
}

// uploadHistory is what clients sent to some uploads and got back.
type uploadHistory struct {
	*history
	ids      []string
	byUpload [][]porcupine.Operation // guarded by mu
	unread   int                     // counts the parts that failed with errUnread; guarded by mu
}

func newUploadHistory(w *world, uploads int) *uploadHistory {
	h := &uploadHistory{history: newHistory(w), byUpload: make([][]porcupine.Operation, uploads)}
	for upload := range uploads {
		id, err := w.gateway(0).store.CreateUpload(w.ctx, h.ref, object.Upload{Key: keyOf(upload)})
		if err != nil {
			panic(err)
		}
		h.ids = append(h.ids, id)
	}
	return h
}

func keyOf(upload int) string { return fmt.Sprint("upload-", upload) }

func partBody(value byte) []byte { return bytes.Repeat([]byte{value}, object.MaxInline+1) }

var errBadChecksum = errors.New("the body does not match its checksum")

// errUnread marks the failure of a part of which the store took no byte. Its fate is known.
var errUnread = errors.New("the body was not read")

// request performs and records a request. A listing is recorded once for each part number,
// because it promises the state of each at some moment, and not the same moment for all.
func (h *uploadHistory) request(gateway int, in partRequest) (values [partNumbers + 1]byte, answered bool) {
	p, called := h.gateway(gateway), h.justAfterNow()
	down := p.ctx.Err() != nil
	ctx, cancel := context.WithTimeout(p.ctx, 15*time.Second)
	defer cancel()
	values, err := h.performOnUpload(ctx, p, in)
	refusal, refused := errors.AsType[object.Refusal](err)
	op := porcupine.Operation{Input: in, Call: int64(called), Return: int64(time.Since(h.start))}

	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case errors.Is(err, errWrongBytes), in.verb == sendBadPart && err == nil:
		h.wrong = append(h.wrong, fmt.Errorf("%v was answered with: %v", in, err))
		return values, false
	case in.verb == sendBadPart, refusal == object.ErrCondemned: // these must change nothing
		return values, true
	case err != nil && !refused && (down || in.verb == listPart || in.verb == readObject): // and so must these
		return values, false
	case !refused && errors.Is(err, errUnread): // and this
		h.unread++
		return values, false
	case err != nil && !refused:
		op.Output = partReply{unknown: true}
		op.Return = math.MaxInt64
		h.byUpload[in.upload] = append(h.byUpload[in.upload], op)
		return values, false
	}
	numbers := []int{in.number}
	if in.verb == listPart {
		numbers = []int{1, 2}
	}
	for _, in.number = range numbers {
		op.Input = in
		op.Output = partReply{value: values[in.number], refusal: refusal}
		h.byUpload[in.upload] = append(h.byUpload[in.upload], op)
	}
	return values, true
}

// performOnUpload returns the values that it saw, by part number. A part's ETag is its value.
func (h *uploadHistory) performOnUpload(ctx context.Context, p *process, in partRequest) (values [partNumbers + 1]byte, err error) {
	key, id, digest := keyOf(in.upload), h.ids[in.upload], object.Digest{ETag: fmt.Sprint(in.value)}
	switch in.verb {
	case sendPart, sendBadPart:
		body, source := storetest.Body(partBody(in.value)), bytes.NewReader(partBody(in.value))
		body.Reader = source
		body.Finish = func() (object.Digest, error) {
			if in.verb == sendBadPart {
				return digest, errBadChecksum
			}
			return digest, nil
		}
		_, err = p.store.PutPart(ctx, h.ref, key, id, in.number, body)
		if err != nil && int64(source.Len()) == body.Size {
			err = errors.Join(err, errUnread)
		}
	case listPart:
		var parts []object.Part
		_, parts, _, err = p.store.Parts(ctx, h.ref, key, id, 0, partNumbers)
		for _, part := range parts {
			value, _ := strconv.Atoi(part.ETag)
			values[part.Number] = byte(value)
		}
	case complete:
		chosen := []object.ChosenPart{{Number: in.number, ETag: digest.ETag}}
		finish := func(object.Upload, []object.Part) (object.Digest, error) { return digest, nil }
		_, err = p.store.Complete(ctx, h.ref, key, id, chosen, object.Condition{}, finish)
	case abort:
		err = p.store.Abort(ctx, h.ref, key, id)
	case readObject:
		values[in.number], err = h.readUploaded(ctx, p, key)
	}
	return values, err
}

func (h *uploadHistory) readUploaded(ctx context.Context, p *process, key string) (byte, error) {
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
	if len(data) == 0 || !bytes.Equal(data, partBody(data[0])) {
		return 0, errWrongBytes
	}
	return data[0], nil
}

// collect deletes what the catalog lets it, as soon as it may. Unlike the real collector it
// asks no gateway what it is using, as if all had been silent for too long.
func (h *uploadHistory) collect(ctx context.Context) {
	kv, _ := h.catalogNow()
	releases, _ := catalog.New(kv).Released(ctx, 0, 1000)
	for _, r := range releases {
		for _, b := range r.Blobs {
			h.bucket.Delete(ctx, b.SegmentKeys()...)
		}
	}
}

// sweep condemns every blob in the bucket, however young, and deletes those that the catalog
// does not name after that.
func (h *uploadHistory) sweep(ctx context.Context) {
	suspects := map[catalog.Attempt]string{}
	var condemn catalog.Condemn
	for _, key := range h.bucket.Keys() {
		if id, ok := stripe.ParseSegmentKey(key); ok {
			attempt := catalog.Attempt{Content: id.Content, Attempt: id.Attempt}
			suspects[attempt] = key
			condemn.Attempts = append(condemn.Attempts, attempt)
		}
	}
	if _, err := h.gateway(0).log.Commit(ctx, condemn); err != nil {
		return
	}
	snapshot, err := h.snapshot()
	if err != nil {
		return
	}
	err = snapshot.Blobs(ctx, func(b stripe.Blob) error {
		delete(suspects, catalog.Attempt{Content: b.Content, Attempt: b.Attempt})
		return nil
	})
	if err != nil {
		return
	}
	for _, key := range suspects {
		h.bucket.Delete(ctx, key)
	}
}

// collectGarbage collects and sweeps at these intervals, until stop is called.
func (h *uploadHistory) collectGarbage(collectEvery, sweepEvery time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(h.ctx)
	var passes sync.WaitGroup
	repeat := func(pass func(context.Context), pause time.Duration) {
		for {
			select {
			case <-time.After(pause):
				pass(ctx)
			case <-ctx.Done():
				return
			}
		}
	}
	passes.Go(func() { repeat(h.collect, collectEvery) })
	passes.Go(func() { repeat(h.sweep, sweepEvery) })
	return func() {
		cancel()
		passes.Wait()
	}
}

// finishUploads ends the faults, loses every gateway and the catalog, and sweeps. It then
// completes each open upload with a part that is listed, reads the object, and judges the run.
func (h *uploadHistory) finishUploads() error {
	h.heal()
	for i := range gateways {
		h.gateway(i).crash()
	}
	if err := h.finish(); err != nil {
		return err
	}
	h.sweep(h.ctx)
	h.collect(h.ctx)
	for upload := range h.ids {
		listed, answered := h.request(1, partRequest{verb: listPart, upload: upload})
		for number, value := range listed {
			if value != 0 && answered {
				_, answered = h.request(2, partRequest{complete, upload, number, value})
			}
		}
		if answered {
			_, answered = h.request(0, partRequest{verb: readObject, upload: upload})
		}
		if !answered {
			return fmt.Errorf("upload %d cannot be listed, completed and read after the faults", upload)
		}
	}
	model := porcupine.Model{Init: func() any { return uploadState{} }, Step: stepUpload}
	for upload, operations := range h.byUpload {
		if !porcupine.CheckOperations(model, operations) {
			return fmt.Errorf("the history of upload %d is not linearizable", upload)
		}
	}
	return errors.Join(append(h.wrong, h.bytesAreKept())...)
}

func (h *uploadHistory) String() string {
	var lines []string
	for _, op := range slices.Concat(h.byUpload...) {
		lines = append(lines, fmt.Sprintf("%13.9f to %13.9f s  %v: %+v", float64(op.Call)/1e9, min(float64(op.Return)/1e9, 999), op.Input, op.Output))
	}
	slices.Sort(lines)
	return strings.Join(append(lines, h.trace()), "\n")
}

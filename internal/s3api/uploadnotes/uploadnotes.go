// Package uploadnotes keeps, for an upload in a linked bucket, what the records of an upload and its parts keep in the
// store's own: what the key held when the upload began, and where each copied part came from.
//
// With that, a Complete is refused if the parts that it chooses would join two versions, cut one short, or undo a change
// of their own key. Parts that were replaced or are left out count for nothing.
//
// The notes are in the catalog. Their names include the key, so a request can touch only those of a key that it may write.
package uploadnotes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/store"
)

const (
	// The parts are dealt over partNotes notes by their numbers, so those that are copied side by side seldom share one.
	partNotes = 64
	// maxNoteBytes is room for all 10,000 parts, each copied several times over.
	maxNoteBytes = 128 << 10
	// maxNoteRaces is how often a part may lose a note to another.
	maxNoteRaces = 32
)

// Upload names an upload, which need not exist.
type Upload struct {
	Store           *store.Store
	Link            *linked.Bucket
	Bucket, Key, ID string
}

// Part is one attempt at a part. One that is no copy is noted only if that tells something: see Follow.
type Part struct {
	Number int
	Range  object.CopiedRange `json:",omitzero"`
	// OwnKey is the source's ETag, if the source is the upload's own key.
	OwnKey string `json:",omitzero"`
	// ETag is the part's. It is empty until the bucket has answered.
	ETag string `json:",omitzero"`
	Twin twin   `json:",omitzero"`
}

func (p Part) needsNote() bool { return p != Part{Number: p.Number} }

func (u Upload) name(note any) string {
	return fmt.Sprintf("upload\x00%q %q %q %v", u.Bucket, u.Key, u.ID, note)
}

func (u Upload) beganNote() string          { return u.name("began") }
func (u Upload) partNote(number int) string { return u.name(number % partNotes) }

func (u Upload) names() []string {
	names := []string{u.beganNote(), u.askedLabel(), u.takenLabel()}
	for i := range partNotes {
		names = append(names, u.partNote(i))
	}
	return names
}

// Begin notes what the key holds. An absent key, which is the usual case, costs no note.
func (u Upload) Begin(ctx context.Context, held linked.KeyState) error {
	if held.ETag == "" {
		return nil
	}
	return u.Store.SetNotes(ctx, map[string]string{u.beganNote(): encode(held), u.takenLabel(): u.labelText()})
}

// BeforePart is called before a part is sent, since the bucket may store it although its answer is lost. It refuses a
// part of the upload's own key if that has other bytes than when the upload began. look returns the key's present state.
func (u Upload) BeforePart(ctx context.Context, p Part, look func() (linked.KeyState, error)) error {
	if !p.needsNote() {
		return nil
	}
	if err := u.label(ctx, u.askedLabel()); err != nil {
		return err
	}
	if p.OwnKey != "" {
		if err := u.checkOwnKey(ctx, p.OwnKey, look); err != nil {
			return err
		}
	}
	return edit(ctx, u.Store, u.partNote(p.Number), func(parts []Part) []Part { return with(parts, p) })
}

func (u Upload) checkOwnKey(ctx context.Context, etag string, look func() (linked.KeyState, error)) error {
	began, _, err := read[linked.KeyState](ctx, u.Store, u.beganNote())
	switch {
	case err != nil || began.ETag == etag:
		return err
	case began.ETag == "":
		return u.adoptEarlier(ctx, etag, look)
	}
	return object.ErrPreconditionFailed
}

// Follow returns the client to send any part with, and what must be given the bucket's answer if that has stored it.
func (u Upload) Follow(ctx context.Context, p Part, client linked.Client) (_ linked.Client, stored func(http.Header) error) {
	var try linked.PartTry
	var besideOwnKey bool // see earlierNotes
	client.BeforePart = func(next linked.PartTry) error {
		texts, err := u.Store.Notes(ctx, u.partNote(p.Number), u.earlierOwnKeyNote())
		if err != nil {
			return err
		}
		try, besideOwnKey = next, texts[u.earlierOwnKeyNote()] != ""
		return u.dropOtherTwins(ctx, texts[u.partNote(p.Number)], p.Number, try.Digest)
	}
	return client, func(answer http.Header) error {
		stored := p
		stored.ETag = strings.Trim(answer.Get("ETag"), `"`)
		if try.HasTwin && stored.ETag != try.Digest {
			stored.Twin = newTwin(try, answer)
		} else if !p.needsNote() && !besideOwnKey {
			return nil
		}
		return u.afterPart(ctx, p, stored)
	}
}

// afterPart puts an attempt with its answer in place of the one that BeforePart has noted, if any.
func (u Upload) afterPart(ctx context.Context, p, stored Part) error {
	labelled := make(chan error)
	go func() { labelled <- u.label(ctx, u.takenLabel()) }()
	err := edit(ctx, u.Store, u.partNote(p.Number), func(parts []Part) []Part {
		return with(slices.DeleteFunc(parts, func(other Part) bool { return other == p }), stored)
	})
	if err := errors.Join(err, <-labelled); err != nil { // a refusal would say that the part is not stored
		return fmt.Errorf("%w: noting a part: %v", object.ErrUnavailable, err)
	}
	return nil
}

func with(parts []Part, p Part) []Part {
	return append(slices.DeleteFunc(parts, func(other Part) bool { return other == p }), p)
}

// Noted is an upload's notes at one moment.
type Noted struct {
	// Began is what the key held when the upload began.
	Began   linked.KeyState
	parts   map[int][]Part // by number, the latest attempt last
	earlier earlierNotes
}

// Read returns all the upload's notes.
func (u Upload) Read(ctx context.Context) (Noted, error) {
	texts, err := u.Store.Notes(ctx, append(u.names(), u.earlierNames()...)...)
	if err != nil {
		return Noted{}, err
	}
	n := Noted{parts: map[int][]Part{}}
	for i := range partNotes {
		parts, err := decode[[]Part](texts[u.partNote(i)])
		if err != nil {
			return Noted{}, err
		}
		for _, p := range parts {
			n.parts[p.Number] = append(n.parts[p.Number], p)
		}
	}
	n.Began, err = decode[linked.KeyState](texts[u.beganNote()])
	if err != nil {
		return Noted{}, err
	}
	return u.withEarlier(n, texts)
}

// HasCopies reports whether Check could object to any choice of parts.
func (n Noted) HasCopies() bool { return len(n.parts) > 0 || n.earlier.hasCopies() }

// Check fails if the chosen parts cannot make an object. Otherwise it reports whether any is of the upload's own key.
func (n Noted) Check(chosen []object.ChosenPart) (ontoItself bool, _ error) {
	ranges := make([]object.CopiedRange, len(chosen))
	all := n.earlier.allRanges()
	for i, c := range chosen {
		ranges[i] = n.earlier.ranges[c.Number].CopiedRange
		known := slices.ContainsFunc(n.parts[c.Number], func(p Part) bool { return p.ETag == c.ETag })
		ontoItself = ontoItself || n.earlier.ownKey && !known
		for _, p := range n.attemptsAt(c) {
			ontoItself = ontoItself || p.OwnKey != ""
			ranges[i] = p.Range
			all = append(all, p.Range)
		}
	}
	if ontoItself && n.Began.ETag == "" {
		return false, object.ErrPreconditionFailed
	}
	if err := object.CheckOneVersionEach(all); err != nil {
		return false, err
	}
	return ontoItself, object.CheckCopiedRanges(ranges)
}

// attemptsAt returns the attempts that may have made a chosen part: the last one that got its ETag, or else all that got no
// answer, or whose twin got none.
func (n Noted) attemptsAt(c object.ChosenPart) (unanswered []Part) {
	for _, p := range slices.Backward(n.parts[c.Number]) {
		if p.ETag == c.ETag {
			return []Part{p}
		}
		if p.ETag == "" || p.Twin != (twin{}) {
			unanswered = append(unanswered, p)
		}
	}
	return unanswered
}

// BeganWith reports whether the key is as it was when the upload began. An earlier release noted only the ETag.
func (n Noted) BeganWith(now linked.KeyState) bool {
	return now == n.Began || n.Began == linked.KeyState{ETag: now.ETag}
}

// ForgetEnded removes the notes of an upload that has just been completed or aborted.
func (u Upload) ForgetEnded(ctx context.Context) { u.forget(ctx, true) }

// ForgetUnknown is called if the bucket says that the key has no such upload. Another key may have one of that id.
func (u Upload) ForgetUnknown(ctx context.Context) { u.forget(ctx, false) }

// forget goes on if the client leaves. If it fails, the notes are left to the sweep.
func (u Upload) forget(ctx context.Context, taken bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	notes, _ := u.Store.Notes(ctx, append(u.names(), u.earlierNames()...)...)
	if !taken && notes[u.takenLabel()] == "" {
		for _, name := range u.earlierNames() {
			delete(notes, name)
		}
	}
	for name := range notes {
		notes[name] = ""
	}
	_ = u.Store.SetNotes(ctx, notes)
}

func encode(note any) string {
	text, _ := json.Marshal(note) // texts, numbers and flags always encode
	return string(text)
}

func decode[T any](text string) (note T, err error) {
	if text != "" {
		err = json.Unmarshal([]byte(text), &note)
	}
	return note, err
}

func read[T any](ctx context.Context, s *store.Store, name string) (note T, text string, err error) {
	text, err = s.LinkedSource(ctx, name)
	if err == nil {
		note, err = decode[T](text)
	}
	return note, text, err
}

// edit changes a note that other gateways may be changing too.
func edit[T any](ctx context.Context, s *store.Store, name string, change func(T) T) error {
	for range maxNoteRaces {
		note, old, err := read[T](ctx, s, name)
		if err != nil {
			return err
		}
		text := encode(change(note))
		if text == old {
			return nil
		}
		if len(text) > maxNoteBytes {
			return apierr.InvalidRequest("This upload's parts have been copied too many times. Begin it again.")
		}
		if err := s.ReplaceNote(ctx, name, old, text); !errors.Is(err, object.ErrPreconditionFailed) {
			return err
		}
	}
	return fmt.Errorf("%w: too many parts are being copied at once", object.ErrBusy)
}

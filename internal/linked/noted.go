package linked

// This file keeps what gateways remember (remembered.go) in the catalog too, so that it outlasts their restarts.
//
// The notes are read only while the bucket gives no answer, and no read waits for their writing. All links share a fixed
// number of them: an object's hash picks its note, in which it pushes the oldest of notedTogether out.
// See journal/bugs/linked-warm-read-fails-in-an-outage.md.

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"mayfly/internal/object"
)

// 4,096 notes of eight lose about one in 10,000 of the objects that a gateway can remember.
const noteDigits, notedTogether = 3, 8

// notedObject is stored as JSON. One without a Header is to be removed.
type notedObject struct {
	ID     string `json:"id"`
	Header string `json:"header"` // as in Recalled
	Size   int64  `json:"size"`
}

// noter writes a link's notes one after another, so that a scan cannot swamp the catalog.
type noter struct {
	due, written *lru.Cache[string, notedObject] // by ID
	running      atomic.Bool
}

func newNoter() *noter {
	due, _ := lru.New[string, notedObject](immutableObjects) // fails only for a size of 0
	written, _ := lru.New[string, notedObject](immutableObjects)
	return &noter{due: due, written: written}
}

func (b *Bucket) notedID(key string, under *declaration) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q %q %q", b.root.String(), under.ID, key)))
}

func objectsNote(id string) string { return "remembered\x00" + id[:noteDigits] }

func (b *Bucket) readObjectsNote(ctx context.Context, id string) (objects []notedObject, text string, err error) {
	text, err = b.set.config.Note(ctx, objectsNote(id))
	_ = json.Unmarshal([]byte(text), &objects) // it fails only if there is none
	return objects, text, err
}

// note has the catalog learn what a key holds, or forget the key if that is nil. If it fails, the next renewal tries again.
func (b *Bucket) note(key string, under *declaration, found *Object) {
	o := notedObject{ID: b.notedID(key, under)}
	if found != nil {
		header := found.Header.Clone()
		maps.DeleteFunc(header, func(name string, _ []string) bool { return !describesObject(name) })
		o.Header, o.Size = url.Values(header).Encode(), found.Version.Size
	}
	if last, _ := b.noter.written.Get(o.ID); last == o && !b.noter.due.Contains(o.ID) {
		return
	}
	b.noter.due.Add(o.ID, o)
	go b.writeDueNotes()
}

// describesObject is false of the headers that differ from answer to answer, for each of which the note would be written again.
func describesObject(name string) bool {
	begins := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
	return slices.ContainsFunc([]string{"Content-", "Cache-", "Expires", "Etag", "Last-Modified", "X-Amz-"}, begins) &&
		!slices.ContainsFunc([]string{"X-Amz-Request-Id", "X-Amz-Id-2", "X-Amz-Cf-"}, begins)
}

func (b *Bucket) writeDueNotes() {
	n := b.noter
	for n.due.Len() > 0 && n.running.CompareAndSwap(false, true) {
		if id, o, ok := n.due.RemoveOldest(); ok && b.writeNote(o) == nil {
			n.written.Add(id, o)
		}
		n.running.Store(false)
	}
}

func (b *Bucket) writeNote(o notedObject) error {
	ctx, cancel := context.WithTimeout(context.Background(), forgetTime)
	defer cancel()
	for {
		objects, old, err := b.readObjectsNote(ctx, o.ID)
		if err != nil || slices.Contains(objects, o) {
			return err
		}
		objects = slices.DeleteFunc(objects, func(other notedObject) bool { return other.ID == o.ID })
		if o.Header != "" {
			objects = append(objects, o)
		}
		text, _ := json.Marshal(objects[max(0, len(objects)-notedTogether):]) // strings and numbers always encode
		err = b.set.config.ReplaceNote(ctx, objectsNote(o.ID), old, string(text))
		if lostRace := errors.Is(err, object.ErrPreconditionFailed); !lostRace {
			return err
		}
	}
}

// readNoted returns nil if the catalog does not have the key, or if the bucket is turning the link away, which is no outage.
func (b *Bucket) readNoted(ctx context.Context, key string, under *declaration) *Object {
	id := b.notedID(key, under)
	objects, _, _ := b.readObjectsNote(ctx, id) // the caller has the bucket's error to report
	i := slices.IndexFunc(objects, func(o notedObject) bool { return o.ID == id })
	if i < 0 || b.turnedAway.Load() {
		return nil
	}
	return b.describeRecalled(key, under, Recalled{Header: objects[i].Header, Size: objects[i].Size})
}

// openedNote says how the link was last opened, in the words of openedAs.
func (b *Bucket) openedNote() string { return b.declarationNote() + "/opened" }

func (b *Bucket) openedAs(requesterPays bool) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q %s %v", b.root.String(), b.signerName(), requesterPays)))
}

// noteOpened is for a link that has just been vetted.
func (b *Bucket) noteOpened(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, forgetTime)
	defer cancel()
	old, err := b.set.config.Note(ctx, b.openedNote())
	if now := b.openedAs(b.requesterPays.Load()); err == nil && old != now {
		return b.set.config.ReplaceNote(ctx, b.openedNote(), old, now)
	}
	return err
}

// readOpened answers as a gateway would that had opened the link.
func (b *Bucket) readOpened(ctx context.Context) Recalled {
	text, _ := b.set.config.Note(ctx, b.openedNote()) // the caller asks again
	pays := text == b.openedAs(true)
	return Recalled{Open: (pays || text == b.openedAs(false)) && !b.turnedAway.Load(), RequesterPays: pays}
}

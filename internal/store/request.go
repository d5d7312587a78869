package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// Client is whoever has asked for a change. It may give the change up, or lose the right to it, at any time.
type Client interface {
	// Allowed returns nil if the change may still be made.
	Allowed() error
	// Waiting may return nil only if the client was waiting for its answer at some moment during the call.
	// A client that repeats the request after such a reply must give Write.Repeat this id, and those of all earlier tries.
	Waiting(id catalog.CommandID) error
}

// Write is one request for a change. Every change that a client makes is a method of it.
type Write struct {
	store  *Store
	client Client
	// If the request repeats a write, these are its earlier ids and, if one has taken effect, its result. See repeat.go.
	repeats []catalog.CommandID
	earlier *catalog.Result
	// made is the Made of its last result.
	made atomic.Value
	// bucketRead is set by noteRead, until a commit has used it.
	bucketRead atomic.Pointer[bucketRead]

	mu          sync.Mutex
	origin      catalog.Origin
	dates       dates
	sources     []catalog.Op // ops whose subjects are what it copies
	dateChecked bool
}

// NewWrite begins a request that arrived at the given time. Its changes fail with object.ErrSuperseded
// if the log shows, by its origin, that its client has gone on to a later request (catalog/origin.go).
func (s *Store) NewWrite(client Client, origin catalog.Origin, arrived time.Time) *Write {
	d := dates{signed: int64(origin.Signed), sent: int64(origin.Signed), arrived: arrived.Unix()}
	return &Write{store: s, client: client, origin: d.recorded(origin, d.signed), dates: d}
}

// MadeID returns the id of the version that the request has made. It is empty if the log has not told that, as when it
// has only confirmed that an earlier request made the version.
func (w *Write) MadeID() string {
	if w.earlier != nil {
		return w.earlier.Made
	}
	id, _ := w.made.Load().(string)
	return id
}

// bucketRead is what a read of the catalog found after the request had arrived.
type bucketRead struct {
	bucket   object.BucketRef
	position uint64
	at       time.Time
}

// positionAge is how long a bucketRead's log position may be reused for a fence. An older one would be safe too, but
// more writes would be overtaken.
const positionAge = 5 * time.Millisecond

// partPositionAge is positionAge for a part, and is longer than a usual part's body takes to arrive. An old position does
// little harm there, since only another try of the same part can overtake a part.
const partPositionAge = 200 * time.Millisecond

// ReadBucket is Store.Bucket for the request's own bucket. It spares a small write two more reads of the catalog.
func (w *Write) ReadBucket(ctx context.Context, name string) (object.Bucket, error) {
	b, position, err := w.store.catalog.BucketAt(ctx, name)
	if err == nil {
		w.noteRead(b.BucketRef, position)
	}
	return b, err
}

// ReadUpload is Store.Upload for the request's own upload. It spares a part another read of the catalog after its last byte.
func (w *Write) ReadUpload(ctx context.Context, b object.BucketRef, key, id string) (object.Upload, error) {
	u, snapshot, err := w.store.findUpload(ctx, b, key, id)
	if err == nil {
		w.noteRead(b, snapshot.Head.Number)
	}
	return u, err
}

// noteRead takes the log's position from a read that the request has just made, so that its commit needs none of its own.
func (w *Write) noteRead(b object.BucketRef, position uint64) {
	w.bucketRead.Store(&bucketRead{b, position, time.Now()})
}

// commandsFor returns a command without an id for each op. It also returns the log's position: the number of the last
// applied entry, as read at some moment after the request arrived.
func (w *Write) commandsFor(ctx context.Context, ops []catalog.Op) (commands []catalog.Command, position uint64, _ error) {
	age := positionAge
	for _, op := range ops {
		commands = append(commands, catalog.Command{Op: op})
		if _, isPart := op.(catalog.PutPart); isPart {
			age = partPositionAge
		}
	}
	if read := w.bucketRead.Swap(nil); read != nil && time.Since(read.at) < age {
		return commands, read.position, nil
	}
	snapshot, err := w.store.catalog.Snapshot(ctx)
	if err != nil {
		return nil, 0, err
	}
	return commands, snapshot.Head.Number, nil
}

// NoteSource says that the request copies a key's bytes, and so must not come after a later write of that.
func (w *Write) NoteSource(b object.BucketRef, key string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sources = []catalog.Op{catalog.SetObject{Bucket: b, Key: key}}
}

// NoteGuest says that the request is allowed only by its bucket's ACL. If that ACL changes before the commit,
// Client.Allowed is asked again.
func (w *Write) NoteGuest() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.origin.Guest = true
}

func (w *Write) currentOrigin() catalog.Origin {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.origin
}

// Package disk keeps the stand-in object server's buckets. A change is atomic, and synced
// before its call returns. Bodies are files, and the index that names them is a bbolt
// database, so opening takes the same short time however much is stored. A body being read
// stays whole even if its object is replaced or deleted.
package disk

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
)

// The ways in which a request can be wrong.
var (
	ErrNoBucket       = errors.New("no such bucket")
	ErrBucketNotEmpty = errors.New("bucket not empty")
	ErrNoKey          = errors.New("no such key")
	ErrNoUpload       = errors.New("no such upload")
	ErrPrecondition   = errors.New("precondition failed")
	ErrInvalidPart    = errors.New("invalid part")
	ErrPartOrder      = errors.New("parts out of order")
	ErrPartTooSmall   = errors.New("part too small")
)

// The index's top-level tables. The first two hold one nested table per bucket or upload.
const (
	bucketsTable = "buckets"
	uploadsTable = "uploads"
	totalsTable  = "totals"
	corsTable    = "cors"
	storedKey    = "stored"
)

// Object is the record of an object, or of one part of an upload.
type Object struct {
	Size     int64
	ETag     string
	Modified time.Time
	Headers  map[string]string `json:",omitempty"`
	Pieces   []Piece
}

// Disk is safe for concurrent use.
type Disk struct {
	index  *bolt.DB
	files  *files
	stored *atomic.Int64

	mu      sync.Mutex
	waiting []*change // the first commits all that wait when its turn comes
	turn    sync.Mutex
}

// Open opens or creates the store in dir, and keeps stored equal to the bytes it holds.
func Open(dir string, stored *atomic.Int64) (*Disk, error) {
	files, err := openFiles(filepath.Join(dir, "bodies"))
	if err != nil {
		return nil, err
	}
	index, err := bolt.Open(filepath.Join(dir, "index"), 0o600, &bolt.Options{
		Timeout:         5 * time.Second,
		FreelistType:    bolt.FreelistMapType,
		InitialMmapSize: 1 << 30, // remapping would stall every reader
	})
	if err != nil {
		return nil, errors.Join(err, files.close())
	}
	d := &Disk{index: index, files: files, stored: stored}
	if err := d.recover(dir); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Disk) recover(dir string) error {
	err := d.index.Update(func(tx *bolt.Tx) error {
		for _, table := range []string{bucketsTable, uploadsTable, totalsTable, corsTable} {
			if _, err := tx.CreateBucketIfNotExists([]byte(table)); err != nil {
				return err
			}
		}
		d.stored.Store(storedBytes(tx))
		return nil
	})
	if err != nil {
		return err
	}
	root, err := os.Open(dir)
	if err != nil {
		return err
	}
	if err := errors.Join(root.Sync(), root.Close()); err != nil {
		return err
	}
	// The snapshot is taken before any request, so what it does not name is a crash's litter.
	snapshot, err := d.index.Begin(false)
	if err != nil {
		return err
	}
	d.files.background.Go(func() {
		named, err := namedFiles(snapshot)
		if errors.Join(err, snapshot.Rollback()) == nil {
			d.files.sweep(named)
		}
	})
	return nil
}

func namedFiles(tx *bolt.Tx) (map[string]bool, error) {
	named := map[string]bool{}
	note := func(_, value []byte) error {
		record, err := decode(value)
		for _, piece := range record.Pieces {
			named[piece.File] = true
		}
		return err
	}
	for _, name := range []string{bucketsTable, uploadsTable} {
		table := tx.Bucket([]byte(name))
		if err := table.ForEachBucket(func(k []byte) error { return table.Bucket(k).ForEach(note) }); err != nil {
			return nil, err
		}
	}
	return named, nil
}

// Close must follow every other call.
func (d *Disk) Close() error {
	return errors.Join(d.files.close(), d.index.Close())
}

func storedBytes(tx *bolt.Tx) int64 {
	stored, _ := binary.Varint(tx.Bucket([]byte(totalsTable)).Get([]byte(storedKey)))
	return stored
}

func decode(value []byte) (Object, error) {
	var record Object
	err := json.Unmarshal(value, &record)
	return record, err
}

// decodeWithoutPieces spares a listing the bodies that are kept in the index. They are a record's last field.
func decodeWithoutPieces(value []byte) (Object, error) {
	head, _, _ := bytes.Cut(value, []byte(`,"Pieces":[`)) // inside a string the quotes would be escaped
	if len(head) == len(value) {
		return decode(value)
	}
	return decode(append(slices.Clip(head), '}'))
}

// change is one request's share of a transaction.
type change struct {
	edit    func(*change) error
	done    chan struct{}
	tx      *bolt.Tx
	grown   int64
	dropped []Object
	refusal error
	err     error // of the index itself; it undoes the transaction
}

// update commits what edit does. Edit may refuse, but only before it has changed anything.
// All the changes that arrive during one commit share the next. (bbolt's own Batch closes a
// batch on a timer, so it falls ever further behind once a commit takes longer than that.)
func (d *Disk) update(edit func(*change) error) error {
	c := &change{edit: edit, done: make(chan struct{})}
	d.mu.Lock()
	d.waiting = append(d.waiting, c)
	first := len(d.waiting) == 1
	d.mu.Unlock()
	if first {
		d.commitWaiting()
	}
	<-c.done
	if c.err != nil {
		return c.err
	}
	d.stored.Add(c.grown)
	d.files.drop(c.dropped)
	return c.refusal
}

func (d *Disk) commitWaiting() {
	d.turn.Lock()
	defer d.turn.Unlock()
	d.mu.Lock()
	changes := d.waiting
	d.waiting = nil
	d.mu.Unlock()

	err := d.index.Update(func(tx *bolt.Tx) error {
		stored := storedBytes(tx)
		for _, c := range changes {
			c.tx = tx
			c.refusal = c.edit(c)
			if c.err != nil {
				return c.err
			}
			stored += c.grown
		}
		return tx.Bucket([]byte(totalsTable)).Put([]byte(storedKey), binary.AppendVarint(nil, stored))
	})
	for _, c := range changes {
		c.err = err
		close(c.done)
	}
}

func (c *change) check(err error) { c.err = errors.Join(c.err, err) }

// get returns nil if there is no such record.
func (c *change) get(table *bolt.Bucket, key []byte) *Object {
	value := table.Get(key)
	if value == nil {
		return nil
	}
	record, err := decode(value)
	c.check(err)
	return &record
}

func (c *change) put(table *bolt.Bucket, key []byte, record Object) {
	c.delete(table, key)
	value, err := json.Marshal(record)
	c.check(err)
	c.check(table.Put(key, value))
	c.grown += record.Size
}

// delete does not decode a body that is kept in the index. All changes take turns, and that would be most of this one's.
func (c *change) delete(table *bolt.Bucket, key []byte) {
	value, read := table.Get(key), decodeWithoutPieces
	if value == nil {
		return
	}
	if bytes.Contains(value, []byte(`"File":`)) {
		read = decode
	}
	old, err := read(value)
	c.check(errors.Join(err, table.Delete(key)))
	c.grown -= old.Size
	c.dropped = append(c.dropped, old)
}

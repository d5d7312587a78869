package disk

import (
	"bytes"
	"errors"
	"strings"

	bolt "go.etcd.io/bbolt"
)

func bucketTable(tx *bolt.Tx, bucket string) (*bolt.Bucket, error) {
	if table := tx.Bucket([]byte(bucketsTable)).Bucket([]byte(bucket)); table != nil {
		return table, nil
	}
	return nil, ErrNoBucket
}

// CreateBucket succeeds also if the bucket exists.
func (d *Disk) CreateBucket(bucket string) error {
	return d.update(func(c *change) error {
		_, err := c.tx.Bucket([]byte(bucketsTable)).CreateBucketIfNotExists([]byte(bucket))
		c.check(err)
		return nil
	})
}

// DeleteBucket removes an empty bucket, and its open uploads with it.
func (d *Disk) DeleteBucket(bucket string) error {
	return d.update(func(c *change) error {
		table, err := bucketTable(c.tx, bucket)
		if err != nil {
			return err
		}
		if key, _ := table.Cursor().First(); key != nil {
			return ErrBucketNotEmpty
		}
		c.dropUploadsOf(bucket)
		c.check(c.tx.Bucket([]byte(corsTable)).Delete([]byte(bucket)))
		c.check(c.tx.Bucket([]byte(bucketsTable)).DeleteBucket([]byte(bucket)))
		return nil
	})
}

// Buckets returns the buckets' names, in order.
func (d *Disk) Buckets() (names []string, err error) {
	err = d.index.View(func(tx *bolt.Tx) error {
		return tx.Bucket([]byte(bucketsTable)).ForEachBucket(func(name []byte) error {
			names = append(names, string(name))
			return nil
		})
	})
	return names, err
}

// Condition is judged on the state just before a write. Its zero value always holds.
type Condition struct {
	Absent bool   // the key must not exist
	ETag   string // if set, the key must exist with this ETag
}

func (cond Condition) judge(current *Object) error {
	switch {
	case cond.Absent && current != nil:
		return ErrPrecondition
	case cond.ETag != "" && current == nil:
		return ErrNoKey
	case cond.ETag != "" && current.ETag != cond.ETag:
		return ErrPrecondition
	}
	return nil
}

// Put stores an object of one piece. If it fails, the piece is gone.
func (d *Disk) Put(bucket, key string, o Object, cond Condition) error {
	return d.adopt(o, func(c *change) error {
		table, err := bucketTable(c.tx, bucket)
		if err != nil {
			return err
		}
		if err := cond.judge(c.get(table, []byte(key))); err != nil {
			return err
		}
		c.put(table, []byte(key), o)
		return nil
	})
}

// adopt commits an edit that names o's fresh pieces, and drops them if the edit refuses.
func (d *Disk) adopt(o Object, edit func(*change) error) error {
	return d.update(func(c *change) error {
		refusal := edit(c)
		if refusal != nil {
			c.dropped = []Object{o}
		}
		return refusal
	})
}

// Delete removes those of the keys that exist, provided that cond holds for all.
func (d *Disk) Delete(bucket string, keys []string, cond Condition) error {
	return d.update(func(c *change) error {
		table, err := bucketTable(c.tx, bucket)
		if err != nil {
			return err
		}
		for _, key := range keys {
			if err := cond.judge(c.get(table, []byte(key))); err != nil {
				return err
			}
		}
		for _, key := range keys {
			c.delete(table, []byte(key))
		}
		return nil
	})
}

// Read opens the key's current object.
func (d *Disk) Read(bucket, key string) (*Reading, error) {
	d.files.lookups.RLock()
	defer d.files.lookups.RUnlock()
	reading := &Reading{files: d.files}
	err := d.index.View(func(tx *bolt.Tx) error {
		table, err := bucketTable(tx, bucket)
		if err != nil {
			return err
		}
		value := table.Get([]byte(key))
		if value == nil {
			return ErrNoKey
		}
		reading.Object, err = decode(value)
		return err
	})
	if err != nil {
		return nil, err
	}
	d.files.pin(reading.Object)
	return reading, nil
}

// Query selects a page of a listing: at most Limit entries, all named after After.
type Query struct {
	Prefix, Delimiter, After string
	Limit                    int
}

// Entry is a listed object, without its pieces, or, if Object is nil, a common prefix.
type Entry struct {
	Name   string
	Object *Object
}

// List returns a page in byte order, and whether more follows.
func (d *Disk) List(bucket string, q Query) (page []Entry, more bool, err error) {
	err = d.index.View(func(tx *bolt.Tx) error {
		table, err := bucketTable(tx, bucket)
		if err != nil {
			return err
		}
		cursor := table.Cursor()
		key, value := cursor.Seek([]byte(max(q.Prefix, q.After)))
		for key != nil && bytes.HasPrefix(key, []byte(q.Prefix)) {
			entry := Entry{Name: string(key)}
			if folder, _, found := strings.Cut(entry.Name[len(q.Prefix):], q.Delimiter); found && q.Delimiter != "" {
				entry.Name = q.Prefix + folder + q.Delimiter
				key, value = cursor.Seek([]byte(entry.Name + "\xff")) // no UTF-8 key holds this byte
			} else {
				record, decodeErr := decodeWithoutPieces(value)
				entry.Object, err = &record, errors.Join(err, decodeErr)
				key, value = cursor.Next()
			}
			if entry.Name <= q.After {
				continue
			}
			more = len(page) == q.Limit
			if more {
				break
			}
			page = append(page, entry)
		}
		return err
	})
	return page, more, err
}

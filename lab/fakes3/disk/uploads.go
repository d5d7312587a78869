package disk

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	bolt "go.etcd.io/bbolt"
)

const minPartSize = 5 << 20

// Upload names a multipart upload. Its table holds the parts by number, and as part 0 an
// empty record with the object's headers and its date, which as on S3 is that of the upload's start.
type Upload struct{ Bucket, Key, ID string }

func (u Upload) name() []byte { return []byte(u.Bucket + "/" + u.ID + "/" + u.Key) }

func partKey(number int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(number)) }

func (c *change) uploads() *bolt.Bucket { return c.tx.Bucket([]byte(uploadsTable)) }

// Begin opens an upload.
func (d *Disk) Begin(bucket, key string, headers map[string]string) (Upload, error) {
	upload := Upload{bucket, key, rand.Text()}
	return upload, d.update(func(c *change) error {
		if _, err := bucketTable(c.tx, bucket); err != nil {
			return err
		}
		parts, err := c.uploads().CreateBucket(upload.name())
		c.check(err)
		if err == nil {
			c.put(parts, partKey(0), Object{Modified: time.Now(), Headers: headers})
		}
		return nil
	})
}

// OpenUpload is an upload with the time of its start.
type OpenUpload struct {
	Upload
	Initiated time.Time
}

// Uploads returns the open uploads whose keys have a prefix, by key and then by age.
func (d *Disk) Uploads(bucket, prefix string) (open []OpenUpload, _ error) {
	err := d.index.View(func(tx *bolt.Tx) error {
		if _, err := bucketTable(tx, bucket); err != nil {
			return err
		}
		uploads := tx.Bucket([]byte(uploadsTable))
		return uploads.ForEachBucket(func(name []byte) error {
			names := strings.SplitN(string(name), "/", 3)
			if names[0] != bucket || !strings.HasPrefix(names[2], prefix) {
				return nil
			}
			start, err := decode(uploads.Bucket(name).Get(partKey(0)))
			open = append(open, OpenUpload{Upload{bucket, names[2], names[1]}, start.Modified})
			return err
		})
	})
	slices.SortFunc(open, func(a, b OpenUpload) int { return cmp.Or(cmp.Compare(a.Key, b.Key), a.Initiated.Compare(b.Initiated)) })
	return open, err
}

// PutPart stores a part of one piece, numbered from 1. If it fails, the piece is gone.
func (d *Disk) PutPart(upload Upload, number int, part Object) error {
	return d.adopt(part, func(c *change) error {
		parts := c.uploads().Bucket(upload.name())
		if parts == nil {
			return ErrNoUpload
		}
		c.put(parts, partKey(number), part)
		return nil
	})
}

// Parts returns an upload's parts by number.
func (d *Disk) Parts(upload Upload) (map[int]Object, error) {
	found := map[int]Object{}
	return found, d.index.View(func(tx *bolt.Tx) error {
		parts := tx.Bucket([]byte(uploadsTable)).Bucket(upload.name())
		if parts == nil {
			return ErrNoUpload
		}
		return parts.ForEach(func(key, value []byte) (err error) {
			if number := int(binary.BigEndian.Uint64(key)); number > 0 {
				found[number], err = decode(value)
			}
			return err
		})
	})
}

// PartChoice is a part that an upload's client wants in the object.
type PartChoice struct {
	Number int
	ETag   string
}

// Complete turns the chosen parts into an object, without copying them, and returns its ETag.
func (d *Disk) Complete(upload Upload, chosen []PartChoice, cond Condition) (etag string, err error) {
	err = d.update(func(c *change) error {
		table, err := bucketTable(c.tx, upload.Bucket)
		if err != nil {
			return err
		}
		parts := c.uploads().Bucket(upload.name())
		if parts == nil {
			return ErrNoUpload
		}
		whole, err := c.join(parts, chosen)
		if err != nil {
			return err
		}
		if err := cond.judge(c.get(table, []byte(upload.Key))); err != nil {
			return err
		}
		for _, choice := range chosen {
			c.check(parts.Delete(partKey(choice.Number))) // its piece lives on in the object
		}
		c.grown -= whole.Size
		c.dropUpload(upload.name())
		c.put(table, []byte(upload.Key), whole)
		etag = whole.ETag
		return nil
	})
	return etag, err
}

func (c *change) join(parts *bolt.Bucket, chosen []PartChoice) (Object, error) {
	whole := *c.get(parts, partKey(0))
	digest := md5.New()
	for i, choice := range chosen {
		part := c.get(parts, partKey(choice.Number))
		switch {
		case i > 0 && choice.Number <= chosen[i-1].Number:
			return whole, ErrPartOrder
		case part == nil || choice.Number < 1 || part.ETag != choice.ETag:
			return whole, ErrInvalidPart
		case i < len(chosen)-1 && part.Size < minPartSize:
			return whole, ErrPartTooSmall
		}
		var sum []byte
		if _, err := fmt.Sscanf(part.ETag, "%x", &sum); err != nil {
			return whole, err
		}
		digest.Write(sum)
		whole.Size += part.Size
		whole.Pieces = append(whole.Pieces, part.Pieces...)
	}
	whole.ETag = fmt.Sprintf("%x-%d", digest.Sum(nil), len(chosen))
	return whole, nil
}

// Abort drops an upload and its parts.
func (d *Disk) Abort(upload Upload) error {
	return d.update(func(c *change) error {
		if c.uploads().Bucket(upload.name()) == nil {
			return ErrNoUpload
		}
		c.dropUpload(upload.name())
		return nil
	})
}

func (c *change) dropUpload(name []byte) {
	c.check(c.uploads().Bucket(name).ForEach(func(_, value []byte) error {
		part, err := decode(value)
		c.grown -= part.Size
		c.dropped = append(c.dropped, part)
		return err
	}))
	c.check(c.uploads().DeleteBucket(name))
}

func (c *change) dropUploadsOf(bucket string) {
	prefix := []byte(bucket + "/")
	for c.err == nil {
		name, _ := c.uploads().Cursor().Seek(prefix)
		if !bytes.HasPrefix(name, prefix) {
			return
		}
		c.dropUpload(bytes.Clone(name))
	}
}

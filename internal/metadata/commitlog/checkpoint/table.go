package checkpoint

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"mayfly/internal/backing"
)

// PartSize is how much of a table one object holds. The bucket takes about as long to send so much as to begin its answer.
const PartSize = 4 << 20

// Table is one of Pebble's files of records.
type Table struct {
	Name string `json:"name"` // in Pebble's directory; another member may have another table of this name
	Hash string `json:"hash"`
	Size int64  `json:"size"`
	// Prefix begins the keys of its parts. It lies in the folder of the first checkpoint that had the table.
	Prefix string   `json:"prefix"`
	CRCs   []uint32 `json:"crcs"` // of each part
}

// HashOf returns the Hash of the table with these bytes.
func HashOf(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:16])
}

// Upload stores a table in the folder of a checkpoint.
func Upload(ctx context.Context, bucket backing.Bucket, folder, name string, data []byte) (Table, error) {
	t := Table{Name: name, Hash: HashOf(data), Size: int64(len(data))}
	t.Prefix = t.prefixIn(folder)
	for part := range slices.Chunk(data, PartSize) {
		if err := putTwice(ctx, bucket, t.PartKey(len(t.CRCs)), part); err != nil {
			return t, err
		}
		t.CRCs = append(t.CRCs, crc32.ChecksumIEEE(part))
	}
	return t, nil
}

func (t Table) prefixIn(folder string) string {
	return fmt.Sprintf("%s/%s-%s/", folder, strings.TrimSuffix(t.Name, ".sst"), t.Hash)
}

// CopyTo stores a table in the folder of a checkpoint in another bucket, a part at a time.
func (t Table) CopyTo(ctx context.Context, from, to backing.Bucket, folder string) (Table, error) {
	copied := t
	copied.Prefix = t.prefixIn(folder)
	for part := range t.CRCs {
		data, err := t.ReadPart(ctx, from, part)
		if err == nil {
			err = putTwice(ctx, to, copied.PartKey(part), data)
		}
		if err != nil {
			return Table{}, err
		}
	}
	return copied, nil
}

// PartKey returns the key of a part's first copy.
func (t Table) PartKey(part int) string { return fmt.Sprintf("%s%06d", t.Prefix, part) }

// ReadPart returns the bytes from part*PartSize on.
func (t Table) ReadPart(ctx context.Context, bucket backing.Bucket, part int) ([]byte, error) {
	return t.object(part).Read(ctx, bucket)
}

func (t Table) object(part int) Object {
	return Object{Key: t.PartKey(part), Size: int(min(PartSize, t.Size-int64(part)*PartSize)), Check: func(data []byte) error {
		if crc32.ChecksumIEEE(data) != t.CRCs[part] {
			return errors.New("it fails its checksum")
		}
		return nil
	}}
}

// Object is a part or a manifest. Each has a copy.
type Object struct {
	Key  string
	Size int // of a part
	// Check says what is wrong with the bytes of one copy.
	Check func([]byte) error
}

// Read is as ReadEither.
func (o Object) Read(ctx context.Context, bucket backing.Bucket) ([]byte, error) {
	return ReadEither(ctx, bucket, o.Key, func(data []byte) ([]byte, error) { return data, o.Check(data) })
}

// Parts returns the parts of all tables.
func (m Manifest) Parts() (parts []Object) {
	for _, t := range m.Tables {
		for part := range t.CRCs {
			parts = append(parts, t.object(part))
		}
	}
	return parts
}

// Manifests returns the published manifest and its draft, unless m is the zero Manifest.
func (m Manifest) Manifests() []Object {
	if !m.Exists() {
		return nil
	}
	check := func(data []byte) error {
		_, err := Parse(data)
		return err
	}
	return []Object{{Key: m.Key(), Check: check}, {Key: m.Folder + draftName, Check: check}}
}

// NewBytes returns the size of the tables that m has added.
func (m Manifest) NewBytes() (size int64) {
	for _, t := range m.Tables {
		if strings.HasPrefix(t.Prefix, m.Folder) {
			size += t.Size
		}
	}
	return size
}

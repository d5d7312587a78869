// Package checkpoint keeps the files of the catalog's tables in the bucket.
//
// A checkpoint is a manifest that names tables. A table never changes, so a checkpoint stores only
// those that the one before it, its base, does not have. The package guarantees that
//
//   - every object is stored twice, and is read from whichever copy passes its checksum;
//   - no table is deleted that the newest checkpoint names, or that a later one will (collect.go).
//
// It does not know what is in a table (package tables does), nor when a checkpoint is due (package commitlog does).
package checkpoint

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
)

// Where checkpoints are in the bucket.
const (
	ManifestPrefix = "checkpoints/"
	PartPrefix     = "checkpoint-parts/"
	// SalvagePrefix keeps a salvage's parts apart, because those under PartPrefix show that their number was applied.
	SalvagePrefix = "salvage-parts/"
	CopySuffix    = ".copy"

	draftName = "/manifest"
)

// format is the last that changed a manifest. The level in its position says who can read its records.
const format = 7

// ErrIncomplete means that the bucket has lost something that a rebuild needs. The error says what.
var ErrIncomplete = errors.New("the bucket does not hold the store's whole history")

// Manifest describes a checkpoint. The zero Manifest stands for the start of the log.
type Manifest struct {
	Position catalog.Position `json:"position"`
	// Folder holds the tables that this checkpoint added, and the draft of this manifest. No other checkpoint writes there.
	Folder string  `json:"folder"`
	Tables []Table `json:"tables"`
	// Files are Pebble's small files, by name. They say how the tables fit together.
	Files map[string][]byte `json:"files"`
	// KeepOlder says that a member was still downloading an older checkpoint.
	KeepOlder bool `json:"keep_older,omitempty"`
	// Backup says that the checkpoint is a backup's, and so can only begin a history. See history.CheckOwn.
	Backup bool `json:"backup,omitempty"`
}

// New returns a manifest without tables, which has a new folder under prefix.
func New(prefix string, at catalog.Position) Manifest {
	return Manifest{Position: at, Folder: numbered(prefix, at.Number) + "/" + rand.Text(), Files: map[string][]byte{}}
}

// Exists is false for the zero Manifest.
func (m Manifest) Exists() bool { return m.Folder != "" }

// IsReplacedBy reports whether the store may delete m's tables, now that it has that checkpoint.
func (m Manifest) IsReplacedBy(newest Manifest) bool {
	return m.Exists() && newest.Position.Number > m.Position.Number
}

func numbered(prefix string, number uint64) string { return fmt.Sprintf("%s%020d", prefix, number) }

// Key is where the manifest stands once it is published.
func (m Manifest) Key() string { return numbered(ManifestPrefix, m.Position.Number) }

// BothCopies returns the two keys of an object.
func BothCopies(key string) []string { return []string{key, key + CopySuffix} }

var keyInFolder = regexp.MustCompile(`^([a-z-]+/([0-9]{20})/[A-Z2-7]+)/(manifest|[0-9]+-[0-9a-f]+/[0-9]{6})(\.copy)?$`)

// FolderOf returns the folder of a part or a draft, and the number of its checkpoint, unless key is a foreign one.
func FolderOf(key string) (folder string, number uint64, ok bool) {
	fields := keyInFolder.FindStringSubmatch(key)
	if fields == nil {
		return "", 0, false
	}
	number, err := strconv.ParseUint(fields[2], 10, 64)
	return fields[1], number, err == nil
}

// envelope is a manifest as it is stored. The checksum is of the stored bytes, so a later release may add fields.
type envelope struct {
	Format   int             `json:"format"`
	CRC      uint32          `json:"crc"`
	Manifest json.RawMessage `json:"manifest"`
}

// Marshal returns the manifest as it is stored.
func (m Manifest) Marshal() []byte {
	data, _ := json.Marshal(m) // only numbers, strings and bytes
	data, _ = json.Marshal(envelope{format, crc32.ChecksumIEEE(data), data})
	return data
}

// Parse is the inverse of Marshal.
func Parse(data []byte) (m Manifest, err error) {
	var stored envelope
	err = json.Unmarshal(data, &stored)
	switch {
	case err != nil:
	case stored.Format != format:
		err = fmt.Errorf("checkpoint has format %d, and this version of Mayfly reads format %d", stored.Format, format)
	case stored.CRC != crc32.ChecksumIEEE(stored.Manifest):
		err = errors.New("manifest fails its checksum")
	default:
		err = json.Unmarshal(stored.Manifest, &m)
	}
	return m, err
}

// WriteDraft stores the manifest in its own folder, after its tables. That keeps collectors from the
// tables of its base, and lets salvage find the checkpoint if the published manifest is lost.
func (m Manifest) WriteDraft(ctx context.Context, bucket backing.Bucket) error {
	return putTwice(ctx, bucket, m.Folder+draftName, m.Marshal())
}

// Publish makes a draft a checkpoint. It stores those copies of the manifest that the bucket lacks.
func (m Manifest) Publish(ctx context.Context, bucket backing.Bucket) error {
	data := m.Marshal()
	for _, key := range BothCopies(m.Key()) {
		// If the key is taken, another writer's manifest is as good.
		if err := bucket.Create(ctx, key, data); err != nil && !errors.Is(err, backing.ErrExists) {
			return err
		}
	}
	return nil
}

// InFolder returns the manifest that has a folder: its draft, or else the published one.
func InFolder(ctx context.Context, bucket backing.Bucket, folder string) (Manifest, error) {
	m, err := ReadEither(ctx, bucket, folder+draftName, Parse)
	if !errors.Is(err, ErrIncomplete) {
		return m, err
	}
	_, number, _ := FolderOf(folder + draftName)
	return ReadEither(ctx, bucket, numbered(ManifestPrefix, number), func(data []byte) (Manifest, error) {
		m, err := Parse(data)
		if err == nil && m.Folder != folder {
			err = fmt.Errorf("it is not the manifest of %s", folder)
		}
		return m, err
	})
}

func putTwice(ctx context.Context, bucket backing.Bucket, key string, data []byte) error {
	var puts errgroup.Group
	for _, key := range BothCopies(key) {
		puts.Go(func() error { return bucket.Put(ctx, key, backing.AnyEncryption, data) })
	}
	return puts.Wait()
}

// ReadEither returns the first copy of an object that is there and sound.
// If the bucket has answered for both and neither is, it returns ErrIncomplete.
func ReadEither[T any](ctx context.Context, bucket backing.Bucket, key string, parse func([]byte) (T, error)) (value T, err error) {
	var faults []string
	var failure error
	for _, key := range BothCopies(key) {
		data, err := bucket.Get(ctx, key)
		if errors.Is(err, backing.ErrNotFound) {
			faults = append(faults, key+" is missing")
			continue
		}
		if err != nil {
			failure = fmt.Errorf("%s: %w", key, err)
			if !backing.MayBeDamage(ctx, err) {
				break
			}
			continue
		}
		parsed, err := parse(data)
		if err == nil {
			return parsed, nil
		}
		faults = append(faults, Unreadable(key, err))
	}
	if failure != nil {
		return value, failure
	}
	return value, fmt.Errorf("%w: %s", ErrIncomplete, strings.Join(faults, ", and "))
}

// Unreadable describes a damaged object to the operator.
func Unreadable(key string, err error) string { return fmt.Sprintf("%s is unreadable (%v)", key, err) }

// Request asks a catalog member to store its tables, and the draft of their manifest.
type Request struct {
	// Token is the key of an object that the caller has just stored. It names the request,
	// and a member that does not find it has another bucket, in which it must write nothing.
	Token string
	// Base is the folder of the checkpoint whose tables need not be stored again. It may be empty.
	Base string
	// Damaged has the hashes of those that must.
	Damaged []string
}

// NewToken returns a key for Request.Token. Its number is 0, so it shows nothing as applied, and a forgotten one is Garbage.
func NewToken() string { return numbered(PartPrefix, 0) + "/" + rand.Text() }

// Saver is a catalog.KV that keeps its records in tables, and can store those as they are.
type Saver interface {
	// Save returns the draft's folder. The tables hold all that was written before the call.
	Save(ctx context.Context, request Request) (folder string, err error)
}

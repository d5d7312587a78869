package commitlog

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
)

// partSize and parallelParts are round numbers that were not measured.
const (
	checkpointFormat = 7
	partSize         = 1 << 20 // before compression
	parallelParts    = 8
)

// manifest makes a checkpoint: it is written after all its parts. The zero
// manifest stands for the start of the log.
type manifest struct {
	Format   int              `json:"format"`
	Position catalog.Position `json:"position"`
	Folder   string           `json:"folder"` // of its parts; no other checkpoint's
	Parts    int              `json:"parts"`
	CRC      uint32           `json:"crc"` // of this JSON with a CRC of 0
}

func (m manifest) marshal() []byte {
	data, _ := json.Marshal(m) // only numbers and strings
	return data
}

func (m manifest) checksum() uint32 {
	m.CRC = 0
	return crc32.ChecksumIEEE(m.marshal())
}

func parseManifest(data []byte) (m manifest, err error) {
	err = json.Unmarshal(data, &m)
	switch {
	case err != nil:
	case m.Format != checkpointFormat:
		err = fmt.Errorf("checkpoint has format %d, and this version of Mayfly reads format %d", m.Format, checkpointFormat)
	case m.CRC != m.checksum():
		err = errors.New("manifest fails its checksum")
	}
	return m, err
}

func (m manifest) partKey(i int) string { return fmt.Sprintf("%s/%06d", m.Folder, i) }

// Records visits a catalog's records. Snapshot.Records is one.
type Records func(ctx context.Context, visit func(catalog.Pair) error) error

// WriteCheckpoint stores the records that a catalog had at a position.
func WriteCheckpoint(ctx context.Context, bucket backing.Bucket, at catalog.Position, records Records) error {
	m, err := prepareCheckpoint(ctx, bucket, partPrefix, at, records)
	if err != nil {
		return err
	}
	return m.write(ctx, bucket)
}

// prepareCheckpoint stores the parts under prefix, and returns the manifest that is yet to be written.
func prepareCheckpoint(ctx context.Context, bucket backing.Bucket, prefix string, at catalog.Position, records Records) (manifest, error) {
	m := manifest{Format: checkpointFormat, Position: at, Folder: numbered(prefix, at.Number) + "/" + rand.Text()}
	err := m.writeParts(ctx, bucket, records)
	m.CRC = m.checksum()
	return m, err
}

// write stores those copies of the manifest that the bucket lacks.
func (m manifest) write(ctx context.Context, bucket backing.Bucket) error {
	for _, key := range bothCopies(numbered(manifestPrefix, m.Position.Number)) {
		// If the key is taken, another gateway's manifest is as good.
		if err := bucket.Create(ctx, key, m.marshal()); err != nil && !errors.Is(err, backing.ErrExists) {
			return err
		}
	}
	return nil
}

func bothCopies(key string) []string { return []string{key, key + copySuffix} }

// readEither returns the first copy of a checkpoint's object that is there and sound.
// If the bucket has answered for both and neither is, it returns ErrIncomplete.
func readEither[T any](ctx context.Context, bucket backing.Bucket, key string, parse func([]byte) (T, error)) (value T, err error) {
	var faults []string
	var failure error
	for _, key := range bothCopies(key) {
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
		faults = append(faults, unreadable(key, err))
	}
	if failure != nil {
		return value, failure
	}
	return value, fmt.Errorf("%w: %s", ErrIncomplete, strings.Join(faults, ", and "))
}

func (m *manifest) writeParts(ctx context.Context, bucket backing.Bucket, records Records) error {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(parallelParts)
	var part []byte
	upload := func() {
		key := m.partKey(m.Parts)
		plain := part
		m.Parts++
		part = nil
		uploads.Go(func() error {
			packed := compress(plain)
			if err := bucket.Put(ctx, key, packed); err != nil {
				return err
			}
			return bucket.Put(ctx, key+copySuffix, packed)
		})
	}
	err := records(ctx, func(p catalog.Pair) error {
		part = appendField(appendField(part, []byte(p.Key)), p.Value)
		if len(part) >= partSize {
			upload()
		}
		return ctx.Err()
	})
	if err == nil && len(part) > 0 {
		upload()
	}
	return errors.Join(uploads.Wait(), err)
}

// load stores a checkpoint's records in a catalog whose head stays at.
func (m manifest) load(ctx context.Context, bucket backing.Bucket, c *catalog.Catalog, at catalog.Head) error {
	loads, ctx := errgroup.WithContext(ctx)
	loads.SetLimit(parallelParts)
	for i := 0; i < m.Parts && ctx.Err() == nil; i++ {
		loads.Go(func() error {
			records, err := readEither(ctx, bucket, m.partKey(i), parsePart)
			if err != nil {
				return err
			}
			return c.Load(ctx, at, records)
		})
	}
	cut := ctx.Err() // the loop may have stopped short
	if err := loads.Wait(); err != nil {
		return err
	}
	return cut
}

// newestKey returns the key of the newest manifest, or "". An old manifest is
// deleted only after a newer exists, and that sorts later, so a listing cannot miss both.
// An empty object is no manifest: see callOffSalvage.
func newestKey(ctx context.Context, bucket backing.Bucket) (key string, err error) {
	err = backing.Walk(ctx, bucket, manifestPrefix, "", func(e backing.Entry) error {
		if number, ok := numberIn(e.Key, manifestPrefix); ok && e.Size > 0 {
			key = numbered(manifestPrefix, number)
		}
		return nil
	})
	return key, err
}

// newestCheckpoint returns the zero manifest if the bucket has none.
func newestCheckpoint(ctx context.Context, bucket backing.Bucket) (m manifest, err error) {
	for tried := ""; ; {
		key, listErr := newestKey(ctx, bucket)
		switch {
		case listErr != nil, key == "":
			return manifest{}, listErr
		case key == tried:
			return manifest{}, err
		}
		m, err = readEither(ctx, bucket, key, parseManifest)
		if !errors.Is(err, ErrIncomplete) {
			return m, err
		}
		tried = key // a newer one may have replaced it since the listing
	}
}

func appendField(part, field []byte) []byte {
	return append(binary.AppendUvarint(part, uint64(len(field))), field...)
}

func cutField(part []byte) (field, rest []byte, ok bool) {
	size, n := binary.Uvarint(part)
	if n <= 0 || size == 0 || size > uint64(len(part)-n) {
		return nil, nil, false
	}
	return part[n:][:size:size], part[n:][size:], true
}

// compress is there for gzip's checksum as much as for the size.
func compress(plain []byte) []byte {
	var packed bytes.Buffer
	w, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // a valid level, and a writer that cannot fail
	w.Write(plain)
	w.Close()
	return packed.Bytes()
}

func parsePart(packed []byte) ([]catalog.Pair, error) {
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	part, err := io.ReadAll(io.LimitReader(r, 4*partSize))
	if err != nil {
		return nil, err
	}
	var records []catalog.Pair
	for len(part) > 0 {
		key, rest, _ := cutField(part)
		value, rest, ok := cutField(rest)
		if !ok {
			return nil, errors.New("malformed checkpoint part")
		}
		records = append(records, catalog.Pair{Key: string(key), Value: value})
		part = rest
	}
	return records, nil
}

package migration

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/migration/oldcatalog"
)

// This file reads a bucket as the rebuild of format 6 did, and refuses what that refused.

const (
	partPrefix = "checkpoint-parts/"

	// A salvage that was begun has left a void entry with this in place of its predecessor's hash.
	claimed = "salvage's claim."

	parallelParts   = 8
	parallelEntries = 64
	entriesAsked    = 16
)

var (
	partKey = regexp.MustCompile(`^checkpoint-parts/([0-9]{20})/[A-Z2-7]+/[0-9]{6}(\.copy)?$`)
	// markKey may end in a time, in formats 5 and 6.
	markKey = regexp.MustCompile(`^marks/([0-9]{20})-([0-9a-f]{32})(-[1-9][0-9]*)?$`)

	errMoved = errors.New("somebody else has changed the old log")
)

// oldLog is an old store's history, as far as it has been replayed.
type oldLog struct {
	bucket backing.Bucket
	notes  []rebuild.Noted
	start  finding

	// The newest mark says that the log was applied up to marked, and which hash it then had.
	marked     uint64
	markedHash string

	catalog *oldcatalog.Catalog
	last    uint64
	hash    oldcatalog.Hash
	sealed  bool
	// due holds the objects that a rebuild would have created before it applied these entries.
	due map[string][]byte
}

func (l *oldLog) read(ctx context.Context, dir string, use func(*oldLog) error) (err error) {
	if l.start.damage != nil {
		return l.start.damage
	}
	at := l.start.manifest.Position
	l.last = at.Number
	l.hash = at.Hash
	l.due = map[string][]byte{}
	if l.catalog, err = oldcatalog.Open(dir, at); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.catalog.Close()) }()
	if _, err := history.CheckWhole(ctx, l.bucket); err != nil {
		return err
	}
	for _, step := range []func(context.Context) error{l.readMark, l.load, l.replay} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return use(l)
}

func (l *oldLog) readMark(ctx context.Context) error {
	return backing.Walk(ctx, l.bucket, history.MarkPrefix, "", func(e backing.Entry) error {
		if fields := markKey.FindStringSubmatch(e.Key); fields != nil && l.marked == 0 { // the newest sorts first
			countdown, _ := strconv.ParseUint(fields[1], 10, 64) // one that is too large gives 0 below
			l.marked = math.MaxUint64 - countdown
			l.markedHash = fields[2]
		}
		return nil
	})
}

func (l *oldLog) load(ctx context.Context) error {
	m := l.start.manifest
	loads, ctx := errgroup.WithContext(ctx)
	loads.SetLimit(parallelParts)
	for i := range m.Parts {
		loads.Go(func() error {
			fields, err := readEither(ctx, l.bucket, fmt.Sprintf("%s/%06d", m.Folder, i), parsePart)
			for ; err == nil && len(fields) > 0; fields = fields[2:] {
				err = l.catalog.Load(fields[0], fields[1])
			}
			return err
		})
	}
	return cmp.Or(loads.Wait(), l.checkNotes())
}

// parsePart returns keys and values in turn.
func parsePart(packed []byte) (fields [][]byte, _ error) {
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	part, err := io.ReadAll(io.LimitReader(r, 4<<20))
	if err != nil {
		return nil, err
	}
	for len(part) > 0 || len(fields)%2 == 1 {
		size, n := binary.Uvarint(part)
		if n <= 0 || size == 0 || size > uint64(len(part)-n) {
			return nil, errors.New("it is malformed")
		}
		fields = append(fields, part[n:][:size])
		part = part[n:][size:]
	}
	return fields, nil
}

// replay applies entries up to the seal, or else up to the first number that has none.
func (l *oldLog) replay(ctx context.Context) error {
	for count := 4; ; count = min(4*count, parallelEntries) {
		slots := make([]slot, count)
		var reads errgroup.Group
		for i := range slots {
			reads.Go(func() error { return slots[i].read(ctx, l.bucket, l.last+1+uint64(i), l.marked) })
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		for _, s := range slots {
			e := cmp.Or(s.original.entry, s.copy.entry)
			switch {
			case string(s.original.data) == seal, e == nil && string(s.copy.data) == seal:
				l.sealed = true
				return l.checkNotesAtEnd()
			case e == nil && s.original.exists:
				return lost("%s is unreadable", history.Numbered(history.LogPrefix, l.last+1))
			case e == nil:
				return cmp.Or(l.checkEnd(ctx), l.checkNotesAtEnd())
			case !s.original.exists: // the copy tries for the number, like any entry
				l.due[history.Numbered(history.LogPrefix, e.Number)] = s.copy.data
			}
			if err := l.apply(*e); err != nil {
				return err
			}
		}
	}
}

func (l *oldLog) apply(e oldcatalog.Entry) error {
	l.last = e.Number
	if e.Previous == l.hash {
		l.hash = e.Hash
	}
	if string(e.Previous[:]) == claimed { // an empty object in the place of its manifest calls that salvage off
		l.due[history.Numbered(history.ManifestPrefix, e.Number-1+oldcatalog.CommandLife)] = nil
	}
	if l.last == l.marked && fmt.Sprintf("%x", l.hash) != l.markedHash {
		return lost("an entry up to %s is not the one that was applied", history.Numbered(history.LogPrefix, l.last))
	}
	return cmp.Or(l.checkNotes(), l.catalog.Apply(e))
}

func (l *oldLog) checkNotes() error {
	for _, n := range l.notes {
		if n.Number == l.last && oldcatalog.Hash(n.Hash) != l.hash {
			return fmt.Errorf("%w, and on from there: its entry %d is not the one that member %s has seen", rebuild.ErrLacksNoted, n.Number, n.Member)
		}
	}
	return nil
}

// checkNotesAtEnd leaves the notes of the new log to the rebuild.
func (l *oldLog) checkNotesAtEnd() error {
	for _, n := range l.notes {
		if n.Number > l.last && !(l.sealed && n.Number >= l.last+leap) {
			return fmt.Errorf("%w: its log ends at entry %d, but member %s has seen entry %d", rebuild.ErrLacksNoted, l.last, n.Member, n.Number)
		}
	}
	return nil
}

// checkEnd fails if the bucket shows that the next entry, which is missing, had been applied.
func (l *oldLog) checkEnd(ctx context.Context) error {
	missing := l.last + 1
	listed := map[string][]uint64{}
	for _, prefix := range []string{history.AppliedPrefix, history.LogPrefix, history.CopyPrefix} {
		var err error
		if listed[prefix], err = history.ListNumbers(ctx, l.bucket, prefix, missing); err != nil {
			return err
		}
	}
	checkpointed, err := newestParts(ctx, l.bucket)
	if err != nil {
		return err
	}
	applied := slices.Max(append(listed[history.AppliedPrefix], checkpointed, l.marked))
	later := slices.Compact(slices.Sorted(slices.Values(append(listed[history.LogPrefix], listed[history.CopyPrefix]...))))
	for _, number := range later[max(0, len(later)-entriesAsked):] {
		var s slot
		if err := s.read(ctx, l.bucket, number, applied); err != nil {
			return err
		}
		for _, command := range cmp.Or(s.original.entry, s.copy.entry, new(oldcatalog.Entry)).Commands {
			applied = max(applied, command.ID.Seen)
			if command.Fence != nil {
				applied = max(applied, command.Fence.Wanted)
			}
		}
	}
	// If the entry is there by now, an old appender is still at work. The seal will find that out.
	if applied < missing || slices.Contains(listed[history.LogPrefix], missing) {
		return nil
	}
	return lost("%s is missing, but the log was applied up to entry %d", history.Numbered(history.LogPrefix, missing), applied)
}

// checkStillNewest returns errMoved if the bucket has got another checkpoint.
func (l *oldLog) checkStillNewest(ctx context.Context) error {
	newest, err := history.NewestKey(ctx, l.bucket)
	if err == nil && newest != l.start.newest {
		return errMoved
	}
	return err
}

// slot is what the bucket holds under one number of the log.
type slot struct{ original, copy stored }

type stored struct {
	exists bool
	data   []byte
	entry  *oldcatalog.Entry // nil unless it is sound
}

// read does without an original that the server cannot read only if the log was applied up to there. Otherwise the copy may be a rival's.
func (s *slot) read(ctx context.Context, bucket backing.Bucket, number, applied uint64) error {
	failure := s.original.read(ctx, bucket, history.LogPrefix, number)
	if s.original.entry != nil {
		return nil
	}
	err := s.copy.read(ctx, bucket, history.CopyPrefix, number)
	if s.copy.entry != nil && number <= applied {
		return nil
	}
	return cmp.Or(failure, err)
}

func (s *stored) read(ctx context.Context, bucket backing.Bucket, prefix string, number uint64) (err error) {
	s.data, err = bucket.Get(ctx, history.Numbered(prefix, number))
	if errors.Is(err, backing.ErrNotFound) {
		return nil
	}
	s.exists = true
	if e, damage := oldcatalog.DecodeEntry(s.data); damage == nil && e.Number == number {
		s.entry = &e
	}
	return err
}

// readEither returns the first sound copy of a checkpoint's object. Format 1 had only one.
func readEither[T any](ctx context.Context, bucket backing.Bucket, key string, parse func([]byte) (T, error)) (value T, failure error) {
	for _, key := range []string{key, key + ".copy"} {
		data, err := bucket.Get(ctx, key)
		if err != nil && !errors.Is(err, backing.ErrNotFound) {
			failure = fmt.Errorf("%s: %w", key, err)
		}
		if parsed, damage := parse(data); err == nil && damage == nil {
			return parsed, nil
		}
	}
	return value, cmp.Or(failure, lost("%s is missing or unreadable, and so is its copy", key))
}

// newestParts returns the number of the last old checkpoint that has any parts, or 0.
func newestParts(ctx context.Context, bucket backing.Bucket) (newest uint64, _ error) {
	err := backing.Walk(ctx, bucket, partPrefix, "", func(e backing.Entry) error {
		if fields := partKey.FindStringSubmatch(e.Key); fields != nil {
			newest, _ = strconv.ParseUint(fields[1], 10, 64) // no number that was written is too large
		}
		return nil
	})
	return newest, err
}

// create returns errMoved if the key holds anything else.
func create(ctx context.Context, bucket backing.Bucket, key string, data []byte) error {
	if err := bucket.Create(ctx, key, data); !errors.Is(err, backing.ErrExists) {
		return err
	}
	found, err := bucket.Get(ctx, key)
	if err == nil && !bytes.Equal(found, data) {
		return errMoved
	}
	return err
}

func lost(format string, args ...any) error {
	return fmt.Errorf("%w: %s", rebuild.ErrIncomplete, fmt.Sprintf(format, args...))
}

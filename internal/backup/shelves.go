package backup

// A catalog is in the order of keys, and a piece is of some minutes. A scan for each piece would cost the square of the
// store's size. So one scan sorts the blobs into a temporary file for each piece. See journal/upkeep-rates.md.

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"

	"github.com/klauspost/compress/s2"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/stripe"
)

// shelves are the blobs that a snapshot's objects and parts name, by pieces that cover all minutes.
type shelves struct {
	snapshot *catalog.Snapshot
	pieces   []piece
	files    []*shelf // nil until they are needed. A lone piece needs none
	records  int64
}

// shelf is one piece's file. It has no name, so that none is left behind, and the stream's checksums show any damage.
type shelf struct {
	file   *os.File
	stream *s2.Writer
	coder  *gob.Encoder
	blobs  int
}

// visit is Snapshot.LiveBlobsIn for one of the pieces.
func (s *shelves) visit(ctx context.Context, p piece, visit func(stripe.Blob) error) (records int64, err error) {
	if len(s.pieces) == 1 {
		return s.snapshot.LiveBlobsIn(ctx, p, visit)
	}
	if s.files == nil {
		if err := s.fill(ctx); err != nil {
			s.close()
			return 0, err
		}
	}
	from := s.files[slices.Index(s.pieces, p)]
	coder := gob.NewDecoder(s2.NewReader(io.NewSectionReader(from.file, 0, 1<<62)))
	for left := from.blobs; left > 0 && err == nil; left-- {
		var b stripe.Blob
		if err = inTemporaryFile(coder.Decode(&b)); err == nil {
			err = visit(b)
		}
	}
	return s.records, err
}

func (s *shelves) fill(ctx context.Context) (err error) {
	for range s.pieces {
		file, err := os.CreateTemp("", "mayfly-backup-")
		if err != nil {
			return inTemporaryFile(err)
		}
		stream := s2.NewWriter(file, s2.WriterConcurrency(1), s2.WriterBlockSize(64<<10))
		s.files = append(s.files, &shelf{file: file, stream: stream, coder: gob.NewEncoder(stream)})
		if err := os.Remove(file.Name()); err != nil {
			return inTemporaryFile(err)
		}
	}
	s.records, err = s.snapshot.LiveBlobsIn(ctx, stripe.AllMinutes(), func(b stripe.Blob) error {
		to := s.files[sort.Search(len(s.pieces)-1, func(i int) bool { return b.Content.Minute() < s.pieces[i].To })]
		to.blobs++
		return inTemporaryFile(to.coder.Encode(&b))
	})
	for _, to := range s.files {
		err = errors.Join(err, inTemporaryFile(to.stream.Close()))
	}
	return err
}

func inTemporaryFile(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("sort the catalog in a file under $TMPDIR, which takes 80 bytes for each object or part: %w", err)
}

func (s *shelves) close() {
	for _, from := range s.files {
		from.file.Close()
	}
	s.files = nil
}

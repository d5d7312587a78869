package load

import (
	"context"
	"errors"
	"fmt"

	"mayfly/lab/bench/payload"
)

const (
	// bamHeader is how much of a BAM's beginning a query takes: one block of its compression.
	bamHeader = 64 << 10
	// bamEndMarker is the length of the empty block that ends every BAM.
	bamEndMarker = 28
	// RegionSize is how much of each region a query takes before it hangs up.
	RegionSize = 250_000
)

// Query reads the regions of a BAM that begin at the offsets. It makes the requests that samtools
// 1.16 was seen to make, one after another. None of them names an end, so it hangs up on most.
func (r *Reader) Query(ctx context.Context, endpoint int, bam, index Object, offsets []int64) (Trace, error) {
	read := reading{Reader: r, object: bam, endpoint: endpoint}
	if err := read.query(ctx, index, offsets); err != nil {
		return Trace{}, fmt.Errorf("%s through endpoint %d: %w", bam.Key, endpoint, err)
	}
	return read.trace, nil
}

// QueryIndexed is Query of one region, for a client that has the index already.
func (r *Reader) QueryIndexed(ctx context.Context, endpoint int, bam Object, offset int64) error {
	read := reading{Reader: r, object: bam, endpoint: endpoint}
	if err := read.openBAM(ctx); err != nil {
		return err
	}
	return read.fetchFrom(ctx, offset, RegionSize)
}

func (r *reading) query(ctx context.Context, index Object, offsets []int64) error {
	if err := r.openBAM(ctx); err != nil {
		return err
	}
	// htslib tries two other names for the index first.
	for _, suffix := range []string{".bam.csi", ".csi"} {
		if err := r.findNothing(ctx, r.object.Key+suffix); err != nil {
			return err
		}
	}
	if _, err := r.Read(ctx, r.endpoint, index, Shape{}); err != nil {
		return err
	}
	for _, offset := range offsets {
		if err := r.fetchFrom(ctx, offset, RegionSize); err != nil {
			return err
		}
	}
	return nil
}

// openBAM looks at the file's format, checks its end marker, and goes back for its header.
func (r *reading) openBAM(ctx context.Context) error {
	if err := r.fetch(ctx, "", 0, bamHeader); err != nil {
		return err
	}
	if err := r.fetchFrom(ctx, r.object.Size-bamEndMarker, bamEndMarker); err != nil {
		return err
	}
	return r.fetch(ctx, "", 0, bamHeader)
}

// fetchFrom asks for everything from the offset on, and hangs up after length bytes.
func (r *reading) fetchFrom(ctx context.Context, offset, length int64) error {
	return r.fetch(ctx, fmt.Sprintf("bytes=%d-", offset), offset, length)
}

// findNothing asks for a key that nobody wrote.
func (r *reading) findNothing(ctx context.Context, key string) error {
	body, _, err := r.store.Get(ctx, r.endpoint, key, "")
	if err == nil {
		body.Close()
		return fmt.Errorf("%w: nobody wrote %s, but it was found", payload.ErrWrongBytes, key)
	}
	if errors.Is(err, ErrNoSuchKey) {
		return nil
	}
	return err
}

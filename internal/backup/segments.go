package backup

// This file makes the target's segments those that a draft names. Like an audit, it takes a large
// store in pieces, and compares each with a listing: a page answers for a thousand segments.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/gc"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

const (
	// parallelCopies have made 8,500 copies a second, so it is the caller's backing.Pace that limits them.
	parallelCopies = 1024
	// bytesAtOnce bounds the memory of copies that pass through this machine.
	bytesAtOnce      = 1 << 30
	parallelListings = 64
	deletesAtOnce    = 10_000
	copiesPerLook    = 1000
)

// ErrBytesLost means that the store itself lacks bytes of its objects, so no backup of it can be whole.
var ErrBytesLost = errors.New("the store's bucket has lost bytes")

// piece is the contents of some minutes.
type piece = stripe.Minutes

// inventory is the blobs that a draft names in one piece.
type inventory map[catalog.Attempt]*wanted

type wanted struct {
	blob stripe.Blob
	// Each has a bit for each segment. A listed one is in its place in the target, with its right size. A sound one has
	// passed its checksums, in this run or, unless it is its turn, in one that has finished.
	listed, sound big.Int
	// vouched is when the last backup was finished, if that names the blob.
	vouched time.Time
	// sent says that this run has tried to copy or mend a segment.
	sent atomic.Bool
}

func bitOf(index int, segment stripe.Segment) int { return index*stripe.MaxData + segment.Number }

func (d *draft) inventory(ctx context.Context, p piece) (inventory, error) {
	all := inventory{}
	records, err := d.visit(ctx, p, func(b stripe.Blob) error {
		all[catalog.Attempt{Content: b.Content, Attempt: b.Attempt}] = &wanted{blob: b}
		return nil
	})
	d.lostRecords = d.manifest.Position.Objects + d.manifest.Position.Parts - records
	return all, err
}

// checkRecords lets a catalog that has lost records go only to a new target. Nothing may bring those back, and the rest still needs a backup.
func (r *run) checkRecords(d *draft) error {
	const loss = "the store's checkpoint lacks objects or parts that its log has made"
	if d.lostRecords <= 0 {
		return nil
	}
	if r.last.Exists() {
		return fmt.Errorf("%w: %s, and the last backup may hold them, so run mayfly fsck", ErrRefused, loss)
	}
	r.Logger.Error(loss, "records", d.lostRecords)
	return nil
}

// voucher is the last finished backup, as far as it can be read. It is of no use once its draft is nil.
type voucher struct {
	*draft
	finished time.Time
}

func (r *run) openVoucher(ctx context.Context, pieces []piece) (*voucher, error) {
	if !r.last.Exists() || r.Recheck == All {
		return &voucher{}, nil
	}
	manifest, _, err := backing.First(ctx, r.target, r.last.Key())
	if err != nil {
		return nil, err
	}
	last, err := openDraft(ctx, r.target, r.last)
	if err != nil {
		return &voucher{}, r.unlessDamage(err)
	}
	last.pieces = pieces
	return &voucher{last, manifest.Modified}, nil
}

// vouch notes the blobs that the last finished backup names. Any other that the target holds was left by a
// run that did not finish, and that may have ended between a copy and its check.
func (v *voucher) vouch(ctx context.Context, all inventory, p piece) error {
	if v.draft == nil {
		return nil
	}
	_, err := v.visit(ctx, p, func(b stripe.Blob) error {
		if w := all[catalog.Attempt{Content: b.Content, Attempt: b.Attempt}]; w != nil {
			w.vouched = v.finished
		}
		return nil
	})
	if err != nil {
		v.close()
	}
	return err
}

func (v *voucher) close() {
	if v.draft != nil {
		v.draft.close()
		v.draft = nil
	}
}

// unlessDamage notes damage to the last backup, which then only vouches for less, and returns any other error.
func (r *run) unlessDamage(err error) error {
	if isUnusable(err) {
		r.damaged.Store(true)
		return nil
	}
	return err
}

// find lists some minutes of the target, and notes which segments it has. It reports whether there are others too.
func (all inventory) find(ctx context.Context, t target, p piece, isDue turn) (surplus bool, err error) {
	for _, w := range all {
		if p.Hold(w.blob.Content) {
			w.listed.SetInt64(0)
		}
	}
	err = gc.WalkSegments(ctx, t, p, parallelListings, func(a catalog.Attempt, e backing.Entry) error {
		w := all[a]
		if w == nil {
			surplus = true
			return nil
		}
		if index, segment, ok := e.SegmentOf(w.blob); ok && segment.Size == e.Size {
			w.listed.SetBit(&w.listed, bitOf(index, segment), 1)
			if e.Modified.Before(w.vouched) && !isDue(e.Key) { // or else it may have been overwritten since
				w.sound.SetBit(&w.sound, bitOf(index, segment), 1)
			}
		}
		return nil
	})
	return surplus, err
}

// lack is a segment that the target is not known to hold sound.
type lack struct {
	stripe.Segment
	stripe stripe.Stripe
	of     *wanted
	bit    int
	listed bool
}

// lacking yields each blob's lacks only once it has found them all, so the caller may make those good meanwhile.
func (all inventory) lacking(yield func(lack) bool) {
	for _, w := range all {
		var lacks []lack
		for i := range w.blob.Stripes() {
			s := w.blob.Stripe(i)
			for _, segment := range s.Segments() {
				if bit := bitOf(i, segment); w.listed.Bit(bit) == 0 || w.sound.Bit(bit) == 0 {
					lacks = append(lacks, lack{segment, s, w, bit, w.listed.Bit(bit) == 1})
				}
			}
		}
		for _, l := range lacks {
			if !yield(l) {
				return
			}
		}
	}
}

func (all inventory) lackingBytes() (size int64) {
	for segment := range all.lacking {
		size += segment.Size
	}
	return size
}

// copySegments returns nil once the target has listed every segment of a draft, and each is known to be sound.
func (r *run) copySegments(ctx context.Context, d *draft) (err error) {
	if d.pieces == nil {
		if d.pieces, err = gc.Pieces(ctx, d.snapshot, r.blobsAtOnce); err != nil {
			return err
		}
	}
	last, err := r.openVoucher(ctx, d.pieces)
	if err != nil {
		return err
	}
	defer last.close()
	missing := map[string]bool{}
	for _, p := range d.pieces {
		all, err := d.inventory(ctx, p)
		if err == nil {
			err = r.checkRecords(d)
		}
		if err == nil {
			err = r.unlessDamage(last.vouch(ctx, all, p))
		}
		if err != nil {
			return err
		}
		surplus, err := r.copyPiece(ctx, all, p)
		if err != nil {
			return err
		}
		if r.damaged.Load() && r.Recheck == InTurn { // rot seldom comes alone, and a key that is refused never does
			r.Logger.Warn("the target is damaged, so all its segments are read")
			r.Recheck = All
			d.untidy = nil
			return r.copySegments(ctx, d)
		}
		if surplus {
			d.untidy = append(d.untidy, p)
		}
		for segment := range all.lacking {
			if r.missed[segment.Key] { // two moments name it, so the collector has not taken it in between
				return fmt.Errorf("%w, such as %s: run mayfly fsck --read, and write or delete the keys that it finds damaged", ErrBytesLost, segment.Key)
			}
			if len(missing) < backing.MaxKeys {
				missing[segment.Key] = true
			}
		}
	}
	r.missed = missing
	if len(missing) > 0 {
		return errors.New("some segments could not be read from the store's bucket")
	}
	return nil
}

func (r *run) copyPiece(ctx context.Context, all inventory, p piece) (surplus bool, err error) {
	isDue := r.turnIn(all)
	surplus, err = all.find(ctx, r.target, p, isDue)
	lacking := all.lackingBytes()
	if err != nil || lacking == 0 {
		return surplus, err
	}
	r.Progress.LackingBytes.Store(lacking)
	for _, listed := range []bool{false, true} { // the copies come first, so that a run which is killed has got on
		if err := r.supplyAll(ctx, all, listed); err != nil {
			return false, err
		}
	}
	sent := all.minutesSent()
	if sent.From >= sent.To {
		return surplus, nil
	}
	if len(all) <= r.fewSegments { // a listing of all minutes takes fewer requests
		sent = p
	}
	more, err := all.find(ctx, r.target, sent, isDue)
	return surplus || more, err
}

// minutesSent are those that must be listed again, to show that the copies have arrived.
func (all inventory) minutesSent() stripe.Minutes {
	sent := stripe.Minutes{From: stripe.AllMinutes().To}
	for _, w := range all {
		if minute := w.blob.Content.Minute(); w.sent.Load() {
			sent = stripe.Minutes{From: min(sent.From, minute), To: max(sent.To, minute+1)}
		}
	}
	return sent
}

func (r *run) supplyAll(ctx context.Context, all inventory, listed bool) error {
	copies, copying := errgroup.WithContext(ctx)
	room := newWindow()
	begun := 0
	var mu sync.Mutex
	for l := range all.lacking {
		if l.listed != listed {
			continue
		}
		leave, err := room.enter(copying, l.Size)
		if err != nil {
			break
		}
		begun++
		if begun%copiesPerLook == 0 { // so that a run which has been overtaken soon stops
			copies.Go(func() error { return r.target.checkStillOurs(copying) })
		}
		copies.Go(func() error {
			defer leave()
			err := r.supply(copying, l)
			if errors.Is(err, backing.ErrNotFound) || errors.Is(err, backing.ErrSpoilt) {
				return nil // it stays lacking
			}
			if err == nil {
				r.Progress.LackingBytes.Add(-l.Size)
				mu.Lock()
				defer mu.Unlock()
				l.of.sound.SetBit(&l.of.sound, l.bit, 1)
			}
			return err
		})
	}
	return cmp.Or(copies.Wait(), ctx.Err())
}

// supply sees to it that the target has a sound segment.
func (r *run) supply(ctx context.Context, l lack) error {
	send := r.copySegment
	if l.listed {
		switch err := r.verify(ctx, l.stripe, l.Segment); {
		case needsMending(err):
			r.damaged.Store(true)
			send = r.mendSegment
		case errors.Is(err, backing.ErrRejected) && r.Recheck != None:
			return fmt.Errorf("read the target, which --trust-target spares: %w", err)
		case !errors.Is(err, backing.ErrNotFound):
			return err
		}
	}
	l.of.sent.Store(true)
	err := send(ctx, l.stripe, l.Segment)
	if err == nil {
		r.Progress.Copied.Add(1)
		r.Progress.CopiedBytes.Add(l.Size)
	}
	return err
}

// verify reads a segment of the target, unless its server's word will do.
func (r *run) verify(ctx context.Context, s stripe.Stripe, segment stripe.Segment) error {
	if r.Recheck == None && r.HasSum(ctx, segment.Key, s.SegmentSum(segment)) {
		return nil
	}
	_, err := backing.GetSegment(ctx, r.target, s, segment)
	return err
}

// needsMending is given what verify has returned. A new copy gets the target's present KMS key.
func needsMending(err error) bool {
	return errors.Is(err, backing.ErrSpoilt) || errors.Is(err, object.ErrKeyRefused)
}

// mendSegment never deletes the spoilt one. That may be all that is left, and a late delete would take the sound one.
func (r *run) mendSegment(ctx context.Context, s stripe.Stripe, segment stripe.Segment) error {
	data, err := backing.GetSegment(ctx, r.Source, s, segment)
	if err == nil {
		err = r.target.checkStillOurs(ctx)
	}
	if err != nil {
		return err
	}
	return backing.RetryLong(ctx, func() error { return r.ReplaceSegment(ctx, segment.Key, data) })
}

func (r *run) copySegment(ctx context.Context, s stripe.Stripe, segment stripe.Segment) error {
	if !r.viaClient.Load() {
		if !r.HashesCopies { // the check comes first, or a rotten copy could stay in the target under a right checksum
			if _, err := backing.GetSegment(ctx, r.Source, s, segment); err != nil {
				return err
			}
		}
		switch err := backing.RetryLong(ctx, func() error { return r.CopyOnServer(ctx, segment.Key, s.SegmentSum(segment)) }); {
		case errors.Is(err, backing.ErrCopyUnverified), errors.Is(err, backing.ErrExists):
			if err = r.verify(ctx, s, segment); needsMending(err) {
				return r.mendSegment(ctx, s, segment)
			}
			if !errors.Is(err, backing.ErrNotFound) {
				return err
			}
		case !errors.Is(err, backing.ErrRejected):
			return err
		case r.viaClient.CompareAndSwap(false, true):
			r.Logger.Info("the server does not copy between these buckets, so the bytes pass through this machine", "because", err)
		}
	}
	data, err := backing.GetSegment(ctx, r.Source, s, segment)
	if err != nil {
		return err
	}
	err = r.target.Put(ctx, segment.Key, backing.AnyEncryption, data)
	if errors.Is(err, backing.ErrPlugged) { // the target has it with a wrong size
		return r.mendSegment(ctx, s, segment)
	}
	return err
}

// discardSurplus deletes the segments that a draft, which has been published, does not name, and that no later one can.
//
// The draft alone does not show the latter. It leaves out the writes that were under way, which the store may yet commit.
// So a segment goes only if the log has released it, or the store's bucket has deleted it. Others wait for the next run.
func (r *run) discardSurplus(ctx context.Context, d *draft) error {
	for _, p := range d.untidy {
		if err := r.discardSurplusIn(ctx, d, p); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) discardSurplusIn(ctx context.Context, d *draft, p piece) error {
	all, err := d.inventory(ctx, p)
	if err != nil {
		return err
	}
	isReleased := map[catalog.Attempt]bool{}
	err = d.snapshot.ReleasedBy(ctx, r.Reached, p, func(b stripe.Blob) error {
		isReleased[catalog.Attempt{Content: b.Content, Attempt: b.Attempt}] = true
		return nil
	})
	if err != nil {
		return err
	}
	var released, others []string
	discard := func() error {
		surplus, err := r.goneFromSource(ctx, others)
		surplus = append(surplus, released...)
		if err == nil {
			err = r.target.discard(ctx, surplus)
		}
		if err == nil {
			r.Progress.Deleted.Add(int64(len(surplus)))
		}
		released, others = nil, nil
		return err
	}
	err = gc.WalkSegments(ctx, r.target, p, parallelListings, func(a catalog.Attempt, e backing.Entry) error {
		switch {
		case all[a] != nil:
		case isReleased[a]:
			released = append(released, e.Key)
		default:
			others = append(others, e.Key)
		}
		if len(released)+len(others) < deletesAtOnce {
			return nil
		}
		return discard()
	})
	if err != nil {
		return err
	}
	return discard()
}

func (r *run) goneFromSource(ctx context.Context, keys []string) (gone []string, _ error) {
	var mu sync.Mutex
	looks, ctx := errgroup.WithContext(ctx)
	looks.SetLimit(parallelCopies)
	for _, key := range keys {
		looks.Go(func() error {
			if _, err := r.Source.Head(ctx, key, backing.AnyEncryption); !errors.Is(err, backing.ErrNotFound) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			gone = append(gone, key)
			return nil
		})
	}
	err := looks.Wait()
	return gone, err
}

package directory

// This file keeps a copy of a shard's pins in the bucket, for when the catalog is lost together with the shard's owner.
//
// Each copy has a key of its own, since a PUT that was given up may land late. The last key in order counts.

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/fleet/ownership"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/stripe"
)

const (
	pinFolder = "pins/"
	// pinCopyTimeout is how long a bucket in trouble may hold up the catalog's record, or a new owner.
	pinCopyTimeout = 2 * time.Second
)

// pinCopyName tells a copy from whatever else somebody has put beside it.
var pinCopyName = regexp.MustCompile(`/[0-9a-f]{16}-[0-9a-f]{16}-[0-9a-f]{8}$`)

func listPinCopies(ctx context.Context, bucket backing.Bucket, shard int) (copies []backing.Entry, err error) {
	err = backing.Walk(ctx, bucket, key(pinFolder, shard)+"/", "", func(e backing.Entry) error {
		if pinCopyName.MatchString(e.Key) {
			copies = append(copies, e)
		}
		return nil
	})
	return copies, err
}

func readPinCopy(ctx context.Context, bucket backing.Bucket, shard int) ([]pool.Pin, error) {
	ctx, cancel := context.WithTimeout(ctx, pinCopyTimeout)
	defer cancel()
	copies, err := listPinCopies(ctx, bucket, shard)
	if err != nil || len(copies) == 0 {
		return nil, err
	}
	record, err := backing.GetUnlessForgone(ctx, bucket, copies[len(copies)-1].Key)
	return decodePins(record, time.Now()), err
}

// adoptPinCopy takes up the copy, if that could not be read when the shard was taken. It reports whether that is done.
func (s *shard) adoptPinCopy() bool {
	s.mu.Lock()
	done := s.newerThanCopy == nil
	s.mu.Unlock()
	if done {
		return true
	}
	pins, err := readPinCopy(s.ctx, s.k.cfg.Bucket, s.index)
	if err != nil {
		return false
	}
	s.with(func(p *pool.Pool, now time.Duration) {
		for _, pin := range pins {
			if pin.For > 0 && pin.Stripe.Valid() && !s.newerThanCopy[pin.Stripe.ID] {
				p.Pin(now, pin.Stripe, pin.For)
			}
		}
		s.newerThanCopy = nil
	})
	return true
}

// overruleCopy keeps a copy that is still to be read from changing a stripe's pin. The caller holds s.mu.
func (s *shard) overruleCopy(id stripe.ID) {
	if s.newerThanCopy != nil {
		s.newerThanCopy[id] = true
	}
}

// copyUnread stands in the catalog's record while the copy is still to be read. No release pins it, since it is not valid.
func copyUnread() stripe.Stripe { return stripe.Stripe{Size: 1} }

// evictionMark stands in the copy for Handoff.Evicted, which a rebuilt catalog has lost. It is not valid either.
func evictionMark() stripe.Stripe { return stripe.Stripe{Size: 2} }

func hasMark(pins []pool.Pin, mark stripe.Stripe) bool {
	return slices.ContainsFunc(pins, func(pin pool.Pin) bool { return pin.Stripe == mark })
}

// withUnreadCopy adds to a record's pins what lets the next owner read the copy in this one's place: the mark, and
// an ended pin for each stripe about which the copy is out of date.
func withUnreadCopy(pins []pool.Pin, newerThanCopy map[stripe.ID]bool) []pool.Pin {
	if newerThanCopy == nil {
		return pins
	}
	pins = append(pins, pool.Pin{Stripe: copyUnread()})
	for id := range newerThanCopy {
		if len(pins) < 2*mostSavedPins {
			pins = append(pins, pool.Pin{Stripe: stripe.Stripe{ID: id}})
		}
	}
	return pins
}

// newerThanCopyIn is the inverse of withUnreadCopy.
func newerThanCopyIn(recorded []pool.Pin) map[stripe.ID]bool {
	if !hasMark(recorded, copyUnread()) {
		return nil
	}
	newer := map[stripe.ID]bool{}
	for _, pin := range recorded {
		newer[pin.Stripe.ID] = true
	}
	return newer
}

// pinCopier writes the copies of one owner.
type pinCopier struct {
	bucket backing.Bucket
	shard  int
	claim  ownership.Claim
	tries  int
	// inherited means that the shard had pins, so that an earlier owner's copy may be on its way.
	inherited bool
}

// write replaces the earlier copies. An empty record is written too, since it must outrank one that lands late.
func (c *pinCopier) write(ctx context.Context, record []byte) error {
	ctx, cancel := context.WithTimeout(ctx, pinCopyTimeout)
	defer cancel()
	if c.tries == 0 && len(record) == 0 && !c.inherited {
		// A shard that has never had pins gets no copy. But an earlier owner may have ended them and left one.
		if copies, err := listPinCopies(ctx, c.bucket, c.shard); err != nil || len(copies) == 0 {
			return err
		}
	}
	c.tries++
	own := fmt.Sprintf("%s/%016x-%016x-%08x", key(pinFolder, c.shard), c.claim.Epoch, c.claim.Term, c.tries)
	if err := c.bucket.Put(ctx, own, backing.AnyEncryption, record); err != nil {
		return err
	}
	copies, err := listPinCopies(ctx, c.bucket, c.shard)
	var earlier []string
	for _, other := range copies {
		if other.Key < own {
			earlier = append(earlier, other.Key)
		}
	}
	if err != nil || len(earlier) == 0 {
		return err
	}
	return c.bucket.Delete(ctx, earlier...)
}

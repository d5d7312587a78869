package directory

// This file keeps a shard's pins in the catalog, so that they outlast its owner.

import (
	"encoding/binary"
	"maps"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/stripe"
)

const (
	// mostSavedPins take 350 kB, and are about 80 GB of objects.
	mostSavedPins = 8192
	// pinBytesPerSecond keeps a long warm from filling the catalog's history with records.
	pinBytesPerSecond = 50_000
)

// savedPin is a pin as it is stored. A wrong clock makes it last longer or shorter, which costs only time.
type savedPin struct {
	Stripe stripe.Stripe
	Until  int64 // in Unix seconds
}

// recordPins saves the pins whenever they have changed.
func (s *shard) recordPins() {
	saved := [2]int{-1} // no version, since a catalog that was rebuilt has none
	copier, copied := pinCopier{bucket: s.k.cfg.Bucket, shard: s.index, claim: s.claim}, saved
	everPinned := false // a shard without pins costs the bucket nothing
	for pause := saveGap; sleep.For(s.ctx, pause); {
		adopted := s.adoptPinCopy()
		everPinned = everPinned || !adopted
		var pins []pool.Pin
		var version [2]int
		var ends pinEnds
		var taken time.Duration
		s.with(func(p *pool.Pool, now time.Duration) {
			taken = now
			version = p.PinsVersion()
			if version != saved || everPinned && version != copied {
				pins = p.Pins(now, mostSavedPins)
			}
			ends = endsOf(pins, now)
			for id, end := range ends { // a save that fails may still land
				s.recordedPins[id] = max(s.recordedPins[id], end)
			}
			everPinned = everPinned || len(s.recordedPins) > 0
		})
		record := encodePins(pins, time.Now())
		pause = saveGap + time.Duration(len(record))*time.Second/pinBytesPerSecond
		// The copy comes first, so that it is there when the operator is answered. If it fails, it is tried again.
		if everPinned && version != copied {
			if adopted && copier.write(s.ctx, record) == nil {
				copied = version
			} else {
				pause = max(pause, time.Second)
				pins = markCopyBehind(pins)
				record, ends = encodePins(pins, time.Now()), endsOf(pins, taken)
			}
		}
		if version == saved {
			continue
		}
		if err := s.k.shardRecords.savePins(s.ctx, s.index, s.claim, record); err == nil {
			saved = version
			s.mu.Lock()
			s.recordedPins = ends
			s.savedPins = true
			maps.DeleteFunc(s.unsavedPins, func(_ stripe.ID, made time.Duration) bool { return made <= taken })
			s.mu.Unlock()
		}
	}
}

// pinEnds says when pins run out, on the shard's clock.
type pinEnds map[stripe.ID]time.Duration

func endsOf(pins []pool.Pin, now time.Duration) pinEnds {
	ends := make(pinEnds, len(pins))
	for _, pin := range pins {
		ends[pin.Stripe.ID] = now + pin.For
	}
	return ends
}

// pinMayBeOnRecord reports whether the next owner might pin the stripe again. The caller holds s.mu.
func (s *shard) pinMayBeOnRecord(id stripe.ID) bool {
	_, named := s.recordedPins[id]
	return named || !s.savedPins
}

func encodePins(pins []pool.Pin, now time.Time) []byte {
	saved := make([]savedPin, len(pins))
	for i, pin := range pins {
		saved[i] = savedPin{pin.Stripe, now.Add(pin.For).Unix()}
	}
	record, _ := binary.Append(nil, binary.BigEndian, saved) // its fields have fixed sizes
	return record
}

// decodePins returns none if the record is damaged.
func decodePins(record []byte, now time.Time) (pins []pool.Pin) {
	saved := make([]savedPin, len(record)/binary.Size(savedPin{}))
	if _, err := binary.Decode(record, binary.BigEndian, saved); err != nil {
		return nil
	}
	for _, pin := range saved {
		pins = append(pins, pool.Pin{Stripe: pin.Stripe, For: time.Unix(pin.Until, 0).Sub(now)})
	}
	return pins
}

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
	ID    stripe.ID
	Size  uint32
	Data  uint8 // with largeSegments
	Key   stripe.KeyID
	Until int64 // in Unix seconds
}

// largeSegments is set beside a saved stripe's columns. No format before 8 has it.
const largeSegments = 1 << 7

// pinsVersion changes whenever a shard's record of pins would.
type pinsVersion struct {
	ofPool     [2]int
	copyUnread bool
	overruled  int
	evicted    bool
}

// recordPins saves the pins whenever they have changed.
func (s *shard) recordPins() {
	saved := pinsVersion{overruled: -1} // no version, since a catalog that was rebuilt has none
	copier, copied := pinCopier{bucket: s.k.cfg.Bucket, shard: s.index, claim: s.claim}, saved
	for pause := saveGap; sleep.For(s.ctx, pause); {
		adopted := s.adoptPinCopy()
		var pins []pool.Pin
		var version pinsVersion
		var ends pinEnds
		var taken time.Duration
		s.with(func(p *pool.Pool, now time.Duration) {
			taken = now
			version = pinsVersion{p.PinsVersion(), !adopted, len(s.newerThanCopy), p.DistrustsStrays()}
			s.offeredEviction = s.offeredEviction && version.evicted
			if version != saved || version != copied {
				pins = p.Pins(now, mostSavedPins)
			}
			ends = endsOf(pins, now)
			for id, end := range ends { // a save that fails may still land
				s.recordedPins[id] = max(s.recordedPins[id], end)
			}
			copier.inherited = copier.inherited || len(s.recordedPins) > 0
			pins = withUnreadCopy(pins, s.newerThanCopy)
		})
		record := encodePins(pins, time.Now())
		pause = saveGap + time.Duration(len(record))*time.Second/pinBytesPerSecond
		// The copy comes first, so that it is there when the operator is answered. If it fails, it is tried again.
		if version != copied {
			if version.evicted {
				pins = append(pins, pool.Pin{Stripe: evictionMark()})
			}
			if adopted && copier.write(s.ctx, encodePins(pins, time.Now())) == nil {
				copied = version
			} else {
				pause = max(pause, time.Second)
			}
			s.mu.Lock()
			s.offeredEviction = version.evicted
			s.mu.Unlock()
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
		if pin.Stripe.Valid() {
			ends[pin.Stripe.ID] = now + pin.For
		}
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
		s := pin.Stripe
		saved[i] = savedPin{s.ID, s.Size, s.Data, s.Key, now.Add(pin.For).Unix()}
		if s.LargeSegments {
			saved[i].Data |= largeSegments
		}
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
		s := stripe.Stripe{ID: pin.ID, Size: pin.Size, Data: pin.Data &^ largeSegments, Key: pin.Key, LargeSegments: pin.Data&largeSegments != 0}
		pins = append(pins, pool.Pin{Stripe: s, For: time.Unix(pin.Until, 0).Sub(now)})
	}
	return pins
}

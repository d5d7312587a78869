package directory

import (
	"slices"
	"time"

	"mayfly/internal/base/sleep"
	"mayfly/internal/fleet/pool"
	"mayfly/internal/fleet/wire"
)

// Lambda deactivates a function in a VPC after 14 days without a call, and then refuses
// calls for minutes. A pool fills its lowest slots first, so the highest would be inactive
// just when a rare peak needs them. The owner of a shard that is in use therefore calls its
// vacant slots in turn. The wall clock picks the slot, so a new owner carries on where the
// last one stopped, and nothing need be stored.
//
// A shard with no instances runs no function, because an idle store must cost nothing. After
// 14 idle days, reads come from the bucket until the functions are back.

// keepActiveEvery gives each of 128 slots a turn every 32 hours, or ten turns in 14 days.
// See journal/platform-as-documented.md.
const keepActiveEvery = 15 * time.Minute

func (s *shard) keepActive() {
	slots := s.k.cfg.Fleet.Shard(s.index).Slots
	for sleep.For(s.ctx, keepActiveEvery) {
		index, due := vacantSlotDue(time.Now(), slots, s.handoff().Instances)
		if !due {
			continue
		}
		slot := wire.NewSlot(s.index, index)
		if err := s.k.cfg.Hub.KeepActive(s.ctx, slot); err != nil {
			s.k.cfg.Logger.Debug("keeping a function active", "slot", slot, "error", err)
		}
	}
}

// vacantSlotDue returns the slot whose turn it is, and whether it needs a call.
func vacantSlotDue(now time.Time, slots int, instances []pool.Known) (index int, due bool) {
	if len(instances) == 0 {
		return 0, false
	}
	index = int(now.UnixNano() / int64(keepActiveEvery) % int64(slots))
	return index, !slices.ContainsFunc(instances, func(in pool.Known) bool { return in.Index == index })
}

// A shard with no instances has checkedSlots of its functions checked every checkEvery. That is enough, and often
// enough, for package health to report their failure for as long as it lasts.
const (
	checkEvery   = 10 * time.Second
	checkedSlots = 3
)

// checkWhileIdle takes the highest slots, which a fleet that is too small lacks first.
func (s *shard) checkWhileIdle() {
	slots := s.k.cfg.Fleet.Shard(s.index).Slots
	for sleep.For(s.ctx, checkEvery) {
		for index := max(0, slots-checkedSlots); index < slots && len(s.handoff().Instances) == 0; index++ {
			s.k.cfg.Hub.Check(s.ctx, wire.NewSlot(s.index, index))
		}
	}
}

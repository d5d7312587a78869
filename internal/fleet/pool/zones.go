package pool

// A fleet is cut evenly between its zones, and each zone's part into shards. Every stripe has one
// shard in each zone, so no zone needs another's instances. Shards are numbered across the zones in
// turn: with three zones, shard 4 is the second of the second zone.

import (
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// ZoneCount is 1 for a fleet without zones.
func (f Fleet) ZoneCount() int { return max(1, len(f.Zones)) }

// ZoneName is empty for a fleet without zones.
func (f Fleet) ZoneName(zone int) string {
	if len(f.Zones) == 0 {
		return ""
	}
	return f.Zones[zone]
}

// ShardsInZone is the number of shards in each zone.
func (f Fleet) ShardsInZone() int {
	slots := wire.SlotsPerShard * f.ZoneCount()
	return max(1, (f.MaxInstances+slots-1)/slots)
}

// Shards is the number of shards in all zones.
func (f Fleet) Shards() int { return f.ShardsInZone() * f.ZoneCount() }

// Split returns a shard's zone, and its number within that zone.
func (f Fleet) Split(shard int) (zone, within int) {
	return shard % f.ZoneCount(), shard / f.ZoneCount()
}

// ShardsOf lists the shards of a zone.
func (f Fleet) ShardsOf(zone int) (shards []int) {
	for within := range f.ShardsInZone() {
		shards = append(shards, within*f.ZoneCount()+zone)
	}
	return shards
}

// ShardOf returns the shard in which a zone keeps a stripe.
func (f Fleet) ShardOf(id stripe.ID, zone int) int {
	return id.Position().Shard(f.ShardsInZone())*f.ZoneCount() + zone
}

// Slots lists every function that the fleet may call.
func (f Fleet) Slots() (slots []wire.Slot) {
	for zone := range f.ZoneCount() {
		slots = append(slots, f.SlotsOf(zone)...)
	}
	return slots
}

// SlotsOf lists those of one zone.
func (f Fleet) SlotsOf(zone int) (slots []wire.Slot) {
	for _, shard := range f.ShardsOf(zone) {
		for i := range f.Shard(shard).Slots {
			slots = append(slots, wire.NewSlot(shard, i))
		}
	}
	return slots
}

// Function returns a slot's name on the platform: PREFIX-SHARD-INDEX, or PREFIX-ZONE-SHARD-INDEX.
func (f Fleet) Function(prefix string, slot wire.Slot) string {
	zone, within := f.Split(slot.Shard())
	if name := f.ZoneName(zone); name != "" {
		prefix += "-" + name
	}
	return wire.NewSlot(within, slot.Index()).Function(prefix)
}

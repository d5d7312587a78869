package directory

// This file keeps the homes of all zones up to date. They follow the roster, and not the claims, so
// they change once for each gateway that comes or goes. The shards catch up within a poll.

import (
	"context"
	"slices"
	"time"

	"mayfly/internal/cluster/membership"
	"mayfly/internal/fleet/ownership"
	"mayfly/internal/fleet/wire"
	"mayfly/internal/stripe"
)

// Home returns the peer address of a stripe's home in this zone. If no gateway is willing, each is its own home.
func (k *Keeper) Home(id stripe.ID) (address string, here bool) {
	home := k.Sharings()[k.zone].HomeOf(id.Position())
	return home.Address, home.Name == k.name || home.Name == ""
}

// youngAtFormerHome is for how long a former home may have stripes that instances lack.
const youngAtFormerHome = 2 * time.Second

// pastSharings are those that this zone had lately, the newest first.
type pastSharings struct {
	roster []ownership.Gateway // of the present one
	ended  []endedSharing
}

type endedSharing struct {
	ownership.Sharing
	at time.Time
}

// endedBy adds the sharing that a new roster ends, as the gateway named self sees it.
func (p pastSharings) endedBy(roster []ownership.Gateway, self string, shards int) *pastSharings {
	if slices.Equal(p.roster, roster) {
		return &p
	}
	isSelf := func(g ownership.Gateway) bool { return g.Name == self }
	before := p.roster
	if !slices.ContainsFunc(before, isSelf) { // a newcomer may never have seen the roster that it has joined
		before = slices.DeleteFunc(slices.Clone(roster), isSelf)
	}
	recent := slices.DeleteFunc(slices.Clone(p.ended), endedSharing.isOld)
	return &pastSharings{roster, slices.Insert(recent, 0, endedSharing{ownership.Share(shards, before), time.Now()})}
}

func (s endedSharing) isOld() bool { return time.Since(s.at) > youngAtFormerHome }

func (p pastSharings) homesOf(position stripe.Position) (homes []ownership.Gateway) {
	for _, s := range p.ended {
		if home := s.HomeOf(position); !s.isOld() && !slices.Contains(homes, home) {
			homes = append(homes, home)
		}
	}
	return homes
}

// FormerHomes implements fleet.Directory. It leaves out a gateway that is slow or gone, since the bucket may answer sooner.
func (k *Keeper) FormerHomes(id stripe.ID) (addresses []string) {
	for _, former := range k.past.Load().homesOf(id.Position()) {
		isSound := func(m membership.Gateway) bool {
			return m.Peer == former.Address && !m.Slow && !k.detector.refuses(m.Peer)
		}
		if _, here := k.Home(id); here && former.Name != k.name && slices.ContainsFunc(k.cfg.Roster.Members(), isSound) {
			addresses = append(addresses, former.Address)
		}
	}
	return addresses
}

// OtherHomes implements fleet.Directory.
func (k *Keeper) OtherHomes(id stripe.ID) (addresses []string) {
	for zone, sharing := range k.Sharings() {
		if home := sharing.HomeOf(id.Position()); zone != k.zone && home.Name != "" {
			addresses = append(addresses, home.Address)
		}
	}
	return addresses
}

// Guard runs a call to another gateway, and ends it if that gateway stops answering. One whose
// port refuses is taken for dead, and its stripes have other homes a moment later.
func (k *Keeper) Guard(ctx context.Context, address string, call func(context.Context) error) error {
	return k.detector.guard(ctx, address, readSilenceLimit, call)
}

// Sharings says how each zone's gateways share its work, in the order of the fleet's zones. Do not change the result.
func (k *Keeper) Sharings() []ownership.Sharing { return *k.sharings.Load() }

// Links returns the addresses to which a slot's instance should keep sockets: those of its shard's homes.
func (k *Keeper) Links(slot wire.Slot) (addresses []string) {
	zone, shard := k.cfg.Fleet.Split(slot.Shard())
	var names []string
	for _, home := range k.Sharings()[zone].Homes {
		if home.Shard == shard {
			names = append(names, home.Gateway.Name)
		}
	}
	for _, m := range k.cfg.Roster.Members() {
		if slices.Contains(names, m.Name) {
			addresses = append(addresses, m.Link)
		}
	}
	return addresses
}

// ZoneLinks returns the addresses at which instances dial the gateways of this zone.
func (k *Keeper) ZoneLinks() (addresses []string) {
	for _, m := range k.cfg.Roster.Members() {
		if m.Zone == k.cfg.Fleet.ZoneName(k.zone) && !m.Slow && !k.detector.refuses(m.Peer) { // an instance stays awake until all have answered
			addresses = append(addresses, m.Link)
		}
	}
	return addresses
}

// followRoster runs apart from own, which may wait for the catalog.
func (k *Keeper) followRoster() {
	for {
		changed := k.cfg.Roster.Changed()
		k.share()
		select {
		case <-changed:
		case <-k.reshare:
		case <-k.ctx.Done():
			return
		}
	}
}

func (k *Keeper) share() {
	f := k.cfg.Fleet
	sharings := make([]ownership.Sharing, f.ZoneCount())
	for zone := range sharings {
		roster := k.roster(zone)
		sharings[zone] = ownership.Share(f.ShardsInZone(), roster)
		if zone == k.zone {
			k.past.Store(k.past.Load().endedBy(roster, k.name, f.ShardsInZone()))
		}
	}
	k.sharings.Store(&sharings)
}

// roster lists the gateways of a zone, and marks those whose ports refuse.
func (k *Keeper) roster(zone int) (roster []ownership.Gateway) {
	for _, m := range k.cfg.Roster.Members() {
		if m.Zone == k.cfg.Fleet.ZoneName(zone) {
			roster = append(roster, ownership.Gateway{Name: m.Name, Address: m.Peer, Draining: m.Draining || m.Slow, Dead: k.detector.refuses(m.Peer)})
		}
	}
	return roster
}

// shardOf returns a stripe's shard in this gateway's zone.
func (k *Keeper) shardOf(id stripe.ID) int { return k.cfg.Fleet.ShardOf(id, k.zone) }

// shardsOf returns its shard in each zone that has ever had a gateway, and in this one.
func (k *Keeper) shardsOf(id stripe.ID) (shards []int) {
	for zone := range k.cfg.Fleet.ZoneCount() {
		shard := k.cfg.Fleet.ShardOf(id, zone)
		if _, claim := k.find(shard); zone == k.zone || claim.Owner != "" {
			shards = append(shards, shard)
		}
	}
	return shards
}

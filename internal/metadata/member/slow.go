package member

// This file connects the member to package slowness. A slow member goes on voting, but it does
// not lead, and it tells the gateways that probe it to use another.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"mayfly/internal/base/sleep"
)

// watchedMember implements slowness.Node.
type watchedMember struct{ *Member }

func (m *Member) watchSpeed(ctx context.Context) {
	if len(m.cfg.Members) > 1 {
		m.speed.Run(ctx, watchedMember{m}, m.cfg.Logger)
	}
}

// Ping includes a write to the member's own disk, as each batch does.
func (m watchedMember) Ping(ctx context.Context, choice int) error {
	m.touchDisk()
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(m.cfg.Members)), func(name string) bool { return name == m.cfg.Name })
	_, err := m.ask(ctx, m.cfg.Members[others[choice%len(others)]])
	return err
}

func (m watchedMember) PeerDelays(context.Context) (delays []time.Duration) {
	for _, other := range *m.polled.Load() {
		delays = append(delays, other.Delay)
	}
	return delays
}

// Saturated is false, since members do not measure their load. One that is late only because it leads hands that on, and
// so does the next. Then the third has no peer that is not slow, and keeps the leadership.
func (m watchedMember) Saturated() bool { return false }

// Starved is false, since a member's work is small calls, which its pings stand for.
func (m watchedMember) Starved(context.Context) bool { return false }

func (m watchedMember) SetSlow(slow bool) { m.slow.Store(slow) }

// yieldWhileSlow hands the leadership to the quickest member that is fit for it.
func (l *incarnation) yieldWhileSlow(ctx context.Context, s *server) {
	unfit := func(o Status) bool {
		return o.Epoch != l.epoch || !o.Led || o.Slow || o.BucketTrouble != "" || o.Space == nil
	}
	for sleep.For(ctx, pollEvery) {
		if !l.member.slow.Load() || !s.leads() {
			continue
		}
		if successors := slices.DeleteFunc(slices.Clone(*l.member.polled.Load()), unfit); len(successors) > 0 {
			successor := slices.MinFunc(successors, func(a, b Status) int { return cmp.Compare(a.Delay, b.Delay) })
			l.logger.Warn("this member is slow, so it hands the leadership on", "to", successor.Name)
			_ = council{l.member, s}.HandOver(ctx, l.member.cfg.Members[successor.Name]) // or else in the next round
		}
	}
}

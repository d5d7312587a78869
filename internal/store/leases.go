package store

// A lease keeps a content from the collector during an agent's download, which may go on at any gateway.
//
// Leases run out by a clock that this gateway keeps for each agent, and that advances only while it hears from that
// agent. So if either is paused, or they are cut apart, the lease lasts until its ticket ends.

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"mayfly/internal/stripe"
)

const (
	// leaseTime is the least time for which Lease keeps a content. Agents renew far more often.
	leaseTime = 30 * time.Second
	// longestGap is the most that one message from an agent advances its clock, unless the agent reports that it ran
	// longer.
	longestGap = time.Second
	// maxLessees is how many agents get a clock of their own. The leases of any others run out in real time.
	maxLessees = 4096
	// savedLifeStep rounds the life of saved leases up, so that their record does not change every second. Each gateway
	// that inherits a lease may thus lengthen it by this much.
	savedLifeStep = 10 * time.Second
)

// Lease keeps an excerpt's bytes from being collected for a while, if they are still there. If the agent falls silent,
// they are kept for as long as life. If agent is empty, the lease runs out in real time.
func (s *Store) Lease(agent string, e Excerpt, life time.Duration) {
	s.inUse.mu.Lock()
	defer s.inUse.mu.Unlock()
	s.inUse.lessees.lease(agent, e.Blobs[0].Content, life, time.Now())
}

// HeardFrom advances an agent's clock, because the agent is running and so could have renewed its leases. rested is how
// long it reports having run without polling this gateway. That time counts too, since it could renew elsewhere.
func (s *Store) HeardFrom(agent string, rested time.Duration) {
	s.inUse.mu.Lock()
	defer s.inUse.mu.Unlock()
	if l := s.inUse.lessees.named[agent]; l != nil {
		l.hear(time.Now(), max(rested, longestGap))
	}
}

// savedLessee is one agent's leases as the bucket holds them. It has no date, since clocks may differ.
type savedLessee struct {
	Agent    []byte // which need not be text
	Life     time.Duration
	Contents []stripe.ContentID
}

// SavedLeases encodes the leases of agents that have names, for a gateway that outlives this one.
func (s *Store) SavedLeases() []byte {
	s.inUse.mu.Lock()
	saved := s.inUse.lessees.saved(time.Now())
	s.inUse.mu.Unlock()
	if len(saved) == 0 {
		return nil
	}
	slices.SortFunc(saved, func(a, b savedLessee) int { return bytes.Compare(a.Agent, b.Agent) })
	for _, l := range saved {
		slices.SortFunc(l.Contents, func(a, b stripe.ContentID) int { return bytes.Compare(a[:], b[:]) })
	}
	record, _ := cbor.Marshal(saved) // bytes and numbers always encode
	return record
}

// InheritLeases takes over the leases that another process saved, and returns their contents. It ignores a damaged
// record.
func (s *Store) InheritLeases(record []byte) (contents []stripe.ContentID) {
	var saved []savedLessee
	_ = cbor.Unmarshal(record, &saved)
	s.inUse.mu.Lock()
	defer s.inUse.mu.Unlock()
	for _, l := range saved {
		for _, content := range l.Contents {
			s.inUse.lessees.lease(string(l.Agent), content, l.Life, time.Now())
		}
		contents = append(contents, l.Contents...)
	}
	return contents
}

// lessees holds the leases of all agents. It reads no clock.
type lessees struct {
	named    map[string]*lessee
	nameless leases
	swept    time.Time
}

type lessee struct {
	leases
	ownTime time.Time
	heard   time.Time
	ends    time.Time // with the last of its tickets
}

func (l *lessee) hear(now time.Time, most time.Duration) {
	l.ownTime = l.ownTime.Add(min(now.Sub(l.heard), most))
	l.heard = now
}

func (all *lessees) lease(agent string, content stripe.ContentID, life time.Duration, now time.Time) {
	all.sweep(now)
	l := all.named[agent]
	if l == nil && (agent == "" || len(all.named) >= maxLessees) {
		all.nameless.add(content, now)
		return
	}
	if l == nil {
		l = &lessee{ownTime: now, heard: now}
		all.named[agent] = l
	}
	l.hear(now, longestGap)
	l.add(content, l.ownTime)
	if ends := now.Add(life); ends.After(l.ends) {
		l.ends = ends
	}
}

func (all *lessees) sweep(now time.Time) {
	if now.Sub(all.swept) < time.Second {
		return
	}
	all.swept = now
	all.nameless.sweep(now)
	for agent, l := range all.named {
		l.sweep(l.ownTime)
		if len(l.until) == 0 || now.After(l.ends) {
			delete(all.named, agent)
		}
	}
}

func (all *lessees) contents(now time.Time) []stripe.ContentID {
	all.sweep(now)
	contents := slices.Collect(maps.Keys(all.nameless.until))
	for _, l := range all.named {
		contents = slices.AppendSeq(contents, maps.Keys(l.until))
	}
	return contents
}

func (all *lessees) saved(now time.Time) (saved []savedLessee) {
	all.sweep(now)
	for agent, l := range all.named {
		life := l.ends.Sub(now).Round(savedLifeStep) + savedLifeStep/2
		saved = append(saved, savedLessee{[]byte(agent), life, slices.Collect(maps.Keys(l.until))})
	}
	return saved
}

// leases is a set of contents that forgets each after leaseTime, or up to a second
// more. It holds no more than this gateway can be asked for in that time.
type leases struct {
	until map[stripe.ContentID]time.Time
	swept time.Time
}

func (l *leases) add(content stripe.ContentID, now time.Time) {
	l.sweep(now)
	if l.until == nil {
		l.until = map[stripe.ContentID]time.Time{}
	}
	l.until[content] = now.Add(leaseTime)
}

func (l *leases) sweep(now time.Time) {
	if now.Sub(l.swept) < time.Second {
		return
	}
	l.swept = now
	for content, until := range l.until {
		if now.After(until) {
			delete(l.until, content)
		}
	}
}

package traffic

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"mayfly/lab/check/history"
)

const (
	keysPerGroup = 4
	// groupTurns keeps each key's history short enough to search.
	groupTurns = 600
)

// key remembers the content last seen under it, as a guess for conditions and ranges.
type key struct {
	name string
	seen atomic.Uint64
}

func (k *key) guess() history.Content { return history.Content(k.seen.Load()) }

// note learns from an operation on the key.
func (k *key) note(op history.Op) history.Op {
	if op.Outcome == history.Done && op.Kind != history.Part {
		k.seen.Store(uint64(op.Version.Content))
	} else if op.Outcome == history.Absent && op.Kind != history.Copy {
		k.seen.Store(0)
	}
	return op
}

// group is the keys under one prefix.
type group struct {
	prefix string
	keys   [keysPerGroup]key
	turns  int
}

func (g *group) any(random *rand.Rand) *key { return &g.keys[random.IntN(keysPerGroup)] }

// keyspace has a few groups that clients fight over, and replaces each when it
// has had its turns. Retired groups go cold, and are still read now and then.
type keyspace struct {
	prefix  string
	mu      sync.Mutex
	active  []*group
	retired []*group
}

func newKeyspace(prefix string, groups int) *keyspace {
	k := &keyspace{prefix: prefix}
	for i := range groups {
		k.active = append(k.active, k.newGroup())
		k.active[i].turns = i * groupTurns / groups // so that they do not retire together
	}
	return k
}

func (k *keyspace) newGroup() *group {
	g := &group{prefix: fmt.Sprintf("%s%06d/", k.prefix, len(k.active)+len(k.retired))}
	for i := range g.keys {
		g.keys[i].name = fmt.Sprint(g.prefix, i)
	}
	return g
}

// turn picks an active group, and reports whether this turn is its last.
func (k *keyspace) turn(random *rand.Rand) (g *group, last bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	i := random.IntN(len(k.active))
	g = k.active[i]
	g.turns++
	if g.turns < groupTurns {
		return g, false
	}
	k.active[i] = k.newGroup()
	k.retired = append(k.retired, g)
	return g, true
}

// cold picks a retired group, or an active one while there is none.
func (k *keyspace) cold(random *rand.Rand) *group {
	k.mu.Lock()
	defer k.mu.Unlock()
	if len(k.retired) == 0 {
		return k.active[random.IntN(len(k.active))]
	}
	return k.retired[random.IntN(len(k.retired))]
}

package mount

import (
	"sync"
	"time"
)

// nameLocks has a lock for each key. It is held from a request about the key until the tree agrees with its answer.
type nameLocks struct {
	mu   sync.Mutex
	busy map[string]*nameLock
}

type nameLock struct {
	sync.Mutex
	wanted int
	asked  time.Time // when a holder last sent a lookup that was answered
}

func (n *nameLocks) lock(key string) (unlock func()) {
	_, unlock = n.take(key)
	return unlock
}

func (n *nameLocks) take(key string) (_ *nameLock, unlock func()) {
	n.mu.Lock()
	if n.busy == nil {
		n.busy = map[string]*nameLock{}
	}
	l := n.busy[key]
	if l == nil {
		l = &nameLock{}
		n.busy[key] = l
	}
	l.wanted++
	n.mu.Unlock()

	l.Lock()
	return l, func() {
		l.Unlock()
		n.mu.Lock()
		defer n.mu.Unlock()
		if l.wanted--; l.wanted == 0 {
			delete(n.busy, key)
		}
	}
}

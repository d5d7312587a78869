// Package recent remembers the keys that were written last, in bounded memory.
package recent

// Map keeps two generations of entries. When the newer is full, the older is forgotten
// whole, so an entry costs no bookkeeping. The zero value is empty. It is not safe for
// concurrent use.
type Map[K comparable, V any] struct {
	newer, older map[K]V
}

// Get returns a key's value, or the zero value if it was never put or has been forgotten.
func (m *Map[K, V]) Get(key K) V {
	if value, found := m.newer[key]; found {
		return value
	}
	return m.older[key]
}

// Put sets a key's value. The map then has the last atLeast keys that were put, and
// at most twice as many.
func (m *Map[K, V]) Put(key K, value V, atLeast int) {
	_, found := m.newer[key]
	full := !found && len(m.newer) >= atLeast
	if m.newer == nil || full {
		m.older = m.newer
		m.newer = map[K]V{}
	}
	m.newer[key] = value
}

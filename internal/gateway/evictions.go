package gateway

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"mayfly/internal/protocol"
	"mayfly/internal/stripe"
)

const (
	// mostEvictions are remembered for agents, which takes 1 MiB. Agents ask each second, so only one that is away misses any.
	mostEvictions = 1 << 15
	// A content is evicted stripe by stripe, beside others. It is noted again only after sameEviction, or after so many others.
	sameEviction      = 500 * time.Millisecond
	evictedSideBySide = 128
)

// evictionLog is what this gateway tells agents of the operator's evictions.
type evictionLog struct {
	mu      sync.Mutex
	entries []loggedEviction
}

type loggedEviction struct {
	content uint64
	// at is in Unix nanoseconds, and rises from entry to entry. So it also numbers them, across a restart too.
	at int64
}

func (l *evictionLog) note(id stripe.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	entry := loggedEviction{protocol.ContentTag(id.Content), time.Now().UnixNano()}
	recent := l.entries[max(0, len(l.entries)-evictedSideBySide):]
	if slices.ContainsFunc(recent, func(e loggedEviction) bool { return e.content == entry.content && entry.at-e.at < int64(sameEviction) }) {
		return
	}
	if len(recent) > 0 {
		entry.at = max(entry.at, recent[len(recent)-1].at+1)
	}
	l.entries = append(l.entries[max(0, len(l.entries)+1-mostEvictions):], entry)
}

func (l *evictionLog) after(last int64) protocol.Evictions {
	l.mu.Lock()
	defer l.mu.Unlock()
	first, _ := slices.BinarySearchFunc(l.entries, last+1, func(e loggedEviction, at int64) int { return cmp.Compare(e.at, at) })
	page := protocol.Evictions{Last: last}
	for _, e := range l.entries[first:min(len(l.entries), first+protocol.EvictionsPage)] {
		// An entry also stands for the evictions of its content that were left out after it.
		age := max(0, time.Since(time.Unix(0, e.at))-sameEviction)
		page.Contents = append(page.Contents, protocol.Eviction{Content: e.content, AgeMs: age.Milliseconds()})
		page.Last = e.at
	}
	return page
}

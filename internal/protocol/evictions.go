package protocol

import (
	"github.com/cespare/xxhash/v2"

	"mayfly/internal/stripe"
)

const (
	// EvictionsPath answers a GET with Evictions: those after the number in AfterHeader, or all that the gateway remembers.
	// An operator's eviction reaches every gateway, so an agent that has a cache on disk follows just one.
	EvictionsPath = Prefix + "evictions"
	AfterHeader   = HeaderPrefix + "After"
	// EvictionsPage is the most that one answer lists.
	EvictionsPage = 1000
)

// Evictions lists contents that an operator has evicted.
type Evictions struct {
	Contents []Eviction `json:"contents,omitempty"`
	// Last is what to send in AfterHeader next time. It means nothing to another gateway.
	Last int64 `json:"last"`
}

// Eviction gives its time as an age, so that no two machines' clocks are compared.
type Eviction struct {
	Content uint64 `json:"c"` // a ContentTag
	AgeMs   int64  `json:"ms"`
}

// ContentTag names a content to agents. It grants nothing.
func ContentTag(id stripe.ContentID) uint64 { return xxhash.Sum64(id[:]) }

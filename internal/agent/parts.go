package agent

import (
	"maps"
	"net/http"
	"strconv"
	"sync"

	"mayfly/internal/agent/route"
)

// partsUnderWay counts the parts of uploads that each gateway has from this agent. The zero value is ready.
type partsUnderWay struct {
	mu        sync.Mutex
	byAddress map[string]int
}

// keyOfWrite says where a write should go.
func (p *partsUnderWay) keyOfWrite(r *http.Request) route.Key {
	part := partNumber(r)
	if part == 0 {
		return keyOf(r, 0)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return keyOf(r, part-1).Beside(maps.Clone(p.byAddress))
}

func (p *partsUnderWay) add(address string, change int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byAddress == nil {
		p.byAddress = map[string]int{}
	}
	p.byAddress[address] += change
	if p.byAddress[address] == 0 {
		delete(p.byAddress, address)
	}
}

// partNumber is 0 for a request that is no part.
func partNumber(r *http.Request) uint64 {
	part, _ := strconv.ParseUint(r.URL.Query().Get("partNumber"), 10, 64) // the gateway refuses a bad one
	return part
}

package agent

import (
	"maps"
	"net/http"
	"strconv"
	"sync"

	"mayfly/internal/agent/route"
	"mayfly/internal/agent/uploader"
)

// partsUnderWay counts the parts of uploads that each gateway has from this agent. The zero value is ready.
type partsUnderWay struct {
	mu        sync.Mutex
	byAddress map[string]int
}

// keyOfWrite says where a write should go.
func (p *partsUnderWay) keyOfWrite(r *http.Request, part int) route.Key {
	if part == 0 {
		return keyOf(r, 0)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return keyOf(r, uint64(part-1)).Beside(maps.Clone(p.byAddress))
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

// partOf returns the upload that a request names, and the part's number. That is 0 for a request that names no part.
func partOf(r *http.Request) uploader.Part {
	if r.URL.RawQuery == "" {
		return uploader.Part{}
	}
	query := r.URL.Query()
	number, _ := strconv.ParseUint(query.Get("partNumber"), 10, 31) // the gateway refuses a bad one
	return uploader.Part{Upload: query.Get("uploadId"), Number: int(number)}
}

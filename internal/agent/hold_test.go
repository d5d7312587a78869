package agent_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"mayfly/internal/agent/blocks"
	"mayfly/internal/protocol"
)

// hold opens a key as a mount does.
func (s *site) hold(line string, headers ...string) *http.Response {
	r := s.request(line, nil, headers...)
	r.Header.Set(protocol.HoldHeader, "1")
	response, err := s.http.Do(r)
	must(s.t, err)
	return response
}

func TestOpenFilesLeaveConnectionsForOtherTasks(t *testing.T) {
	s := newSite(t, options{gateways: 1, memory: 128 << 20})
	data := s.putLong("/bkt/k", protocol.LeastPlanned)
	for held := 0; ; held++ {
		answer := s.hold("GET /bkt/k")
		defer answer.Body.Close()
		if answer.StatusCode != http.StatusOK || answer.ContentLength != protocol.LeastPlanned || held > 400 {
			t.Fatalf("after %d holds comes %s, of %d bytes", held, answer.Status, answer.ContentLength)
		}
		if answer.Header.Get(protocol.HeldHeader) == "" {
			break
		}
	}
	s.expect(s.open("GET /bkt/k"), 200, data)
}

func TestAHeldVersionOutlivesItsKeyAndItsGatewayUntilItsClientHangsUp(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	const size = 20<<20 + 5
	data := s.putLong("/bkt/k", size)
	home := s.homeOf("/bkt/k")
	s.finish(s.hold("GET /bkt/k", "As: bob")).is(403)
	held := s.hold("GET /bkt/k")
	defer held.Body.Close()
	read := func(id string, from, to int64) *http.Response {
		return s.open("GET /", protocol.HeldHeader+": "+id, fmt.Sprintf("Range: bytes=%d-%d", from, to-1))
	}
	id := held.Header.Get(protocol.HeldHeader)

	s.do("DELETE /bkt/k", nil).is(204)
	home.kill()
	for _, r := range [][2]int64{{9 << 20, size}, {0, 1}, {size - 1, size}, {1000, 17 << 20}} {
		s.expect(read(id, r[0], r[1]), 206, data.cut(r[0], r[1]))
	}
	s.finish(read(id, 5, size+1)).is(410)
	s.finish(read("guessed", 0, 1)).is(410)

	held.Body.Close()
	s.eventually("the hold has ended", func() bool {
		response := read(id, 0, 1)
		defer response.Body.Close()
		return response.StatusCode == http.StatusGone
	})
}

func TestARevokedHoldGetsNoBytesThatAnotherTaskHasFetched(t *testing.T) {
	s := newSite(t, options{gateways: 1, mayKeep: true})
	const size = 2 << 20
	data := s.putLong("/bkt/k", size)
	s.do("PUT /bkt/k?acl", nil, "X-Amz-Grant-Read: id=bob").is(200)
	held := s.hold("GET /bkt/k", "As: bob")
	defer held.Body.Close()
	read := func() *http.Response {
		s.expect(s.open("GET /bkt/k"), 200, data)
		return s.open("GET /", protocol.HeldHeader+": "+held.Header.Get(protocol.HeldHeader), fmt.Sprint("Range: bytes=0-", size-1))
	}
	s.expect(read(), 206, data)
	s.do("PUT /bkt/k?acl", nil, "X-Amz-Acl: private").is(200)
	time.Sleep(2 * blocks.Life)
	s.finish(read()).is(503)
}

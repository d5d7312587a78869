package agent_test

import (
	"bytes"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The gateway is paused before it reads the request, or just after the agent's reply has been
// sent. It never learns that the agent has hung up, so no closed socket can save the delete.
func TestAWriteThatTheAgentGaveUpCannotReviveADeletedKey(t *testing.T) {
	for name, pauseAt := range map[string]string{"before the request": "PUT /bkt/k ", "after the reply": "\x00"} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, options{gateways: 2})
			home := s.homeOf("/bkt/k")
			var asked atomic.Bool
			var pausing sync.Once
			home.hidesHangUps.Store(true)
			home.relayed.Store(func(data []byte) {
				if bytes.HasPrefix(data, []byte(pauseAt)) {
					pausing.Do(home.pause)
				}
				if bytes.HasPrefix(data, []byte("HTTP/1.1 102 ")) {
					asked.Store(true)
				}
			})
			s.do("PUT /bkt/k", []byte("data")).is(200)
			s.do("DELETE /bkt/k", nil).is(204)
			asked.Store(false)
			home.resume()
			s.eventually("the gateway has ended the first try, or asks about it in vain", func() bool {
				return asked.Load() || home.count("PutObject OK")+home.count("PutObject Service Unavailable") > 0
			})
			s.do("GET /bkt/k", nil).is(404)
		})
	}
}

func TestWritersOfOneKeyAllSucceed(t *testing.T) {
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, options{gateways: 2, tls: secure})
			var writers sync.WaitGroup
			for range 8 {
				writers.Go(func() {
					for range 5 {
						s.do("PUT /bkt/k", random(10_000), "Expect: 100-continue").is(200)
						s.do("PUT /bkt/k", nil, "Expect: 100-continue").is(200)
						s.do("DELETE /bkt/k", []byte("a body that nobody needs")).is(204)
					}
				})
			}
			writers.Wait()
		})
	}
}

// A long copy is answered 200 before it is committed, so its client is asked by a space in the body.
func TestALongCopyIsAskedAboutInItsAnswer(t *testing.T) {
	s := newSite(t, options{gateways: 1, stallLimit: 3 * time.Second})
	data := random(10_000)
	s.do("PUT /bkt/source", data).is(200)
	s.tier.hold.Lock()
	response := s.open("PUT /bkt/copy", "X-Amz-Copy-Source: bkt/source", "X-Amz-Checksum-Algorithm: SHA1")
	s.tier.hold.Unlock()
	body := s.finish(response).is(200).body
	if !bytes.Contains(body, []byte("<CopyObjectResult")) || bytes.IndexByte(body, 0) >= 0 {
		t.Errorf("the answer is %q", body)
	}
	s.do("GET /bkt/copy", nil).is(200).holds(data)
}

// A GET that has a body takes the path of writes, but its answer may hold any byte.
func TestAnObjectsBytesAreNotTakenForQuestions(t *testing.T) {
	s := newSite(t, options{gateways: 1})
	data := []byte("a\x00b")
	s.do("PUT /bkt/k", data).is(200)
	s.do("GET /bkt/k", []byte("a body that nobody needs")).is(200).holds(data)
}

func TestAnAgentThatSignsAnewKeepsItsClientsDate(t *testing.T) {
	s := newSite(t, options{gateways: 1, trust: true})
	s.do("PUT /bkt/k", []byte("later")).is(200)
	earlier := time.Now().Add(-time.Minute).UTC().Format("20060102T150405Z")
	s.do("DELETE /bkt/k", nil, "As: nobody", "X-Amz-Date: "+earlier).is(503)
	s.do("GET /bkt/k", nil).is(200)
}

// Its two writes go to different gateways. The writes on time are another machine's, so they leave it no connection.
func TestThroughAnAgentOnlyAnEchoOfARefusalProvesASlowClock(t *testing.T) {
	s := newSite(t, options{gateways: 2, trust: true})
	other := "/bkt/0"
	for i := 1; s.homeOf(other) == s.homeOf("/bkt/k"); i++ {
		other = fmt.Sprint("/bkt/", i)
	}
	s.do("PUT /bkt/k", nil, "Connection: close").is(200)
	s.do("PUT "+other, nil, "Connection: close").is(200)
	const layout = "20060102T150405Z"
	behind := func(path, attempt string) answer {
		date := time.Now().Add(-time.Minute).UTC().Format(layout)
		return s.do("DELETE "+path, nil, "As: nobody", "X-Amz-Date: "+date, "User-Agent: Botocore/1.43", "Amz-Sdk-Request: "+attempt)
	}
	behind(other, "attempt=1").is(503)
	heard, err := http.ParseTime(behind("/bkt/k", "attempt=2").is(503).Header.Get("Date"))
	must(t, err)
	behind("/bkt/k", "attempt=3; ttl="+heard.Add(time.Minute).Format(layout)).is(204)
}

func TestAPresignedWriteDoesNotMakeAnAgentForgetThatItsClientWasOnTime(t *testing.T) {
	s := newSite(t, options{gateways: 1, trust: true})
	s.do("PUT /bkt/other", nil).is(200)
	s.do("PUT /bkt/k", nil).is(200)
	s.do(s.presign("PUT", "/bkt/presigned", "ada"), nil, "As: nobody").is(200)
	for _, path := range []string{"/bkt/other", "/bkt/k"} {
		s.do("DELETE "+path, nil, "As: nobody", "X-Amz-Date: "+time.Now().Add(-time.Minute).UTC().Format("20060102T150405Z")).is(503)
	}
}

func TestAWriteThatNoGatewayAnsweredCountsAsOnTime(t *testing.T) {
	s := newSite(t, options{gateways: 1, trust: true})
	s.do("PUT /bkt/other", nil).is(200)
	s.do("PUT /bkt/k", nil).is(200)
	s.http.CloseIdleConnections()
	hangUp := sync.OnceFunc(s.gateways[0].hangUp)
	s.gateways[0].relayed.Store(func(data []byte) {
		if bytes.HasPrefix(data, []byte("DELETE ")) {
			hangUp()
		}
	})
	s.do("DELETE /bkt/k", nil).is(503)
	for _, path := range []string{"/bkt/other", "/bkt/k"} {
		s.do("DELETE "+path, nil, "As: nobody", "X-Amz-Date: "+time.Now().Add(-time.Minute).UTC().Format("20060102T150405Z")).is(503)
	}
}

package agent_test

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/agent/route"
)

// loseAnswers kills the first gateways that are about to tell a write's success, one for each function, and first calls that.
// It may write through a second site, which leads straight to another gateway.
func (s *site) loseAnswers(meanwhile ...func(direct *site)) {
	var lost atomic.Int64
	var losing sync.Mutex
	dead := make([]bool, len(s.gateways))
	for i, g := range s.gateways {
		g.answersWrite.Store(func(data []byte) {
			if !bytes.HasPrefix(data, []byte("HTTP/1.1 20")) || !losing.TryLock() {
				return
			}
			defer losing.Unlock()
			if turn := int(lost.Add(1)); turn <= len(meanwhile) {
				dead[i] = true
				meanwhile[turn-1](&site{t: s.t, http: s.http, url: "http://" + s.gateways[slices.Index(dead, false)].address})
				g.kill()
			}
		})
	}
	s.t.Cleanup(func() {
		if int(lost.Load()) < len(meanwhile) {
			s.t.Error("too few answers were lost")
		}
	})
}

func (s *site) openUpload(path string, headers ...string) (target string) {
	id := regexp.MustCompile(`<UploadId>(.+)</UploadId>`).FindSubmatch(s.do("POST "+path+"?uploads", nil, headers...).is(200).body)
	return path + "?uploadId=" + string(id[1])
}

func (a answer) mentions(text string) {
	a.t.Helper()
	if all := fmt.Sprint(a.Header, string(a.body)); !bytes.Contains([]byte(all), []byte(text)) {
		a.t.Errorf("%q is not in %s", text, all)
	}
}

// Each case prepares a write of /bkt/k. It returns that, and the ETag that it must be told.
func TestARepeatDoesNotReviveAKeyThatWasDeletedAfterTheFirstTry(t *testing.T) {
	data := random(300_000)
	sum := md5.Sum(data)
	etag := fmt.Sprintf("%x", sum)
	for name, prepare := range map[string]func(*site) (func() answer, string){
		"a PUT": func(s *site) (func() answer, string) {
			return func() answer { return s.do("PUT /bkt/k", data, "Expect: 100-continue") }, etag
		},
		"a tiny PUT": func(s *site) (func() answer, string) {
			return func() answer { return s.do("PUT /bkt/k", nil) }, fmt.Sprintf("%x", md5.Sum(nil))
		},
		"a PUT in signed chunks": func(s *site) (func() answer, string) {
			return func() answer { return s.putInSignedChunks("/bkt/k", "ada", data, false) }, etag
		},
		"a copy": func(s *site) (func() answer, string) {
			s.do("PUT /bkt/source", data).is(200)
			return func() answer { return s.do("PUT /bkt/k", nil, "X-Amz-Copy-Source: bkt/source") }, etag
		},
		"a copy with a new checksum": func(s *site) (func() answer, string) {
			s.do("PUT /bkt/source", data[:period]).is(200)
			want := fmt.Sprintf("%x", md5.Sum(data[:period]))
			return func() answer {
				return s.do("PUT /bkt/k", nil, "X-Amz-Copy-Source: bkt/source", "X-Amz-Checksum-Algorithm: SHA1")
			}, want
		},
		"a Complete": func(s *site) (func() answer, string) {
			upload := s.openUpload("/bkt/k")
			s.do("PUT "+upload+"&partNumber=1", data).is(200)
			parts := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
			return func() answer { return s.do("POST "+upload, []byte(parts)) }, fmt.Sprintf("%x-1", md5.Sum(sum[:]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, options{gateways: 2})
			write, want := prepare(s)
			s.loseAnswers(func(direct *site) {
				direct.do("HEAD /bkt/k", nil).is(200).mentions(want)
				direct.do("DELETE /bkt/k", nil).is(204)
				direct.do("DELETE /bkt/source", nil).is(204)
			})
			write().is(200).mentions(want)
			s.do("GET /bkt/k", nil).is(404)
		})
	}
}

func TestARepeatedDeleteSparesWhatWasWrittenAfterTheFirstTry(t *testing.T) {
	for line, body := range map[string]string{
		"DELETE /bkt/k":    "",
		"POST /bkt?delete": "<Delete><Object><Key>other</Key></Object><Object><Key>k</Key></Object></Delete>",
	} {
		t.Run(line, func(t *testing.T) {
			s := newSite(t, options{gateways: 2})
			s.do("PUT /bkt/k", []byte("old")).is(200)
			s.loseAnswers(func(direct *site) { direct.do("PUT /bkt/k", []byte("new"), "If-None-Match: *").is(200) })
			if got := s.do(line, []byte(body)); got.StatusCode/100 != 2 || bytes.Contains(got.body, []byte("<Error>")) {
				t.Errorf("it was answered %d %s", got.StatusCode, got.body)
			}
			s.do("GET /bkt/k", nil).is(200).holds([]byte("new"))
		})
	}
}

func TestARepeatDoesNotFailItsConditionOnItsFirstTry(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	s.loseAnswers(func(*site) {})
	s.do("PUT /bkt/k", random(100_000), "If-None-Match: *").is(200)
}

func TestARepeatedCopyOfAPartDoesNotNeedItsSourceAgain(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	data := random(100_000)
	s.do("PUT /bkt/source", data).is(200)
	upload := s.openUpload("/bkt/k")
	s.loseAnswers(func(direct *site) { direct.do("DELETE /bkt/source", nil).is(204) })
	s.do("PUT "+upload+"&partNumber=1", nil, "X-Amz-Copy-Source: bkt/source").is(200).mentions(fmt.Sprintf("%x", md5.Sum(data)))
}

func TestARepeatedCreateOpensOneUpload(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	s.loseAnswers(func(*site) {})
	s.do("DELETE "+s.openUpload("/bkt/k"), nil).is(204)
	if open := s.do("GET /bkt?uploads", nil).is(200).body; bytes.Contains(open, []byte("<Upload>")) {
		t.Errorf("another is open: %s", open)
	}
}

// Each case writes to /bkt, which holds the key k and an upload of it with one part.
func TestARepeatSucceedsThoughAllThatItsFirstTryChangedIsGone(t *testing.T) {
	data := random(100_000)
	sum := md5.Sum(data)
	etag := fmt.Sprintf("%x", sum)
	parts := []byte("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>")
	for name, write := range map[string]func(s *site, upload string){
		"a PUT":  func(s *site, _ string) { s.do("PUT /bkt/k", data).is(200).mentions(etag) },
		"a part": func(s *site, upload string) { s.do("PUT "+upload+"&partNumber=2", data).is(200).mentions(etag) },
		"a copy": func(s *site, _ string) { s.do("PUT /bkt/k", nil, "X-Amz-Copy-Source: src/k").is(200).mentions(etag) },
		"a copy of a part": func(s *site, upload string) {
			s.do("PUT "+upload+"&partNumber=2", nil, "X-Amz-Copy-Source: src/k").is(200).mentions(etag)
		},
		"a Create": func(s *site, _ string) { s.openUpload("/bkt/k") },
		"a Complete": func(s *site, upload string) {
			s.do("POST "+upload, parts).is(200).mentions(fmt.Sprintf("%x-1", md5.Sum(sum[:])))
		},
		"a delete": func(s *site, _ string) { s.do("DELETE /bkt/k", nil).is(204) },
		"an ACL":   func(s *site, _ string) { s.do("PUT /bkt/k?acl", nil, "X-Amz-Acl: private").is(200) },
		"a batch of deletes": func(s *site, _ string) {
			batch := "<Delete><Object><Key>k</Key><ETag>other</ETag></Object><Object><Key>absent</Key></Object></Delete>"
			s.do("POST /bkt?delete", []byte(batch)).is(200).mentions("<Deleted><Key>absent</Key>")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, options{gateways: 2})
			s.do("PUT /src", nil).is(200)
			s.do("PUT /src/k", data).is(200)
			s.do("PUT /bkt/k", nil).is(200)
			upload := s.openUpload("/bkt/k")
			s.do("PUT "+upload+"&partNumber=1", data).is(200)
			s.loseAnswers(func(direct *site) {
				for _, target := range []string{"/src/k", "/src", "/bkt/k", "/bkt"} {
					direct.do("DELETE "+target, nil).is(204)
				}
			})
			write(s, upload)
		})
	}
}

func TestARepeatedPartSucceedsThoughItsUploadIsGone(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	data := random(100_000)
	upload := s.openUpload("/bkt/k")
	s.loseAnswers(func(direct *site) { direct.do("DELETE "+upload, nil).is(204) })
	s.do("PUT "+upload+"&partNumber=1", data).is(200).mentions(fmt.Sprintf("%x", md5.Sum(data)))
	s.do("GET "+upload, nil).is(404)
}

func TestARepeatedDeleteOfABucketSucceedsAndSparesItsSuccessor(t *testing.T) {
	for successor, status := range map[string]int{"/other": 404, "/bkt": 200} {
		t.Run(successor, func(t *testing.T) {
			s := newSite(t, options{gateways: 2})
			s.loseAnswers(func(direct *site) { direct.do("PUT "+successor, nil).is(200) })
			s.do("DELETE /bkt", nil).is(204)
			s.do("HEAD /bkt", nil).is(status)
		})
	}
}

// The first try deletes only k, the second only j, and the third must delete neither again.
func TestABatchOfDeletesOutlastsTwoGateways(t *testing.T) {
	s := newSite(t, options{gateways: 3})
	s.do("PUT /bkt/j", []byte("spared")).is(200)
	s.do("PUT /bkt/k", []byte("old")).is(200)
	s.loseAnswers(func(direct *site) {
		direct.do("PUT /bkt/k", []byte("new"), "If-None-Match: *").is(200)
		direct.do("PUT /bkt/j", nil).is(200)
	}, func(direct *site) {
		direct.do("PUT /bkt/j", nil, "If-None-Match: *").is(200)
	})
	batch := "<Delete><Object><Key>j</Key><Size>0</Size></Object><Object><Key>k</Key></Object></Delete>"
	s.do("POST /bkt?delete", []byte(batch)).is(200).mentions("<Deleted><Key>j</Key></Deleted><Deleted><Key>k</Key></Deleted>")
	s.do("GET /bkt/j", nil).is(200)
	s.do("GET /bkt/k", nil).is(200).holds([]byte("new"))
}

// A 403 would say that nothing was changed.
func TestARefusalOfARepeatWhoseFirstTryTookEffectBecomes503(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	s.loseAnswers(func(*site) {
		for _, g := range s.gateways {
			g.relayed.Store(func(data []byte) {
				if bytes.HasPrefix(data, []byte("PUT /bkt/k")) {
					data[len("PUT /bkt/")] = 'j' // so the signature fails, as if its key had been revoked
				}
			})
		}
	})
	s.do("PUT /bkt/k", random(100_000)).is(503)
	s.do("HEAD /bkt/k", nil).is(200)
}

// beginLongCopy returns once the client has been sent a 200. The copy goes on when s.tier.hold is unlocked.
func (s *site) beginLongCopy(data []byte, headers ...string) *http.Response {
	s.do("PUT /bkt/source", data).is(200)
	s.tier.hold.Lock()
	return s.open("PUT /bkt/copy", append(headers, "X-Amz-Copy-Source: bkt/source", "X-Amz-Checksum-Algorithm: SHA1")...)
}

// isDocument checks that the body is one XML document with that root.
func (a answer) isDocument(root string) answer {
	a.t.Helper()
	var document struct{ XMLName xml.Name }
	err := xml.Unmarshal(a.body, &document)
	if err != nil || document.XMLName.Local != root || bytes.LastIndex(a.body, []byte("<?xml")) != 0 {
		a.t.Errorf("%q is not one document of %s: %v", a.body, root, err)
	}
	return a
}

func TestALongCopyOutlastsItsGateway(t *testing.T) {
	for name, fail := range map[string]func(*gateway){"killed": (*gateway).kill, "paused": (*gateway).pause} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, options{gateways: 2, stallLimit: 3 * time.Second})
			data := random(10_000)
			home := s.homeOf("/bkt/copy")
			response := s.beginLongCopy(data, "Expect: 100-continue")
			fail(home)
			s.tier.hold.Unlock()
			s.finish(response).is(200).isDocument("CopyObjectResult")
			s.do("GET /bkt/copy", nil).is(200).holds(data)
		})
	}
}

func TestARepeatedLongCopyDoesNotReviveAKeyThatWasDeletedAfterTheFirstTry(t *testing.T) {
	s := newSite(t, options{gateways: 2, stallLimit: 3 * time.Second})
	data := random(10_000)
	response := s.beginLongCopy(data)
	s.loseAnswers(func(direct *site) { direct.do("DELETE /bkt/copy", nil).is(204) })
	s.tier.hold.Unlock()
	s.finish(response).is(200).isDocument("CopyObjectResult").mentions(fmt.Sprintf("%x", md5.Sum(data)))
	s.do("GET /bkt/copy", nil).is(404)
}

func TestALongCopyThatNoGatewayCanFinishEndsWithAnError(t *testing.T) {
	s := newSite(t, options{gateways: 1, stallLimit: 3 * time.Second})
	response := s.beginLongCopy(random(10_000))
	s.gateways[0].kill()
	s.tier.hold.Unlock()
	s.finish(response).is(200).isDocument("Error").mentions("<LastModified>Thu, 01 Jan 1970")
}

// Otherwise an outage of the bucket would not be told within 10 s.
func TestTheRepeatOfACopyThatWasRefusedKeepsItsDeadline(t *testing.T) {
	s := newSite(t, options{gateways: 2, stallLimit: time.Minute})
	s.do("PUT /bkt/source", random(10_000)).is(200)
	s.tier.refuse.Store(true)
	s.tier.hold.Lock()
	response := s.open("PUT /bkt/copy", "X-Amz-Copy-Source: bkt/source", "X-Amz-Checksum-Algorithm: SHA1")
	s.tier.hold.Unlock()
	s.finish(response).is(503)
}

func TestAWriteThatAPausedGatewayHasGoesToAnother(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	s.homeOf("/bkt/k").pause()
	s.do("PUT /bkt/k", []byte("first")).is(200)
	s.do("GET /bkt/k", nil).is(200).holds([]byte("first"))
}

// holdUp makes the first gateway that gets a request of that beginning slow. It holds up that request
// until release is closed, and goes on answering all others.
func (s *site) holdUp(beginning string, release <-chan struct{}) (tries *atomic.Int64) {
	tries = new(atomic.Int64)
	for _, g := range s.gateways {
		g.relayed.Store(func(data []byte) {
			if bytes.HasPrefix(data, []byte(beginning)) && tries.Add(1) == 1 {
				g.slow.Store(true)
				<-release
			}
		})
	}
	return tries
}

func TestAWriteThatASlowGatewayHasGoesToAnother(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	s.http.Timeout = 20 * time.Second
	s.holdUp("PUT /bkt/k", t.Context().Done())
	s.do("PUT /bkt/k", []byte("first")).is(200)
	s.do("GET /bkt/k", nil).is(200).holds([]byte("first"))
}

func TestTheFirstWriteToABucketLeavesASlowGatewayToo(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	s.http.Timeout = 20 * time.Second
	const body = "<CreateBucketConfiguration></CreateBucketConfiguration>"
	tries := s.holdUp(body, t.Context().Done())
	s.do("PUT /new", []byte(body), "Expect: 100-continue").is(200)
	if tries.Load() != 2 {
		t.Errorf("it was sent %d times", tries.Load())
	}
}

// A repeat would be answered with 503.
func TestASlowGatewayIsLeftToFinishALinkedWrite(t *testing.T) {
	s := newSite(t, options{gateways: 2, linked: true})
	release := make(chan struct{})
	time.AfterFunc(3*route.Tick, func() { close(release) })
	tries := s.holdUp("PUT /refs/k", release)
	s.do("PUT /refs/k", []byte("new"))
	if tries.Load() != 1 {
		t.Errorf("it was sent %d times", tries.Load())
	}
}

// A gateway that runs for a tenth of the time is often a second late with a probe, before it is known to be slow.
func TestAGatewayThatFaltersIsLeftToFinishALinkedWrite(t *testing.T) {
	s := newSite(t, options{gateways: 2, linked: true})
	s.tier.linked.put(1)
	s.do("DELETE /refs/k", nil)
	var tries atomic.Int64
	began := time.Now()
	for _, g := range s.gateways {
		g.relayed.Store(func(data []byte) {
			if !bytes.HasPrefix(data, []byte("DELETE /refs/k")) {
				return
			}
			if try := tries.Add(1); try == 1 {
				g.outOfTouch.Store(true)
				time.Sleep(4 * route.Tick)
			} else if waited := time.Since(began); waited < 4*route.Tick {
				t.Errorf("it was sent again after %v", waited)
			}
		})
	}
	s.do("DELETE /refs/k", nil)
	if tries.Load() == 0 {
		t.Error("no gateway had it")
	}
}

// The other gateway only declines to repeat it, and is not the one to look at.
func TestTheRefusalOfALinkedWriteNamesTheGatewayThatFailed(t *testing.T) {
	s := newSite(t, options{gateways: 2, linked: true})
	var victim atomic.Pointer[gateway]
	for _, g := range s.gateways {
		g.relayed.Store(func(data []byte) {
			if bytes.HasPrefix(data, []byte("PUT /refs/k")) && victim.CompareAndSwap(nil, g) {
				g.kill()
			}
		})
	}
	if named := s.do("PUT /refs/k", []byte("new")).is(503).Header.Get("X-Amz-Id-2"); named != victim.Load().address {
		t.Errorf("it names %s, and %s was killed", named, victim.Load().address)
	}
}

func TestAnUploadWhoseGatewayDiesGoesOnAtAnotherIfTheAgentHasRoomForIt(t *testing.T) {
	for want, o := range map[int]options{200: {gateways: 2}, 503: {gateways: 2, memory: 128 << 20}} {
		t.Run(fmt.Sprint(want), func(t *testing.T) {
			const size = 24 << 20
			s := newSite(t, o)
			data, home := newPattern(size), s.homeOf("/bkt/k")
			var received atomic.Int64
			home.relayed.Store(func(data []byte) { received.Add(int64(len(data))) })
			r := s.longRequest("PUT /bkt/k", data, "Expect: 100-continue")
			r.Body = io.NopCloser(io.MultiReader(data.cut(0, size-1), then(func() {
				s.eventually("the gateway has most of the body", func() bool { return received.Load() > size-1<<20 })
				home.kill()
			}), data.cut(size-1, size)))
			s.send(r).is(want)
			if want == 200 {
				whole, _ := io.ReadAll(data.cut(0, size))
				s.do("GET /bkt/k", nil).is(200).holds(whole)
			}
		})
	}
}

func TestASlowRepeatIsAwaitedWhileOtherWritesSucceed(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	data := random(1000)
	etag := fmt.Appendf(nil, "%x", md5.Sum(data))
	s.loseAnswers(func(*site) {
		for _, g := range s.gateways {
			g.relayed.Store(func(answer []byte) {
				for began := time.Now(); bytes.Contains(answer, etag) && time.Since(began) < 11*time.Second; time.Sleep(route.Tick) {
					s.do("PUT /bkt/other", nil)
				}
			})
		}
	})
	s.do("PUT /bkt/k", data).is(200)
}

func TestTheRepeatOfACompleteHasTimeToStoreItsCopiedParts(t *testing.T) {
	s := newSite(t, options{gateways: 2, stallLimit: 4 * time.Minute})
	data := random(20_000)
	s.do("PUT /bkt/source", data).is(200)
	var begun struct{ UploadId string }
	if err := xml.Unmarshal(s.do("POST /bkt/k?uploads", nil).is(200).body, &begun); err != nil {
		t.Fatal(err)
	}
	upload := "/bkt/k?uploadId=" + begun.UploadId
	s.do("PUT "+upload+"&partNumber=1", nil, "X-Amz-Copy-Source: bkt/source", "X-Amz-Copy-Source-Range: bytes=0-9999").is(200)

	home := s.homeOf("/bkt/k")
	s.tier.hold.Lock()
	defer time.AfterFunc(time.Second, home.kill).Stop()
	time.AfterFunc(11*time.Second, s.tier.hold.Unlock)
	parts := fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%x</ETag></Part></CompleteMultipartUpload>", md5.Sum(data[:10_000]))
	s.do("POST "+upload, parts).is(200).isDocument("CompleteMultipartUploadResult")
	s.do("GET /bkt/k", nil).is(200).holds(data[:10_000])
}

package agent_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
)

// loseAnswer kills the first gateway that is about to tell a write's success, and first calls meanwhile.
// That may write through a second site, which leads straight to another gateway.
func (s *site) loseAnswer(meanwhile func(direct *site)) {
	var once sync.Once
	for i, g := range s.gateways {
		direct := &site{t: s.t, http: s.http, url: "http://" + s.gateways[(i+1)%len(s.gateways)].address}
		g.relayed.Store(func(data []byte) {
			if bytes.HasPrefix(data, []byte("HTTP/1.1 20")) && bytes.Contains(data, []byte("Mayfly-Lag")) {
				once.Do(func() {
					meanwhile(direct)
					g.kill()
				})
			}
		})
	}
	s.t.Cleanup(func() { once.Do(func() { s.t.Error("no answer was lost") }) })
}

func (s *site) openUpload(path string) (target string) {
	id := regexp.MustCompile(`<UploadId>(.+)</UploadId>`).FindSubmatch(s.do("POST "+path+"?uploads", nil).is(200).body)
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
			s.loseAnswer(func(direct *site) {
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
			s.loseAnswer(func(direct *site) { direct.do("PUT /bkt/k", []byte("new"), "If-None-Match: *").is(200) })
			if got := s.do(line, []byte(body)); got.StatusCode/100 != 2 || bytes.Contains(got.body, []byte("<Error>")) {
				t.Errorf("it was answered %d %s", got.StatusCode, got.body)
			}
			s.do("GET /bkt/k", nil).is(200).holds([]byte("new"))
		})
	}
}

func TestARepeatDoesNotFailItsConditionOnItsFirstTry(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	s.loseAnswer(func(*site) {})
	s.do("PUT /bkt/k", random(100_000), "If-None-Match: *").is(200)
}

func TestARepeatedCopyOfAPartDoesNotNeedItsSourceAgain(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	data := random(100_000)
	s.do("PUT /bkt/source", data).is(200)
	upload := s.openUpload("/bkt/k")
	s.loseAnswer(func(direct *site) { direct.do("DELETE /bkt/source", nil).is(204) })
	s.do("PUT "+upload+"&partNumber=1", nil, "X-Amz-Copy-Source: bkt/source").is(200).mentions(fmt.Sprintf("%x", md5.Sum(data)))
}

func TestARepeatedCreateOpensOneUpload(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	s.loseAnswer(func(*site) {})
	s.do("DELETE "+s.openUpload("/bkt/k"), nil).is(204)
	if open := s.do("GET /bkt?uploads", nil).is(200).body; bytes.Contains(open, []byte("<Upload>")) {
		t.Errorf("another is open: %s", open)
	}
}

// A 404 would say that nothing was changed.
func TestARefusalOfARepeatWhoseFirstTryTookEffectBecomes503(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	upload := s.openUpload("/bkt/k")
	s.loseAnswer(func(direct *site) { direct.do("DELETE "+upload, nil).is(204) })
	s.do("PUT "+upload+"&partNumber=1", random(100_000)).is(503)
}

func TestAWriteThatAPausedGatewayHasGoesToAnother(t *testing.T) {
	s := newSite(t, options{gateways: 2})
	s.homeOf("/bkt/k").pause()
	s.do("PUT /bkt/k", []byte("first")).is(200)
	s.do("GET /bkt/k", nil).is(200).holds([]byte("first"))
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

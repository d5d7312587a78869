package agent_test

import (
	"bytes"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sort"
	"strings"
	"sync"
	"testing"
	"time"

	"mayfly/internal/agent"
)

// onFirst calls do, once, before a gateway gets a request that begins so.
func (s *site) onFirst(start string, do func(*gateway)) {
	var once sync.Once
	for _, g := range s.gateways {
		g.relayed.Store(func(data []byte) {
			if bytes.HasPrefix(data, []byte(start)) {
				once.Do(func() { do(g) })
			}
		})
	}
}

func (s *site) acceptOnly(key string) {
	text := []byte(`[{"name": "ada", "access_key": "` + key + `", "secret_key": "` + key + `-secret"}]`)
	for _, g := range s.gateways {
		g.users.Update(text, nil, time.Now())
		g.users.Update(text, nil, time.Now().Add(5*time.Second))
	}
}

func TestLocalCallersDoNotNoticeThatTheAgentsKeyIsReplaced(t *testing.T) {
	for _, method := range []string{"HEAD", "PUT"} {
		t.Run(method, func(t *testing.T) {
			s := startSite(t, options{gateways: 1, trust: true})
			s.do("PUT /bkt/k", nil).is(200)
			file := filepath.Join(t.TempDir(), "credentials")
			give := func(key string) {
				must(t, os.WriteFile(file, []byte("[task]\naws_access_key_id="+key+"\naws_secret_access_key="+key+"-secret\n"), 0o600))
			}
			give("ada")
			t.Setenv("AWS_CONFIG_FILE", os.DevNull)
			t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
			t.Setenv("AWS_PROFILE", "task")
			s.config.AccessKey, s.config.SecretKey = "", ""
			a, err := agent.New(s.config, slog.New(slog.DiscardHandler))
			must(t, err)
			s.url = "http://" + s.serve(a.Serve)
			s.do(method+" /bkt/k", nil, "As: cloud").is(200) // it may not have its first key yet

			s.onFirst(method+" /bkt/k", func(*gateway) {
				give("next")
				s.acceptOnly("next")
			})
			s.do(method+" /bkt/k", nil, "As: cloud").is(200)
			s.do(method+" /bkt/k", nil, "As: cloud", "X-Amz-Expected-Bucket-Owner: bob").is(403)
		})
	}
}

func TestARequestWhoseURLExpiresBeforeItIsRepeatedGets503(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"HEAD", "PUT"} {
		t.Run(method, func(t *testing.T) {
			s := newSite(t, options{gateways: 2})
			s.onFirst(method+" /bkt/k", func(g *gateway) {
				time.Sleep(3100 * time.Millisecond)
				g.kill()
			})
			r, err := http.NewRequest(method, s.url+"/bkt/k?X-Amz-Expires=3", nil)
			must(t, err)
			signed, _, err := newSigner().PresignHTTP(t.Context(), keyOf("ada"), r, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now())
			must(t, err)
			s.do(method+" "+signed, nil, "As: nobody").is(503)
		})
	}
}

func TestAnAgentsOwnHeadersDoNotCountAgainstItsClient(t *testing.T) {
	s := newSite(t, options{gateways: 1, trust: true})
	padding := func(size int) string { return "X-Trace: " + strings.Repeat("t", size) }
	direct := "PUT http://" + s.gateways[0].address + "/bkt/k"
	for _, user := range []string{"As: ada", "As: nobody"} {
		tooMuch := sort.Search(9000, func(size int) bool { return s.do(direct, nil, user, padding(size)).StatusCode == 400 })
		s.do("PUT /bkt/k", nil, user, padding(tooMuch-1)).is(200)
		s.do("PUT /bkt/k", nil, user, padding(9000)).is(400)
	}
}

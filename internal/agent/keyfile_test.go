package agent_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mayfly/internal/agent"
)

func TestAnAgentTakesTheNewKeyOfItsFileOnceAGatewayKnowsIt(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	name := func(user string) {
		must(t, os.WriteFile(file, []byte("[default]\naws_access_key_id="+user+"\naws_secret_access_key="+user+"-secret\n"), 0o600))
	}
	for variable, value := range map[string]string{"AWS_SHARED_CREDENTIALS_FILE": file, "AWS_CONFIG_FILE": os.DevNull, "AWS_PROFILE": "", "AWS_ACCESS_KEY_ID": ""} {
		t.Setenv(variable, value)
	}
	name("bob")
	s := startSite(t, options{gateways: 1, trust: true})
	s.config.AccessKey, s.config.SecretKey = "", ""
	a, err := agent.New(s.config, slog.New(slog.DiscardHandler))
	must(t, err)
	s.url = "http://" + s.serve(a.Serve)
	s.awaitReady(1)

	name("unknown")
	for began := time.Now(); time.Since(began) < 2*time.Second; time.Sleep(100 * time.Millisecond) {
		s.do("GET /bkt", nil).is(403).mentions("AccessDenied") // so it still acts for bob
	}
	name("ada")
	s.eventually("it acts for ada", func() bool { return s.do("GET /bkt", nil).StatusCode == 200 })
}

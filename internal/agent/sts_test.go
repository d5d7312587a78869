package agent

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"

	"mayfly/internal/agent/route"
	"mayfly/internal/protocol"
)

// fakeSTS returns an address at which greetings go to greeted, and counts the calls to STS there.
func fakeSTS(t *testing.T, greeted http.HandlerFunc) (address string, calls *atomic.Int64) {
	calls = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Server", "Mayfly")
		if r.URL.Path == protocol.StatusPath {
			greeted(w, r)
			return
		}
		calls.Add(1)
		w.WriteHeader(http.StatusForbidden)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String(), calls
}

// keySources are changes for askForKey.
func keySources(t *testing.T) map[string]func(*Agent) {
	file := filepath.Join(t.TempDir(), "config")
	const profiles = "[profile base]\naws_access_key_id=base\naws_secret_access_key=base-secret\n" +
		"[profile task]\nrole_arn=arn:aws:iam::000000000000:role/task\nsource_profile=base\n"
	if err := os.WriteFile(file, []byte(profiles), 0o600); err != nil {
		t.Fatal(err)
	}
	return map[string]func(*Agent){
		"a web identity": func(*Agent) {},
		"a role": func(*Agent) {
			t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", "")
			t.Setenv("AWS_CONFIG_FILE", file)
			t.Setenv("AWS_PROFILE", "task")
		},
	}
}

// It makes no call, since one that went astray would reach Amazon. So it has to look into the SDK's provider.
func TestTheEnvironmentCannotLeadCallsToSTSAwayFromTheGateways(t *testing.T) {
	for name, source := range keySources(t) {
		for variable, value := range map[string]string{
			"AWS_ENDPOINT_URL": "http://127.0.0.1:2", "AWS_ENDPOINT_URL_STS": "http://127.0.0.1:2", "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "true",
		} {
			a := agentWithToken(t, "127.0.0.1:1")
			source(a)
			os.Unsetenv("AWS_ENDPOINT_URL_STS")
			t.Setenv(variable, value)
			cache, err := a.findKeySource(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			os.Unsetenv(variable)
			found := reflect.ValueOf(cache)
			for _, field := range []string{"CredentialsCache", "provider", "options", "Client", "options", "BaseEndpoint"} {
				for found.Kind() != reflect.Struct {
					found = found.Elem()
				}
				found = found.FieldByName(field)
			}
			if got := found.Elem().String(); got != "http://127.0.0.1:1" {
				t.Errorf("with %s, the endpoint for %s is %s", variable, name, got)
			}
		}
	}
}

func TestAnAgentWhoseKeyHasEndedFindsAGatewayBehindABalancer(t *testing.T) {
	for name, source := range keySources(t) {
		for _, newSecret := range []bool{false, true} {
			var announced atomic.Value
			greeted := func(w http.ResponseWriter, r *http.Request) {
				address, challenge := announced.Load().(string), r.FormValue(protocol.ChallengeParameter)
				switch {
				case r.Header.Get("X-Amz-Security-Token") == "":
					status, _ := json.Marshal(protocol.Status{Address: address})
					w.Header().Set(protocol.ProofHeader, protocol.Proof("base-secret", challenge, status))
					w.Write(status)
				case newSecret:
					w.WriteHeader(http.StatusBadRequest)
					io.WriteString(w, "<Error><Code>InvalidToken</Code></Error>")
				default:
					w.Header().Set(protocol.AddressHeader, address)
					w.Header().Set(protocol.ProofHeader, protocol.ProofOfEnd(endedKey.SecretAccessKey, challenge, address))
					w.WriteHeader(http.StatusBadRequest)
				}
			}
			gateway, atGateway := fakeSTS(t, greeted)
			announced.Store(gateway)
			balancer, atBalancer := fakeSTS(t, greeted)
			err := askForKey(t, balancer, endedKey, source)
			if atGateway.Load()+atBalancer.Load() != 1 || !newSecret && atBalancer.Load() > 0 {
				t.Errorf("%s, new secret %v: %d calls at the gateway, %d at the balancer: %v", name, newSecret, atGateway.Load(), atBalancer.Load(), err)
			}
		}
	}
}

func TestOverHTTPSAKeyIsAskedOfAKnownGatewayIfTheFirstIsGone(t *testing.T) {
	var asked atomic.Bool
	gateway := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Store(true)
		w.WriteHeader(http.StatusForbidden)
	}))
	defer gateway.Close()
	err := askForKey(t, "127.0.0.1:1", endedKey, func(a *Agent) {
		a.pool.tls = gateway.Client().Transport.(*http.Transport).TLSClientConfig
		a.pool.tls.ServerName = "127.0.0.1"
		a.monitor.current.Store(&route.View{{Address: gateway.Listener.Addr().String(), Health: route.Silent}})
	})
	if !asked.Load() {
		t.Error(err)
	}
}

func TestAFormerHoldersKeyIsRenewedFromItsOwnSource(t *testing.T) {
	s := newSigner(Config{AccessKey: "of the second"})
	expired := aws.Credentials{AccessKeyID: "expired", CanExpire: true}
	s.fetched.Store(&sourcedKey{expired, credentials.NewStaticCredentialsProvider("of the first", "secret", "")})
	s.noteHolder("first", expired)
	s.noteHolder("second", s.key())
	for _, holder := range []string{"first", "second"} {
		if key := s.keyOf(t.Context(), holder); key.AccessKeyID != "of the "+holder {
			t.Errorf("the %s holder's key is %q", holder, key.AccessKeyID)
		}
	}
}

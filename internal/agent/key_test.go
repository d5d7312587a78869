package agent

import (
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
)

var endedKey = aws.Credentials{AccessKeyID: "key", SecretAccessKey: "secret", SessionToken: object.TokenPrefix + "token"}

func agentWithToken(t *testing.T, address string) *Agent {
	file := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(file, []byte("the token"), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]string{
		"AWS_WEB_IDENTITY_TOKEN_FILE": file, "AWS_ROLE_ARN": "arn:aws:iam::000000000000:role/task", "AWS_MAX_ATTEMPTS": "1",
		"AWS_PROFILE": "", "AWS_ACCESS_KEY_ID": "", "AWS_ENDPOINT_URL": "", "AWS_ENDPOINT_URL_STS": "",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	a, err := New(Config{Gateway: []*url.URL{{Scheme: "http", Host: address}}, Region: "us-east-1", MemoryLimit: leastMemory, BlockMemory: leastBlockMemory}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return a
}

func askForKey(t *testing.T, address string, had aws.Credentials, changes ...func(*Agent)) error {
	a := agentWithToken(t, address)
	a.signer.current.Store(&had)
	for _, change := range changes {
		change(a)
	}
	_, err := a.fetchKey(t.Context())
	return err
}

// getsToken reports whether a listener gets the token, if it names itself server and proves that it is at provedAt.
func getsToken(t *testing.T, had aws.Credentials, server string, provedAt func(*http.Request) string, changes ...func(*Agent)) bool {
	var got atomic.Bool
	listener := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("WebIdentityToken") != "" {
			got.Store(true)
		}
		w.Header().Set("Server", server)
		w.Header().Set(protocol.ProofHeader, protocol.ProofOfEnd(endedKey.SecretAccessKey, r.FormValue(protocol.ChallengeParameter), provedAt(r)))
		w.WriteHeader(http.StatusForbidden)
	}))
	defer listener.Close()
	_ = askForKey(t, listener.Listener.Addr().String(), had, changes...) // it is refused in any case
	return got.Load()
}

func here(r *http.Request) string    { return r.Host }
func elsewhere(*http.Request) string { return "127.0.0.1:1" }

func TestAWebIdentitysTokenGoesToNoStranger(t *testing.T) {
	if !getsToken(t, endedKey, "Mayfly", here) {
		t.Error("a gateway that proved itself was not asked")
	}
	if getsToken(t, endedKey, "Mayfly", elsewhere) {
		t.Error("a stranger that passed on a gateway's proof got the token")
	}
	if getsToken(t, aws.Credentials{}, "nginx", elsewhere) {
		t.Error("another program got the token")
	}
	if err := askForKey(t, "192.0.2.1:9000", aws.Credentials{}); !errors.Is(err, errTokenInTheClear) {
		t.Errorf("for another machine, got %v", err)
	}
}

func TestAnImpostorOnLoopbackGetsNoTokenFromANewAgent(t *testing.T) {
	ofAnotherUser := func(a *Agent) { a.trustedUsers = []int{os.Geteuid() + 1} }
	if getsToken(t, aws.Credentials{}, "Mayfly", elsewhere, ofAnotherUser) {
		t.Error("another user's program that posed as a gateway got the token")
	}
	if !getsToken(t, aws.Credentials{}, "Mayfly", elsewhere) {
		t.Error("a gateway of the agent's own user was not asked")
	}
}

func TestTheOwnerOfAListenerOnAllAddressesIsKnown(t *testing.T) {
	listener, err := net.Listen("tcp", ":0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: listener.Addr().(*net.TCPAddr).Port})
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	if err := checkOwner(near, []int{os.Geteuid()}); err != nil {
		t.Error(err)
	}
	far.Close()
	if checkOwner(near, []int{os.Geteuid(), 0}) == nil {
		t.Error("a socket that was closed has an owner")
	}
}

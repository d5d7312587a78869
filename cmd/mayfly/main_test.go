package main

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/member/etcdtest"
)

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// refusal runs a gateway that would start, but for extra, and returns its complaint.
func refusal(t *testing.T, extra ...string) string {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("MAYFLY_CLUSTER_SECRET", strings.Repeat("s", 32))
	t.Setenv("MAYFLY_BACKING_ENDPOINT", "http://127.0.0.1:1") // a second flag would add to the list, not replace it
	t.Setenv("MAYFLY_ETCD", "127.0.0.1:1")
	users := writeFile(t, `[{"name": "a", "access_key": "AKIAEXAMPLE", "secret_key": "a secret that is long enough"}]`)
	args := []string{"gateway", "--log-level=error", "--name=g", "--users-file", users, "--max-instances=16",
		"--backing-bucket=b", "--lambda-endpoint=http://127.0.0.1:1",
		"--s3-listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0",
		"--peer-listen=127.0.0.1:0", "--peer-advertise=127.0.0.1:1", "--link-listen=127.0.0.1:0", "--link-advertise=127.0.0.1:1"}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	err := run(ctx, append(args, extra...), io.Discard, io.Discard)
	if err == nil {
		t.Fatalf("%v: the gateway ran", extra)
	}
	return err.Error()
}

func TestAGatewaySaysWhyItWillNotStart(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()

	for flag, want := range map[string]string{
		"--no-such-flag":                          "unknown flag",
		"--stripe=10-4":                           "DATA+PARITY",
		"--gateway-cache=lots":                    "not a size",
		"--min-instances=17":                      "--min-instances",
		"--cluster-secret=short":                  "MAYFLY_CLUSTER_SECRET",
		"--users-file=/no/such/file":              "/no/such/file",
		"--tls-cert=cert.pem":                     "--tls-key",
		"--s3-listen=" + taken.Addr().String():    "address already in use",
		"--link-listen=" + taken.Addr().String():  "address already in use",
		"--admin-listen=0.0.0.0:0":                "needs a login",
		"--peer-listen=0.0.0.0:0":                 "--internal-tls",
		"--link-advertise=192.0.2.1:1":            "--internal-tls",
		"--etcd=http://192.0.2.1:1":               "--internal-tls",
		"--peer-advertise=0.0.0.0:1":              "cannot dial",
		"--config=" + writeFile(t, `{"nmae": 1}`): "unknown settings",
	} {
		if got := refusal(t, flag); !strings.Contains(got, want) || strings.Contains(got, "\n") {
			t.Errorf("%s: %q; want one line with %q", flag, got, want)
		}
	}
}

// A gateway tests its bucket only once it knows that the bucket is its catalog's, so this one needs both.
func TestAGatewayRefusesABucketThatIgnoresConditions(t *testing.T) {
	etcd := etcdtest.Start(t)
	var store identity.Store
	for store.ID == "" {
		var err error
		if store, err = identity.InCatalog(t.Context(), etcd); err != nil {
			t.Fatal(err)
		}
	}
	careless := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Query().Has("list-type"):
			io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>epochs/4294967294</Key></Contents></ListBucketResult>")
		case r.Method == http.MethodGet:
			json.NewEncoder(w).Encode(identity.EpochRecord{Store: store.ID, Epoch: 1})
		default:
			w.Header().Set("ETag", `"1"`)
		}
	}))
	defer careless.Close()
	members, err := etcd.MemberList(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	got := refusal(t, "--etcd="+members.Members[0].ClientURLs[0], "--backing-endpoint="+careless.URL, "--backing-bucket="+store.Bucket)
	if !strings.Contains(got, "does not honour conditional writes") || strings.Contains(got, "\n") {
		t.Errorf("%q", got)
	}
}

func TestFlagsBeatTheEnvironmentWhichBeatsTheFile(t *testing.T) {
	config := "--config=" + writeFile(t, `{"source-address": "file", "min-instances": 3, "domain": ["a", "b"], "internal-tls": true}`)
	expect := func(source string, extra ...string) {
		if got := refusal(t, append(extra, config)...); !strings.Contains(got, `"`+source+`" is not an IP address`) {
			t.Errorf("want the %s's value, got: %s", source, got)
		}
	}
	expect("file")
	t.Setenv("MAYFLY_SOURCE_ADDRESS", "environment")
	expect("environment")
	expect("flag", "--source-address=flag")
}

func TestFsckRefusesToRepairWithoutLooking(t *testing.T) {
	err := run(t.Context(), []string{"fsck", "--repair", "--skip-rebuild", "--backing-bucket=b", "--etcd=:"}, io.Discard, io.Discard)
	if err == nil || !strings.Contains(err.Error(), "--skip-rebuild") {
		t.Errorf("fsck says %v", err)
	}
}

func TestANodeEndsThoughNobodyReadsItsLog(t *testing.T) {
	unread, log := io.Pipe()
	defer unread.Close()
	ended := make(chan error, 1)
	go func() {
		ended <- run(t.Context(), []string{"agent", "--gateway=http://127.0.0.1:1", "--access-key=k", "--secret-key=s", "--listen=nowhere"}, io.Discard, log)
	}()
	select {
	case <-ended:
	case <-time.After(20 * time.Second):
		t.Error("it waits for its log")
	}
}

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	if os.Getenv("LOG_TO_A_BROKEN_PIPE") != "" {
		_ = run(t.Context(), []string{"agent", "--gateway=http://127.0.0.1:1", "--access-key=k", "--secret-key=s", "--listen=nowhere"}, io.Discard, os.Stderr)
		os.Exit(0)
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	reader.Close()
	defer writer.Close()
	node := exec.Command(os.Args[0], "-test.run="+t.Name())
	node.Env = []string{"LOG_TO_A_BROKEN_PIPE=1"}
	node.Stderr = writer
	if err := node.Run(); err != nil {
		t.Errorf("its first line ended it: %v", err)
	}
}

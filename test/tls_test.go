package test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

func TestEverythingOverTLS(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--tls", "--https", "--gateway-cache=0", "--churn=0", "--profile=brief", "--gateway-flag=--log-level=debug")
	in, out := filepath.Join(t.TempDir(), "in"), filepath.Join(t.TempDir(), "out")
	digest := writeRandomFile(t, in, 30*mb)
	awsCLI(t, c, 0, "--ca-bundle", c.CA, "mb", "s3://"+bucket)
	awsCLI(t, c, 1, "--ca-bundle", c.CA, "cp", in, "s3://"+bucket+"/secret")
	_, err := mayfly[residency](t, c, "warm", "s3://"+bucket)
	must(t, err)

	t.Run("strangers get nothing", func(t *testing.T) { probeInternalPorts(t, c) })

	before := stats(t, c)
	awsCLI(t, c, 0, "--ca-bundle", c.CA, "cp", "s3://"+bucket+"/secret", out)
	if sent := stats(t, c).Instances.BytesOut - before.Instances.BytesOut; !bytes.Equal(digestOf(t, out), digest) || sent < 25*mb {
		t.Errorf("the object came back changed, or not from instances, which sent %d bytes", sent)
	}
	t.Run("secrets stay put", func(t *testing.T) { searchForSecrets(t, c) })
	expectNoCrashes(t, c)
}

// procFile returns a process's command line or environment, split by spaces.
func procFile(t *testing.T, pid int, name string) string {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
	must(t, err)
	return strings.ReplaceAll(string(text), "\x00", " ")
}

func probeInternalPorts(t *testing.T, c *harness.Cluster) {
	authority, err := os.ReadFile(c.CA)
	must(t, err)
	// This stranger knows all that an instance knows.
	stranger := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "node.mayfly.internal"}
	stranger.RootCAs.AppendCertsFromPEM(authority)

	commands := procFile(t, pids(t, c)["gateway-0"], "cmdline") + procFile(t, pids(t, c)["catalog-0"], "cmdline")
	ports := regexp.MustCompile(`--(?:peer|link|client)-listen (\S+)`).FindAllStringSubmatch(commands, -1)
	if len(ports) != 4 {
		t.Fatalf("found %v; want two ports of a gateway and two of a catalog member", ports)
	}
	for _, port := range ports {
		plain, err := net.Dial("tcp", port[1])
		must(t, err)
		if answer := pester(plain); answer != "" && !strings.Contains(answer, "HTTP request to an HTTPS server") {
			t.Errorf("%s answered in the clear: %q", port[0], answer)
		}
		secured, err := tls.Dial("tcp", port[1], stranger)
		must(t, err) // in TLS 1.3 a server judges its client after this
		if answer := pester(secured); answer != "" {
			t.Errorf("%s answered a client without a certificate: %q", port[0], answer)
		}
	}
}

func pester(conn net.Conn) string {
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(10 * time.Second))
	io.WriteString(conn, "GET /status HTTP/1.0\r\n\r\n"+strings.Repeat("\xff", 100))
	answer, _ := io.ReadAll(conn)
	return string(answer)
}

func searchForSecrets(t *testing.T, c *harness.Cluster) {
	clusterSecret := regexp.MustCompile(`MAYFLY_CLUSTER_SECRET=(\S+)`).FindStringSubmatch(procFile(t, pids(t, c)["gateway-0"], "environ"))[1]
	places := map[string]string{}
	processes, err := c.API.Processes(t.Context())
	must(t, err)
	for _, p := range processes {
		places["the command line of "+p.Name] = procFile(t, p.PID, "cmdline")
		if p.Role == labapi.RoleInstance {
			places["the environment of "+p.Name] = procFile(t, p.PID, "environ")
		}
	}
	logs, err := os.ReadDir(filepath.Join(c.Dir, "logs"))
	must(t, err)
	for _, file := range logs {
		log, err := os.ReadFile(filepath.Join(c.Dir, "logs", file.Name()))
		must(t, err)
		places[file.Name()] = string(log)
	}
	for place, text := range places {
		for _, secret := range []string{clusterSecret, c.SecretKey, c.Backing.SecretKey, "X-Amz-Signature="} {
			if strings.Contains(text, secret) {
				t.Errorf("%s holds %q", place, secret)
			}
		}
	}
}

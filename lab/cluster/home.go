package cluster

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/sys/unix"

	"mayfly/lab/cluster/labapi"
)

const (
	secretsFile = "secrets.json"
	usersFile   = "users.json"
	linksFile   = "linked.json"
	shellFile   = "env.sh"
	panelFile   = "backing.panel"
)

// home is a cluster's directory, held by one `mayfly up` at a time.
type home struct {
	dir     string
	lock    *os.File
	secrets secrets
	// hostSecret is new in each run, since nothing that is stored depends on it.
	hostSecret string
}

// secrets are drawn once for a directory.
type secrets struct {
	User    keyPair `json:"user"`
	AltUser keyPair `json:"alt_user"`
	Backing keyPair `json:"backing"`
	Cluster string  `json:"cluster"`
}

type keyPair struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

func newKeyPair() keyPair {
	return keyPair{AccessKey: "MF" + rand.Text()[:18], SecretKey: (rand.Text() + rand.Text())[:40]}
}

// checkOwn fails if a folder in which no cluster has run holds something that a cluster would erase or overwrite.
func checkOwn(dir string) error {
	var drawn secrets
	if data, err := os.ReadFile(filepath.Join(dir, secretsFile)); err == nil && json.Unmarshal(data, &drawn) == nil && drawn.Cluster != "" {
		return nil
	}
	entries, _ := os.ReadDir(dir) // a new folder has none, and a broken one fails the next step
	for _, e := range entries {
		inside, _ := os.ReadDir(filepath.Join(dir, e.Name()))
		if !replaced.MatchString(e.Name()) || e.IsDir() && len(inside) == 0 || e.Name() == labapi.ClusterFile && describesACluster(dir) {
			continue
		}
		return fmt.Errorf("--dir: no cluster has made %s, and one would replace it: choose another folder", filepath.Join(dir, e.Name()))
	}
	return nil
}

var replaced = regexp.MustCompile(`^((secrets|cluster|linked|subnet)\.json|env\.sh|backing\.panel|tls|copies|catalog-[0-9]+)$`)

func describesACluster(dir string) bool {
	c, err := labapi.ReadCluster(dir)
	return err == nil && len(c.S3) > 0
}

func openHome(dir string) (*home, error) {
	if err := checkOwn(dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(dir, "logs"), 0o700); err != nil {
		return nil, fmt.Errorf("--dir: %w", err)
	}
	lock, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	err = outwait(unix.EWOULDBLOCK, func() error { return unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) })
	if err != nil {
		lock.Close()
		return nil, fmt.Errorf("%s is in use by another cluster", dir)
	}
	h := &home{dir: dir, lock: lock, hostSecret: rand.Text()}
	if err := errors.Join(os.RemoveAll(h.path(labapi.ClusterFile)), os.RemoveAll(h.path(panelFile)), h.loadSecrets()); err != nil {
		h.close()
		return nil, err
	}
	return h, nil
}

func (h *home) close() {
	os.Remove(h.path(labapi.ClusterFile))
	h.lock.Close()
}

func (h *home) path(elements ...string) string {
	return filepath.Join(h.dir, filepath.Join(elements...))
}

func (h *home) loadSecrets() error {
	data, err := os.ReadFile(h.path(secretsFile))
	if errors.Is(err, os.ErrNotExist) {
		h.secrets = secrets{User: newKeyPair(), AltUser: newKeyPair(), Backing: newKeyPair(), Cluster: rand.Text()}
		err = h.write(secretsFile, h.secrets)
	} else if err == nil {
		err = json.Unmarshal(data, &h.secrets)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", h.path(secretsFile), err)
	}
	if _, err := os.Lstat(h.path(usersFile)); !errors.Is(err, os.ErrNotExist) {
		return err // from the first start on, the file is its owner's to edit
	}
	type user struct {
		Name string `json:"name"`
		keyPair
	}
	return h.write(usersFile, []user{{"main", h.secrets.User}, {"alt", h.secrets.AltUser}})
}

// write replaces a JSON file atomically; only its owner may read it.
func (h *home) write(name string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return h.replace(name, append(data, '\n'))
}

// writeShellFile stores the main user's keys and the cluster's addresses for a shell to read.
// The keys are never printed, since what a process prints is apt to end up in a log.
func (h *home) writeShellFile(d labapi.Cluster) error {
	text := fmt.Appendf(nil, "export AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s AWS_DEFAULT_REGION=%s\n",
		h.secrets.User.AccessKey, h.secrets.User.SecretKey, d.Region)
	text = fmt.Appendf(text, "export AWS_ENDPOINT_URL=%s MAYFLY_ADMIN_URL=%s\n", d.S3[0], d.Dashboard)
	if strings.HasPrefix(d.S3[0], "https:") {
		text = fmt.Appendf(text, "export AWS_CA_BUNDLE=%[1]s SSL_CERT_FILE=%[1]s\n", forShell(d.CA))
	}
	return h.replace(shellFile, text)
}

var plainPath = regexp.MustCompile(`^[\w./-]+$`)

// forShell quotes a path, if a shell needs that.
func forShell(path string) string {
	if plainPath.MatchString(path) {
		return path
	}
	return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
}

func (h *home) replace(name string, data []byte) error {
	draft, err := os.CreateTemp(h.dir, "."+name)
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = draft.Write(data)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), h.path(name))
}

// claimSubnet finds a subnet that no other cluster has, and keeps it until the
// claim is closed. A directory gets its earlier subnet again if it is free, so
// that members' addresses survive a restart as they would in a deployment.
func (h *home) claimSubnet() (subnet, io.Closer, error) {
	const file, claimPort = "subnet.json", 21000
	draw := func() subnet { return subnet{byte(16 + mathrand.N(224)), byte(mathrand.N(256))} }
	s := draw()
	if data, err := os.ReadFile(h.path(file)); err == nil {
		_ = json.Unmarshal(data, &s) // any subnet will do
	}
	for attempt := 0; ; attempt++ {
		claim, err := net.Listen("tcp", netip.AddrPortFrom(s.host(schedulerHost), claimPort).String())
		if err == nil {
			return s, claim, h.write(file, s)
		}
		if attempt == 20 {
			return s, nil, fmt.Errorf("no free loopback subnet: %w", err)
		}
		s = draw()
	}
}

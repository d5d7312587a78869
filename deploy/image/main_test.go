package main

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/validate"

	"mayfly/lab/cluster/labtest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheProgramRunsFromTheUnpackedImage(t *testing.T) {
	archive := filepath.Join(t.TempDir(), "image.tar")
	must(t, build(filepath.Join(labtest.Bin(t), "mayfly"), archive))
	image, err := tarball.ImageFromPath(archive, nil)
	must(t, err)
	must(t, validate.Image(image, validate.Fast))
	config, err := image.ConfigFile()
	must(t, err)
	if config.Architecture != runtime.GOARCH || config.Config.User != "65532:65532" {
		t.Errorf("the image is for %s, and runs as %q", config.Architecture, config.Config.User)
	}

	root := t.TempDir()
	must(t, os.Chmod(root, 0o755))
	unpack := exec.Command("tar", "-xp", "-C", root)
	unpack.Stdin = mutate.Extract(image)
	must(t, unpack.Run())

	trusted, err := os.ReadFile(filepath.Join(root, "etc/ssl/certs/ca-certificates.crt"))
	must(t, err)
	if !holdsAuthority(trusted, "Amazon Root CA 1") {
		t.Error("the image would not trust S3")
	}

	// Only root can shut a program into a folder. For others this shows just that it starts.
	run := exec.Command(filepath.Join(root, config.Config.Entrypoint[0]), "version")
	if os.Geteuid() == 0 {
		run.Path = config.Config.Entrypoint[0]
		run.Dir = "/"
		run.SysProcAttr = &syscall.SysProcAttr{Chroot: root, Credential: &syscall.Credential{Uid: 65532, Gid: 65532}}
	}
	run.Env = []string{}
	if output, err := run.CombinedOutput(); err != nil || !strings.HasPrefix(string(output), "mayfly") {
		t.Errorf("mayfly version: %v: %s", err, output)
	}
}

func holdsAuthority(text []byte, name string) bool {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && certificate.Subject.CommonName == name {
			return true
		}
	}
	return false
}

package install

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// The commands are run as they stand, but in a folder and on ports of the test's own, so that a developer's cluster is left alone.
func TestTheReadmesCommandsWork(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	must(t, err)
	dir, bin, thousand := t.TempDir(), labtest.Bin(t), freeThousand(t)
	page := strings.NewReplacer("127.0.0.1:9", fmt.Sprint("127.0.0.1:", thousand), "/tmp/", dir+"/").Replace(string(readme))
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(page, -1)
	dashboard := regexp.MustCompile(`dashboard is at <(.*?)>`).FindStringSubmatch(page)
	if !strings.Contains(page, "    make up ") || blocks == nil || dashboard == nil {
		t.Fatal("the README lacks `make up`, the commands that use its cluster, or the dashboard's address")
	}
	must(t, os.Symlink(bin, dir+"/bin"))

	// Other tests are running these programs, so they are not built again.
	up := exec.Command("make", "-sC", "../..", "--assume-old=build", "up", "BIN="+bin, "DIR="+dir+"/.run", fmt.Sprintf("FLAGS=--port=%d000", thousand))
	up.Stdout = t.Output()
	up.Stderr = up.Stdout
	up.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	must(t, up.Start())
	defer func() {
		must(t, up.Process.Signal(syscall.SIGTERM))
		_ = up.Wait() // make passes the signal on, waits, and then dies of it
	}()
	labtest.Eventually(t, 3*time.Minute, func() error {
		_, err := labapi.ReadCluster(dir + "/.run")
		return err
	})

	for _, block := range blocks {
		// A failure to the left of && does not end a shell by itself.
		script := strings.ReplaceAll(block[1], "\n", "\n[ $? = 0 ] || exit\n")
		shell(t, dir, `bash -xo pipefail -c "$SCRIPT"`, "SCRIPT="+script, "HOME="+dir, "PATH=/usr/bin:/bin", "AWS_EC2_METADATA_DISABLED=true")
	}
	if html := shell(t, dir, "curl -fsS "+dashboard[1]); !strings.Contains(html, "Mayfly") {
		t.Errorf("the dashboard shows %.200q", html)
	}
}

// freeThousand returns what to put for the 9 in the README's ports. These lie below the ports that the kernel hands out.
func freeThousand(t *testing.T) int {
	for thousand := 19; thousand < 32; thousand++ {
		if listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d000", thousand)); err == nil {
			must(t, listener.Close())
			return thousand
		}
	}
	t.Fatal("no range of ports is free")
	return 0
}

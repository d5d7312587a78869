package etcdnode_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// Opening a pipe that nobody reads hangs, as any write to a frozen disk does.
func TestAMemberWhoseDiskHangsDoesNotSayThatItIsLed(t *testing.T) {
	c := startCluster(t)
	pipe, probe := filepath.Join(c.dir, "pipe"), filepath.Join(c.nodes[0].Dir, "probe")
	c.must(syscall.Mkfifo(pipe, 0o600))
	c.must(os.Link(pipe, probe+".new"))
	c.must(os.Rename(probe+".new", probe))
	c.await("it gives no status, and the others are led", func() bool {
		return c.status(0).Name == "" && c.status(1).Led && c.status(2).Led
	})

	reader, err := os.OpenFile(pipe, os.O_RDWR, 0)
	c.must(err)
	defer reader.Close()
	c.settle()
}

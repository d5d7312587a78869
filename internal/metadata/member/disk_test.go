package member_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// pipeForDisk has the first member probe a pipe. Opening that hangs while nobody reads it, as any write to a frozen disk does.
func (c *cluster) pipeForDisk() string {
	var probes []string
	c.await("it has probed its disk", func() bool {
		probes, _ = filepath.Glob(filepath.Join(c.nodes[0].Dir, "etcd", "*", "probe"))
		return len(probes) == 1
	})
	pipe, probe := filepath.Join(c.dir, "pipe"), probes[0]
	c.must(syscall.Mkfifo(pipe, 0o600))
	c.must(os.Link(pipe, probe+".new"))
	c.must(os.Rename(probe+".new", probe))
	return pipe
}

func TestAMemberWhoseDiskIsSlowJudgesItselfSlow(t *testing.T) {
	c := startCluster(t)
	pipe := c.pipeForDisk()
	c.await("it says that it is slow", func() bool {
		time.Sleep(time.Second)
		reader, err := os.OpenFile(pipe, os.O_RDWR, 0)
		c.must(errors.Join(err, reader.Close()))
		return c.status(0).Slow
	})
}

func TestAMemberWhoseDiskHangsDoesNotSayThatItIsLed(t *testing.T) {
	c := startCluster(t)
	pipe := c.pipeForDisk()
	c.await("it gives no status, and the others are led", func() bool {
		return c.status(0).Name == "" && c.status(1).Led && c.status(2).Led
	})

	reader, err := os.OpenFile(pipe, os.O_RDWR, 0)
	c.must(err)
	defer reader.Close()
	c.settle()
}

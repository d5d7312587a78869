// Package harness runs `mayfly up` on free ports for a benchmark, a checker or
// a test. The cluster cannot outlive the program that started it.
package harness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"

	"mayfly/lab/cluster/labapi"
)

// BinVariable names the environment variable that points at built programs.
const BinVariable = "MAYFLY_TEST_BIN"

// Cluster is a running cluster.
type Cluster struct {
	labapi.Cluster
	API labapi.Client
	// Dir holds the cluster's state, and each process's output under logs/.
	Dir string

	up     *exec.Cmd
	exited chan struct{}
	err    error
}

// Start runs a cluster in dir and returns once it serves requests; ctx bounds
// only that wait. It takes the programs from $MAYFLY_TEST_BIN, or else from
// beside the running one.
func Start(ctx context.Context, dir string, upFlags ...string) (*Cluster, error) {
	bin := os.Getenv(BinVariable)
	if bin == "" {
		self, err := os.Executable()
		if err != nil {
			return nil, err
		}
		bin = filepath.Dir(self)
	}
	return StartFrom(ctx, bin, dir, upFlags...)
}

// StartFrom is Start with the programs in bin.
func StartFrom(ctx context.Context, bin, dir string, upFlags ...string) (*Cluster, error) {
	if err := os.MkdirAll(filepath.Join(dir, "logs"), 0o700); err != nil {
		return nil, err
	}
	if err := os.Remove(filepath.Join(dir, labapi.ClusterFile)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	c := &Cluster{Dir: dir, exited: make(chan struct{})}
	log, err := os.Create(c.logPath())
	if err != nil {
		return nil, err
	}
	defer log.Close()

	c.up = exec.Command(filepath.Join(bin, "mayfly"), append([]string{"up", "--dir", dir, "--port", "0"}, upFlags...)...)
	c.up.Stdout = log
	c.up.Stderr = log
	c.up.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	go c.run(started)
	if err := <-started; err != nil {
		return nil, err
	}
	if err := c.awaitDescription(ctx); err != nil {
		c.Kill()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) run(started chan<- error) {
	// The kernel sends Pdeathsig when the starting thread ends, so keep it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := c.up.Start()
	started <- err
	if err == nil {
		c.err = c.up.Wait()
	}
	close(c.exited)
}

func (c *Cluster) awaitDescription(ctx context.Context) error {
	for {
		description, err := labapi.ReadCluster(c.Dir)
		if !errors.Is(err, os.ErrNotExist) {
			c.Cluster = description
			c.API = labapi.Client{URL: description.Lab}
			return err
		}
		select {
		case <-c.exited:
			output, _ := os.ReadFile(c.logPath())
			return fmt.Errorf("mayfly up ended early (%v): %s", c.err, strings.TrimSpace(string(output)))
		case <-ctx.Done():
			return fmt.Errorf("waiting for mayfly up: %w", ctx.Err())
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func (c *Cluster) logPath() string { return filepath.Join(c.Dir, "logs", "up.log") }

// Stop ends the cluster as Ctrl-C would, and leaves Dir for another start.
// It may be called again.
func (c *Cluster) Stop() error {
	_ = c.up.Process.Signal(syscall.SIGTERM) // fails only if it has already ended
	select {
	case <-c.exited:
		return c.err
	case <-time.After(time.Minute):
		c.Kill()
		return errors.New("mayfly up ignored SIGTERM for a minute")
	}
}

// Kill ends `mayfly up` with SIGKILL, and so every process of the cluster.
func (c *Cluster) Kill() {
	_ = c.up.Process.Kill()
	<-c.exited
}

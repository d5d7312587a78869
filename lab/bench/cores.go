package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"mayfly/lab/cluster/labapi"
)

// shareOutCores holds the gateways to so many of the cores that this process may use. It holds the
// rest of the cluster, and this process, to the others. Go adapts to that within a second or so.
func (s *site) shareOutCores(ctx context.Context, gatewayCores int) error {
	var gateways, others unix.CPUSet
	if err := unix.SchedGetaffinity(0, &others); err != nil {
		return err
	}
	if others.Count() <= gatewayCores {
		return fmt.Errorf("this scenario needs more than %d cores", gatewayCores)
	}
	for core := 0; gateways.Count() < gatewayCores; core++ {
		if others.IsSet(core) {
			others.Clear(core)
			gateways.Set(core)
		}
	}
	processes, err := s.api().Processes(ctx)
	if err != nil {
		return err
	}
	for _, p := range append(processes, labapi.Process{PID: os.Getpid()}) {
		cores := &others
		if p.Role == labapi.RoleGateway {
			cores = &gateways
		}
		if err := holdTo(cores, p.PID); err != nil {
			return fmt.Errorf("moving process %d to its cores: %w", p.PID, err)
		}
	}
	return nil
}

// holdTo moves all the threads of a process. It passes over any that has just ended.
func holdTo(cores *unix.CPUSet, pid int) error {
	threads, err := procfs.AllThreads(pid)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, thread := range threads {
		if err := unix.SchedSetaffinity(thread.PID, cores); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

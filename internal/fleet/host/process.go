package host

// An instance is a process of its own, so that the kernel takes its memory back whole, and can
// kill one instance when the machine's own work needs the room.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"mayfly/internal/fleet/function"
	"mayfly/internal/fleet/wire"
)

const settingsVariable = "MAYFLY_INSTANCE"

// Settings are all that a host tells an instance at its start.
type Settings struct {
	Slot          wire.Slot
	Boot          wire.Boot
	Memory        int64
	SourceAddress string
}

// process is an instance as its host sees it.
type process struct {
	command *exec.Cmd
	caller  *http.ClientConn
}

// startProcess gives the instance a socket as its standard input. The instance exits when that closes, so it ends with the host.
func startProcess(argv []string, s Settings) (*process, error) {
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	caller, err := NewCaller(context.Background(), ours, nil)
	if err != nil {
		ours.Close()
		return nil, err
	}
	command := exec.Command(argv[0], argv[1:]...)
	command.Env = environment(s)
	command.Stdin, command.Stdout, command.Stderr = theirs, os.Stderr, os.Stderr
	if err := command.Start(); err != nil {
		caller.Close()
		return nil, err
	}
	return &process{command, caller}, nil
}

func socketPair() (ours net.Conn, theirs *os.File, err error) {
	syscall.ForkLock.RLock() // or another instance could inherit the sockets
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(pair[0])
		syscall.CloseOnExec(pair[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, err
	}
	file, theirs := os.NewFile(uintptr(pair[0]), "host"), os.NewFile(uintptr(pair[1]), "instance")
	defer file.Close()
	if ours, err = net.FileConn(file); err != nil {
		theirs.Close()
	}
	return ours, theirs, err
}

// environment holds no secret. An instance reads the bucket, so it trusts the authorities that the host does. It has one core, as on Lambda.
func environment(s Settings) []string {
	encoded, _ := json.Marshal(s) // numbers and a string
	inherited := slices.DeleteFunc(os.Environ(), func(entry string) bool { return !strings.HasPrefix(entry, "SSL_CERT_") })
	return append(inherited, "GOMAXPROCS=1", settingsVariable+"="+string(encoded))
}

func (p *process) kill() { _ = p.command.Process.Kill() } // it fails only if the process has ended

func (p *process) wait() error {
	defer p.caller.Close()
	return p.command.Wait()
}

// OwnSettings returns the settings of this process, if a host has started it.
func OwnSettings() (s Settings, err error) {
	if json.Unmarshal([]byte(os.Getenv(settingsVariable)), &s) != nil {
		return s, errors.New("only `mayfly host` starts an instance")
	}
	return s, nil
}

// NewInstance returns the function for a process with those settings.
func (s Settings) NewInstance(dial function.Dial) (*function.Instance, error) {
	function.LimitHeap(s.Memory)
	return function.NewResident(s.Boot, wire.Capacity(s.Memory), dial)
}

// ServeInstance passes the host's invocations to the function, until the host is gone or ctx ends.
func ServeInstance(ctx context.Context, invoke func(wire.Wake) (wire.Woke, error)) error {
	// When memory runs out, Linux kills an instance before any of the machine's own work. Other systems have no such file.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	conn, err := net.FileConn(os.Stdin)
	if err != nil {
		return fmt.Errorf("the socket to the host: %w", err)
	}
	mux := http.NewServeMux()
	Invoke.Handle(mux, func(_ context.Context, call Invocation) (Outcome, error) {
		woke, err := invoke(call.Wake)
		if errors.Is(err, function.ErrDismissed) {
			return Outcome{Absent: true}, nil // and the host ends this process
		}
		return Outcome{Woke: woke}, err
	})
	Answer(ctx, conn, nil, mux)
	return nil
}

package member

import (
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"mayfly/internal/cluster/network"
)

// forbidHardLinks makes every file system look like exFAT to this goroutine. Its thread ends with it.
func forbidHardLinks() error {
	runtime.LockOSThread()
	rules := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, Jf: 1, K: unix.SYS_LINKAT},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := &unix.SockFprog{Len: uint16(len(rules)), Filter: &rules[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program))); errno != 0 {
		return errno
	}
	return nil
}

func TestAMemberDoesNotStartWithoutHardLinks(t *testing.T) {
	nw, err := network.New(network.Config{})
	if err == nil {
		err = forbidHardLinks()
	}
	if err != nil {
		t.Fatal(err)
	}
	m := &Member{cfg: Config{Dir: t.TempDir(), Network: nw}}
	if _, err := m.prepareDir(); err == nil || !strings.Contains(err.Error(), "hard links") {
		t.Errorf("the start gives %v", err)
	}
}

package process

import (
	"bytes"
	"os"
	"strconv"
	"time"
)

// KillTree is Kill, and then waits a while for the descendants, which must be
// set up to die with the process.
func (p *Process) KillTree() {
	p.Pause() // so that it starts no more of them
	descendants := Descendants(p.PID)
	p.Kill()
	deadline := time.Now().Add(5 * time.Second)
	for _, pid := range descendants {
		for exists(pid) && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
	}
}

func exists(pid int) bool {
	_, _, ok := Status(pid)
	return ok
}

// Descendants lists the children of root, their children, and so on.
func Descendants(root int) []int {
	children := map[int][]int{}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if _, parent, ok := Status(pid); ok {
				children[parent] = append(children[parent], pid)
			}
		}
	}
	found := children[root]
	for i := 0; i < len(found); i++ {
		found = append(found, children[found[i]]...)
	}
	return found
}

// Status returns a process's state, as a letter of ps(1), and its parent, if it exists.
func Status(pid int) (state byte, parent int, ok bool) {
	stat, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	if err != nil {
		return 0, 0, false
	}
	// The fields follow the program's name, which may itself hold ") ".
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) < 2 {
		return 0, 0, false
	}
	parent, err = strconv.Atoi(string(fields[1]))
	return fields[0][0], parent, err == nil
}

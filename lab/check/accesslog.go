package check

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"mayfly/lab/check/history"
)

// accessLine is what the checker uses of a line in an access log.
type accessLine struct {
	RequestID string `json:"request_id"`
	Gateway   string
	Operation string
	Status    int
}

// noteAccessLines gives a history the status of each request, and the gateway behind each write that got a definite answer through an agent.
func noteAccessLines(h *history.History, lines map[string]accessLine) {
	h.Logged = map[string]int{}
	for id, line := range lines {
		h.Logged[id] = line.Status
		if line.Operation == "ReferRead" {
			h.Referrals++
		}
		if line.Operation == "SpillRead" {
			h.Spills++
		}
	}
	for i := range h.Ops {
		if op := &h.Ops[i]; op.Agent && !op.Kind.Reads() && op.Outcome.Succeeded() {
			op.Via = lines[op.RequestID].Gateway
		}
	}
}

// readAccessLogs returns the line of each request in the gateways' logs, by its id.
func readAccessLogs(dir string) (map[string]accessLine, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "access-gateway-*"))
	logged := map[string]accessLine{}
	for _, path := range paths {
		err = errors.Join(err, readAccessLog(path, logged))
	}
	return logged, err
}

func readAccessLog(path string, logged map[string]accessLine) error {
	const longestLine = 4 << 20
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	lines.Buffer(nil, longestLine)
	for lines.Scan() {
		var line accessLine
		if json.Unmarshal(lines.Bytes(), &line) == nil { // a kill can cut a line short
			logged[line.RequestID] = line
		}
	}
	return lines.Err()
}

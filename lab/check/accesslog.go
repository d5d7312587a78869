package check

import (
	"bufio"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
)

// readAccessLogs returns the status of each request in the gateways' logs, by its id.
func readAccessLogs(dir string) (map[string]int, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "access-gateway-*"))
	logged := map[string]int{}
	for _, path := range paths {
		err = errors.Join(err, readAccessLog(path, logged))
	}
	return logged, err
}

func readAccessLog(path string, logged map[string]int) error {
	const longestLine = 4 << 20
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	lines.Buffer(nil, longestLine)
	for lines.Scan() {
		var line struct {
			RequestID string `json:"request_id"`
			Status    int
		}
		if json.Unmarshal(lines.Bytes(), &line) == nil { // a kill can cut a line short
			logged[line.RequestID] = line.Status
		}
	}
	return lines.Err()
}

package gateway

// This file keeps the access log in files that are rotated.

import (
	"bytes"
	"fmt"
	"io"
	"os"

	"gopkg.in/natefinch/lumberjack.v2"
)

func openLogFile(path string, limitMiB int) (*lumberjack.Logger, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a file, and rotation would rename it; give - for standard output", path)
	}
	if !mayBeALog(path) {
		return nil, fmt.Errorf("%s is not an access log, and rotation would delete it: name another file", path)
	}
	fileMiB := min(max(limitMiB/2, smallestLogMiB), largestLogMiB)
	file := &lumberjack.Logger{Filename: path, MaxSize: fileMiB, MaxBackups: max(1, limitMiB/fileMiB-1)}
	_, err := file.Write(endOfTornLine(path)) // which opens it
	return file, err
}

// mayBeALog is false of a file that has no line of the log near its start. A loss of power, or logrotate, may have left only zeros there.
func mayBeALog(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return true // it is new, or cannot be written either
	}
	defer file.Close()
	start, _ := io.ReadAll(io.LimitReader(file, 64<<10))
	start = bytes.Trim(start, "\x00\n")
	isOneTornLine := bytes.HasPrefix([]byte(`{"`), start[:min(len(start), 2)]) && !bytes.ContainsAny(start, "}\n")
	return isOneTornLine || bytes.Contains(start, []byte(`{"time":"`))
}

// endOfTornLine returns a line break if the file's last writer was killed in mid-line, which would spoil the next.
func endOfTornLine(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	last := []byte("\n")
	if _, err := file.Seek(-1, io.SeekEnd); err == nil {
		_, _ = file.Read(last) // a failure leaves the file as it is
	}
	if last[0] == '\n' {
		return nil
	}
	return []byte("\n")
}

// inPieces passes whole lines on, about a MiB at a time. lumberjack refuses a write that is larger than one of its files.
type inPieces struct{ to io.Writer }

func (p inPieces) Write(lines []byte) (written int, err error) {
	for written < len(lines) && err == nil {
		end := min(written+1<<20, len(lines))
		end += 1 + bytes.IndexByte(lines[end:], '\n')
		var n int
		n, err = p.to.Write(lines[written:end])
		written += n
	}
	return written, err
}

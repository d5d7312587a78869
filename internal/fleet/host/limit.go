package host

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"mayfly/internal/base/bytesize"
)

const (
	// ownMemory is the part of the limit that the host's own process takes, with the program's code, which its instances share.
	ownMemory = 64 << 20
	// heldBackFor keeps a host that the machine has squeezed from taking the memory again at once.
	heldBackFor = time.Minute
)

// limit works out how much the instances may have. Each counts with its whole size, however little it holds yet.
type limit struct {
	config    Config
	available func() int64 // on the machine
	logger    *slog.Logger

	asked        *bytesize.Size // by the file
	unreadable   bool
	squeezedTo   int64
	squeezedTill time.Time
}

// at returns the limit for instances that have lent bytes now.
func (l *limit) at(now time.Time, lent int64) int64 {
	most := int64(l.config.Memory)
	l.readFile()
	if l.asked != nil {
		most = min(most, int64(*l.asked))
	}
	most -= ownMemory
	if l.available() < int64(l.config.KeepFree) {
		if now.After(l.squeezedTill) {
			l.logger.Warn("the machine is short of memory, so the host gives some back", "keep_free", l.config.KeepFree.String())
		}
		l.squeezedTo = lent - 1 // which ends one instance
		l.squeezedTill = now.Add(heldBackFor)
	}
	if now.Before(l.squeezedTill) {
		most = min(most, l.squeezedTo)
	}
	return max(0, most)
}

// readFile leaves the last size in force if the file is broken, or empty, as it is while a shell rewrites it.
func (l *limit) readFile() {
	text, err := os.ReadFile(l.config.MemoryFile)
	text = bytes.TrimSpace(text)
	var size bytesize.Size
	switch {
	case errors.Is(err, fs.ErrNotExist):
		l.asked, err = nil, nil
	case err == nil && len(text) > 0:
		if err = size.UnmarshalText(text); err == nil {
			l.asked = &size
		}
	}
	if err != nil && !l.unreadable {
		l.logger.Error("--memory-file is unusable, so the last limit stands", "error", err)
	}
	l.unreadable = err != nil
}

// availableMemory is without limit on a system that does not tell.
func availableMemory() int64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return math.MaxInt64
	}
	info, err := proc.Meminfo()
	if err != nil || info.MemAvailableBytes == nil {
		return math.MaxInt64
	}
	return int64(*info.MemAvailableBytes)
}

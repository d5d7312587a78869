package commitlog

import (
	"fmt"
	"strconv"
	"strings"

	"mayfly/internal/metadata/checkpoint"
)

// Where the log keeps things in the bucket. People leave other objects there, such as notes,
// backups and the markers of folders, so a key counts only if it has exactly the form of ours.
const (
	logPrefix      = "log/"
	copyPrefix     = "log-copies/"
	markPrefix     = "marks/"
	startPrefix    = "epoch-starts/"
	manifestPrefix = checkpoint.ManifestPrefix
	partPrefix     = checkpoint.PartPrefix
	salvagePrefix  = checkpoint.SalvagePrefix
	// appliedPrefix sorts before every other key of the store. See whole.go.
	appliedPrefix = "-applied/"
	// wholePrefix sorts after every other key of the store. See whole.go.
	wholePrefix = "whole/"

	numberDigits = 20
)

func numbered(prefix string, number uint64) string {
	return fmt.Sprintf("%s%0*d", prefix, numberDigits, number)
}

// cutNumber is the inverse of numbered, for a key that may go on after the number.
func cutNumber(key, prefix string) (number uint64, rest string, ok bool) {
	name := strings.TrimPrefix(key, prefix)
	if len(name) < numberDigits {
		return 0, "", false
	}
	number, err := strconv.ParseUint(name[:numberDigits], 10, 64)
	return number, name[numberDigits:], err == nil
}

// numberIn returns the number of an entry, a manifest or a part, unless key is a foreign one.
func numberIn(key, prefix string) (uint64, bool) {
	number, rest, ok := cutNumber(key, prefix)
	switch prefix {
	case partPrefix, salvagePrefix:
		_, number, ok = checkpoint.FolderOf(key)
		return number, ok
	case manifestPrefix:
		return number, ok && (rest == "" || rest == checkpoint.CopySuffix)
	}
	return number, ok && rest == ""
}

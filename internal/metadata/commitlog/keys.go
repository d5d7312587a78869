package commitlog

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// Where the log keeps things in the bucket. People leave other objects there, such as notes,
// backups and the markers of folders, so a key counts only if it has exactly the form of ours.
const (
	logPrefix      = "log/"
	copyPrefix     = "log-copies/"
	markPrefix     = "marks/"
	startPrefix    = "epoch-starts/"
	manifestPrefix = "checkpoints/"
	partPrefix     = "checkpoint-parts/"
	// Salvage keeps its parts apart, because those under partPrefix show that their number was applied.
	salvagePrefix = "salvage-parts/"
	// appliedPrefix sorts before every other key of the store. See whole.go.
	appliedPrefix = "-applied/"
	// wholePrefix sorts after every other key of the store. See whole.go.
	wholePrefix = "whole/"
	// Every object of a checkpoint is stored twice, so that losing any one costs nothing.
	copySuffix = ".copy"

	numberDigits = 20
)

// partName is what follows the number in the key of a checkpoint's part.
var partName = regexp.MustCompile(`^/[A-Z2-7]+/[0-9]{6}(\.copy)?$`)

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
		return number, ok && partName.MatchString(rest)
	case manifestPrefix:
		return number, ok && (rest == "" || rest == copySuffix)
	}
	return number, ok && rest == ""
}

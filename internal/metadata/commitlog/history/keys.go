// Package history is the commit log as the bucket holds it: entries and their copies, marks and manifests.
//
// It needs no running node. It guarantees that
//
//   - an entry that it has created or mended is stored twice (entries.go);
//   - a lost entry is told from the log's end, if anything in the bucket can show that (marks.go, whole.go);
//   - a survey finds whatever a rebuild would miss (survey.go);
//   - neither a replaced catalog nor a salvage can fork the log (takeover.go, claims.go).
//
// docs/design/format.md gives the keys and the ordering rules.
package history

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/commitlog/checkpoint"
)

// Where the log keeps things in the bucket. People leave other objects there, such as notes,
// backups and the markers of folders, so a key counts only if it has exactly the form of ours.
const (
	LogPrefix      = backing.LogFolder
	CopyPrefix     = backing.CopiesFolder
	MarkPrefix     = "marks/"
	StartPrefix    = "epoch-starts/"
	ManifestPrefix = checkpoint.ManifestPrefix
	PartPrefix     = checkpoint.PartPrefix
	SalvagePrefix  = checkpoint.SalvagePrefix
	// AppliedPrefix sorts before every other key of the store. See whole.go.
	AppliedPrefix = "-applied/"
	// wholePrefix sorts after every other key of the store. See whole.go.
	wholePrefix = "whole/"

	numberDigits = 20
)

// Numbered returns the key of a number under prefix.
func Numbered(prefix string, number uint64) string {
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

// NumberIn returns the number of an entry, a manifest or a part, unless key is a foreign one.
func NumberIn(key, prefix string) (uint64, bool) {
	number, rest, ok := cutNumber(key, prefix)
	switch prefix {
	case PartPrefix, SalvagePrefix:
		_, number, ok = checkpoint.FolderOf(key)
		return number, ok
	case ManifestPrefix:
		return number, ok && (rest == "" || rest == checkpoint.CopySuffix)
	}
	return number, ok && rest == ""
}

// IsOwn reports whether a key has exactly the form of an entry, a mark, a start or a piece of a checkpoint. No other may be deleted in their name.
func IsOwn(key string) bool {
	if _, isMark := NumberOfMark(key); isMark {
		return true
	}
	folder, _, _ := strings.Cut(key, "/")
	_, numbered := NumberIn(key, folder+"/")
	return numbered && slices.Contains([]string{LogPrefix, CopyPrefix, StartPrefix, ManifestPrefix, PartPrefix, SalvagePrefix, AppliedPrefix}, folder+"/")
}

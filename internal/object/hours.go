package object

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
)

// S3's lifecycle rules count only days, and clients drop any element that they do not know. So a rule that
// counts hours says so in its ID, as in "mayfly-hours=6 scratch". It survives any tool that reads the
// rules and writes them back. Its days must be its hours rounded up, so that whoever changes them is told.

// HoursID begins the ID of a rule that counts hours.
const HoursID = "mayfly-hours="

// HoursRule returns the ID and the days of a rule that expires objects after so many hours.
func HoursRule(hours int, name string) (id string, days int) {
	return fmt.Sprintf("%s%d %s", HoursID, hours, name), wholeDays(hours)
}

func wholeDays(hours int) int { return (hours + 23) / 24 }

// ExpireAfterHours is 0 unless the rule counts hours, in place of its days.
func (r Rule) ExpireAfterHours() int {
	rest, found := strings.CutPrefix(r.ID, HoursID)
	if !found {
		return 0
	}
	number, _, _ := strings.Cut(rest, " ")
	hours, err := strconv.ParseUint(number, 10, 16)
	if err != nil || wholeDays(int(hours)) != r.ExpireAfterDays {
		return 0
	}
	return int(hours)
}

// NoRules is the name of a bucket's lifecycle rules while it has none.
const NoRules = "none"

// NameOfRules tells one list of lifecycle rules from every other.
func NameOfRules(rules []Rule) string {
	if len(rules) == 0 {
		return NoRules
	}
	hash := sha256.New()
	for _, r := range rules {
		fmt.Fprintf(hash, "%q %q ", r.ID, r.Source)
	}
	return fmt.Sprintf("%.16x", hash.Sum(nil))
}

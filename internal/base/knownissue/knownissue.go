// Package knownissue marks a test as expected to fail, for a bug that docs/known-issues.md lists as open.
// Only tests import it.
//
// The test goes on to its last check as any other does, and passes that check's outcome here.
// So it is excused only for the bug's own reason: any earlier failure is still a failure.
package knownissue

import "testing"

// Expect ends a test that always shows its bug. entry is the bug's file in journal/, and
// failure is what went wrong. If nothing did, the test fails, so that the mark goes with the bug.
func Expect(t testing.TB, entry string, failure error) {
	t.Helper()
	Allow(t, entry, failure)
	t.Errorf("the bug of journal/%s did not show: make this a plain test, and take it out of the known issues", entry)
}

// Allow is Expect for a bug that depends on timing, and so does not show in every run.
func Allow(t testing.TB, entry string, failure error) {
	t.Helper()
	if failure != nil {
		t.Skipf("expected failure (journal/%s): %v", entry, failure)
	}
}

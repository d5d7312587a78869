package object

import (
	"errors"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
)

func TestAWriteInTheSecondOfADownloadIsModifiedSince(t *testing.T) {
	downloaded := time.Date(2026, 1, 1, 12, 0, 5, 0, time.UTC)
	next := Version{Modified: DateAfter(downloaded.Add(-time.Hour), downloaded.Add(800*time.Millisecond))}
	var failure error
	if !next.modifiedSince(downloaded) {
		failure = errors.New("it counts as not modified")
	}
	knownissue.Expect(t, "bugs/not-modified-since-a-time-of-the-clients-own.md", failure)
}

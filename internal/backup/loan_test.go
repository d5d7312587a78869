package backup

import (
	"testing"
	"testing/synctest"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/object"
)

func TestAnUploadThatBorrowsFromADeletedKeyIsCompletedAfterARebuildAndInABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, to := newSite(t), backingtest.New()
		source := s.put("source")
		id, err := s.CreateUpload(t.Context(), s.ref(), object.Upload{Key: "copy"})
		must(t, err)
		part, err := s.Borrow(t.Context(), s.ref(), "copy", id, "source", object.Part{Number: 1, Size: source.Size})
		must(t, err)
		s.remove("source")
		s.backUp(to)
		for _, bucket := range []*backingtest.Fake{to, copyOf(t, s.bucket)} {
			opened, err := open(t, bucket)
			must(t, err)
			_, err = opened.CompleteWith(t.Context(), opened.ref(), "copy", id, part)
			must(t, err)
			expectOneOf(t, bucket, state{"copy": source.ETag})
		}
	})
}

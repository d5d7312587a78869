package export

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"

	"mayfly/internal/object"
)

// hasBytesOf reports whether a file or an object, which has a version's size, has its ETag too. Whoever
// has changed its bytes since an earlier export may have kept its date and its metadata. One that cannot be read has not.
func hasBytesOf(v object.Version, found io.Reader) bool {
	if len(v.Inline) > 0 {
		data, err := io.ReadAll(io.LimitReader(found, v.Size))
		return err == nil && bytes.Equal(data, v.Inline)
	}
	if len(v.Parts) == 0 {
		return fmt.Sprintf("%x", md5Of(found, v.Size)) == v.ETag
	}
	var sums []byte
	for _, p := range v.Parts {
		sums = append(sums, md5Of(found, p.Size)...)
	}
	return fmt.Sprintf("%x-%d", md5.Sum(sums), len(v.Parts)) == v.ETag
}

// md5Of returns nil unless so many bytes can be read.
func md5Of(from io.Reader, size int64) []byte {
	hash := md5.New()
	if _, err := io.CopyN(hash, from, size); err != nil {
		return nil
	}
	return hash.Sum(nil)
}

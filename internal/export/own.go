package export

// This file tells the files that an export has written from all others, which it must not replace.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

var errOccupied = fmt.Errorf("%w: its name holds other bytes, which no export wrote, or which were changed since: move them away, or pass --overwrite", ErrKey)

// markName is the extended attribute in which an export notes the size and date that it gave a file.
const markName = "user.mayfly.exported"

// These have the blobs that the file was written from, and a hash of its key, since a file that is moved keeps its mark.
const blobsName, keyName = "user.mayfly.blobs", "user.mayfly.key"

func hashOfKey(key string) string { return fmt.Sprintf("%.6x", sha256.Sum256([]byte(key))) }

func markOf(info fs.FileInfo) string { return fmt.Sprint(info.Size(), info.ModTime().UnixNano()) }

// mark gives up quietly where the file system has no extended attributes. A later export may then need --overwrite.
func mark(file *os.File, v object.Version) {
	if info, err := file.Stat(); err == nil {
		_ = unix.Fsetxattr(int(file.Fd()), keyName, []byte(hashOfKey(v.Key)), 0)
		_ = unix.Fsetxattr(int(file.Fd()), blobsName, []byte(stripe.NameOf(v.Blobs).String()), 0)
		_ = unix.Fsetxattr(int(file.Fd()), markName, []byte(markOf(info)), 0)
	}
}

// attributeOf returns "" if a file lacks it.
func attributeOf(file *os.File, name string) string {
	value := make([]byte, 64)
	n, err := unix.Fgetxattr(int(file.Fd()), name, value)
	if err != nil {
		return ""
	}
	return string(value[:n])
}

// isOfOtherBlobs reports whether a file is as an export has left it, and was not written from a version's blobs. Its ETag
// would not always show that, since other bytes can be made to have the same MD5.
func isOfOtherBlobs(file *os.File, v object.Version) bool {
	info, err := file.Stat()
	blobs := attributeOf(file, blobsName)
	return err == nil && attributeOf(file, markName) == markOf(info) && blobs != "" && blobs != stripe.NameOf(v.Blobs).String()
}

// checkOwn fails unless the file with a version's name is as some export has left it. It reports whether anything shows
// that the export wrote it under this name. If not, see aside.go.
func (f *Folder) checkOwn(v object.Version, info fs.FileInfo) (namesKey bool, _ error) {
	if f.Overwrite || info.Size() == v.Size && info.ModTime().Equal(dateOf(v)) {
		return true, nil
	}
	file, err := f.root.Open(v.Key)
	if err != nil {
		return false, errors.Join(errOccupied, err)
	}
	defer file.Close()
	key := attributeOf(file, keyName)
	if key != "" && key != hashOfKey(v.Key) {
		return false, errOccupied
	}
	if attributeOf(file, markName) != markOf(info) {
		// It may never have had a mark. But the date stands for the ETag, which is the MD5 of an object in one part.
		itself := object.Version{Key: v.Key, Modified: info.ModTime(), Digest: object.Digest{ETag: fmt.Sprintf("%x", md5Of(file, info.Size()))}}
		if info.ModTime().Equal(dateOf(itself)) {
			return true, nil
		}
		itself.Key = "" // as earlier releases dated it
		if !info.ModTime().Equal(dateOf(itself)) {
			return false, errOccupied
		}
	}
	if key == "" && v.First {
		return false, errOccupied
	}
	return key != "", nil
}

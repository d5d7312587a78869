package export

// This file tells the files that an export has written from all others, which it must not replace.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"mayfly/internal/object"
)

var errOccupied = fmt.Errorf("%w: its name holds other bytes, which no export wrote, or which were changed since: move them away, or pass --overwrite", ErrKey)

// markName is the extended attribute in which an export notes the size and date that it gave a file.
const markName = "user.mayfly.exported"

func markOf(info fs.FileInfo) string { return fmt.Sprint(info.Size(), info.ModTime().UnixNano()) }

// mark gives up quietly where the file system has no extended attributes. A later export may then need --overwrite.
func mark(file *os.File) {
	if info, err := file.Stat(); err == nil {
		_ = unix.Fsetxattr(int(file.Fd()), markName, []byte(markOf(info)), 0)
	}
}

// checkOwn fails unless the file with a version's name is as some export has left it.
func (f *Folder) checkOwn(v object.Version, info fs.FileInfo) error {
	if f.Overwrite || info.Size() == v.Size && info.ModTime().Equal(dateOf(v)) {
		return nil
	}
	file, err := f.root.Open(v.Key)
	if err != nil {
		return errors.Join(errOccupied, err)
	}
	defer file.Close()
	marked := make([]byte, 64)
	if n, err := unix.Fgetxattr(int(file.Fd()), markName, marked); err == nil && string(marked[:n]) == markOf(info) {
		return nil
	}
	// Earlier releases left no mark. But the date stands for the ETag, which is the MD5 of an object in one part.
	itself := object.Version{Modified: info.ModTime(), Digest: object.Digest{ETag: fmt.Sprintf("%x", md5Of(file, info.Size()))}}
	if info.ModTime().Equal(dateOf(itself)) {
		return nil
	}
	return errOccupied
}

package export

// This file deals with what release 62376a93, or an earlier one, has exported.
//
// Its marks and origins do not name their key. So such a file or object may be the key's own earlier version, which an export
// must replace. Or somebody may have moved it here from another name, and it is their only copy.
//
// If the key's version replaced nothing in the store (object.Version.First), it is taken for the second, and is left alone.
// Otherwise nothing can tell the two apart, so the export keeps it in another folder before it replaces it.

import (
	"context"
	"crypto/rand"
	"errors"
	"net/url"
	"path"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/object"
)

// Aside is where one export keeps such files or objects. The zero value is ready.
type Aside struct {
	Kept atomic.Int64

	once   sync.Once
	folder string
}

// AsideFolder is inside the destination. Each export has its own, so that none replaces what another has kept.
func (a *Aside) AsideFolder() string {
	a.once.Do(func() { a.folder = ".mayfly-replaced/" + rand.Text()[:10] + "/" })
	return a.folder
}

// setAside needs placing.
func (f *Folder) setAside(key string) error {
	name := f.AsideFolder() + key
	err := f.root.MkdirAll(path.Dir(name), 0o777)
	if err == nil {
		err = f.noteUnsynced(name)
	}
	if err == nil && f.root.Link(key, name) != nil { // without hard links, the key's name is free for a moment
		err = f.root.Rename(key, name)
	}
	if err != nil {
		return errors.Join(errOccupied, err)
	}
	f.Kept.Add(1)
	return nil
}

// setAside fails for an object of over 5 GiB, which no one request can copy.
func (b *Bucket) setAside(ctx context.Context, v object.Version, found *s3.HeadObjectOutput) error {
	if v.First {
		return errOccupied
	}
	name := b.prefix + b.AsideFolder() + v.Key
	source := strings.NewReplacer("+", "%20", "%2F", "/").Replace(url.QueryEscape(b.name + "/" + b.prefix + v.Key))
	_, err := send(ctx, "copy", name, func() (*s3.CopyObjectOutput, error) {
		return b.client.CopyObject(ctx, &s3.CopyObjectInput{
			Bucket: &b.name, Key: &name, CopySource: &source, CopySourceIfMatch: found.ETag,
			ServerSideEncryption: found.ServerSideEncryption, SSEKMSKeyId: found.SSEKMSKeyId,
		})
	})
	if err != nil {
		return errors.Join(errOccupied, err)
	}
	b.Kept.Add(1)
	return nil
}

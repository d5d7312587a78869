package export

// This file tells the objects that an export has written from all others, which it must not replace.
//
// Each object has an origin, which describes the version that it was written from. Other tools keep an object's metadata when
// they change its bytes, so an origin counts only while the bytes are those that it describes.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/backing"
	"mayfly/internal/object"
)

const (
	// originName is the metadata that holds an object's origin.
	originName = "mayfly-origin"
	// originFolder holds, under the export's prefix, the origins for which their objects' metadata has no room.
	originFolder = ".mayfly-origins/"
	// mostMetadata is S3's limit on the bytes of all names and values.
	mostMetadata = 2 << 10
)

// An origin has a version's date, its ETag, and its stamp, which changes with its tags too. A hash of its key follows, since
// a copy of the object keeps the origin. If it has parts, their sizes come last, without which the ETag cannot be checked. A run
// of equal ones is written COUNTxSIZE. Release 62376a93 wrote only the first three.
type origin string

func originOf(v object.Version) origin {
	text := []byte(startOfOrigin(v) + " " + hashOfKey(v.Key))
	count := 0
	for i, p := range v.Parts {
		count++
		if i+1 == len(v.Parts) || v.Parts[i+1].Size != p.Size {
			text = fmt.Appendf(text, " %dx%d", count, p.Size)
			count = 0
		}
	}
	return origin(text)
}

func startOfOrigin(v object.Version) string {
	return fmt.Sprintf("%s %s %d", v.Modified.UTC().Format(time.RFC3339), v.ETag, v.Stamp)
}

// names reports whether it is a version's.
func (o origin) names(v object.Version) bool {
	return o == originOf(v) || o == origin(startOfOrigin(v))
}

// isOf reports whether an export can have given it to a key.
func (o origin) isOf(key string) bool {
	fields := strings.Fields(string(o))
	return o.lacksKey() || len(fields) > 3 && fields[3] == hashOfKey(key)
}

// lacksKey reports whether an earlier release wrote it. See aside.go.
func (o origin) lacksKey() bool { return len(strings.Fields(string(o))) == 3 }

// versions returns each that an origin of its key can mean, for an object that has that size now.
func (o origin) versions(size int64) []object.Version {
	fields := strings.Fields(string(o))
	v := object.Version{Digest: object.Digest{ETag: fields[1]}}
	if len(fields) <= 4 {
		v.Size = size
		return inUsualParts(v)
	}
	for _, run := range fields[4:] {
		before, after, _ := strings.Cut(run, "x")
		count, badCount := strconv.Atoi(before)
		each, badSize := strconv.ParseInt(after, 10, 64)
		if badCount != nil || badSize != nil || count > object.MaxParts-len(v.Parts) {
			return nil
		}
		for range count {
			v.Parts = append(v.Parts, object.Part{Size: each})
			v.Size += each
		}
	}
	return []object.Version{v}
}

// inUsualParts gives a version the sizes of parts that clients usually choose, as far as they fit the number in its ETag.
// A wrong guess cannot pass, since the bytes would then not have that ETag.
func inUsualParts(v object.Version) (guesses []object.Version) {
	const mib = 1 << 20
	_, suffix, inParts := strings.Cut(v.ETag, "-")
	count, _ := strconv.ParseInt(suffix, 10, 64)
	if !inParts || count < 1 || count > object.MaxParts {
		return []object.Version{v}
	}
	sizes := []int64{((v.Size-1)/count/mib + 1) * mib} // the least whole number of MiB
	for _, usual := range []int64{5, 8, 10, 15, 16, 25, 32, 50, 64, 100, 128, 256, 512} {
		if count > 1 && usual*mib > sizes[0] {
			sizes = append(sizes, usual*mib)
		}
	}
	for _, each := range sizes {
		if last := v.Size - (count-1)*each; last >= 0 {
			v.Parts = append(slices.Repeat([]object.Part{{Size: each}}, int(count-1)), object.Part{Size: last})
			guesses = append(guesses, v)
		}
	}
	return guesses
}

// metadataOf returns what to give a version's object, and whether its origin is in that.
func metadataOf(v object.Version) (_ map[string]string, hasOrigin bool) {
	all := map[string]string{}
	maps.Copy(all, v.Metadata)
	all[originName] = string(originOf(v))
	size := 0
	for name, value := range all {
		size += len(name) + len(value)
	}
	if size > mostMetadata {
		delete(all, originName) // one that the version has of its own is of some other export
		return all, false
	}
	return all, true
}

func (b *Bucket) originKey(key string) string {
	return fmt.Sprintf("%s%s%x", b.prefix, originFolder, sha256.Sum256([]byte(key)))
}

// originOfFound returns "" for an object that has none.
func (b *Bucket) originOfFound(ctx context.Context, key string, found *s3.HeadObjectOutput) (origin, error) {
	if own, has := found.Metadata[originName]; has {
		return origin(own), nil
	}
	apart, err := b.reader.Get(ctx, b.originKey(key))
	if errors.Is(err, backing.ErrNotFound) || errors.Is(err, backing.ErrRejected) {
		return "", nil
	}
	return origin(apart), err
}

// keepOriginApart is called once the object is written, so that no origin names a version whose metadata is not there yet.
func (w *objectWriter) keepOriginApart(ctx context.Context) error {
	if _, hasOrigin := metadataOf(w.version); hasOrigin {
		return nil
	}
	key, text := w.originKey(w.key), []byte(originOf(w.version))
	_, err := send(ctx, "put", key, func() (*s3.PutObjectOutput, error) {
		in := &s3.PutObjectInput{Bucket: &w.name, Key: &key, Body: bytes.NewReader(text), ChecksumCRC32C: new(backing.ChecksumOf(text))}
		return w.client.PutObject(ctx, in, unsigned)
	})
	return err
}

package remote

// This file keeps what an object has besides its bytes and attributes, when the mount makes a new version of it.

import (
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"strconv"

	"mayfly/internal/protocol"
)

// mostMetadata is how many bytes S3 allows for the names and values of an object's metadata.
const mostMetadata = 2048

// digestName matches the names under which programs keep a digest of an object's own bytes in its metadata. A name with
// any other word, such as "input-md5", is probably about something else.
var digestName = regexp.MustCompile(`^(s3cmd-attrs|((content|file|object)[-_]?)?((md5|sha-?[0-9]+|crc[0-9]*(c|nvme)?|etag|hash|digest|checksum)[-_]?)+(sum|chksum|hex|base64)?)$`)

// properties are those that a write must send again. A gateway keeps the others. They are never changed in place.
type properties struct {
	metadata    map[string]string
	contentType *string
	header      http.Header // the other headers about the contents
}

func propertiesOf(answer http.Header, metadata map[string]string) properties {
	p := properties{metadata: metadata, header: http.Header{}}
	for _, name := range []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Expires", "X-Amz-Website-Redirect-Location"} {
		if value := answer.Get(name); value != "" {
			p.header.Set(name, value)
		}
	}
	if contentType := answer.Get("Content-Type"); contentType != "" {
		p.contentType = &contentType
	}
	return p
}

// entries are the write's own in its object's metadata.
func (w Write) entries() map[string]string {
	return map[string]string{
		modeName:           strconv.FormatUint(uint64(w.Mode), 10),
		timeName:           fmt.Sprintf("%d.%09d", w.Modified.Unix(), w.Modified.Nanosecond()),
		protocol.WriteName: w.ID,
	}
}

// with returns the properties with a write's own entries in their metadata. While there is no room, it leaves out those
// that are needless. The store refuses what is still too large.
func (p properties) with(w Write, needless ...string) properties {
	metadata := map[string]string{}
	maps.Copy(metadata, p.metadata)
	maps.Copy(metadata, w.entries())
	needless = append([]string{protocol.WriteName}, needless...) // without it, a lost answer is more often an error
	if w.Mode == defaultMode {
		needless = append(needless, modeName)
	}
	for _, name := range needless {
		if sizeOf(metadata) > mostMetadata {
			delete(metadata, name)
		}
	}
	p.metadata = metadata
	return p
}

func sizeOf(metadata map[string]string) (size int) {
	for name, value := range metadata {
		size += len(name) + len(value)
	}
	return size
}

// forNewBytes returns the properties of a write's new bytes. They are those of the old ones, but for any that describe
// the bytes themselves.
func (w Write) forNewBytes() properties {
	p := w.Over.properties
	p.metadata = maps.Clone(p.metadata)
	maps.DeleteFunc(p.metadata, func(name, _ string) bool { return digestName.MatchString(name) })
	p.header = p.header.Clone()
	p.header.Del("Content-Encoding")
	return p.with(w, timeName) // the object's own date is nearly the same
}

// inheriting has a gateway give a write's new bytes the tags, grants, storage class and encryption of the old ones.
func (w Write) inheriting() option {
	if !w.Over.Exists() {
		return sending(nil)
	}
	return sending(http.Header{protocol.KeepHeader: {w.Over.ID}})
}

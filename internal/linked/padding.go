package linked

// This file keeps a short list of parts short, so that its signature ends in time (see longList).

import (
	"bytes"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"
)

// checkedSize is how much of a body versitygw takes before it checks the signature's date.
const checkedSize = 8192

var errPadded = Refusal{http.StatusBadRequest, "MalformedXML", "The list of parts is too long for its number of parts."}

// dropPadding spells a Complete's list anew, if it is longer than its few parts need.
func (c *change) dropPadding() error {
	if !c.request.completes() || !c.keepsFiles.Load() || c.body.Size <= checkedSize || len(c.listedParts()) >= longList {
		return nil
	}
	var list struct {
		XMLName xml.Name `xml:"CompleteMultipartUpload"`
		Part    []struct {
			listedPart
			Checksums []struct {
				XMLName xml.Name
				Value   string `xml:",chardata"`
			} `xml:",any"`
		}
	}
	if xml.Unmarshal(c.body.Document, &list) != nil {
		return errPadded
	}
	for i := range list.Part {
		part := &list.Part[i]
		part.ETag = strings.Trim(part.ETag, `"`) // quotes would take ten bytes
		for j := range part.Checksums {
			part.Checksums[j].XMLName.Space = ""
		}
	}
	text, err := xml.Marshal(list)
	if err != nil || len(text) > checkedSize {
		return errPadded
	}
	c.body.Reader, c.body.Document = bytes.NewReader(text), text
	c.body.Size = int64(len(text))
	c.body.SHA256 = fmt.Sprintf("%x", sha256.Sum256(text))
	c.request.Header = c.request.Header.Clone()
	c.request.Header.Del("Content-Md5") // the caller has verified it
	return nil
}

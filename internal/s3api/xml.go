package s3api

// This file has the elements that several answers share.

import (
	"encoding/xml"
	"strings"

	"mayfly/internal/object"
	"mayfly/internal/s3api/strictxml"
	"mayfly/internal/s3api/syntax"
)

func quoted(etag string) string { return `"` + etag + `"` }

type account struct {
	ID          string
	DisplayName string
}

func accountOf(name string) *account { return &account{ID: name, DisplayName: name} }

type element = strictxml.Element

// checksumElement is, for example, <ChecksumCRC32>, or nil if there is no checksum.
func checksumElement(sum object.Checksum) *element {
	if sum.Value == "" {
		return nil
	}
	return &element{XMLName: xml.Name{Local: "Checksum" + sum.Algorithm}, Text: sum.Value}
}

// echoedKey is the request's own key, for an answer that repeats it. Clients cannot ask for
// such answers to be encoded, so a key that their parsers would refuse is left out.
func (c *call) echoedKey() syntax.KeyText {
	if strings.ContainsFunc(c.key, syntax.ForbiddenInXML) {
		return ""
	}
	return syntax.KeyText(c.key)
}

// Package syntax reads and writes what S3's requests and answers are made of: XML documents, times and tags.
package syntax

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"strings"
	"unicode/utf8"

	"mayfly/internal/object"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/strictxml"
)

// maxElements bounds what decoding can allocate: an empty element is a few
// bytes on the wire and a whole struct in memory.
const maxElements = 10 * object.MaxParts

// DecodeXML reads a request's document. Its only error is MalformedXML.
func DecodeXML(text []byte, document any) error {
	if bytes.Count(text, []byte("<")) > maxElements || strictxml.Unmarshal(text, document) != nil {
		return apierr.MalformedXML()
	}
	return nil
}

// EncodeXML writes an answer's document, as the element called root in S3's namespace.
func EncodeXML(root string, document any) ([]byte, error) {
	var out strings.Builder
	out.WriteString(xml.Header)
	// As a plain attribute: told of a namespace, the encoder would take some children out of it.
	namespace := xml.Attr{Name: xml.Name{Local: "xmlns"}, Value: "http://s3.amazonaws.com/doc/2006-03-01/"}
	start := xml.StartElement{Name: xml.Name{Local: root}, Attr: []xml.Attr{namespace}}
	if err := xml.NewEncoder(&out).EncodeElement(document, start); err != nil {
		return nil, err
	}
	// htslib and other small clients pick ETags out of the text, and know only this spelling.
	return []byte(strings.ReplaceAll(out.String(), "&#34;", "&quot;")), nil
}

// KeyText is a key, or a part of one, in an answer. encoding/xml would write U+FFFD for a character that
// XML 1.0 forbids, and so name another key. S3 writes a reference, which a client either reads rightly
// or refuses. It can then ask for encoding-type=url.
type KeyText string

// MarshalXML implements xml.Marshaler.
func (t KeyText) MarshalXML(e *xml.Encoder, start xml.StartElement) error {
	var out strings.Builder
	written := 0
	for at, r := range t {
		if ForbiddenInXML(r) {
			_ = xml.EscapeText(&out, []byte(t[written:at])) // a builder takes everything
			fmt.Fprintf(&out, "&#x%x;", r)
			written = at + utf8.RuneLen(r)
		}
	}
	_ = xml.EscapeText(&out, []byte(t[written:]))
	return e.EncodeElement(struct {
		Text string `xml:",innerxml"`
	}{out.String()}, start)
}

// ForbiddenInXML reports whether XML 1.0 has no way to write a character.
func ForbiddenInXML(r rune) bool {
	return r < ' ' && r != '\t' && r != '\n' && r != '\r' || r == 0xfffe || r == 0xffff
}

package s3api

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/s3api/strictxml"
)

// maxElements bounds what decoding can allocate: an empty element is a few
// bytes on the wire and a whole struct in memory.
const maxElements = 10 * object.MaxParts

func decodeXML(text []byte, document any) error {
	if bytes.Count(text, []byte("<")) > maxElements || strictxml.Unmarshal(text, document) != nil {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	return nil
}

func encodeXML(root string, document any) ([]byte, error) {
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

// timestamp is a time in a document. It has whole seconds, so that a listing
// agrees with the Last-Modified of a HEAD.
func timestamp(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05") + ".000Z" }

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

// keyText is a key, or a part of one, in an answer. encoding/xml would write U+FFFD for a character that
// XML 1.0 forbids, and so name another key. S3 writes a reference, which a client either reads rightly
// or refuses. It can then ask for encoding-type=url.
type keyText string

func (t keyText) MarshalXML(e *xml.Encoder, start xml.StartElement) error {
	var out strings.Builder
	written := 0
	for at, r := range t {
		if forbiddenInXML(r) {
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

func forbiddenInXML(r rune) bool {
	return r < ' ' && r != '\t' && r != '\n' && r != '\r' || r == 0xfffe || r == 0xffff
}

// echoedKey is the request's own key, for an answer that repeats it. Clients cannot ask for
// such answers to be encoded, so a key that their parsers would refuse is left out.
func (c *call) echoedKey() keyText {
	if strings.ContainsFunc(c.key, forbiddenInXML) {
		return ""
	}
	return keyText(c.key)
}

// Package strictxml decodes a client's XML document whole, or not at all.
//
// encoding/xml skips what it has no field for, keeps the last of a repeated element, and takes
// an empty number for zero. A lifecycle rule that lost its filter in that way would expire
// the whole bucket. The package does no I/O.
package strictxml

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"reflect"
	"slices"
	"strings"
)

// ErrSkipped means that a part of the document would have been ignored.
var ErrSkipped = errors.New("the document has a part that is unknown, repeated or misplaced")

// Unmarshal is xml.Unmarshal for a struct whose tags name no paths. If a struct has
// a field tagged ",any", its caller must judge the elements that land there.
func Unmarshal(text []byte, document any) error {
	if err := xml.Unmarshal(text, document); err != nil {
		return err
	}
	d := xml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff"))))
	root := map[string]reflect.Type{"": reflect.TypeOf(document)}
	if err := checkContent(d, root, false); err != io.EOF {
		return cmp.Or(err, ErrSkipped)
	}
	return nil
}

// checkContent reads to the end of an element. fields gives the type of each child that it
// may have, by name, and under "" that of any other.
func checkContent(d *xml.Decoder, fields map[string]reflect.Type, holdsText bool) error {
	seen := map[string]bool{}
	for {
		token, err := d.Token()
		if err != nil {
			return err
		}
		switch token := token.(type) {
		case xml.EndElement:
			return nil
		case xml.CharData:
			if !holdsText && len(bytes.TrimSpace(token)) > 0 {
				return ErrSkipped
			}
		case xml.StartElement:
			name := token.Name.Local
			if fields[name] == nil {
				name = ""
			}
			field := fields[name]
			if field == nil || seen[name] && field.Kind() != reflect.Slice || slices.ContainsFunc(token.Attr, saysSomething) {
				return ErrSkipped
			}
			seen[name] = true
			if err := checkElement(d, token, field); err != nil {
				return err
			}
		}
	}
}

// saysSomething is false for the attributes that S3's documents have: namespaces, and a
// grantee's type, which its elements tell as well.
func saysSomething(a xml.Attr) bool {
	return a.Name.Space != "xmlns" && !slices.Contains([]string{"xmlns", "type", "schemaLocation"}, a.Name.Local)
}

func checkElement(d *xml.Decoder, start xml.StartElement, t reflect.Type) error {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice {
		t = t.Elem()
	}
	switch {
	case t == reflect.TypeFor[Element]():
		return d.Skip()
	case t.Kind() == reflect.Struct:
		return checkContent(d, fieldsOf(t), false)
	case t.Kind() == reflect.String:
		return checkContent(d, nil, true)
	}
	var number struct {
		Text     string    `xml:",chardata"`
		Children []Element `xml:",any"`
	}
	if d.DecodeElement(&number, &start) != nil || number.Text == "" || number.Children != nil {
		return ErrSkipped
	}
	return nil
}

func fieldsOf(t reflect.Type) map[string]reflect.Type {
	fields := map[string]reflect.Type{}
	for _, f := range reflect.VisibleFields(t) {
		name, options, _ := strings.Cut(f.Tag.Get("xml"), ",")
		switch {
		case f.Anonymous, f.Name == "XMLName", strings.HasPrefix(options, "attr"):
		case options == "any":
			fields[""] = f.Type
		default:
			fields[cmp.Or(name, f.Name)] = f.Type
		}
	}
	return fields
}

// Element is an element whose name is not known in advance.
type Element struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

package bulktls

import (
	"bytes"
	"crypto/tls"
	"reflect"
)

// Rest frees the buffers in which crypto/tls receives, and reports whether it could. It cannot if they hold unread
// bytes. No Read may be under way.
//
// After one upload they have 40 KiB, which is nine tenths of an idle connection. crypto/tls keeps them for good, and has
// no call for this. But they are plain bytes.Buffers, for which an empty one is as good as a new one.
func (c *Conn) Rest() bool {
	records, handshake := field[bytes.Buffer](c.Conn, "rawInput"), field[bytes.Buffer](c.Conn, "hand")
	decrypted := field[bytes.Reader](c.Conn, "input") // it points into records
	if records == nil || handshake == nil || decrypted == nil || records.Len()+handshake.Len()+decrypted.Len() > 0 {
		return false
	}
	*records, *handshake, *decrypted = bytes.Buffer{}, bytes.Buffer{}, bytes.Reader{}
	return true
}

// field returns nil unless this release of Go has such a field.
func field[T any](c *tls.Conn, name string) *T {
	f := reflect.ValueOf(c).Elem().FieldByName(name)
	if !f.IsValid() || f.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(f.Addr().UnsafePointer())
}

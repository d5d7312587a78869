package buffer

import (
	"io"
	"net"
)

// Writer is a wrapped connection that still writes many buffers in one system
// call, which net.Buffers offers only to the standard library's own.
type Writer interface {
	WriteBuffers(*net.Buffers) (int64, error)
}

// WriteOne gives a Writer its Write method.
func WriteOne(w Writer, p []byte) (int, error) {
	n, err := w.WriteBuffers(&net.Buffers{p})
	return int(n), err
}

// ReadFrom gives a wrapped connection its ReadFrom method. A body that writes itself is handed the connection, and can
// so use its WriteBuffers.
func ReadFrom(conn io.Writer, body io.Reader) (int64, error) {
	if source, ok := body.(io.WriterTo); ok {
		return source.WriteTo(conn)
	}
	return io.Copy(struct{ io.Writer }{conn}, body) // the wrapper hides ReadFrom, which io.Copy would call again
}

// Write writes buffers in as few calls as w allows. It may change the list, but
// not the bytes.
func Write(w io.Writer, buffers net.Buffers) (int64, error) { return Drain(w, &buffers) }

// Drain is Write for a caller that may try again: it removes from the list what it has written.
func Drain(w io.Writer, buffers *net.Buffers) (int64, error) {
	if many, ok := w.(Writer); ok {
		return many.WriteBuffers(buffers)
	}
	return buffers.WriteTo(w)
}

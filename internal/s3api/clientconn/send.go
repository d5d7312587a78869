package clientconn

import (
	"cmp"
	"io"
	"net/http"
)

// SendBody sends the head of an answer, which must have a Content-Length, and lets its body write itself to conn.
//
// net/http's own ReadFrom would do that too, but it holds a buffer of 32 KiB meanwhile and never uses it. That is a
// third of what a slow reader costs. So net/http is only told afterwards how much was sent.
func SendBody(w http.ResponseWriter, conn Conn, body io.Reader) (int64, error) {
	if err := http.NewResponseController(w).Flush(); err != nil {
		return 0, err
	}
	n, err := conn.ReadFrom(body)
	_, telling := w.(io.ReaderFrom).ReadFrom(sentAlready(n))
	return n, cmp.Or(err, telling)
}

// sentAlready is a body of that length which has nothing left to write.
type sentAlready int64

func (sentAlready) Read([]byte) (int, error) { return 0, io.EOF }

func (n sentAlready) WriteTo(io.Writer) (int64, error) { return int64(n), nil }

package rpc

import (
	"context"
	"io"
	"net/http"
	"time"
)

// Stream names a Transfer of any length. It lasts for as long as bytes keep moving.
type Stream[Request any] string

// Handle makes s answer the stream with handler. If that fails, so does the caller's read.
func (t Stream[Request]) Handle(s *Server, handler func(*Request, io.Writer) error) {
	Transfer[Request](t).handle(s, maxMessage, func(_ context.Context, request *Request, out sender) {
		if handler(request, streamWriter(out)) != nil {
			panic(http.ErrAbortHandler)
		}
	})
}

// Open is Transfer.Open.
func (t Stream[Request]) Open(ctx context.Context, c *Client, address string, request *Request) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	r := &streamReader{silence: time.AfterFunc(streamSilence, cancel), cancel: cancel}
	var err error
	if r.body, err = Transfer[Request](t).Open(ctx, c, address, request); err != nil {
		cancel()
		return nil, err
	}
	return r, nil
}

type streamWriter sender

func (w streamWriter) Write(p []byte) (int, error) {
	_ = w.control.SetWriteDeadline(time.Now().Add(streamSilence)) // a dead connection fails the write
	return w.w.Write(p)
}

type streamReader struct {
	body    io.ReadCloser
	silence *time.Timer
	cancel  context.CancelFunc
}

func (r *streamReader) Read(p []byte) (int, error) {
	r.silence.Reset(streamSilence)
	return r.body.Read(p)
}

func (r *streamReader) Close() error {
	defer r.cancel()
	r.silence.Stop()
	return r.body.Close()
}

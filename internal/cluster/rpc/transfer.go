package rpc

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

const (
	maxTransferRequest = 64 << 10
	// transferLimit ends a transfer whose caller has stopped reading, so that it cannot
	// hold on to the sender's memory.
	transferLimit = time.Second
	// streamSilence is how long either end of a stream waits for the other to move a byte.
	streamSilence = 10 * time.Second
)

// Transfer names a call whose answer is megabytes of plain bytes. Each transfer has
// a connection to itself, so that it delays neither small calls nor other transfers.
type Transfer[Request any] string

// Sender is where the handler of a Transfer writes its answer.
type Sender interface {
	// Begin says how many bytes will follow. It comes before the first Send.
	Begin(size int)
	// Send passes buffers on to the caller at once.
	Send(buffers ...[]byte) error
}

// Handle makes s answer the transfer with handler. If that returns before it has sent
// all that it announced, the caller's read fails.
func (t Transfer[Request]) Handle(s *Server, handler func(context.Context, *Request, Sender)) {
	t.handle(s, maxTransferRequest, func(ctx context.Context, request *Request, out sender) {
		handler(ctx, request, out)
	})
}

func (t Transfer[Request]) handle(s *Server, maxRequest int64, handler func(context.Context, *Request, sender)) {
	codec := newCodec()
	s.mux.HandleFunc(PathPrefix+string(t), func(w http.ResponseWriter, r *http.Request) {
		var request Request
		body, err := io.ReadAll(io.LimitReader(r.Body, maxRequest))
		if err != nil || codec.Unmarshal(body, &request) != nil {
			http.Error(w, "malformed request", http.StatusBadRequest)
			return
		}
		handler(r.Context(), &request, sender{w, http.NewResponseController(w)})
	})
}

// Open starts the transfer from the gateway whose peer address is given. It lasts until
// the answer is closed or ctx ends.
func (t Transfer[Request]) Open(ctx context.Context, c *Client, address string, request *Request) (io.ReadCloser, error) {
	body, err := c.codec.Marshal(request)
	if err != nil {
		return nil, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, c.scheme+address+PathPrefix+string(t), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	post.Header.Set(tokenHeader, c.token)
	response, err := c.transfers.Do(post)
	if err != nil {
		return nil, fmt.Errorf("%s at %s: %w: %w", string(t), address, ErrUnreachable, err)
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("%s at %s: %w: %s", string(t), address, ErrUnreachable, response.Status)
	}
	return response.Body, nil
}

type sender struct {
	w       http.ResponseWriter
	control *http.ResponseController
}

func (s sender) Begin(size int) {
	s.w.Header().Set("Content-Length", strconv.Itoa(size))
	s.w.Header().Set("Content-Type", "application/octet-stream")
}

func (s sender) Send(buffers ...[]byte) error {
	_ = s.control.SetWriteDeadline(time.Now().Add(transferLimit)) // a dead connection fails the write
	for _, b := range buffers {
		if _, err := s.w.Write(b); err != nil {
			return err
		}
	}
	return s.control.Flush()
}

// Command probe is the function that the scheduler's tests run: it does as its payload says.
package main

import (
	"context"
	"errors"
	"io"
	"os"
	"runtime"
	"time"

	"github.com/aws/aws-lambda-go/lambda"

	"mayfly/lab/fakelambda/sandbox"
)

type order struct {
	Do, Address string
	N           int
}

type report struct {
	PID, N int
	Text   string
}

type probe struct {
	card        *sandbox.Card
	dialledInit error
	kept        []any
}

func main() {
	card, err := sandbox.Open()
	if err != nil {
		panic(err)
	}
	p := &probe{card: card}
	_, p.dialledInit = card.Dial(context.Background(), "tcp", "127.0.0.1:1")
	lambda.Start(p.handle)
}

func (p *probe) handle(ctx context.Context, o order) (r report, err error) {
	r.PID = os.Getpid()
	switch o.Do {
	case "sleep":
		time.Sleep(time.Duration(o.N) * time.Millisecond)
	case "exit":
		os.Exit(o.N)
	case "fail":
		err = errors.New("as ordered")
	case "describe":
		r.N, r.Text = runtime.GOMAXPROCS(0), os.Getenv("AWS_LAMBDA_FUNCTION_MEMORY_SIZE")
	case "recall-init":
		r.Text = p.dialledInit.Error()
	case "allocate":
		memory := make([]byte, o.N<<20)
		for i := 0; i < len(memory); i += 4096 {
			memory[i] = 1
		}
		p.kept = append(p.kept, memory)
		time.Sleep(time.Second)
	case "open-files":
		for file, err := os.Open(os.DevNull); err == nil; file, err = os.Open(os.DevNull) {
			defer file.Close()
			r.N++
		}
	default:
		if o.Address != "" {
			err = p.talk(ctx, o)
		}
	}
	return r, err
}

func (p *probe) talk(ctx context.Context, o order) error {
	conn, err := p.card.Dial(ctx, "tcp", o.Address)
	if err != nil {
		return err
	}
	p.kept = append(p.kept, conn)
	switch o.Do {
	case "tick": // for ever, if it is let
		go func() {
			for range time.Tick(time.Millisecond) {
				conn.Write([]byte{1})
			}
		}()
	case "send":
		block := make([]byte, 1<<20)
		for i := 0; i < o.N && err == nil; i++ {
			_, err = conn.Write(block)
		}
	case "receive":
		_, err = io.Copy(io.Discard, conn)
	}
	return err
}

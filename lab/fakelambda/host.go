package fakelambda

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"

	"mayfly/lab/cluster/zones"
	"mayfly/lab/fakelambda/ledger"
	"mayfly/lab/fakelambda/sandbox"
)

// starters is how many processes may be starting at once.
const starters = 4

// host is the machine that instances run on. It starts their processes, and lends each a row
// of the ledger and a token for the Runtime API.
type host struct {
	program        string
	runtimeAddress *net.TCPAddr
	ledger         *ledger.Ledger
	card           sandbox.Settings // what all instances have in common
	silence        silence

	closing  <-chan struct{}
	starts   chan func()
	freeRows chan int
	tokens   sync.Map // of string to *instance
}

func newHost(ctx context.Context, program string, runtimeAddress *net.TCPAddr, book *ledger.Ledger, card sandbox.Settings) *host {
	h := &host{
		program: program, runtimeAddress: runtimeAddress, ledger: book, card: card,
		closing: ctx.Done(), starts: make(chan func()), freeRows: make(chan int, ledger.Rows),
	}
	for row := range ledger.Rows {
		h.freeRows <- row
	}
	for range starters {
		go h.runStarts()
	}
	return h
}

// runStarts owns a thread, because a child dies with the thread that started it.
func (h *host) runStarts() {
	runtime.LockOSThread()
	for {
		select {
		case start := <-h.starts:
			start()
		case <-h.closing:
			return
		}
	}
}

// start boots an instance of a function. Its owner must call bury.
func (h *host) start(function string, config *configuration, zone zones.Zone) (*instance, error) {
	var row int
	select {
	case row = <-h.freeRows:
	default:
		return nil, errors.New("this host holds no more instances")
	}
	serial := h.ledger.Totals.Started.Add(1)
	in := &instance{
		name: ledger.InstanceName(function, serial), function: function, zone: zone, config: config, token: rand.Text(),
		rowIndex: row, row: &h.ledger.Rows[row], totals: &h.ledger.Totals,
		inbox: make(chan *invocation, 1), exited: make(chan struct{}),
	}
	// The process may call the Runtime API before we know its pid; the lock makes it wait.
	in.mu.Lock()
	defer in.mu.Unlock()
	h.tokens.Store(in.token, in)
	first, err := h.startProcess(h.environment(in))
	if err != nil {
		h.takeBack(in)
		return nil, fmt.Errorf("start %s: %w", in.name, err)
	}
	in.process.Store(first)
	in.row.Occupy(function, serial, first.pid)
	return in, nil
}

func (h *host) startProcess(environment []string) (p *process, err error) {
	stdin, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	defer stdin.Close()
	done := make(chan struct{})
	select {
	case h.starts <- func() { p, err = startProcess(h.program, environment, stdin); close(done) }:
		<-done
		return p, err
	case <-h.closing:
		return nil, errors.New("the scheduler is stopping")
	}
}

// environment is all that an instance is told. It inherits nothing, so it has no credentials.
func (h *host) environment(in *instance) []string {
	card := h.card
	card.Row, card.Zone = in.rowIndex, in.zone
	variables := []string{
		fmt.Sprintf("AWS_LAMBDA_RUNTIME_API=%s/%s", h.runtimeAddress, in.token),
		fmt.Sprintf("AWS_LAMBDA_FUNCTION_MEMORY_SIZE=%d", in.config.memoryMiB),
		"AWS_LAMBDA_FUNCTION_NAME=" + in.function,
		"AWS_LAMBDA_FUNCTION_VERSION=$LATEST",
		"AWS_LAMBDA_INITIALIZATION_TYPE=on-demand",
		"AWS_LAMBDA_LOG_GROUP_NAME=/aws/lambda/" + in.function,
		"AWS_LAMBDA_LOG_STREAM_NAME=" + in.name,
		"AWS_REGION=us-east-1",
		"TZ=:UTC",
		fmt.Sprintf("GOMAXPROCS=%d", (in.config.memoryMiB+mibPerCore-1)/mibPerCore),
		card.Variable(),
	}
	for name, value := range in.config.environment {
		variables = append(variables, name+"="+value)
	}
	return variables
}

func (h *host) byToken(token string) *instance {
	value, _ := h.tokens.Load(token)
	in, _ := value.(*instance)
	return in
}

// muffle keeps an instance's connections open and silent after its coming death.
func (h *host) muffle(in *instance) error {
	sockets, err := in.process.Load().borrowSockets(h.runtimeAddress)
	h.silence.hold(sockets)
	return err
}

// bury waits for an instance to end, and takes back what it was lent. A process that exits by
// itself does not end its instance, which is reset instead.
func (h *host) bury(in *instance) {
	restart := func() (*process, error) { return h.startProcess(h.environment(in)) }
	for {
		status := in.process.Load().wait()
		wasReset := in.reset(status, restart)
		if !wasReset {
			in.settle(status)
			h.takeBack(in)
			return
		}
	}
}

func (h *host) takeBack(in *instance) {
	h.tokens.Delete(in.token)
	h.freeRows <- in.rowIndex
}

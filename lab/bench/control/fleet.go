package control

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"mayfly/internal/fleet/function"
	"mayfly/internal/fleet/wire"
)

// invocationDelay is the median of the profile aws.
const invocationDelay = 13 * time.Millisecond

// FleetCommand answers Invoke on the socket that it inherits, with instances inside its own process.
// They are never frozen or killed, so it shows only what gateways spend on them.
type FleetCommand struct{}

// slot is one function, which takes one invocation at a time.
type slot struct {
	running  sync.Mutex
	instance *function.Instance
}

// Run serves until the process is killed.
func (FleetCommand) Run() error {
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	var slots sync.Map
	mux := http.NewServeMux()
	mux.HandleFunc("POST /2015-03-31/functions/{name}/invocations", func(w http.ResponseWriter, r *http.Request) {
		found, _ := slots.LoadOrStore(r.PathValue("name"), &slot{})
		s := found.(*slot)
		if !s.running.TryLock() {
			http.Error(w, `{"Reason": "ReservedFunctionConcurrentInvocationLimitExceeded"}`, http.StatusTooManyRequests)
			return
		}
		defer s.running.Unlock()
		if err := s.invoke(r.Body, w); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
	return http.Serve(listener, mux)
}

func (s *slot) invoke(payload io.Reader, answer io.Writer) (err error) {
	var wake wire.Wake
	if err := json.NewDecoder(payload).Decode(&wake); err != nil {
		return err
	}
	if s.instance == nil {
		s.instance, err = function.New(wire.Capacity(64<<20), new(net.Dialer).DialContext)
		if err != nil {
			return err
		}
	}
	time.Sleep(invocationDelay)
	began := time.Now()
	woke, err := s.instance.Invoke(wake)
	if err != nil {
		return err
	}
	woke.Ran = time.Since(began)
	return json.NewEncoder(answer).Encode(woke)
}

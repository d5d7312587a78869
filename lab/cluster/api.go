package cluster

import (
	"encoding/json"
	"errors"
	"net/http"

	"mayfly/internal/cluster/network"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/fakelambda/ledger"
)

// api is the lab API. Its two GETs only read memory, so no fault can delay them.
func (c *cluster) api() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /stats", func(w http.ResponseWriter, _ *http.Request) { answer(w, c.stats(), nil) })
	mux.HandleFunc("GET /processes", func(w http.ResponseWriter, _ *http.Request) { answer(w, c.processes(), nil) })
	mux.HandleFunc("POST /faults", func(w http.ResponseWriter, r *http.Request) {
		var fault labapi.Fault
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<20))
		decoder.DisallowUnknownFields() // a misspelt for_s would otherwise last for ever
		if err := decoder.Decode(&fault); err != nil {
			answer(w, nil, refuse("not a fault: %v", err))
			return
		}
		victims, err := c.injector.inject(fault)
		answer(w, labapi.Victims{Victims: victims}, err)
	})
	mux.HandleFunc("DELETE /faults", func(w http.ResponseWriter, _ *http.Request) { answer(w, struct{}{}, c.injector.heal()) })
	return labapi.RefuseWebPages(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !network.IsLoopback(r.Host) { // someone else's DNS name, pointed at this machine
			http.Error(w, "the lab answers only to a loopback address", http.StatusForbidden)
			return
		}
		mux.ServeHTTP(w, r)
	}))
}

func answer(w http.ResponseWriter, body any, err error) {
	w.Header().Set("Content-Type", "application/json")
	if err != nil {
		status := http.StatusInternalServerError
		if errors.As(err, &refusal{}) {
			status = http.StatusBadRequest
		}
		w.WriteHeader(status)
		body = map[string]string{"error": err.Error()}
	}
	_ = json.NewEncoder(w).Encode(body) // the caller has hung up
}

func (c *cluster) stats() labapi.Stats {
	c.sweep()
	stats := labapi.Stats{
		Instances: c.ledger.Stats(),
		Backing:   c.panel.Stats(),
		Nodes:     labapi.NodeStats{Crashes: c.crashes.Load()},
	}
	if c.border != nil {
		stats.Zones = &labapi.ZoneStats{CrossingBytes: c.switches.Zones.Crossed.Load()}
	}
	return stats
}

// sweep brings the ledger up to date, where no scheduler does.
func (c *cluster) sweep() {
	if c.hosted != nil {
		c.hosted.Sweep()
	}
}

func (c *cluster) instances() []ledger.Instance {
	c.sweep()
	return c.ledger.Instances()
}

func (c *cluster) processes() []labapi.Process {
	processes := []labapi.Process{}
	for _, n := range c.nodes {
		if p := n.current.Load(); p != nil {
			processes = append(processes, labapi.Process{Role: n.role, Name: n.name, PID: p.PID, Zone: n.zone.String()})
		}
	}
	for _, instance := range c.instances() {
		zone := c.switches.Zones.OfName(instance.Function)
		processes = append(processes, labapi.Process{Role: labapi.RoleInstance, Name: instance.Name, PID: instance.PID, Zone: zone.String()})
	}
	return processes
}

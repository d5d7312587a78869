package fakelambda

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"mayfly/lab/fakelambda/ledger"
)

// mostVictimsAtOnce bounds the goroutines and descriptors that one fault uses.
const mostVictimsAtOnce = 64

// fault is the body of POST /inject and POST /undo.
type fault struct {
	Action string   `json:"action"`
	Names  []string `json:"names"`
}

// controlAPI is the lab's way in. The store never sees it.
func controlAPI(fleet *fleet, book *ledger.Ledger) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /stats", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, http.StatusOK, book.Stats()) })
	mux.HandleFunc("GET /instances", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, http.StatusOK, book.Instances()) })
	mux.HandleFunc("POST /inject", func(w http.ResponseWriter, r *http.Request) { serveFault(w, r, fleet, true) })
	mux.HandleFunc("POST /undo", func(w http.ResponseWriter, r *http.Request) { serveFault(w, r, fleet, false) })
	return mux
}

func serveFault(w http.ResponseWriter, r *http.Request, fleet *fleet, on bool) {
	var request fault
	if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if !slices.Contains([]string{"kill", "pause", "cut", "duplicate", "corrupt", "forget"}, request.Action) {
		http.Error(w, fmt.Sprintf("instances have no fault %q", request.Action), http.StatusBadRequest)
		return
	}
	var group errgroup.Group
	group.SetLimit(mostVictimsAtOnce)
	for _, m := range fleet.named(request.Names) {
		group.Go(func() error { return fleet.setFault(m, request.Action, on) })
	}
	if err := group.Wait(); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

// setFault returns once a fault, or its undoing, is in effect. Kill, duplicate and forget have no undoing.
func (f *fleet) setFault(m *member, action string, on bool) error {
	switch {
	case action == "kill" && on:
		f.end(m, killed)
		<-m.exited
	case action == "duplicate" && on:
		return f.duplicate(m)
	case action == "pause":
		m.setPaused(on)
		if on {
			m.process.Load().awaitStop()
		}
	case action == "cut":
		m.withRow(func(row *ledger.Row) { row.Cut.Store(on) })
	case action == "corrupt":
		m.withRow(func(row *ledger.Row) { row.Corrupt.Store(on) })
	case action == "forget" && on:
		m.withRow(func(row *ledger.Row) { row.Forgets.Add(1) })
	}
	return nil
}

// Client calls a scheduler's control API.
type Client struct{ URL string }

// Inject hits the named instances with kill, pause, cut, duplicate, corrupt or forget. The fault is in
// effect when it returns. Instances that have died are skipped.
func (c Client) Inject(ctx context.Context, action string, names []string) error {
	return c.post(ctx, "/inject", fault{action, names})
}

// Undo ends a fault, however often it was injected.
func (c Client) Undo(ctx context.Context, action string, names []string) error {
	return c.post(ctx, "/undo", fault{action, names})
}

func (c Client) post(ctx context.Context, path string, body fault) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.URL+path, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	request.Close = true // a kept connection might be to a scheduler that has since been killed
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(response.Body)
		return fmt.Errorf("scheduler: %s", bytes.TrimSpace(reason))
	}
	return nil
}

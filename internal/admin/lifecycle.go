package admin

import (
	"context"
	"encoding/json"
	"net/http"

	"mayfly/internal/metadata/gc"
)

const (
	lifecyclePath = "/api/v1/lifecycle"
	resumePath    = lifecyclePath + "/resume"
)

// Lifecycle is the collector, as `mayfly lifecycle` uses it.
type Lifecycle interface {
	Lifecycle(context.Context) (gc.Lifecycle, error)
	ResumeLifecycle(context.Context) error
}

func (c Config) showLifecycle(w http.ResponseWriter, r *http.Request) {
	l, err := c.Lifecycle.Lifecycle(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(l)
}

func (c Config) resumeLifecycle(w http.ResponseWriter, r *http.Request) {
	c.Logger.Info("operator request", "action", "resume lifecycle rules", "from", r.RemoteAddr)
	if err := c.Lifecycle.ResumeLifecycle(r.Context()); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// Lifecycle returns the store's lifecycle rules, and whether they are paused.
func (c Client) Lifecycle(ctx context.Context) (gc.Lifecycle, error) {
	return getJSON[gc.Lifecycle](ctx, c, lifecyclePath)
}

// ResumeLifecycle returns once the end of the pause is durable.
func (c Client) ResumeLifecycle(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	body, err := c.send(ctx, http.MethodPost, resumePath, nil)
	if err != nil {
		return err
	}
	return body.Close()
}

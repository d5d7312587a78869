package labapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// Client calls the lab API at URL, which is a Cluster's Lab.
type Client struct {
	URL string
}

// Refusal is an answer other than success, such as 400 for a senseless fault.
type Refusal struct {
	Status int
	Reason string
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("lab API answered %d: %s", r.Status, r.Reason)
}

// Stats returns the stand-ins' counters.
func (c Client) Stats(ctx context.Context) (Stats, error) {
	var stats Stats
	err := c.call(ctx, http.MethodGet, "/stats", nil, &stats)
	return stats, err
}

// Processes lists the live processes, instances included.
func (c Client) Processes(ctx context.Context) ([]Process, error) {
	var processes []Process
	err := c.call(ctx, http.MethodGet, "/processes", nil, &processes)
	return processes, err
}

// Inject starts a fault and returns the names of its victims.
func (c Client) Inject(ctx context.Context, fault Fault) ([]string, error) {
	body, err := json.Marshal(fault)
	if err != nil {
		return nil, err
	}
	var answer Victims
	err = c.call(ctx, http.MethodPost, "/faults", body, &answer)
	return answer.Victims, err
}

// Heal undoes every fault. A restarted process may still be booting.
func (c Client) Heal(ctx context.Context) error {
	return c.call(ctx, http.MethodDelete, "/faults", nil, &struct{}{})
}

func (c Client) call(ctx context.Context, method, path string, body []byte, answer any) error {
	request, err := http.NewRequestWithContext(ctx, method, c.URL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(response.Body)
		return &Refusal{Status: response.StatusCode, Reason: strings.TrimSpace(string(reason))}
	}
	return json.NewDecoder(response.Body).Decode(answer)
}

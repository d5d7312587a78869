package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"time"
)

// probe returns nil once something is ready, and until then says why not.
type probe func(ctx context.Context) error

// await polls until the probe succeeds. After limit it returns the probe's last word.
func (p probe) await(ctx context.Context, limit time.Duration) error {
	deadline := time.Now().Add(limit)
	for {
		attempt, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := p(attempt)
		cancel()
		if err == nil || time.Now().After(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(25 * time.Millisecond):
		}
	}
}

func listens(address netip.AddrPort) probe {
	return func(ctx context.Context) error {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address.String())
		if err != nil {
			return err
		}
		return conn.Close()
	}
}

func answers(web *http.Client, url string) probe {
	return func(ctx context.Context) error {
		_, err := get(ctx, web, url)
		return err
	}
}

// votes waits for a catalog member, so that a first fault meets a whole catalog.
func votes(web *http.Client, statusURL string) probe {
	return func(ctx context.Context) error {
		body, err := get(ctx, web, statusURL)
		if err != nil {
			return err
		}
		var status struct{ Voter bool }
		if err := json.Unmarshal(body, &status); err != nil || status.Voter {
			return err
		}
		return errors.New("it does not vote yet")
	}
}

// GatewaysFound counts the gateways that an agent's page of readiness shows as ready, or as in another zone.
func GatewaysFound(page []byte) int {
	return strings.Count(string(page), ": ready\n") + strings.Count(string(page), ": in another zone\n")
}

// follows waits until an agent has found every gateway.
func follows(readyURL string, gateways int) probe {
	return func(ctx context.Context) error {
		body, err := get(ctx, http.DefaultClient, readyURL)
		if err == nil && GatewaysFound(body) < gateways {
			err = fmt.Errorf("it has found only %q", body)
		}
		return err
	}
}

func get(ctx context.Context, web *http.Client, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, strings.Join(strings.Fields(string(body)), " "))
	}
	return body, err
}

package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"mayfly/internal/admin/health"
	"mayfly/internal/admin/residency"
)

// statusTimeout is how long a gateway may say nothing.
const statusTimeout = 10 * time.Second

// Client is embedded in the flags of the operator's commands.
type Client struct {
	AdminURL      string `name:"admin-url" default:"http://127.0.0.1:9090" help:"Admin port of any gateway."`
	AdminPassword string `help:"Its password, if it has one. Prefer the environment to this flag." placeholder:"SECRET"`
}

// Status returns the state of the whole cluster.
func (c Client) Status(ctx context.Context) (Status, error) {
	return getJSON[Status](ctx, c, "/api/v1/status")
}

func getJSON[T any](ctx context.Context, c Client, path string) (answer T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	body, err := c.send(ctx, http.MethodGet, path, nil)
	if err != nil {
		return answer, err
	}
	defer body.Close()
	err = json.NewDecoder(body).Decode(&answer)
	return answer, err
}

// Examine has the gateway measure the platform, on the instances that hold an object.
func (c Client) Examine(ctx context.Context, bucket, key string) (p health.Platform, err error) {
	body, err := c.send(ctx, http.MethodPost, "/api/v1/examine?"+url.Values{"bucket": {bucket}, "key": {key}}.Encode(), nil)
	if err != nil {
		return p, err
	}
	defer body.Close()
	err = json.NewDecoder(body).Decode(&p)
	return p, err
}

// Residency has the gateway perform r. Hanging up stops it.
func (c Client) Residency(ctx context.Context, r residency.Request, progress func(bytes int64)) (residency.Result, error) {
	request, err := json.Marshal(r)
	if err != nil {
		return residency.Result{}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(statusTimeout, func() { cancel(fmt.Errorf("it said nothing for %v", statusTimeout)) })
	defer silence.Stop()
	body, err := c.send(ctx, http.MethodPost, "/api/v1/residency", request)
	if err != nil {
		return residency.Result{}, err
	}
	defer body.Close()
	for lines := json.NewDecoder(body); ; {
		var u update
		switch err := lines.Decode(&u); {
		case err != nil:
			return residency.Result{}, fmt.Errorf("the gateway broke off: %w", err)
		case u.Error != "":
			return residency.Result{}, errors.New(u.Error)
		case u.Result != nil:
			return *u.Result, nil
		}
		progress(u.Bytes)
		silence.Reset(statusTimeout)
	}
}

// login matches a URL up to the end of its password, even one that does not parse. No error may show that.
var login = regexp.MustCompile(`^(\w+://)?.*@`)

func (c Client) send(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	shown := login.ReplaceAllString(c.AdminURL, "$1")
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.AdminURL, "/")+path, bytes.NewReader(body))
	if err != nil || !strings.Contains(c.AdminURL, "://") {
		return nil, fmt.Errorf("--admin-url %q is not of the form https://HOST:PORT or http://HOST:PORT", shown)
	}
	request.SetBasicAuth(user, c.AdminPassword)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("no gateway at --admin-url %s: %w", shown, errors.Unwrap(err))
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		if response.Header.Get("X-Amz-Request-Id") != "" {
			return nil, fmt.Errorf("--admin-url %s is an S3 endpoint: give a gateway's admin port, which is 9090 by default", shown)
		}
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		return nil, fmt.Errorf("%s answered %s: %s", shown, response.Status, bytes.TrimSpace(reason))
	}
	return response.Body, nil
}

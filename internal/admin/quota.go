package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"mayfly/internal/base/strictjson"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

const quotasPath = "/api/v1/quotas"

// Quotas is the store, as `mayfly quota` uses it.
type Quotas interface {
	Accounts(context.Context) ([]catalog.Account, error)
	SetQuota(context.Context, catalog.SetQuota) error
}

func (c Config) listQuotas(w http.ResponseWriter, r *http.Request) {
	accounts, err := c.Quotas.Accounts(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(append([]catalog.Account{}, accounts...))
}

func (c Config) setQuota(w http.ResponseWriter, r *http.Request) {
	change, text, err := readQuota(http.MaxBytesReader(w, r.Body, maxRequest))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if err = c.checkUser(r.Context(), change); err == nil {
		c.Logger.Info("operator request", "action", "quota", "change", string(text), "from", r.RemoteAddr)
		err = c.Quotas.SetQuota(r.Context(), change)
	}
	switch {
	case errors.Is(err, errNoUser):
		http.Error(w, err.Error(), http.StatusNotFound)
	case errors.Is(err, object.ErrNoSuchBucket), errors.Is(err, object.ErrTooLarge):
		http.Error(w, fmt.Sprintf("the store has no bucket %q of its own", change.Bucket), http.StatusNotFound)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

var errNoUser = errors.New("the users file has no user")

// checkUser refuses a misspelt name, which would change nobody's quota. That of a user who is gone can still be removed.
func (c Config) checkUser(ctx context.Context, change catalog.SetQuota) error {
	if change.User == "" || c.HasUser(change.User) {
		return nil
	}
	if change.Quota == (catalog.Quota{}) {
		accounts, err := c.Quotas.Accounts(ctx)
		if err != nil || slices.ContainsFunc(accounts, func(a catalog.Account) bool { return a.Holder == change.Holder }) {
			return err
		}
	}
	return fmt.Errorf("%w %q", errNoUser, change.User)
}

func readQuota(body io.Reader) (change catalog.SetQuota, text []byte, err error) {
	if text, err = io.ReadAll(body); err == nil {
		err = strictjson.Unmarshal(text, &change)
	}
	negative := func(limit *int64) bool { return limit != nil && *limit < 0 }
	switch {
	case err != nil:
	case (change.Bucket == "") == (change.User == ""):
		err = errors.New("name either a bucket or a user")
	case slices.ContainsFunc([]*int64{change.Quota.Bytes, change.Quota.Objects}, negative):
		err = errors.New("a quota cannot be negative")
	}
	return change, text, err
}

// Accounts returns what each bucket and user stores, and may store.
func (c Client) Accounts(ctx context.Context) ([]catalog.Account, error) {
	return getJSON[[]catalog.Account](ctx, c, quotasPath)
}

// SetQuota returns once the change is durable, and holds on every gateway.
func (c Client) SetQuota(ctx context.Context, change catalog.SetQuota) error {
	request, err := json.Marshal(change)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	body, err := c.send(ctx, http.MethodPost, quotasPath, request)
	if err != nil {
		return err
	}
	return body.Close()
}

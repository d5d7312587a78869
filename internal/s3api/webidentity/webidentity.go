// Package webidentity finds out whom an OpenID Connect token stands for.
//
// A token counts only if the issuer that the operator named has signed it, for the audience
// that the operator named, and it is in date. Nothing in a token decides which address is
// contacted. A key that its issuer has withdrawn stops counting within keysLife.
package webidentity

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"mayfly/internal/cluster/network"
)

const (
	keysLife   = 5 * time.Minute
	fetchLimit = 5 * time.Second
	// A token with a bad signature makes the library fetch the issuer's keys again, in case
	// they are new. Anybody can send one, so the fetches from each issuer are paced.
	fetchGap   = time.Second
	fetchBurst = 4
)

// fetchFailed begins the library's error if it could not get the keys. It has no type, and wraps nothing.
const fetchFailed = "failed to verify signature: fetching keys"

// The reasons for which a token is refused, apart from being invalid.
var (
	ErrExpired     = errors.New("the token has expired")
	ErrUnreachable = errors.New("the identity provider could not be asked for its keys")
)

// Verifier remembers the keys of issuers. The zero value is ready for use.
type Verifier struct {
	discoveries singleflight.Group
	issuers     sync.Map // of *issuer, by URL
}

type issuer struct {
	pace *rate.Limiter

	// Only the one discovery that is under way uses these.
	provider *oidc.Provider
	found    time.Time
}

// Subject returns the subject of a valid token.
func (v *Verifier) Subject(ctx context.Context, token, issuerURL, audience string) (string, error) {
	provider, err := v.provider(ctx, issuerURL)
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	signatureOnly := &oidc.Config{SkipIssuerCheck: true, SkipClientIDCheck: true, SkipExpiryCheck: true} // see claims.go
	verified, err := provider.Verifier(signatureOnly).Verify(ctx, token)
	if err != nil && strings.HasPrefix(err.Error(), fetchFailed) {
		return "", fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	if err != nil {
		return "", err
	}
	var signed claims
	if err := verified.Claims(&signed); err != nil {
		return "", err
	}
	if err := signed.check(issuerURL, audience, time.Now()); err != nil {
		return "", err
	}
	return signed.Subject, nil
}

// provider finds an issuer's keys anew now and then, because the library never forgets one.
func (v *Verifier) provider(ctx context.Context, issuerURL string) (*oidc.Provider, error) {
	known, _ := v.issuers.LoadOrStore(issuerURL, &issuer{pace: rate.NewLimiter(rate.Every(fetchGap), fetchBurst)})
	i := known.(*issuer)
	discovery := v.discoveries.DoChan(issuerURL, func() (any, error) {
		if time.Since(i.found) < keysLife {
			return i.provider, nil
		}
		client := &http.Client{Transport: i, Timeout: fetchLimit}
		provider, err := oidc.NewProvider(oidc.ClientContext(context.Background(), client), issuerURL)
		if err == nil {
			i.provider = provider
			i.found = time.Now()
		}
		return provider, err
	})
	select {
	case result := <-discovery:
		return result.Val.(*oidc.Provider), result.Err
	case <-ctx.Done(): // only a caller who keeps its connection may wait, so that the limit on those bounds the callers
		return nil, ctx.Err()
	}
}

// RoundTrip makes every fetch for the issuer, also from the addresses that the issuer names or redirects to.
func (i *issuer) RoundTrip(r *http.Request) (*http.Response, error) {
	if !SafeURL(r.URL.String()) {
		return nil, errors.New("keys must come over HTTPS")
	}
	if err := i.pace.Wait(r.Context()); err != nil {
		return nil, err
	}
	return http.DefaultTransport.RoundTrip(r)
}

// SafeURL reports whether nobody on the way could replace the keys that come from an address.
func SafeURL(address string) bool {
	u, err := url.Parse(address)
	return err == nil && u.Host != "" && (u.Scheme == "https" || u.Scheme == "http" && network.IsLoopback(u.Hostname()))
}

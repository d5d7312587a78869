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
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
)

// These are round numbers that were not measured.
const (
	keysLife   = 5 * time.Minute
	fetchLimit = 5 * time.Second
	// A token with a bad signature makes the library fetch the issuer's keys again, in case
	// they are new. Anybody can send one, so the fetches from each issuer are paced.
	fetchGap   = time.Second
	fetchBurst = 4
)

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
	provider, err := v.provider(issuerURL)
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	verified, err := provider.Verifier(&oidc.Config{ClientID: audience}).Verify(ctx, token)
	if errors.As(err, new(*oidc.TokenExpiredError)) {
		return "", ErrExpired
	}
	if err != nil {
		return "", err
	}
	return verified.Subject, nil
}

// provider finds an issuer's keys anew now and then, because the library never forgets one.
func (v *Verifier) provider(url string) (*oidc.Provider, error) {
	known, _ := v.issuers.LoadOrStore(url, &issuer{pace: rate.NewLimiter(rate.Every(fetchGap), fetchBurst)})
	i := known.(*issuer)
	provider, err, _ := v.discoveries.Do(url, func() (any, error) {
		if time.Since(i.found) < keysLife {
			return i.provider, nil
		}
		client := &http.Client{Transport: i, Timeout: fetchLimit}
		provider, err := oidc.NewProvider(oidc.ClientContext(context.Background(), client), url)
		if err == nil {
			i.provider = provider
			i.found = time.Now()
		}
		return provider, err
	})
	return provider.(*oidc.Provider), err
}

func (i *issuer) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := i.pace.Wait(r.Context()); err != nil {
		return nil, err
	}
	return http.DefaultTransport.RoundTrip(r)
}

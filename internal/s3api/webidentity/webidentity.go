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
	"github.com/go-jose/go-jose/v4"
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

// fetchFailed begins the library's error if it could not get the keys. It has no type.
const fetchFailed = "fetching keys"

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
	provider *signer
	found    time.Time
}

// signer is what an issuer says of its signatures.
type signer struct {
	KeysURL    string                    `json:"jwks_uri"`
	Algorithms []jose.SignatureAlgorithm `json:"id_token_signing_alg_values_supported"`
	keys       *oidc.RemoteKeySet
}

func discover(client *http.Client, issuerURL string) (*signer, error) {
	ctx := oidc.ClientContext(context.Background(), client)
	document, err := oidc.NewProvider(ctx, issuerURL)
	if err != nil {
		return nil, err
	}
	var p signer
	if err := document.Claims(&p); err != nil {
		return nil, err
	}
	if len(p.Algorithms) == 0 {
		p.Algorithms = []jose.SignatureAlgorithm{jose.RS256}
	}
	p.keys = oidc.NewRemoteKeySet(ctx, p.KeysURL)
	return &p, nil
}

// verify returns what a token says, if it is signed by one of the issuer's keys and algorithms. The library's own
// verifier would also decode that, and wrongly: see claims.go.
func (p *signer) verify(ctx context.Context, token string) ([]byte, error) {
	if _, err := jose.ParseSignedCompact(token, p.Algorithms); err != nil {
		return nil, err
	}
	return p.keys.VerifySignature(ctx, token) // which takes only public-key algorithms, whatever the issuer lists
}

// Subject returns the subject of a valid token.
func (v *Verifier) Subject(ctx context.Context, token, issuerURL, audience string) (string, error) {
	provider, err := v.provider(ctx, issuerURL)
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	verified, err := provider.verify(ctx, token)
	if err != nil && strings.HasPrefix(err.Error(), fetchFailed) {
		return "", fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	if err != nil {
		return "", err
	}
	var signed claims
	if err := signed.UnmarshalJSON(verified); err != nil {
		return "", err
	}
	if err := signed.check(issuerURL, audience, time.Now()); err != nil {
		return "", err
	}
	return signed.Subject, nil
}

// provider finds an issuer's keys anew now and then, because the library never forgets one.
func (v *Verifier) provider(ctx context.Context, issuerURL string) (*signer, error) {
	known, _ := v.issuers.LoadOrStore(issuerURL, &issuer{pace: rate.NewLimiter(rate.Every(fetchGap), fetchBurst)})
	i := known.(*issuer)
	discovery := v.discoveries.DoChan(issuerURL, func() (any, error) {
		if time.Since(i.found) < keysLife {
			return i.provider, nil
		}
		client := &http.Client{Transport: i, Timeout: fetchLimit}
		provider, err := discover(client, issuerURL)
		if err == nil {
			i.provider = provider
			i.found = time.Now()
		}
		return provider, err
	})
	select {
	case result := <-discovery:
		return result.Val.(*signer), result.Err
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

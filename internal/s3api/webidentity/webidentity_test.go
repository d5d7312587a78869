package webidentity

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
)

// provider is an identity provider on loopback, with one token that it has signed.
type provider struct {
	url, token string
	key        *rsa.PrivateKey
	keys       atomic.Pointer[oidctest.Server]
	keysURL    atomic.Pointer[string]
	fetches    atomic.Int64
}

func newProvider(t *testing.T) *provider {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		t.Fatal(err)
	}
	p := &provider{key: key}
	server := httptest.NewServer(p)
	t.Cleanup(server.Close)
	p.url = server.URL
	p.keysURL.Store(new(p.url + "/keys"))
	p.keys.Store(&oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.RS256}}})
	claims := fmt.Sprintf(`{"iss": %q, "aud": "mayfly", "sub": "job", "exp": %d}`, p.url, time.Now().Add(time.Hour).Unix())
	p.token = oidctest.SignIDToken(key, "k", oidc.RS256, claims)
	return p
}

func (p *provider) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	p.fetches.Add(1)
	if r.URL.Path == "/keys" {
		p.keys.Load().ServeHTTP(w, r)
	} else {
		fmt.Fprintf(w, `{"issuer": %q, "jwks_uri": %q}`, p.url, *p.keysURL.Load())
	}
}

func TestAWithdrawnKeyStopsCounting(t *testing.T) {
	p := newProvider(t)
	var v Verifier
	if subject, err := v.Subject(t.Context(), p.token, p.url, "mayfly"); subject != "job" {
		t.Fatalf("%q, %v", subject, err)
	}
	p.keys.Store(&oidctest.Server{})
	known, _ := v.issuers.Load(p.url)
	known.(*issuer).found = time.Now().Add(-keysLife)
	if _, err := v.Subject(t.Context(), p.token, p.url, "mayfly"); err == nil {
		t.Error("the token still counts")
	}
}

func TestForgeriesCannotFloodTheIssuer(t *testing.T) {
	p := newProvider(t)
	var v Verifier
	ctx, cancel := context.WithTimeout(t.Context(), fetchGap/2)
	defer cancel()
	began := time.Now()
	for ctx.Err() == nil {
		if _, err := v.Subject(ctx, p.token[:len(p.token)-8], p.url, "mayfly"); err == nil {
			t.Fatal("a forgery counts")
		}
	}
	if fetches := p.fetches.Load(); fetches > fetchBurst+int64(time.Since(began)/fetchGap) {
		t.Errorf("%d fetches in %v", fetches, time.Since(began))
	}
}

func TestKeysDoNotComeOverPlainHTTP(t *testing.T) {
	p := newProvider(t)
	p.keysURL.Store(new(strings.Replace(p.url, "127.0.0.1", "0.0.0.0", 1) + "/keys")) // which reaches this machine, and is not loopback
	if _, err := new(Verifier).Subject(t.Context(), p.token, p.url, "mayfly"); err == nil {
		t.Error("the token counts")
	}
}

// Otherwise strangers who hang up could pile up without limit behind an issuer that is slow.
func TestNobodyWaitsForTheIssuerAfterHangingUp(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	released := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		hangUp()
		<-released
	}))
	defer server.Close()
	defer close(released)
	if _, err := new(Verifier).Subject(ctx, "token", server.URL, "mayfly"); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyAClaimOfTheExactNameCounts(t *testing.T) {
	p := newProvider(t)
	spell := strings.NewReplacer("ISSUER", p.url, "PAST", fmt.Sprint(time.Now().Unix()-3600), "FUTURE", fmt.Sprint(time.Now().Unix()+3600)).Replace
	const valid = `"iss": "ISSUER", "aud": "mayfly", "sub": "job", "exp": FUTURE`
	var v Verifier
	for members, want := range map[string]string{
		valid + `, "Sub": "admin"`:                                                      "job",
		valid + `, "\u017fub": "admin"`:                                                 "job", // a long s folds to s
		valid + `, "ISS": "a", "Aud": "b", "Exp": PAST`:                                 "job",
		valid + `, "nbf": PAST.5, "jti": 7`:                                             "job",
		valid + `, "nbf": "PAST", "name": "a\ud83d"`:                                    "job",
		valid + `, "nbf": "FUTURE"`:                                                     "",
		valid + `, "nbf": 1e19`:                                                         "",
		`"iss": "ISSUER", "aud": "mayfly", "sub": "job", "exp": "FUTURE"`:               "job",
		`"iss": "ISSUER", "aud": "mayfly", "sub": "job", "exp": "PAST"`:                 "",
		`"iss": "ISSUER", "aud": "mayfly", "sub": "job", "exp": "NaN"`:                  "",
		valid + `, "sub": "admin"`:                                                      "",
		valid + `, "s\u0075b": "admin"`:                                                 "",
		valid + `, "nbf": FUTURE, "NBF": PAST`:                                          "",
		`"iss": "ISSUER", "aud": ["a", "mayfly"], "sub": "job", "exp": FUTURE`:          "job",
		`"iss": "ISSUER", "aud": "mayfly", "sub": "job", "exp": PAST, "EXP": FUTURE`:    "",
		`"iss": "ISSUER", "aud": "mayfly", "sub": "job", "EXP": FUTURE`:                 "",
		`"iss": "ISSUER", "aud": "mayfly", "Sub": "job", "exp": FUTURE`:                 "",
		`"iss": "ISSUER", "aud": "other", "Aud": "mayfly", "sub": "job", "exp": FUTURE`: "",
		`"iss": "other", "Iss": "ISSUER", "aud": "mayfly", "sub": "job", "exp": FUTURE`: "",
	} {
		token := oidctest.SignIDToken(p.key, "k", oidc.RS256, "{"+spell(members)+"}")
		if got, err := v.Subject(t.Context(), token, p.url, "mayfly"); got != want {
			t.Errorf("%s stands for %q (%v), want %q", members, got, err, want)
		}
	}
}

func TestATokenIsNotCalledInvalidIfItsIssuersKeysAreAway(t *testing.T) {
	p := newProvider(t)
	away := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer away.Close()
	p.keysURL.Store(&away.URL)
	if _, err := new(Verifier).Subject(t.Context(), p.token, p.url, "mayfly"); !errors.Is(err, ErrUnreachable) {
		t.Errorf("got %v", err)
	}
}

func TestAClaimInAnotherCaseMayHaveAnyType(t *testing.T) {
	p := newProvider(t)
	members := fmt.Sprintf(`{"iss": %q, "aud": "mayfly", "sub": "job", "exp": %d, "Exp": "senior"}`, p.url, time.Now().Unix()+3600)
	_, err := new(Verifier).Subject(t.Context(), oidctest.SignIDToken(p.key, "k", oidc.RS256, members), p.url, "mayfly")
	if err != nil {
		t.Error(err)
	}
}

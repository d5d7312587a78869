package webidentity

// This file reads and judges a token's claims.
//
// The OpenID library would do that with encoding/json, which ignores the case of a name and keeps the last of two
// members with one name. An issuer that lets its users add claims would then let them add "Sub" or "EXP".

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	// maxTokenHeader bounds what the library builds from a stranger's token, before it has checked anything.
	// It has room for a certificate.
	maxTokenHeader = 4 << 10
	// fastestIssuer is how far an issuer's clock may be ahead.
	fastestIssuer = 5 * time.Minute
	// googleIssuer is the one issuer that may leave the scheme out of its name.
	googleIssuer = "accounts.google.com"
)

type claims struct {
	Issuer    string       `json:"iss"`
	Subject   string       `json:"sub"`
	Audience  jwt.Audience `json:"aud"`
	Expiry    unixTime     `json:"exp"`
	NotBefore unixTime     `json:"nbf"`
}

// unixTime is in seconds. Some issuers put it in quotes.
type unixTime float64

func (t *unixTime) UnmarshalJSON(text []byte) error {
	return json.Unmarshal(bytes.Trim(text, `"`), (*float64)(t))
}

// UnmarshalJSON heeds the case of names, and refuses one that is repeated, whichever package calls it.
func (c *claims) UnmarshalJSON(text []byte) error {
	type withoutMethods claims
	return json.Unmarshal(text, (*withoutMethods)(c), jsontext.AllowInvalidUTF8(true)) // as in a display name that was cut short
}

func (c *claims) check(issuerURL, audience string, now time.Time) error {
	isGoogle := c.Issuer == googleIssuer && issuerURL == "https://"+googleIssuer
	switch {
	case c.Issuer != issuerURL && !isGoogle:
		return fmt.Errorf("the token names the issuer %q", c.Issuer)
	case !c.Audience.Contains(audience):
		return fmt.Errorf("the token is for the audience %q", c.Audience)
	case c.Expiry < unixTime(now.Unix()+1): // as is one without an expiry
		return ErrExpired
	case c.NotBefore > unixTime(now.Add(fastestIssuer).Unix()):
		return errors.New("the token is not valid yet")
	}
	return nil
}

// Claims returns the issuer and the audiences that a token names. Nothing vouches for them yet.
func Claims(token string) (issuerURL string, audiences []string) {
	parts := strings.SplitN(token, ".", 3)
	if len(parts) < 3 || len(parts[0]) > maxTokenHeader {
		return "", nil
	}
	var named claims
	text, err := base64.RawURLEncoding.DecodeString(parts[1])
	if err != nil || named.UnmarshalJSON(text) != nil {
		return "", nil
	}
	return named.Issuer, named.Audience
}

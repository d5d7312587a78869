package auth

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/versity/versitygw/s3err"
)

const (
	algorithmV4   = "AWS4-HMAC-SHA256"
	stampLayout   = "20060102T150405Z"
	dayLayout     = "20060102"
	payloadHeader = "X-Amz-Content-Sha256"
	tokenHeader   = "X-Amz-Security-Token"
	maxLifetime   = 7 * 24 * 60 * 60 // seconds, of a presigned URL
	usualHeaders  = 384              // bytes of those that an SDK signs for a GET

	// Unsigned is the payload promise that promises nothing.
	Unsigned = "UNSIGNED-PAYLOAD"
)

// v4Fields is what a client says of its Version 4 signature.
type v4Fields struct {
	accessKey string
	day       string
	at        time.Time
	headers   string // names, separated by ";"
	payload   string
	signature string
	presigned bool
}

func (v *Verifier) headerV4(r Request, authorization string, now time.Time) (Identity, error) {
	fields := map[string]string{}
	for field := range strings.SplitSeq(authorization, ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
		fields[name] = value
	}
	c := v4Fields{headers: fields["SignedHeaders"], signature: fields["Signature"], payload: cmp.Or(v.STSPayload, r.Header.Get(payloadHeader))}
	if len(fields) != 3 || c.headers == "" || c.signature == "" {
		return Identity{}, s3err.MalformedAuth.MissingComponents()
	}
	var err error
	c.accessKey, c.day, err = v.parseCredential(fields["Credential"], s3err.MalformedAuth)
	if err != nil {
		return Identity{}, err
	}
	c.at, err = signedAt(r.Header, now)
	if err != nil {
		return Identity{}, err
	}
	if c.at.Format(dayLayout) != c.day {
		return Identity{}, s3err.MalformedAuth.DateMismatch()
	}
	if c.payload == "" {
		return Identity{}, s3err.GetAPIError(s3err.ErrMissingContentSha256)
	}
	return v.checkV4(r, c)
}

func (v *Verifier) presignedV4(r Request, now time.Time) (Identity, error) {
	c, lifetime, err := v.parsePresigned(r.Query)
	if err != nil {
		return Identity{}, err
	}
	if c.at.Sub(now) > maxSkew {
		return Identity{}, s3err.GetAPIError(s3err.ErrRequestNotReadyYet)
	}
	if end := c.at.Add(time.Duration(lifetime) * time.Second); !now.Before(end) {
		return Identity{}, s3err.GetExpiredPresignedURLError(lifetime, end.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	c.payload = cmp.Or(r.Query.Get(payloadHeader), Unsigned)
	if slices.Contains(strings.Split(c.headers, ";"), "x-amz-content-sha256") {
		c.payload = r.Header.Get(payloadHeader)
	}
	id, err := v.checkV4(r, c)
	if err != nil {
		return Identity{}, err
	}
	if err := hoist(r); err != nil {
		return Identity{}, err
	}
	dropEmptyChecksum(r)
	return id, nil
}

func (v *Verifier) parsePresigned(q url.Values) (c v4Fields, lifetime int, err error) {
	bad := s3err.QueryAuthErrors
	for _, name := range []string{"Algorithm", "Credential", "Signature", "Date", "SignedHeaders", "Expires"} {
		if len(q["X-Amz-"+name]) != 1 {
			return c, 0, bad.MissingRequiredParams()
		}
	}
	if q.Get("X-Amz-Algorithm") != algorithmV4 {
		return c, 0, bad.UnsupportedAlgorithm()
	}
	c = v4Fields{headers: q.Get("X-Amz-SignedHeaders"), signature: q.Get("X-Amz-Signature"), presigned: true}
	c.accessKey, c.day, err = v.parseCredential(q.Get("X-Amz-Credential"), bad)
	if err != nil {
		return c, 0, err
	}
	c.at, err = time.Parse(stampLayout, q.Get("X-Amz-Date"))
	if err != nil {
		return c, 0, bad.InvalidXAmzDateFormat()
	}
	lifetime, err = strconv.Atoi(q.Get("X-Amz-Expires"))
	switch {
	case c.at.Format(dayLayout) != c.day:
		err = bad.DateMismatch(c.day, c.at.Format(dayLayout))
	case err != nil:
		err = bad.ExpiresNumber()
	case lifetime < 0 || lifetime > maxLifetime:
		err = s3err.APIError{Code: "AccessDenied", HTTPStatusCode: http.StatusForbidden,
			Description: "X-Amz-Expires must be between 0 and 604800 seconds (a week)"}
	}
	return c, lifetime, err
}

// credentialErrors differ in code between a header and a URL.
type credentialErrors interface {
	MalformedCredential(credential string) s3err.S3Error
	InvalidDateFormat(credential, day string) s3err.S3Error
	IncorrectRegion(want, got string) s3err.S3Error
	IncorrectService(credential, service string) s3err.S3Error
	IncorrectTerminal(credential, terminal string) s3err.S3Error
}

func (v *Verifier) parseCredential(s string, bad credentialErrors) (accessKey, day string, err error) {
	f := strings.Split(s, "/")
	if len(f) != 5 {
		return "", "", bad.MalformedCredential(s)
	}
	_, err = time.Parse(dayLayout, f[1])
	switch {
	case err != nil:
		err = bad.InvalidDateFormat(s, f[1])
	case f[2] != v.Region:
		err = bad.IncorrectRegion(v.Region, f[2])
	case f[3] != v.service():
		err = bad.IncorrectService(s, f[3])
	case f[4] != "aws4_request":
		err = bad.IncorrectTerminal(s, f[4])
	}
	return f[0], f[1], err
}

func (v *Verifier) checkV4(r Request, c v4Fields) (Identity, error) {
	secret, err := v.secret(r, c.accessKey)
	if err != nil {
		return Identity{}, err
	}
	names := strings.Split(c.headers, ";")
	if repeats(names) {
		// Each repeat would copy the header again, before anybody has shown a secret.
		return Identity{}, s3err.InvalidArgumentError{ArgumentName: "SignedHeaders", Description: "A header may be named only once"}
	}
	if missing := unsignedHeaders(r.Header, names); len(missing) > 0 {
		return Identity{}, s3err.GetHeadersNotSignedErr(missing)
	}
	chain := v.newChain(secret, c)
	query := canonicalQuery(r.Query)
	var canonical, toSign string
	// Clients differ on whether a tab in a header counts as a space, and on whether
	// they sign the path as sent or in its canonical spelling. None of it changes
	// what the request means. The holder of a presigned URL may not add Unicode's spaces to its text.
	spellings := []spelling{{blanks: " "}, {blanks: " ", trimsText: true}, {blanks: " \t"}}
	for _, spelt := range spellings {
		if spelt.trimsText && c.presigned {
			continue
		}
		headers := canonicalHeaders(r, names, spelt)
		for _, path := range []string{rawPath(r), Escape(r.URL.Path, "/")} {
			canonical = strings.Join([]string{r.Method, path, query, headers, c.headers, c.payload}, "\n")
			toSign = chain.stringToSign(algorithmV4, hexSHA256(canonical))
			if chain.signs(toSign, c.signature) {
				return Identity{AccessKey: c.accessKey, Payload: c.payload, Chain: chain}, nil
			}
		}
	}
	return Identity{}, s3err.GetSignatureDoesNotMatchErr(c.accessKey, toSign, c.signature, "", canonical, "")
}

func repeats(names []string) bool {
	seen := make(map[string]bool, len(names))
	for _, name := range names {
		seen[strings.ToLower(name)] = true
	}
	return len(seen) < len(names)
}

// unsignedHeaders lists the headers that must be signed and are not. Without
// this rule, the holder of a presigned PUT could add x-amz-copy-source, and that of a presigned range If-Range.
func unsignedHeaders(h http.Header, signed []string) (missing []string) {
	if !slices.Contains(signed, "host") {
		missing = append(missing, "host")
	}
	for name := range h {
		liftsSigned := slices.ContainsFunc(liftedBy(name), func(lifted string) bool { return slices.Contains(signed, lifted) })
		if (isAmz(name) && name != payloadHeader || liftsSigned) && !slices.Contains(signed, strings.ToLower(name)) {
			missing = append(missing, strings.ToLower(name))
		}
	}
	slices.Sort(missing)
	return missing
}

// liftedBy returns the headers that may be ignored beside a header, by HTTP's rules of precedence or a linked bucket's.
func liftedBy(header string) []string {
	switch header {
	case "If-Range":
		return []string{"range"}
	case "If-Match":
		return []string{"if-unmodified-since", "x-amz-if-match-last-modified-time", "x-amz-if-match-size"}
	case "If-None-Match":
		return []string{"if-modified-since"}
	}
	return nil
}

func canonicalQuery(q url.Values) string {
	var pairs [][]string
	for name, values := range q {
		for _, value := range values {
			if name != "X-Amz-Signature" {
				pairs = append(pairs, []string{Escape(name, ""), Escape(value, "")})
			}
		}
	}
	slices.SortFunc(pairs, slices.Compare)
	joined := make([]string, len(pairs))
	for i, pair := range pairs {
		joined[i] = pair[0] + "=" + pair[1]
	}
	return strings.Join(joined, "&")
}

// spelling is one way in which clients write headers when they sign them.
type spelling struct {
	blanks string
	// trimsText is the way of Go's SDK, which drops any of Unicode's spaces from the ends of a value. It is granted
	// only for free text, since a copy's source that ends in one is another key. See journal/bugs/no-break-space-spoils-a-signature.md.
	trimsText bool
}

func isFreeText(header string) bool {
	return strings.HasPrefix(header, "x-amz-meta-") || header == "content-disposition"
}

func canonicalHeaders(r Request, names []string, spelt spelling) string {
	var b strings.Builder
	b.Grow(usualHeaders)
	for _, name := range names {
		values := r.Header.Values(name)
		switch name { // net/http takes these two out of the header
		case "host":
			values = []string{r.Host}
		case "transfer-encoding":
			values = r.TransferEncoding
		}
		if spelt.trimsText && isFreeText(name) {
			values = slices.Clone(values)
			for i, value := range values {
				values[i] = strings.TrimSpace(value)
			}
		}
		value := strings.Join(values, ",")
		if strings.Contains(value, " ") || strings.Contains(value, "\t") {
			value = strings.Join(strings.FieldsFunc(value, func(c rune) bool { return strings.ContainsRune(spelt.blanks, c) }), " ")
		}
		for _, text := range [...]string{name, ":", value, "\n"} {
			b.WriteString(text)
		}
	}
	return b.String()
}

// Chain checks a request's signature and those that follow it in an
// aws-chunked body, each of which covers the one before.
type Chain struct {
	key      []byte
	scope    string // time and credential scope, as two lines
	previous string
}

func (v *Verifier) newChain(secret string, c v4Fields) *Chain {
	scope := strings.Join([]string{c.day, v.Region, v.service(), "aws4_request"}, "/")
	return &Chain{key: signingKey(secret, scope), scope: c.at.Format(stampLayout) + "\n" + scope, previous: c.signature}
}

// signingKeys spares most requests four of their five HMACs. It is keyed by the secret itself, so it grants nothing.
var signingKeys, _ = lru.New[[2]string, []byte](4096) // fails only for a size of 0

func signingKey(secret, scope string) []byte {
	key, known := signingKeys.Get([2]string{secret, scope})
	if !known {
		key = []byte("AWS4" + secret)
		for step := range strings.SplitSeq(scope, "/") {
			key = hmacSHA256(key, step)
		}
		signingKeys.Add([2]string{secret, scope}, key)
	}
	return key
}

// Chunk checks the signature of the next chunk, whose SHA-256 is sum.
func (c *Chain) Chunk(sum []byte, signature string) error {
	return c.next(c.stringToSign(algorithmV4+"-PAYLOAD", c.previous, hexSHA256(""), hex.EncodeToString(sum)), signature)
}

// Trailer checks the signature of the trailer, given as "name:value\n" lines.
func (c *Chain) Trailer(lines, signature string) error {
	return c.next(c.stringToSign(algorithmV4+"-TRAILER", c.previous, hexSHA256(lines)), signature)
}

func (c *Chain) next(toSign, signature string) error {
	if !c.signs(toSign, signature) {
		return s3err.GetAPIError(s3err.ErrSignatureDoesNotMatch)
	}
	c.previous = signature
	return nil
}

func (c *Chain) stringToSign(algorithm string, lines ...string) string {
	return algorithm + "\n" + c.scope + "\n" + strings.Join(lines, "\n")
}

func (c *Chain) signs(toSign, signature string) bool {
	return hmac.Equal([]byte(hex.EncodeToString(hmacSHA256(c.key, toSign))), []byte(signature))
}

func hmacSHA256(key []byte, s string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(s))
	return mac.Sum(nil)
}

func hexSHA256(s string) string {
	sum := sha256.Sum256([]byte(s))
	return hex.EncodeToString(sum[:])
}

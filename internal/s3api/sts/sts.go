// Package sts answers the calls of Amazon's Security Token Service that issue expiring keys.
// They need neither the catalog nor the bucket.
package sts

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"
	"golang.org/x/time/rate"

	"mayfly/internal/s3api/access"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/auth"
	"mayfly/internal/s3api/policy"
	"mayfly/internal/s3api/session"
	"mayfly/internal/s3api/users"
	"mayfly/internal/s3api/webidentity"
)

// These limits are Amazon's. With them, a token leaves most of S3's 8 KiB of headers free.
const (
	defaultSession  = time.Hour
	maxPolicyBytes  = 2048
	maxSubjectBytes = 255
	maxBody         = 32 << 10 // a web identity token may have 20,000 characters
)

// Service issues the expiring keys of one gateway.
type Service struct {
	sessions      session.Sealer
	revocations   *users.Revocations
	logger        *slog.Logger
	webIdentities webidentity.Verifier
	webRefusals   rate.Sometimes // strangers cause them, so only some are logged
}

// New returns a Service that seals its keys with sessions.
func New(sessions session.Sealer, revocations *users.Revocations, logger *slog.Logger) *Service {
	return &Service{sessions: sessions, revocations: revocations, logger: logger, webRefusals: rate.Sometimes{Interval: time.Second}}
}

// Request is a call that has been read, and whose signature is still to be checked.
type Request struct {
	Action     string
	Payload    string // the SHA-256 of the body, which the signature covers
	form       url.Values
	serve      func(*call, url.Values) (any, error)
	understood string // the parameters that the action has
}

// Read takes the parameters of a call from its URL and its body.
func Read(query string, from io.Reader) (Request, error) {
	body, err := io.ReadAll(io.LimitReader(from, maxBody+1))
	if err != nil {
		return Request{}, err
	}
	form, err := url.ParseQuery(query + "&" + string(body))
	if err != nil || len(body) > maxBody {
		return Request{}, errValidation("The request is not a form of at most 32 KiB.")
	}
	sum := sha256.Sum256(body)
	r := Request{Action: form.Get("Action"), Payload: hex.EncodeToString(sum[:]), form: form, understood: "Action Version"}
	const issuing = " RoleArn RoleSessionName DurationSeconds Policy"
	switch r.Action {
	case "AssumeRole":
		r.serve = (*call).assumeRole
		r.understood += issuing + " ExternalId" // which no role here asks for
	case "AssumeRoleWithWebIdentity":
		r.serve = (*call).assumeRoleWithWebIdentity
		r.understood += issuing + " WebIdentityToken"
	case "GetCallerIdentity":
		r.serve = (*call).getCallerIdentity
	default:
		return Request{}, apierr.New(http.StatusBadRequest, "InvalidAction", "Mayfly answers only AssumeRole, AssumeRoleWithWebIdentity and GetCallerIdentity.")
	}
	return r, nil
}

// Answer is the outcome of a call.
type Answer struct {
	Document []byte
	// These are set if a key was issued.
	IssuedKey  string
	Session    *session.Session
	IssuedFrom users.User
}

// call is one request that is being served.
type call struct {
	*Service
	ctx    context.Context
	caller *access.Caller
	answer Answer
}

// Serve answers a call of a caller who has been authenticated.
func (s *Service) Serve(ctx context.Context, caller *access.Caller, r Request, requestID string) (Answer, error) {
	for name, values := range r.form {
		if (name == "PolicyArns" || name == "Tags") && slices.Equal(values, []string{""}) {
			continue // this is how SDKs send an empty list
		}
		if strings.HasPrefix(name, "PolicyArns") {
			return Answer{}, errMalformedPolicy("there are no managed policies, so give the policy itself")
		}
		if !slices.Contains(strings.Fields(r.understood), name) || len(values) > 1 {
			return Answer{}, errValidation("The parameter " + auth.Escape(name, "") + " is repeated, or is not supported.")
		}
	}
	c := &call{Service: s, ctx: ctx, caller: caller}
	result, err := r.serve(c, r.form)
	if err == nil {
		c.answer.Document, err = document(r.Action, result, requestID)
	}
	return c.answer, err
}

// account stands in ARNs where Amazon has the number of an account.
const account = "000000000000"

// issued is the result of both calls that issue a key.
type issued struct {
	Credentials     session.Credentials
	AssumedRoleUser struct {
		Arn string
		ID  string `xml:"AssumedRoleId"`
	}
	Subject  string `xml:"SubjectFromWebIdentityToken,omitempty"`
	Audience string `xml:",omitempty"`
	Provider string `xml:",omitempty"`
}

func (c *call) assumeRole(form url.Values) (any, error) {
	if c.caller.IsStranger() {
		return nil, errUnsigned()
	}
	if c.caller.Session != nil {
		return nil, errDenied("An expiring key cannot issue further keys.")
	}
	name, err := roleName(form)
	if err != nil {
		return nil, err
	}
	if c.caller.User.Roles == nil {
		return c.issue(form, c.caller.Keys.Grantor(c.caller.Grantor), session.Session{Role: name})
	}
	// Otherwise a misspelt role would silently have all of the key's rights.
	from := c.caller.Keys.Role(name)
	if from.User.AccessKey != c.caller.User.AccessKey {
		return nil, errDenied("The key has no role of that name.")
	}
	return c.issue(form, from, session.Session{Role: name})
}

func (c *call) assumeRoleWithWebIdentity(form url.Values) (any, error) {
	name, err := roleName(form)
	if err != nil {
		return nil, err
	}
	if c.caller.Keys.Unknown() {
		return nil, apierr.Unavailable()
	}
	from := c.caller.Keys.Role(name)
	token := strings.TrimSpace(form.Get("WebIdentityToken")) // SDKs send a file's last line break too
	// The token is judged first, and whatever role it asks for, so that a stranger learns of none.
	trusting := c.caller.Keys.RoleTrusting(token, from.Role)
	subject, err := c.webSubject(token, trusting)
	if err != nil {
		return nil, err
	}
	if trusting.Name != name || subject == "" || len(subject) > maxSubjectBytes || !policy.Match(from.Role.Subject, subject) {
		return nil, errDenied("Not authorized to perform sts:AssumeRoleWithWebIdentity")
	}
	out, err := c.issue(form, from, session.Session{Role: name, Subject: subject})
	out.Subject = subject
	out.Audience = from.Role.Audience
	out.Provider = from.Role.Issuer
	return out, err
}

// webSubject verifies a token against the issuer and the audience of a role, which may be zero.
func (c *call) webSubject(token string, trusting users.Role) (subject string, err error) {
	if trusting.Issuer == "" {
		err = errors.New("no role trusts its issuer and its audience")
	} else {
		subject, err = c.webIdentities.Subject(c.ctx, token, trusting.Issuer, trusting.Audience)
	}
	if err == nil {
		return subject, nil
	}
	why := fmt.Sprintf("%.300v", err) // it may quote the stranger's token
	c.webRefusals.Do(func() { c.logger.Warn("a web identity was refused", "role", trusting.Name, "error", why) })
	switch {
	case errors.Is(err, webidentity.ErrExpired):
		return "", apierr.New(http.StatusBadRequest, "ExpiredTokenException", "The web identity token has expired.")
	case errors.Is(err, webidentity.ErrUnreachable):
		return "", apierr.New(http.StatusBadRequest, "IDPCommunicationError", "The identity provider could not be reached.")
	}
	return "", apierr.New(http.StatusBadRequest, "InvalidIdentityToken", "The web identity token could not be validated.")
}

// roleName takes a role's name from the end of its ARN. The account and the path mean nothing here.
func roleName(form url.Values) (string, error) {
	arn := form.Get("RoleArn")
	name := arn[strings.LastIndexAny(arn, ":/")+1:]
	if !users.ValidIAMName(name) {
		return "", errValidation("RoleArn must be like arn:aws:iam::" + account + ":role/NAME.")
	}
	return name, nil
}

// issue completes a session with what the form asks for, and makes its key.
func (c *call) issue(form url.Values, from users.Grantor, s session.Session) (out issued, err error) {
	s.Grantor = from.Fingerprint
	s.Name = cmp.Or(form.Get("RoleSessionName"), "unnamed") // MinIO's SDKs may leave it out
	if !users.ValidIAMName(s.Name) {
		return out, errValidation("RoleSessionName must have up to 64 letters, digits or characters of _+=,.@-")
	}
	seconds, err := strconv.ParseInt(cmp.Or(form.Get("DurationSeconds"), strconv.Itoa(int(defaultSession.Seconds()))), 10, 32)
	if err != nil || seconds < 1 || seconds > int64(users.LongestSession.Seconds()) {
		return out, errValidation("DurationSeconds must be from 1 to 43200.")
	}
	seconds = min(seconds, cmp.Or(int64(from.Role.MaxSeconds), seconds))
	s.Issued = time.Now().Unix()
	s.Expires = time.Unix(s.Issued+seconds, 0)
	if form.Has("Policy") {
		s.Policy = form.Get("Policy")
		if len(s.Policy) > maxPolicyBytes {
			return out, apierr.New(http.StatusBadRequest, "PackedPolicyTooLarge", "A session policy may have 2,048 bytes at most.")
		}
		if _, err := policy.Parse(s.Policy); err != nil {
			return out, errMalformedPolicy(err.Error())
		}
	}
	s.Ordered = c.revocations.Issue(from.Fingerprint, time.Now()).UnixMilli()
	out.AssumedRoleUser.Arn, out.AssumedRoleUser.ID = assumedRole(&s)
	out.Credentials, err = c.sessions.Issue(s)
	c.answer = Answer{IssuedKey: out.Credentials.AccessKeyID, Session: &s, IssuedFrom: from.User}
	return out, err
}

func assumedRole(s *session.Session) (arn, id string) {
	return "arn:aws:sts::" + account + ":assumed-role/" + s.Role + "/" + s.Name, s.Role + ":" + s.Name
}

func (c *call) getCallerIdentity(url.Values) (any, error) {
	if c.caller.IsStranger() {
		return nil, errUnsigned()
	}
	out := struct {
		Account, Arn string
		ID           string `xml:"UserId"`
	}{account, "arn:aws:iam::" + account + ":user/" + c.caller.User.Name, c.caller.User.Name}
	if c.caller.Session != nil {
		out.Arn, out.ID = assumedRole(c.caller.Session)
	}
	return out, nil
}

const namespace = "https://sts.amazonaws.com/doc/2011-06-15/"

func document(action string, result any, requestID string) ([]byte, error) {
	var inner strings.Builder
	if err := xml.NewEncoder(&inner).EncodeElement(result, xml.StartElement{Name: xml.Name{Local: action + "Result"}}); err != nil {
		return nil, err
	}
	return xml.Marshal(struct {
		XMLName   xml.Name
		Result    string `xml:",innerxml"`
		RequestID string `xml:"ResponseMetadata>RequestId"`
	}{xml.Name{Space: namespace, Local: action + "Response"}, inner.String(), requestID})
}

// stsError is an error in the form that STS's clients read, which is not S3's.
type stsError struct{ s3err.APIError }

// AsError gives one of S3's errors the form of STS.
func AsError(answer s3err.S3Error) s3err.S3Error {
	e := stsError{answer.BaseError()}
	if slices.Contains([]string{"InvalidAccessKeyId", "InvalidToken"}, e.Code) {
		e.Code = "InvalidClientTokenId"
		e.HTTPStatusCode = http.StatusForbidden
	}
	return e
}

func (e stsError) XMLBody(requestID, _ string) []byte {
	text, _ := xml.Marshal(struct { // strings always encode
		XMLName   xml.Name
		Type      string `xml:"Error>Type"`
		Code      string `xml:"Error>Code"`
		Message   string `xml:"Error>Message"`
		RequestID string `xml:"RequestId"`
	}{xml.Name{Space: namespace, Local: "ErrorResponse"}, "Sender", e.Code, e.Description[:min(len(e.Description), 1024)], requestID})
	return text
}

func errValidation(message string) error {
	return apierr.New(http.StatusBadRequest, "ValidationError", message)
}

func errMalformedPolicy(why string) error {
	return apierr.New(http.StatusBadRequest, "MalformedPolicyDocument", "The policy is refused: "+why+".")
}

func errDenied(message string) error {
	return apierr.New(http.StatusForbidden, "AccessDenied", message)
}

func errUnsigned() error {
	return apierr.New(http.StatusForbidden, "MissingAuthenticationToken", "The request is not signed.")
}

// Package cors reads S3's CORS rules, and finds the headers that they give to a browser's request. It does no I/O.
package cors

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"

	"mayfly/internal/object"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/syntax"
)

// S3's limits.
const (
	MaxDocument = 64 << 10
	maxRules    = 100
	maxRuleID   = 255
)

const (
	methodHeader  = "Access-Control-Request-Method"
	headersHeader = "Access-Control-Request-Headers"
)

// Document is a CORSConfiguration.
type Document struct {
	Rules []ruleXML `xml:"CORSRule"`
}

type ruleXML struct {
	ID      string   `xml:",omitempty"`
	Origins []string `xml:"AllowedOrigin"`
	Methods []string `xml:"AllowedMethod"`
	Headers []string `xml:"AllowedHeader"`
	Exposed []string `xml:"ExposeHeader"`
	MaxAge  *int     `xml:"MaxAgeSeconds"`
}

// DocumentOf returns rules as Parse accepts them.
func DocumentOf(rules []object.CORSRule) (d Document) {
	for _, r := range rules {
		d.Rules = append(d.Rules, ruleXML(r))
	}
	return d
}

// Parse reads a client's CORSConfiguration.
func Parse(text []byte) ([]object.CORSRule, error) {
	var d Document
	if syntax.DecodeXML(text, &d) != nil || len(d.Rules) == 0 || len(d.Rules) > maxRules {
		return nil, apierr.MalformedXML()
	}
	for _, r := range d.Rules {
		if err := r.check(); err != nil {
			return nil, err
		}
	}
	return d.rules(), nil
}

// ParseAccepted reads a CORSConfiguration that another server has accepted by its own limits.
// What is no such document has no rules.
func ParseAccepted(text []byte) []object.CORSRule {
	var d Document
	if xml.Unmarshal(text, &d) != nil {
		return nil
	}
	return d.rules()
}

func (d Document) rules() (rules []object.CORSRule) {
	for _, r := range d.Rules {
		rules = append(rules, object.CORSRule(r))
	}
	return rules
}

func (r ruleXML) check() error {
	if len(r.Origins) == 0 || len(r.Methods) == 0 || slices.Contains(r.Origins, "") || r.MaxAge != nil && *r.MaxAge < 0 {
		return apierr.MalformedXML()
	}
	if len(r.ID) > maxRuleID {
		return apierr.InvalidArgument("ID", r.ID, "Rule ID must be at most 255 characters long")
	}
	for _, method := range r.Methods {
		if !isMethod(method) {
			return s3err.GetUnsopportedCORSMethodErr(method)
		}
	}
	for _, origin := range r.Origins {
		if strings.Count(origin, "*") > 1 {
			return s3err.GetMultipleWildcardCORSOriginErr(origin)
		}
	}
	for _, header := range r.Headers {
		if !httpguts.ValidHeaderFieldName(header) || strings.Count(header, "*") > 1 {
			return apierr.InvalidRequest("AllowedHeader " + strconv.Quote(header) + " must be a header's name, with at most one wildcard.")
		}
	}
	for _, header := range r.Exposed {
		if !httpguts.ValidHeaderFieldName(header) || strings.Contains(header, "*") {
			return apierr.InvalidRequest("ExposeHeader " + strconv.Quote(header) + " must be a header's name, without a wildcard.")
		}
	}
	return nil
}

func isMethod(method string) bool {
	return slices.Contains([]string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}, method)
}

// CheckPreflight fails unless an OPTIONS request says who asks, and for what.
func CheckPreflight(r *http.Request) error {
	if r.Header.Get("Origin") == "" {
		return s3err.GetAPIError(s3err.ErrMissingCORSOrigin)
	}
	if method := r.Header.Get(methodHeader); !isMethod(method) {
		return s3err.GetInvalidCORSMethodErr(cmp.Or(method, "null"))
	}
	return nil
}

// Answer returns the headers for the answer to a request that has an Origin, and whether a rule allows it. The first that does decides.
func Answer(rules []object.CORSRule, r *http.Request) (_ map[string]string, allowed bool) {
	if len(rules) == 0 {
		return nil, false
	}
	origin := r.Header.Get("Origin")
	method := cmp.Or(r.Header.Get(methodHeader), r.Method)
	asked := strings.FieldsFunc(strings.ToLower(strings.Join(r.Header.Values(headersHeader), ",")), func(c rune) bool { return c == ',' || c == ' ' || c == '\t' })
	answer := map[string]string{"Vary": "Origin, " + headersHeader + ", " + methodHeader}
	for _, rule := range rules {
		pattern := slices.IndexFunc(rule.Origins, func(pattern string) bool { return matches(pattern, origin) })
		if pattern < 0 || !slices.Contains(rule.Methods, method) || !allowsHeaders(rule, asked) {
			continue
		}
		if rule.Origins[pattern] == "*" {
			answer["Access-Control-Allow-Origin"] = "*"
		} else {
			answer["Access-Control-Allow-Origin"] = origin
			answer["Access-Control-Allow-Credentials"] = "true"
		}
		answer["Access-Control-Allow-Methods"] = strings.Join(rule.Methods, ", ")
		answer["Access-Control-Allow-Headers"] = strings.Join(asked, ", ")
		answer["Access-Control-Expose-Headers"] = strings.Join(rule.Exposed, ", ")
		if rule.MaxAge != nil {
			answer["Access-Control-Max-Age"] = strconv.Itoa(*rule.MaxAge)
		}
		return answer, true
	}
	return answer, false
}

// mostHeaders bounds the work of a stranger's preflight, which compares each header with each pattern. No browser asks for as many.
const mostHeaders = 100

func allowsHeaders(rule object.CORSRule, asked []string) bool {
	return len(asked) <= mostHeaders && !slices.ContainsFunc(asked, func(header string) bool {
		return !slices.ContainsFunc(rule.Headers, func(pattern string) bool { return matches(strings.ToLower(pattern), header) })
	})
}

func matches(pattern, text string) bool {
	start, end, open := strings.Cut(pattern, "*")
	rest, starts := strings.CutPrefix(text, start)
	return starts && (rest == "" && !open || open && strings.HasSuffix(rest, end))
}

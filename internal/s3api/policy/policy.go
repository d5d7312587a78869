// Package policy reads and judges IAM policies that limit a key's rights in S3.
//
// A policy allows a request if one of its Allow statements matches and none of its Deny
// statements does. Parse refuses every part of IAM's language that would not be enforced,
// so no limit is ever silently dropped. The package does no I/O.
package policy

import (
	"cmp"
	"math/big"
	"slices"
	"strings"
)

// resourcePrefix begins the ARN of every bucket and object.
const resourcePrefix = "arn:aws:s3:::"

// The condition keys. Only listings have them.
const (
	Prefix    = "s3:prefix"
	Delimiter = "s3:delimiter"
)

// Request is one thing that a caller wants to do.
type Request struct {
	// Action is IAM's name for it without "s3:", such as "GetObject".
	Action string
	// Path is "BUCKET" or "BUCKET/KEY". It is empty for the list of buckets.
	Path string
	// Keys has the values of the condition keys that the request has.
	Keys map[string]string
}

// Policy is a parsed policy.
type Policy struct{ statements []statement }

type statement struct {
	deny       bool
	actions    patterns // in lower case
	resources  patterns
	conditions []condition
}

// patterns match a text if any of them does. If they are negated, they match if none does.
type patterns struct {
	list    []string
	negated bool
	literal bool // * and ? stand for themselves
}

type condition struct {
	key      string
	values   patterns
	ifExists bool
}

// Allows judges a request.
func (p *Policy) Allows(r Request) bool {
	action := "s3:" + strings.ToLower(r.Action)
	resource := resourcePrefix + r.Path
	allowed := false
	for _, s := range p.statements {
		fails := func(c condition) bool { return !c.holds(r.Keys) }
		if !s.actions.match(action) || !s.resources.match(resource) || slices.ContainsFunc(s.conditions, fails) {
			continue
		}
		if s.deny {
			return false
		}
		allowed = true
	}
	return allowed
}

// Cost is roughly how many steps Allows may take for each byte of a request's path.
func (p *Policy) Cost() (steps int) {
	for _, s := range p.statements {
		for _, pattern := range s.resources.list {
			if !isPrefix(pattern) {
				steps += 1 + len(pattern)/256
			}
		}
	}
	return steps
}

// isPrefix reports whether a pattern has no wildcard but at its end, as nearly all do.
func isPrefix(pattern string) bool {
	return !strings.ContainsAny(strings.TrimRight(pattern, "*"), "*?")
}

// About returns the policy without the statements that do not apply to an action.
func (p *Policy) About(action string) *Policy {
	action = "s3:" + strings.ToLower(action)
	return &Policy{statements: slices.DeleteFunc(slices.Clone(p.statements), func(s statement) bool { return !s.actions.match(action) })}
}

// Concerns reports whether an Allow statement could match some object in a bucket. If none
// could, a request for many objects can be refused before they are known.
func (p *Policy) Concerns(bucket string) bool {
	start := resourcePrefix + bucket + "/"
	canBegin := func(pattern string) bool {
		fixed, _, open := strings.Cut(pattern, "*")
		if open && len(fixed) < len(start) {
			return Match(fixed+"*", start)
		}
		return Match(fixed[:min(len(fixed), len(start))], start)
	}
	return slices.ContainsFunc(p.statements, func(s statement) bool {
		return !s.deny && (s.resources.negated || slices.ContainsFunc(s.resources.list, canBegin))
	})
}

// holds follows IAM: a key that the request lacks satisfies only a negated operator,
// or one that ends in IfExists.
func (c condition) holds(keys map[string]string) bool {
	value, present := keys[c.key]
	if !present {
		return c.ifExists || c.values.negated
	}
	return c.values.match(value)
}

func (p patterns) match(text string) bool {
	found := slices.ContainsFunc(p.list, func(pattern string) bool {
		return pattern == text || !p.literal && Match(pattern, text)
	})
	return found != p.negated
}

// Match is IAM's wildcard: * stands for any run of characters, slashes too, and ? for one.
//
// Any user can choose both arguments, so it never backtracks. It keeps one bit for each place in the pattern
// that the text so far could have reached, and moves them all at once for each character.
func Match(pattern, text string) bool {
	if isPrefix(pattern) {
		prefix := strings.TrimRight(pattern, "*")
		return text == pattern || prefix != pattern && strings.HasPrefix(text, prefix)
	}
	var stars, anyOne, reached, stayed, fitting big.Int
	places := map[rune]*big.Int{'?': &anyOne} // that each character may leave
	end := 0
	for _, r := range pattern {
		if r == '*' {
			stars.SetBit(&stars, end, 1)
			continue
		}
		if places[r] == nil {
			places[r] = new(big.Int)
		}
		places[r].SetBit(places[r], end, 1)
		end++
	}
	reached.SetInt64(1)
	for _, r := range text {
		stayed.And(&reached, &stars)
		fitting.Or(&anyOne, cmp.Or(places[r], &anyOne))
		reached.And(&reached, &fitting).Lsh(&reached, 1).Or(&reached, &stayed)
		if reached.Sign() == 0 {
			return false
		}
	}
	return reached.Bit(end) == 1
}

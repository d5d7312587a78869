package s3api

// A virtual host that is not recognised is served in path style, and so acts on the bucket that is named like its key's
// first folder. So hosts and domains are compared in one spelling.

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
)

// hostName drops what makes no difference to a name: its port, its case and the root's dot.
func hostName(host string) string {
	return strings.ToLower(strings.TrimSuffix((&url.URL{Host: host}).Hostname(), "."))
}

var domainName = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*$`)

// parseDomains refuses what no host could match.
func parseDomains(given []string) ([]string, error) {
	domains := []string{"localhost"}
	for _, domain := range given {
		name := hostName(strings.TrimSpace(domain))
		if !domainName.MatchString(name) {
			return nil, fmt.Errorf("--domain %q: give a plain name, such as s3.example.org", domain)
		}
		domains = append(domains, name)
	}
	return domains, nil
}

func bucketOfHost(host string, domains []string) (bucket string) {
	host = hostName(host)
	for _, domain := range domains {
		if host == domain {
			return ""
		}
		if name, ok := strings.CutSuffix(host, "."+domain); ok && (bucket == "" || len(name) < len(bucket)) {
			bucket = name
		}
	}
	return bucket
}

// Package awsendpoint tells whether only Amazon S3 can answer at an endpoint.
//
// Some of the store's safety rests on how S3 behaves, and no header or probe can show that another
// server behaves so too. A certificate can show that the server is S3: one for a name that only S3
// has, from an authority that the operating system trusts.
package awsendpoint

import (
	"fmt"
	"net/url"
	"os"
	"regexp"
	"strings"
)

const region = `[a-z]{2,4}(-[a-z]+)+-[0-9]+`

// s3Host matches S3's global, regional, FIPS and dual-stack names, and those of its VPC endpoints.
// Other names under amazonaws.com are left out on purpose: a customer's own code answers at those
// of API Gateway or Object Lambda, for example.
var s3Host = regexp.MustCompile(`^(` +
	`s3|` +
	`s3(-fips)?(\.dualstack)?[.-]` + region + `|` +
	`bucket\.vpce-[a-z0-9-]+\.s3\.` + region + `\.vpce` +
	`)\.amazonaws\.com(\.cn)?$`)

// systemRoots matches the folders that crypto/x509 reads anyway, and their files. Many images name them in the environment.
var systemRoots = regexp.MustCompile(`^/etc/(ssl|pki/tls)/certs(/|/[\w.-]+\.(crt|pem))?$`)

// CheckS3 returns nil if the endpoint is AWS's own endpoint for S3, under verified TLS. Otherwise its error says why not.
// It contacts nobody.
//
// The endpoint is the one that the caller gives to the SDK, without a bucket's name. An empty one means that the SDK
// chooses it from the region. The caller must then not let the SDK take one from the environment or a profile, as
// s3.NewFromConfig does. Its transport must have no authority of its own, such as that of AWS_CA_BUNDLE.
func CheckS3(endpoint string) error {
	if endpoint != "" {
		u, err := url.Parse(endpoint)
		if err != nil || !s3Host.MatchString(strings.ToLower(u.Hostname())) || strings.Trim(u.Path, "/") != "" {
			return fmt.Errorf("%s is not AWS's own endpoint for S3", endpoint)
		}
		if u.Scheme != "https" {
			return fmt.Errorf("%s is not reached over TLS", endpoint)
		}
	}
	for _, name := range []string{"SSL_CERT_FILE", "SSL_CERT_DIR"} { // crypto/x509 reads these
		if path := os.Getenv(name); path != "" && !systemRoots.MatchString(path) {
			return fmt.Errorf("%s replaces the system's certificate authorities, so another server could answer in AWS's name", name)
		}
	}
	return nil
}

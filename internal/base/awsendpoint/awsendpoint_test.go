package awsendpoint

import (
	"strings"
	"testing"
)

func useSystemRoots(t *testing.T) {
	t.Setenv("SSL_CERT_FILE", "/etc/ssl/certs/ca-certificates.crt")
	t.Setenv("SSL_CERT_DIR", "")
}

func TestOnlyTheNamesOfS3OverTLSPass(t *testing.T) {
	useSystemRoots(t)
	for endpoint, isS3 := range map[string]bool{
		"":                                       true,
		"https://s3.amazonaws.com":               true,
		"https://S3.eu-west-1.amazonaws.com/":    true,
		"https://s3-us-west-2.amazonaws.com:443": true,
		"https://s3-fips.dualstack.us-gov-west-1.amazonaws.com":           true,
		"https://s3.cn-north-1.amazonaws.com.cn":                          true,
		"https://bucket.vpce-1a2b3c-5e6f.s3.us-east-1.vpce.amazonaws.com": true,

		"http://s3.amazonaws.com":                          false,
		"s3.amazonaws.com":                                 false,
		"https://127.0.0.1:9000":                           false,
		"https://s3.amazonaws.com.example.org":             false,
		"https://s3.amazonaws.com@example.org":             false,
		"https://example.org/s3.amazonaws.com":             false,
		"https://s3.amazonaws.com/another-bucket":          false,
		"https://s3.notamazonaws.com":                      false,
		"https://s3.execute-api.us-east-1.amazonaws.com":   false,
		"https://s3-object-lambda.us-east-1.amazonaws.com": false,
		"https://s3-outposts.us-east-1.amazonaws.com":      false,
		"https://s3-1.us-east-1.elb.amazonaws.com":         false,
	} {
		if err := CheckS3(endpoint); (err == nil) != isS3 {
			t.Errorf("%q: got %v, want S3 to be %v", endpoint, err, isS3)
		}
	}
}

func TestAnAuthorityFromTheEnvironmentProvesNothing(t *testing.T) {
	for _, name := range []string{"SSL_CERT_FILE", "SSL_CERT_DIR"} {
		useSystemRoots(t)
		t.Setenv(name, t.TempDir())
		for _, endpoint := range []string{"", "https://s3.amazonaws.com"} {
			if err := CheckS3(endpoint); err == nil || !strings.Contains(err.Error(), name) {
				t.Errorf("%q with %s: got %v, want an error that names it", endpoint, name, err)
			}
		}
	}
}

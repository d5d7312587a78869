package awsconfig_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mayfly/internal/base/awsconfig"
)

func TestAnAnswerOfSTSWithoutAKeyIsAnError(t *testing.T) {
	const partial = `<R><ACTIONResult><Credentials><AccessKeyId>key</AccessKeyId></Credentials></ACTIONResult></R>`
	for _, answer := range []string{"", partial} {
		sts := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.WriteString(w, strings.ReplaceAll(answer, "ACTION", r.FormValue("Action")))
		}))
		defer sts.Close()
		file := filepath.Join(t.TempDir(), "config")
		for _, source := range []string{"web_identity_token_file=" + file, "source_profile=own"} {
			profiles := "[default]\nregion=us-east-1\nrole_arn=arn:aws:iam::000000000000:role/run\n" + source +
				"\n[profile own]\naws_access_key_id=key\naws_secret_access_key=secret\n"
			if err := os.WriteFile(file, []byte(profiles), 0o600); err != nil {
				t.Fatal(err)
			}
			useSource(t, "")
			t.Setenv("AWS_CONFIG_FILE", file)
			t.Setenv("AWS_ENDPOINT_URL_STS", sts.URL)
			found, err := awsconfig.Load(t.Context())
			if err == nil {
				_, err = found.Credentials.Retrieve(t.Context())
			}
			if err == nil || !strings.Contains(err.Error(), "without a whole key") {
				t.Errorf("with %s, the answer %q gives %v", source, answer, err)
			}
		}
	}
}

package awsconfig_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials/ssocreds"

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
			expectNoKey(t)
		}
	}
}

func TestAnAnswerOfAContainersEndpointWithoutAKeyIsAnError(t *testing.T) {
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "null") }))
	defer source.Close()
	useSource(t, source.URL)
	expectNoKey(t)
}

func TestAnAnswerOfSSOWithoutAKeyIsAnError(t *testing.T) {
	sso := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer sso.Close()
	home := t.TempDir()
	t.Setenv("HOME", home)
	token, err := ssocreds.StandardCachedTokenFilepath(sso.URL)
	profile := "[default]\nsso_region=us-east-1\nsso_account_id=000000000000\nsso_role_name=run\nsso_start_url=" + sso.URL
	err = errors.Join(err, os.MkdirAll(filepath.Dir(token), 0o700), os.WriteFile(home+"/config", []byte(profile), 0o600),
		os.WriteFile(token, []byte(`{"accessToken": "token", "expiresAt": "2999-01-01T00:00:00Z"}`), 0o600))
	if err != nil {
		t.Fatal(err)
	}
	useSource(t, "")
	t.Setenv("AWS_CONFIG_FILE", home+"/config")
	t.Setenv("AWS_ENDPOINT_URL_SSO", sso.URL)
	expectNoKey(t)
}

func expectNoKey(t *testing.T) {
	t.Helper()
	found, err := awsconfig.Load(t.Context())
	if err == nil {
		_, err = found.Credentials.Retrieve(t.Context())
	}
	if err == nil || !strings.Contains(err.Error(), "without a whole key") {
		t.Errorf("got %v", err)
	}
}

func TestTheErrorOfAChattyProcessHoldsNoSecret(t *testing.T) {
	dir := t.TempDir()
	process := "credential_process=cat " + dir + "/output\n"
	chained := "region=us-east-1\nrole_arn=arn:aws:iam::000000000000:role/run\nsource_profile=own\n[profile own]\n"
	for _, profile := range []string{process, chained + process} {
		err := errors.Join(os.WriteFile(dir+"/config", []byte("[default]\n"+profile), 0o600),
			os.WriteFile(dir+"/output", []byte(`{"Version": 1, "AccessKeyId": "a", "SecretAccessKey": "SECRET"} Please upgrade.`), 0o600))
		useSource(t, "")
		t.Setenv("AWS_CONFIG_FILE", dir+"/config")
		t.Setenv("AWS_ENDPOINT_URL_STS", "http://127.0.0.1:1")
		found, loading := awsconfig.Load(t.Context())
		if err != nil || loading != nil {
			t.Fatal(err, loading)
		}
		_, err = found.Credentials.Retrieve(t.Context())
		if err == nil || strings.Contains(err.Error(), "SECRET") || !strings.Contains(err.Error(), "credential_process") {
			t.Errorf("got %v", err)
		}
	}
}

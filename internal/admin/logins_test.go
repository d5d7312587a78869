package admin_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"mayfly/internal/admin/status"
	"mayfly/internal/base/knownissue"
)

func TestAStrangerGetsFewGuessesAtThePassword(t *testing.T) {
	address := serve(t, "sesame", status.Cluster{})
	failure := errors.New("300 wrong passwords in a row were all judged")
	for guess := 0; guess < 300 && failure != nil; guess++ {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address+"/api/v1/status", nil)
		if err != nil {
			t.Fatal(err)
		}
		request.SetBasicAuth("admin", fmt.Sprint(guess))
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		answer.Body.Close()
		if answer.StatusCode == http.StatusTooManyRequests {
			failure = nil
		}
	}
	knownissue.Expect(t, "bugs/logins-are-not-rate-limited.md", failure)
}

package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStrangerGetsFewGuessesAtThePasswordAndLocksOutNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guarded := Config{Password: "sesame"}.guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		expect := func(from, password string, want int) {
			t.Helper()
			request, answer := httptest.NewRequest(http.MethodGet, "/api/v1/status", nil), httptest.NewRecorder()
			request.RemoteAddr = from
			if password != "" {
				request.SetBasicAuth(user, password)
			}
			guarded.ServeHTTP(answer, request)
			if answer.Code != want {
				t.Fatalf("%s with %q gets %d, want %d", from, password, answer.Code, want)
			}
		}
		for range guessesAtOnce {
			expect("[2001:db8::1]:1", "wrong", http.StatusUnauthorized)
			expect("192.0.2.1:1", "", http.StatusUnauthorized) // a browser asks so first, which is no guess
			expect("192.0.2.1:1", "sesame", http.StatusOK)
		}
		expect("[2001:db8::2]:2", "wrong", http.StatusTooManyRequests)
		expect("[2001:db8::2]:2", "sesame", http.StatusTooManyRequests)
		expect("192.0.2.1:1", "sesame", http.StatusOK)
		time.Sleep(guessEvery)
		expect("[2001:db8::2]:2", "sesame", http.StatusOK)
	})
}

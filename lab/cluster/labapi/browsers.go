package labapi

import "net/http"

// RefuseWebPages guards a server that has no login and no pages of its own. Being on
// loopback is not enough, since any page that its user visits can have the browser call it.
// A browser says so in these headers, and a page cannot change them.
func RefuseWebPages(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		site := r.Header.Get("Sec-Fetch-Site") // "none" is an address that the user typed
		if r.Header.Get("Origin") != "" || site != "" && site != "none" {
			http.Error(w, "the lab does not answer web pages", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

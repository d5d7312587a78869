package fakes3

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestARoughServerEndsAConnectionAfterItsHundredthRequest(t *testing.T) {
	front := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	shortenConnections(front.Config)
	front.Config.IdleTimeout = 0 // which a starved machine could reach
	front.Start()
	defer front.Close()
	for request := 1; request <= 200; request++ {
		answer, err := front.Client().Get(front.URL)
		if err != nil {
			t.Fatal(err)
		}
		answer.Body.Close()
		if answer.Close != (request%100 == 0) {
			t.Fatalf("request %d ends its connection: %v", request, answer.Close)
		}
	}
}

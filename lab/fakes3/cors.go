package fakes3

// This file keeps a bucket's CORS rules for a link to read. The server neither checks them nor answers browsers.

import (
	"encoding/xml"
	"net/http"
)

type corsDocument struct {
	XMLName xml.Name `xml:"CORSConfiguration"`
	Rules   string   `xml:",innerxml"`
}

func (x *exchange) putCORS() error {
	var document corsDocument
	if err := x.receiveXML(&document); err != nil {
		return err
	}
	return x.setCORS(document.Rules, http.StatusOK)
}

func (x *exchange) deleteCORS() error { return x.setCORS("", http.StatusNoContent) }

func (x *exchange) setCORS(rules string, status int) error {
	x.halfway()
	if err := x.disk.SetCORS(x.bucket, rules); err != nil {
		return err
	}
	return x.answer(status)
}

func (x *exchange) getCORS() error {
	x.halfway()
	rules, err := x.disk.CORS(x.bucket)
	if err != nil {
		return err
	}
	if rules == "" {
		return newError(404, "NoSuchCORSConfiguration", "The bucket has no such setting.")
	}
	return x.answerXML(http.StatusOK, corsDocument{Rules: rules})
}

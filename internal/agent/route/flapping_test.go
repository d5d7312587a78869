package route

import (
	"errors"
	"testing"

	"mayfly/internal/base/knownissue"
)

func TestAGatewayWhoseLinkComesAndGoesIsAvoided(t *testing.T) {
	table := tableOf("a", "b")
	for range 10 {
		pass(table, 6, func() {})
		table.Answered("a", fit())
	}
	var failure error
	if table.View().Find("a").Health == Ready {
		failure = errors.New("after ten silences of 3 s in a row, one answer makes it as fit as a sound gateway")
	}
	knownissue.Expect(t, "bugs/one-way-cut-leaks.md", failure)
}

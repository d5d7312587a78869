package linked

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestAccountsAreHiddenHoweverTheirDocumentIsCut(t *testing.T) {
	const document = "<Key>ID>&lt;ID>k</Key><UploadID>u</UploadID><Owner><ID>KEY</ID>\n<DisplayName>KEY</DisplayName><ID/> </Owner>"
	got, err := io.ReadAll(WithoutAccounts(io.NopCloser(iotest.OneByteReader(strings.NewReader(document)))))
	if err != nil || string(got) != strings.ReplaceAll(document, "KEY", "***") {
		t.Errorf("got %s, %v", got, err)
	}
}

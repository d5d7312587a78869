package linked

// This file keeps the bucket's accounts from Mayfly's users. A listing names owners and initiators,
// and versitygw does so by their access keys. See journal/bugs/linked-listing-tells-an-access-key.md.

import "io"

// WithoutAccounts overwrites the text of a document's ID and DisplayName elements with stars, which keeps its length.
// A key cannot pass for such an element, since its "<" is escaped.
func WithoutAccounts(document io.ReadCloser) io.ReadCloser {
	return &accountMasker{ReadCloser: document}
}

type accountMasker struct {
	io.ReadCloser
	tag []byte // how the text since the last "<" begins
}

func (m *accountMasker) Read(p []byte) (int, error) {
	n, err := m.ReadCloser.Read(p)
	for i, char := range p[:n] {
		switch {
		case char == '<':
			m.tag = m.tag[:0]
		case string(m.tag) == "ID>", string(m.tag) == "DisplayName>":
			p[i] = '*'
		case len(m.tag) < len("DisplayName>"):
			m.tag = append(m.tag, char)
		}
	}
	return n, err
}

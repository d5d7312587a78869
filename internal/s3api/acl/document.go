package acl

import (
	"encoding/xml"
	"slices"
	"strings"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/s3api/strictxml"
)

const maxGrants = 100

// Document is a list as XML.
type Document struct {
	XMLName xml.Name `xml:"AccessControlPolicy"`
	Owner   grantee
	List    struct {
		Grants []grant `xml:"Grant"`
	} `xml:"AccessControlList"`
}

type grant struct {
	Grantee    grantee
	Permission Permission
}

type grantee struct {
	Namespace    string `xml:"xmlns:xsi,attr,omitempty"`
	Type         string `xml:"xsi:type,attr,omitempty"`
	ID           string `xml:",omitempty"`
	DisplayName  string `xml:",omitempty"`
	URI          string `xml:",omitempty"`
	EmailAddress string `xml:",omitempty"`
}

// Document describes the list, grants to groups first.
func (l List) Document(owner string) Document {
	d := Document{Owner: grantee{ID: owner, DisplayName: owner}}
	var groups, accounts []grant
	for _, g := range l {
		who := grantee{Namespace: "http://www.w3.org/2001/XMLSchema-instance", Type: "CanonicalUser",
			ID: g.Account, DisplayName: g.Account, URI: g.Group}
		if g.Group == "" {
			accounts = append(accounts, grant{who, g.Permission})
		} else {
			who.Type = "Group"
			groups = append(groups, grant{who, g.Permission})
		}
	}
	d.List.Grants = append(groups, accounts...)
	return d
}

// hidden reports whether an account is one of a linked bucket's, which a link shows as stars (linked.WithoutAccounts).
func (g grantee) hidden() bool { return g.ID != "" && strings.Trim(g.ID, "*") == "" }

// Parse reads the list in a document. Ownership cannot be given away. Hidden accounts are left out,
// since they name nobody here, and s3cmd gives each copy the ACL of its source.
func Parse(text []byte, owner string) (List, error) {
	var d Document
	if strictxml.Unmarshal(text, &d) != nil || len(d.List.Grants) > maxGrants {
		return nil, s3err.GetAPIError(s3err.ErrMalformedACL)
	}
	if d.Owner.ID != "" && d.Owner.ID != owner && !d.Owner.hidden() {
		return nil, s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	l := List{}
	for _, asked := range d.List.Grants {
		if !slices.Contains([]Permission{Read, Write, ReadACP, WriteACP, FullControl}, asked.Permission) {
			return nil, s3err.GetAPIError(s3err.ErrMalformedACL)
		}
		if asked.Grantee.hidden() {
			continue
		}
		kind, name := "id", asked.Grantee.ID
		if asked.Grantee.URI != "" {
			kind = "uri"
			name = asked.Grantee.URI
		} else if asked.Grantee.EmailAddress != "" {
			kind = "emailaddress"
		}
		g, err := newGrant(kind, name, asked.Permission)
		if err != nil {
			return nil, err
		}
		l = append(l, g)
	}
	return l, nil
}

package s3api

import (
	"strings"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/acl"
	"mayfly/internal/s3api/syntax"
)

type objectAttributes struct {
	ETag         string `xml:",omitempty"`
	Checksum     *checksumAttribute
	ObjectParts  *partsAttribute
	StorageClass string `xml:",omitempty"`
	ObjectSize   *int64
}

type checksumAttribute struct {
	Value        *element
	ChecksumType string
}

type partsAttribute struct {
	PartsCount int
	partPage
}

func (c *ownHandler) getObjectAttributes() error {
	v, err := c.lookUp(acl.Read)
	if err != nil {
		return err
	}
	wanted := strings.Join(c.r.Header.Values("X-Amz-Object-Attributes"), ",")
	if wanted == "" {
		return s3err.GetAPIError(s3err.ErrObjectAttributesInvalidHeader)
	}
	var out objectAttributes
	for name := range strings.SplitSeq(wanted, ",") {
		if err := c.addAttribute(&out, strings.TrimSpace(name), v); err != nil {
			return err
		}
	}
	if done, err := c.judgeRead(v); done || err != nil {
		return err
	}
	c.set("Last-Modified", syntax.HTTPTime(v.Modified))
	c.set(protocol.ShortPartsHeader, "true")
	return c.replyXML("GetObjectAttributesResponse", out)
}

func (c *ownHandler) addAttribute(out *objectAttributes, name string, v object.Version) (err error) {
	switch name {
	case "ETag":
		out.ETag = v.ETag
	case "StorageClass":
		out.StorageClass = classOf(v.Attributes)
	case "ObjectSize":
		out.ObjectSize = &v.Size
	case "Checksum":
		if sum := v.Checksum; sum.Value != "" {
			sum.Value, _, _ = strings.Cut(sum.Value, "-") // here alone, S3 leaves out the number of parts
			out.Checksum = &checksumAttribute{checksumElement(sum), sum.Type}
		}
	case "ObjectParts":
		if len(v.Parts) > 0 {
			out.ObjectParts, err = c.partsOf(v)
		}
	default:
		err = s3err.GetInvalidArgumentErr(s3err.InvalidArgObjectAttributes, name)
	}
	return err
}

func (c *ownHandler) partsOf(v object.Version) (*partsAttribute, error) {
	page, err := newPartPage(c.header("X-Amz-Part-Number-Marker"), c.header("X-Amz-Max-Parts"))
	if err != nil {
		return nil, err
	}
	for i, p := range v.Parts {
		number := i + 1 // as in spanOfPart: gaps between the uploaded numbers are closed
		if number <= page.PartNumberMarker {
			continue
		}
		page.IsTruncated = len(page.Part) == page.MaxParts
		if page.IsTruncated {
			break
		}
		page.add(listedPart{PartNumber: number, Size: p.Size, Checksum: checksumElement(p.Checksum)})
	}
	return &partsAttribute{len(v.Parts), page}, nil
}

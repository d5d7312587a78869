package s3api_test

import (
	"strings"
	"testing"
)

func TestALifecycleRuleIsUnderstoodWholeOrRefused(t *testing.T) {
	const action = "<Status>Enabled</Status><Expiration><Days>1</Days></Expiration>"
	const filter = "<Filter><Prefix>tmp/</Prefix></Filter>"
	_, c := withBucket(t)
	for _, rules := range []string{
		filter + "<Rule>" + action + "</Rule>",
		"tmp/<Rule>" + action + "</Rule>",
		"<Rule><Filter>tmp/</Filter>" + action + "</Rule>",
		`<Rule><Filter Prefix="tmp/"/>` + action + "</Rule>",
		"<Rule><Filter><Prefix>tmp/</Prefix><Prefix/></Filter>" + action + "</Rule>",
		"<Rule>" + filter + "<Filter><Prefix/></Filter>" + action + "</Rule>",
		"<Rule><Filter><Prefix><Value>tmp/</Value></Prefix></Filter>" + action + "</Rule>",
		"<Rule><Filter><And>tmp/</And></Filter>" + action + "</Rule>",
		"<Rule><Filter><Tag><Key>a</Key><Value>b</Value><Prefix>tmp/</Prefix></Tag></Filter>" + action + "</Rule>",
		"<Rule><Filter><ObjectSizeGreaterThan/></Filter>" + action + "</Rule>",
		"<Rule><Status>Disabled</Status>" + filter + action + "</Rule>",
		"<Rule>" + filter + "<Status>Enabled</Status><Expiration><Days>365</Days><Days>1</Days></Expiration></Rule>",
		"<Rule><Status>Enabled</Status><AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation>" + filter + "</AbortIncompleteMultipartUpload></Rule>",
		"<Rule>" + action + "</Rule></LifecycleConfiguration><LifecycleConfiguration>" + filter,
	} {
		if got := c.do("PUT /bkt?lifecycle", "<LifecycleConfiguration>"+rules+"</LifecycleConfiguration>"); got.all("Code") != "MalformedXML" {
			t.Errorf("%s: got %d", rules, got.status)
		}
	}
	c.do("GET /bkt?lifecycle", "").is("404 NoSuchLifecycleConfiguration")
	c.do("PUT /bkt?lifecycle", "\ufeff<?xml version='1.0'?>\n<LifecycleConfiguration xmlns='x'>\n <!-- tidy -->\n <Rule>"+filter+action+"</Rule>\n</LifecycleConfiguration>\n").is("200")
}

func TestNoPartOfAnyDocumentIsSkipped(t *testing.T) {
	_, c := withBucket(t)
	c.do("PUT /bkt/k", "x").is("200")
	upload := "/bkt/k?uploadId=" + c.do("POST /bkt/k?uploads", "").all("UploadId")
	c.do("PUT "+upload+"&partNumber=1", "y").is("200")
	part := "<Part><PartNumber>1</PartNumber><ETag>" + etagOf("y") + "</ETag>"
	for _, r := range []struct{ line, root, content string }{
		{"POST /bkt?delete", "Delete", "<Object><Key>other</Key><Key>k</Key></Object>"},
		{"POST /bkt?delete", "Delete", "<Object><Key>k<b>.tmp</b></Key></Object>"},
		{"POST /bkt?delete", "Delete", "<Object><Key>k</Key><ETag>other</ETag><ETag>*</ETag></Object>"},
		{"PUT /bkt/k?tagging", "Tagging", "<TagSet/><Tag><Key>keep</Key><Value>yes</Value></Tag>"},
		{"PUT /bkt?acl", "AccessControlPolicy", "<Grant><Grantee><ID>bob</ID></Grantee><Permission>READ</Permission></Grant>"},
		{"PUT /new", "CreateBucketConfiguration", "<LocationConstraint>eu-west-1</LocationConstraint><LocationConstraint/>"},
		{"POST " + upload, "CompleteMultipartUpload", part + "</Part><Parts><PartNumber>2</PartNumber></Parts>"},
		{"POST " + upload, "CompleteMultipartUpload", part + "<Part><PartNumber>2</PartNumber></Part></Part>"},
	} {
		if got := c.do(r.line, "<"+r.root+">"+r.content+"</"+r.root+">"); !strings.HasPrefix(got.all("Code"), "Malformed") {
			t.Errorf("%s: got %d", r.content, got.status)
		}
	}
	c.do("GET /bkt/k", "").holds("x")
}

func TestAnEmptyConditionInABatchDeletesNothing(t *testing.T) {
	_, c := withBucket(t)
	for _, condition := range []string{"<ETag/>", "<Size></Size>", "<LastModifiedTime/>"} {
		c.do("PUT /bkt/k", "x").is("200")
		c.do("POST /bkt?delete", "<Delete><Object><Key>k</Key>"+condition+"</Object></Delete>").says("Code: InvalidArgument")
		c.do("GET /bkt/k", "").holds("x")
	}
}

func TestNoAnswerRenamesAKey(t *testing.T) {
	const odd, spelt = "b%1B%EF%BF%BF%26%C3%A9", "b&#x1b;&#xffff;&amp;é"
	_, c := withBucket(t)
	for _, key := range []string{odd + "/x", odd + "1", "c"} {
		c.do("PUT /bkt/"+key, "x").is("200")
	}
	created := c.do("POST /bkt/"+odd+"?uploads", "").is("200").says("Key: ")
	upload := "/bkt/" + odd + "?uploadId=" + created.all("UploadId")
	c.do("GET /bkt?delimiter=/&max-keys=2", "").says("Key: "+spelt+"1", "Prefix:  "+spelt+"/", "NextMarker: "+spelt+"1")
	c.do("GET /bkt?marker="+odd+"1", "").says("Key: c", "Marker: "+spelt+"1")
	c.do("GET /bkt?encoding-type=url&prefix="+odd+"1", "").says("Key: "+odd+"1", "Prefix: "+odd+"1")
	c.do("GET /bkt?list-type=2&prefix="+odd+"1&start-after="+odd, "").says("Key: "+spelt+"1", "Prefix: "+spelt+"1", "StartAfter: "+spelt)
	c.do("GET /bkt?versions&max-keys=1", "").says("Key: "+spelt+"/x", "NextKeyMarker: "+spelt+"/x")
	c.do("GET /bkt?uploads", "").says("Key: "+spelt, "NextKeyMarker: "+spelt)
	c.do("GET /bkt?delimiter=%C3", "").is("400 InvalidArgument")
	c.do("PUT "+upload+"&partNumber=1", "y").is("200")
	c.do("GET "+upload, "").is("200").says("Key: ")
	c.do("POST "+upload, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etagOf("y")+"</ETag></Part></CompleteMultipartUpload>").is("200").says("Key: ")
}

package s3api_test

// These are about what a linked bucket answers as S3 would.

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/linked"
)

func TestReadsOfALinkedBucketsSettingsPassThrough(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "x").is("200")
	c.direct.do("PUT /refs?tagging", "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>").is("204")
	c.direct.do("PUT /refs?lifecycle", "<LifecycleConfiguration><Rule><ID>scratch</ID><Status>Enabled</Status><Filter><Prefix>tmp/</Prefix></Filter>"+
		"<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>").is("200")
	for _, target := range []string{"?tagging", "?lifecycle", "?versioning", "?requestPayment", "?inventory", "/k?annotation"} {
		c.as("bob").do("GET /refs"+target, "").is("200").holds(c.direct.do("GET /refs"+target, "").body)
	}
	for target, want := range map[string]string{
		"?policy": "404 NoSuchBucketPolicy", "?encryption": "404 ServerSideEncryptionConfigurationNotFoundError", "?inventory&id=1": "404 NoSuchConfiguration",
		"/k?retention": "400 InvalidRequest", "/absent?acl": "404 NoSuchKey",
	} {
		c.do("GET /refs"+target, "").is(want)
		c.as("eve").do("GET /refs"+target, "").is("403 AccessDenied")
	}
}

func TestAnotherServerIsAskedOnlyForSettingsThatAnyServerKnows(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t, onAnotherServer)
	c.do("GET /refs?versioning", "").is("200")
	c.do("GET /refs?acl", "").is("200")
	c.do("GET /refs/loose?acl", "").is("403 AccessDenied")
	for _, target := range []string{"?policy", "?abac", "/fixed/k?retention"} {
		c.do("GET /refs"+target, "").is("501 NotImplemented")
	}
}

func TestALinkedACLHasTheBucketsGrantsAndTheCallers(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
		io.WriteString(w, "<AccessControlPolicy><Owner><ID>secret</ID></Owner><AccessControlList><Grant><Grantee><ID>secret</ID></Grantee><Permission>WRITE</Permission></Grant>"+
			"<Grant><Grantee><URI>all</URI></Grantee><Permission>READ_ACP</Permission></Grant></AccessControlList></AccessControlPolicy>")
		return true
	})
	for _, target := range []string{"/refs?acl", "/refs/k?acl"} {
		c.do("GET "+target, "").says("ID: ****** ada ******", "URI: all", "Permission: FULL_CONTROL WRITE READ_ACP")
		c.as("bob").do("GET "+target, "").says("ID: ****** bob ******", "Permission: READ WRITE READ_ACP")
	}
	c.do("GET /refs/fixed/k?acl", "").says("Permission: READ WRITE READ_ACP")
	c.as("ada-reads").do("GET /refs/k?acl", "").says("Permission: READ WRITE READ_ACP")
}

func TestALinkedBucketJudgesWhoIsExpectedToOwnIt(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/fixed/k", "x").is("200")
	for _, try := range []struct{ owner, want, made string }{{"bob", "403 AccessDenied", "404"}, {"ada", "200", "200"}} {
		c.do("GET /refs/fixed/k", "").is("200")
		c.do("GET /refs/fixed/k", "", "X-Amz-Expected-Bucket-Owner: "+try.owner).is(try.want)
		c.do("PUT /refs/k", "x", "X-Amz-Expected-Bucket-Owner: "+try.owner).is(try.want)
		c.direct.do("HEAD /refs/k", "").is(try.made)
		c.do("PUT /bkt/k", "", "X-Amz-Copy-Source: /refs/fixed/k", "X-Amz-Source-Expected-Bucket-Owner: "+try.owner).is(try.want)
		c.do("HEAD /bkt/k", "").is(try.made)
	}
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool { // as a server that ignores the header
		probes := r.Header.Get("X-Amz-Expected-Bucket-Owner") != ""
		if probes {
			refuse(w, http.StatusNotFound, "NoSuchKey")
		}
		return probes
	})
	c.do("GET /refs/fixed/k", "", "X-Amz-Expected-Bucket-Owner: bob").is("403 AccessDenied")
}

// s3cmd does this after each copy.
func TestACopyTakesTheACLOfItsLinkedSource(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "x", "X-Amz-Grant-Read: id=bob", "X-Amz-Grant-Full-Control: id=ada").is("200")
	for _, key := range []string{"ada", "ada-reads"} {
		c.do("PUT /bkt/k", "", "X-Amz-Copy-Source: /refs/k").is("200")
		c.do("PUT /bkt/k?acl", c.as(key).do("GET /refs/k?acl", "").is("200").body).is("200")
		c.do("GET /bkt/k?acl", "").says("ID: ada ada")
		c.do("GET /bkt/k", "").holds("x")
		c.as("bob").do("GET /bkt/k", "").is("403 AccessDenied") // the linked bucket's bob is somebody else
	}
}

func TestALinkedBucketsRefusalToSendBytesKeepsItsCode(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/k", "bytes").is("200")
	for want, status := range map[string]int{"403 InvalidObjectState": http.StatusForbidden, "400 KMS.DisabledException": http.StatusBadRequest} {
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			refused := r.Method == http.MethodGet && r.URL.Path == "/refs/k"
			if refused {
				refuse(w, status, want[4:])
			}
			return refused
		})
		c.do("HEAD /refs/k", "").is("200")
		c.do("GET /refs/k", "").is(want)
		c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/k").is(want)
		c.do("PUT /refs/copy", "", "X-Amz-Copy-Source: /refs/k").is(want)
	}
}

// The rig's data path would send the bytes, as memory would.
func TestAnArchivedLinkedObjectIsNotServedUntilItIsRestored(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/fixed/k", "bytes").is("200")
	var restored atomic.Bool
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("X-Amz-Storage-Class", "GLACIER")
		if restored.Load() {
			w.Header().Set("X-Amz-Restore", `ongoing-request="false", expiry-date="Fri, 21 Dec 2040 00:00:00 GMT"`)
		}
		refused := r.Method == http.MethodGet && r.Header.Get("If-Match") == "" && !restored.Load()
		if refused {
			refuse(w, http.StatusForbidden, "InvalidObjectState")
		}
		return refused
	})
	c.do("HEAD /refs/fixed/k", "").is("200")
	c.do("GET /refs/fixed/k", "").is("403 InvalidObjectState")
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/fixed/k").is("403 InvalidObjectState")
	restored.Store(true)
	c.do("GET /refs/fixed/k", "").holds("bytes")
}

func TestARequesterPaysBucketServesOnlyThoseWhoAcceptItsCharges(t *testing.T) {
	t.Parallel()
	const pays = "X-Amz-Request-Payer: requester"
	c := newUnvettedLinkRig(t)
	var free atomic.Bool
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		denied := r.Header.Get("X-Amz-Request-Payer") != "requester" && !free.Load()
		if denied {
			refuse(w, http.StatusForbidden, "AccessDenied")
		} else {
			w.Header().Set("X-Amz-Request-Charged", "requester")
		}
		return denied
	})
	vet := func() { must(t, c.links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID")) }
	vet()
	c.direct.do("PUT /refs/fixed/k", "bytes").is("200")
	c.do("GET /refs/fixed/k", "", pays).holds("bytes").has("x-amz-request-charged: requester")
	c.do("PUT /refs/k", "", pays, "X-Amz-Copy-Source: /refs/fixed/k").is("200")
	c.do("GET /refs", "", pays).says("Key: fixed/k k")
	c.do("DELETE /refs/k", "", pays).is("204")

	before := c.requests.Load()
	for _, line := range []string{"GET /refs/fixed/k", "GET /refs", "PUT /refs/k", "DELETE /refs/k", "GET /refs?acl"} {
		c.do(line, "").is("403 AccessDenied")
	}
	c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: /refs/fixed/k").is("403 AccessDenied")
	if n := c.requests.Load() - before; n != 0 {
		t.Errorf("%d requests were paid for, though their clients had not agreed", n)
	}
	free.Store(true)
	vet()
	c.do("GET /refs/fixed/k", "").holds("bytes")
}

// The bucket lets everybody read its objects, and nothing else.
func TestAPublicBucketIsLinkedWithoutCredentials(t *testing.T) {
	t.Parallel()
	c := newUnvettedLinkRig(t, func(c *linked.Config) {
		c.Links[0] = linked.Link{Bucket: "refs", Endpoint: c.Links[0].Endpoint, Anonymous: true, Readers: []string{"ada"}, IsS3: true}
	})
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		switch {
		case r.Header.Get("Authorization") != "", strings.Contains(r.URL.RawQuery, "response-"):
			refuse(w, http.StatusBadRequest, "InvalidRequest")
		case r.URL.Path != "/refs/genome.fa":
			refuse(w, http.StatusForbidden, "AccessDenied")
		default:
			w.Header().Set("ETag", etagOf(">1"))
			io.WriteString(w, ">1")
		}
		return true
	})
	must(t, c.links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID"))
	c.do("GET /refs/genome.fa", "").holds(">1")
	c.do("GET /refs/genome.fa?partNumber=1&response-content-type=a%2Fb", "").holds(">1").has("Content-Type: a/b")
	c.do("GET /refs/absent", "").is("403 AccessDenied")
	c.as("eve").do("GET /refs/genome.fa", "").is("403 AccessDenied")
}

func TestADenialThatEndsIsNotTakenForRequesterPays(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var over atomic.Bool
	c.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
		denied := !over.Swap(true)
		if denied {
			refuse(w, http.StatusForbidden, "AccessDenied")
		}
		return denied
	})
	must(t, c.links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID"))
	c.do("PUT /refs/k", "x").is("200")
}

// storeRecord has the fields that mark the record of an epoch, and that of a backup's run.
const storeRecord = `{"epoch": 1, "founders": [], "of": {}}`

func TestABackupOrAnotherStoreCannotBeChangedThroughALink(t *testing.T) {
	t.Parallel()
	for key, want := range map[string]string{
		"epochs/4294967294": denied, "backups/00000000000000000007": denied, "probe/server-ABCDEFGHIJKLMNOPQRSTUVWXYZ-1": denied,
		"epochs/429/weights.pt": "204", "backups/2027-01-01.tar": "204",
	} {
		c := newUnvettedLinkRig(t)
		c.direct.do("PUT /refs/"+key, storeRecord).is("200")
		must(t, c.links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID"))
		c.do("GET /refs/"+key, "").is("200")
		c.do("DELETE /refs/"+key, "").is(want)
		if trouble := c.links.Trouble(); (trouble != "") != (want == denied) {
			t.Errorf("with %s the trouble is %q", key, trouble)
		}
	}
}

func TestACopyHasTagsThatItsImmutableSourceGotSinceItWasRead(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/fixed/k", "bytes").is("200")
	c.do("GET /refs/fixed/k", "").is("200")
	c.direct.do("PUT /refs/fixed/k?tagging", "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>").is("200")
	for _, to := range []string{"/bkt/copy", "/refs/copy"} {
		c.do("PUT "+to, "", "X-Amz-Copy-Source: /refs/fixed/k").is("200")
		c.do("GET "+to+"?tagging", "").says("Key: a")
	}
}

func TestALinkedListingAsksForTheAttributesThatItsClientWants(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		asked := r.Header.Get("X-Amz-Optional-Object-Attributes") == "RestoreStatus"
		if asked {
			io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>restored</Key></Contents></ListBucketResult>")
		}
		return asked
	})
	c.do("GET /refs?list-type=2", "", "X-Amz-Optional-Object-Attributes: RestoreStatus").says("Key: restored")
}

func TestABackupThatHasJustBegunCannotBeDeletedThroughALink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		c.direct.do("PUT /refs/backups/00000000000000000001", storeRecord).is("200")
		c.direct.do("PUT /refs/checkpoints/00000000000000000009", "manifest").is("200")
		time.Sleep(time.Second)
		c.do("DELETE /refs/checkpoints/00000000000000000009", "").is(denied)
	})
}

func TestOnlyTheKeysOfAStoreNeedAListingToBeChanged(t *testing.T) {
	t.Parallel()
	const n = "00000000000000000009"
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
			lists := r.URL.Query().Has("list-type")
			if lists {
				refuse(w, http.StatusInternalServerError, "InternalError")
			}
			return lists
		})
		time.Sleep(time.Second) // for which the first look serves
		for _, key := range []string{"events/" + n + ".json", "events/" + n, "log/" + n + ".json", "checkpoints/" + n + ".pt"} {
			c.do("PUT /refs/"+key, "mine").is("200")
		}
		var calls sync.WaitGroup // each takes seconds
		for _, key := range []string{
			"log/" + n, "log-copies/" + n, "checkpoints/" + n + ".copy", "checkpoint-parts/" + n + "/A/manifest", "salvage-parts/" + n + "/A/1",
			"marks/" + n, "marks/" + n + "-0a", "-applied/" + n, "epoch-starts/" + n + ".2", "whole/end.copy", "servers/count-2",
		} {
			calls.Go(func() { c.do("DELETE /refs/"+key, "").is("503 ServiceUnavailable") })
		}
		calls.Wait()
	})
}

func TestNoUserCanMakeALinkPassForAStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLinkRig(t)
		const key = "/refs/backups/0000000000000000000"
		c.do("PUT "+key+"1", "my snapshot").is("200")
		c.do("PUT "+key+"2", storeRecord).is(denied)
		upload := key + "3?uploadId=" + c.do("POST "+key+"3?uploads", "").all("UploadId")
		c.do("PUT "+upload+"&partNumber=1", storeRecord).is("200")
		c.do("POST "+upload, onePart(etagOf(storeRecord))).is("200")
		time.Sleep(time.Second)
		c.do("DELETE "+key+"1", "").is("204")
		c.do("PUT /refs/k", "x").is("200")
	})
}

func TestALinkOpensThoughItsListingsFail(t *testing.T) {
	t.Parallel()
	c := newUnvettedLinkRig(t)
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		lists := r.URL.Query().Has("list-type")
		if lists {
			refuse(w, http.StatusServiceUnavailable, "SlowDown")
		}
		return lists
	})
	must(t, c.links.Find("refs").Vet(t.Context(), "epochs/1", "STORE-ID"))
	c.do("PUT /refs/k", "x").is("200")
	c.do("GET /refs/k", "").holds("x")
}

// readPartInOutage reads part 1 of fixed/k, and then again while the bucket fails.
func readPartInOutage(c *linkRig, method string) answer {
	c.do("GET /refs/fixed/k?partNumber=1", "").is("206").holds("bytes")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/refs/fixed/k" && r.Header.Get("If-Match") != "" { // the rig has no memory, and takes its bytes so
			return false
		}
		refuse(w, http.StatusInternalServerError, "InternalError")
		return true
	})
	return c.do(method+" /refs/fixed/k?partNumber=1", "")
}

func TestTheOnlyPartOfAnImmutableObjectIsReadInAnOutage(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/fixed/k", "bytes").is("200")
	readPartInOutage(c, "GET").is("206").holds("bytes").has("Content-Range: bytes 0-4/5", "x-amz-mp-parts-count: ")
	c.do("HEAD /refs/fixed/k?partNumber=1", "").is("206").has("Content-Length: 5")
}

func TestAPartOfAnImmutableUploadIsReadInAnOutage(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	p := c.direct.beginCopy("/refs/fixed/k")
	c.direct.do("PUT "+p.upload+"&partNumber=1", "bytes").is("200")
	p.complete("bytes").is("200")
	var failure error
	if got := readPartInOutage(c, "HEAD"); got.status != http.StatusPartialContent {
		got.is("503")
		failure = fmt.Errorf("it got %d", got.status)
	}
	knownissue.Expect(t, "bugs/linked-part-is-not-read-from-memory.md", failure)
}

// An immutable prefix is declared for tags too. TestRememberedHeadersAreAtMostTwoMinutesOld in package linked bounds what a breach costs.
func TestAnImmutablePrefixCoversTags(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.direct.do("PUT /refs/fixed/k", "bytes", "X-Amz-Tagging: a=b").is("200")
	c.do("GET /refs/fixed/k", "").is("200").has("X-Amz-Tagging-Count: 1")
	c.do("PUT /refs/fixed/k?tagging", "<Tagging><TagSet></TagSet></Tagging>").is("403 AccessDenied")
	c.do("DELETE /refs/fixed/k?tagging", "").is("403 AccessDenied")
	c.do("GET /refs/fixed/k", "").is("200").has("X-Amz-Tagging-Count: 1")
	c.direct.do("GET /refs/fixed/k", "").is("200").has("X-Amz-Tagging-Count: 1")
}

"""What pipelines do with boto3. Uploads the directory "in" to a/."""

import base64
import hashlib
import os
import pathlib
import time
import urllib.error
import urllib.request

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

BUCKET = os.environ["BUCKET"]


def client(endpoint, **config):
    return boto3.client("s3", endpoint_url=os.environ[endpoint], config=Config(retries={"max_attempts": 0}, **config))


def refusal(call, **arguments):
    try:
        call(Bucket=BUCKET, **arguments)
    except ClientError as error:
        return error.response["Error"]["Code"]


def fetch(url, method="GET", data=None, headers=None):
    if headers is None:
        headers = {"Content-Type": ""}
    try:
        with urllib.request.urlopen(urllib.request.Request(url, data, headers, method=method)) as response:
            return response.read()
    except urllib.error.HTTPError as error:
        return error.code


here, there = client("AWS_ENDPOINT_URL"), client("OTHER")

files = {"a/" + str(path.relative_to("in")): path for path in pathlib.Path("in").rglob("*") if path.is_file()}
for key, path in files.items():
    here.upload_file(str(path), BUCKET, key, {"Metadata": {"sample": "NA\t12878"}, "Tagging": "stage=raw"})
    there.download_file(BUCKET, key, "out")
    assert pathlib.Path("out").read_bytes() == path.read_bytes()
    assert there.head_object(Bucket=BUCKET, Key=key)["Metadata"] == {"sample": "NA\t12878"}
    assert there.get_object_tagging(Bucket=BUCKET, Key=key)["TagSet"] == [{"Key": "stage", "Value": "raw"}]

for listing, field in ("list_objects", "Contents"), ("list_objects_v2", "Contents"), ("list_object_versions", "Versions"):
    pages = there.get_paginator(listing).paginate(Bucket=BUCKET, PaginationConfig={"PageSize": 1})
    assert [item["Key"] for page in pages for item in page[field]] == sorted(files)

sha256 = base64.b64encode(hashlib.sha256(b"summed").digest()).decode()
here.put_object(Bucket=BUCKET, Key="summed", Body=b"summed", ChecksumAlgorithm="SHA256")
attributes = there.get_object_attributes(Bucket=BUCKET, Key="summed", ObjectAttributes=["Checksum", "ObjectSize"])
assert (attributes["Checksum"]["ChecksumSHA256"], attributes["ObjectSize"]) == (sha256, 6)
assert refusal(here.put_object, Key="summed", Body=b"other", ChecksumSHA256=sha256) == "BadDigest"
assert refusal(there.get_object, Key="absent") == "NoSuchKey"

grant = there.get_object_acl(Bucket=BUCKET, Key="summed")["Grants"][0]
assert (grant["Grantee"]["Type"], grant["Permission"]) == ("CanonicalUser", "FULL_CONTROL")

rules = [
    {
        "ID": "work",
        "Status": "Enabled",
        "Expiration": {"Days": 30},
        "Filter": {"And": {"Prefix": "a/", "Tags": [{"Key": "stage", "Value": "raw"}]}},
    }
]
here.put_bucket_lifecycle_configuration(Bucket=BUCKET, LifecycleConfiguration={"Rules": rules})
assert there.get_bucket_lifecycle_configuration(Bucket=BUCKET)["Rules"] == rules

for version in None, "s3", "s3v4":  # unless told, it presigns with Version 2
    signer, where = client("OTHER", signature_version=version), {"Bucket": BUCKET, "Key": f"shared/é +{version}"}
    assert fetch(signer.generate_presigned_url("put_object", where), "PUT", b"shared") == b""
    url = signer.generate_presigned_url("get_object", {**where, "ResponseContentType": "text/x-vcf; a=b"})
    assert fetch(url) == b"shared"
    assert fetch(url.replace("shared/", "other/")) == 403
    assert fetch(url, "DELETE") == 403
    brief = signer.generate_presigned_url("get_object", where, ExpiresIn=1)
    time.sleep(1)
    assert fetch(brief) == 403
    assert b"<UploadId>" in fetch(signer.generate_presigned_url("create_multipart_upload", where), "POST")
    listing = fetch(signer.generate_presigned_url("list_objects_v2", {"Bucket": BUCKET}))
    assert b"<KeyCount>" in listing if version == "s3v4" else listing == 400  # Version 2 would not cover its prefix
    assert signer.get_object(**where)["Body"].read() == b"shared"
    assert signer.list_objects(Bucket=BUCKET, Prefix=where["Key"])["Contents"][0]["Size"] == 6
    assert signer.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": where["Key"]}]})["Deleted"] == [{"Key": where["Key"]}]

"""What a current boto3 does differently. Leaves the directory "in" under b/."""

import os
import pathlib
import urllib.request

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

BUCKET, PREFIX = os.environ["BUCKET"], os.environ["PREFIX"]
# A second attempt would hide a first that hung.
config = Config(retries={"max_attempts": 0}, signature_version="s3v4")
here, there = (boto3.client("s3", endpoint_url=os.environ[name], config=config) for name in ("AWS_ENDPOINT_URL", "OTHER"))


def at(key):
    return {"Bucket": BUCKET, "Key": f"{PREFIX}/{key}"}


def refusal(call, **arguments):
    try:
        call(**arguments)
    except ClientError as error:
        return error.response["Error"]["Code"]


# An empty PUT sends Expect too, and the next request takes its connection.
here.put_object(**at("a/_SUCCESS"), Body=b"")
first = here.put_object(**at("a/lock"), Body=b"first", IfNoneMatch="*")["ETag"]
assert refusal(there.put_object, **at("a/lock"), Body=b"second", IfNoneMatch="*") == "PreconditionFailed"
there.put_object(**at("a/lock"), Body=b"third", IfMatch=first, ChecksumAlgorithm="SHA256")
assert refusal(here.get_object, **at("a/lock"), IfMatch=first) == "PreconditionFailed"
assert refusal(here.put_object, **at("a/lock"), Body=b"fourth", ChecksumCRC32="AAAAAA==") == "BadDigest"
assert urllib.request.urlopen(here.generate_presigned_url("get_object", at("a/lock"))).read() == b"third"

files = {str(path.relative_to("in")): path for path in pathlib.Path("in").rglob("*") if path.is_file()}
for name, path in files.items():
    here.upload_file(str(path), **at("a/" + name), ExtraArgs={"Metadata": {"sample": "12878"}, "Tagging": "stage=raw"})
    assert there.get_object_tagging(**at("a/" + name))["TagSet"] == [{"Key": "stage", "Value": "raw"}]
    assert there.head_object(**at("a/" + name))["Metadata"] == {"sample": "12878"}
    there.copy(at("a/" + name), **at("b/" + name))
    here.download_file(**at("b/" + name), Filename="out")
    assert pathlib.Path("out").read_bytes() == path.read_bytes()


def keys(folder):
    pages = there.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=f"{PREFIX}/{folder}", PaginationConfig={"PageSize": 3})
    return [item["Key"] for page in pages for item in page.get("Contents", [])]


assert "Errors" not in here.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys("a/")]})
assert keys("") == sorted(f"{PREFIX}/b/{name}" for name in files)

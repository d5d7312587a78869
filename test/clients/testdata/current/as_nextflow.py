"""The requests of Nextflow's head process, before and after one task. It signs with a key of AWS's, which no gateway knows."""

import os
import sys

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

s3 = boto3.client(
    "s3",
    endpoint_url=os.environ["HEAD_AGENT"],
    region_name=os.environ["REGION"],
    config=Config(s3={"addressing_style": "path"}, retries={"total_max_attempts": 1}),
)
work, task = (os.environ["WORK"].removeprefix("s3://") + "/ab/cdef").split("/", 1)
PART = 10 << 20

# What a task's launcher asks of the AWS CLI. It lists an input to learn whether that is a folder.
LAUNCHER = """
aws() { $CLI --region $REGION s3 "$@"; }
put() { aws cp --only-show-errors --storage-class STANDARD "$@"; }
printf '' | put - $TASK/.command.begin
aws ls s3://genomes/inputs | grep -F 'PRE inputs/'
aws cp --only-show-errors --recursive s3://genomes/inputs outputs
put --recursive outputs $TASK/outputs
printf 0 | put - $TASK/.exitcode
"""


def exists(bucket, key):
    """Newer releases ask with a HEAD and then for a child. Older ones list the key itself. They must agree."""
    try:
        s3.head_object(Bucket=bucket, Key=key)
        newer = True
    except ClientError as e:
        assert e.response["ResponseMetadata"]["HTTPStatusCode"] == 404, e
        newer = s3.list_objects_v2(Bucket=bucket, Prefix=key + "/", MaxKeys=1)["KeyCount"] > 0
    listed = s3.list_objects(Bucket=bucket, Prefix=key, MaxKeys=2).get("Contents", [])
    assert newer == any(o["Key"] == key or o["Key"].startswith(key + "/") for o in listed), key
    return newer


def submit():
    caller = s3.list_buckets()["Owner"]["ID"]
    for bucket in work, "genomes":
        s3.head_bucket(Bucket=bucket)
        s3.get_bucket_acl(Bucket=bucket)
    assert exists("genomes", "inputs") and exists("genomes", "inputs/empty") and not exists("genomes", "input")
    assert caller in [g["Grantee"].get("ID") for g in s3.get_object_acl(Bucket="genomes", Key="inputs/empty")["Grants"]]

    assert not exists(work, task)
    s3.put_object(Bucket=work, Key=task + "/", Body=b"")
    s3.put_object(Bucket=work, Key=task + "/.command.run", Body=LAUNCHER.encode())
    assert exists(work, task) and not exists(work, task + "/.exitcode")


def copy(source, size, key):
    origin, target = {"Bucket": work, "Key": source}, {"Bucket": "genomes", "Key": key}
    if size <= PART:
        s3.copy_object(**target, CopySource=origin, Tagging="run=1", TaggingDirective="REPLACE")
        return
    target["UploadId"] = s3.create_multipart_upload(**target, Tagging="run=1")["UploadId"]
    parts = []
    for number, start in enumerate(range(0, size, PART), 1):
        part = s3.upload_part_copy(
            **target, PartNumber=number, CopySource=origin, CopySourceRange=f"bytes={start}-{min(start + PART, size) - 1}"
        )
        parts.append({"PartNumber": number, "ETag": part["CopyPartResult"]["ETag"]})
    s3.complete_multipart_upload(**target, MultipartUpload={"Parts": parts})


def publish():
    assert exists(work, task + "/.command.begin")
    assert s3.get_object(Bucket=work, Key=task + "/.exitcode")["Body"].read() == b"0"
    assert s3.list_objects_v2(Bucket=work, Prefix=task + "/", Delimiter="/")["CommonPrefixes"] == [{"Prefix": task + "/outputs/"}]

    s3.put_object(Bucket="genomes", Key="results/", Body=b"")
    for output in s3.list_objects_v2(Bucket=work, Prefix=task + "/outputs/")["Contents"]:
        key = "results" + output["Key"].removeprefix(task + "/outputs")
        assert not exists("genomes", key)
        copy(output["Key"], output["Size"], key)
        assert s3.get_object_tagging(Bucket="genomes", Key=key)["TagSet"] == [{"Key": "run", "Value": "1"}]


{"submit": submit, "publish": publish}[sys.argv[1]]()

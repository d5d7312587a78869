"""Compares the estimate of `mayfly report` with real runs on the bare bucket.

Usage: report-against-the-bucket.py MAYFLY DIR [CLIENT...], beside `mayfly up --dir DIR --agents 1`.
"""

import concurrent.futures
import json
import os
import random
import subprocess
import sys
import tempfile
import time

import boto3
import botocore.config

MB = 10**6
mayfly, folder, *only = sys.argv[1:]
with open(folder + "/cluster.json") as file:
    cluster = json.load(file)
scratch = tempfile.TemporaryDirectory(dir="/dev/shm")
local = scratch.name + "/file"


class Way:
    def __init__(self, endpoint, keys):
        self.endpoint = endpoint
        self.env = os.environ | {"AWS_ACCESS_KEY_ID": keys["access_key"], "AWS_SECRET_ACCESS_KEY": keys["secret_key"],
                                 "AWS_DEFAULT_REGION": "us-east-1", "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true"}
        self.s3 = boto3.client("s3", endpoint_url=endpoint, region_name="us-east-1", aws_access_key_id=keys["access_key"],
                               aws_secret_access_key=keys["secret_key"], config=botocore.config.Config(signature_version="s3v4"))

    def run(self, *command):
        subprocess.run(command, env=self.env, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def get(self, key, first, length):
        self.s3.get_object(Bucket="trial", Key=key, Range=f"bytes={first}-{first + length - 1}")["Body"].read()


def curl(way, key, _size):
    way.run("curl", "-fs", way.s3.generate_presigned_url("get_object", {"Bucket": "trial", "Key": key}))


def ten_ranges(way, key, size):
    with concurrent.futures.ThreadPoolExecutor(10) as pool:
        list(pool.map(lambda i: way.get(key, i * size // 10, size // 10), range(10)))


def regions(way, key, size):
    for _ in range(10):
        way.get(key, random.randrange(size - 65536), 65536)


def task_files(way, key, _size):
    for i in range(3):
        way.s3.put_object(Bucket="trial", Key=f"{key}.{i}", Body=os.urandom(20000))
        way.s3.head_object(Bucket="trial", Key=f"{key}.{i}")
    way.s3.list_objects_v2(Bucket="trial", Prefix=key)


# Each has a size, a number of files, and what it does with one.
CLIENTS = {
    "curl-10MB": (10 * MB, 12, curl),
    "curl-100MB": (100 * MB, 3, curl),
    "ranges-10MB": (10 * MB, 15, ten_ranges),
    "ranges-100MB": (100 * MB, 5, ten_ranges),
    "boto3-get-40MB": (40 * MB, 6, lambda way, key, _: way.s3.download_file("trial", key, local + ".got")),
    "boto3-get-300MB": (300 * MB, 2, lambda way, key, _: way.s3.download_file("trial", key, local + ".got")),
    "s5cmd-get-300MB": (300 * MB, 2, lambda way, key, _: way.run("s5cmd", "--endpoint-url", way.endpoint, "cp", "s3://trial/" + key, local + ".got")),
    "regions": (20 * MB, 4, regions),
    "task-files": (1, 6, task_files),
    "boto3-put-40MB": (40 * MB, 5, lambda way, key, _: way.s3.upload_file(local, "trial", key)),
    "boto3-put-300MB": (300 * MB, 2, lambda way, key, _: way.s3.upload_file(local, "trial", key)),
}

bare = Way(cluster["backing"]["endpoint"], cluster["backing"])
ways = {"gateway": Way(cluster["s3"][0], cluster), "agent": Way(cluster["agents"][0], cluster)}
for way in bare, ways["gateway"]:
    if "trial" not in [bucket["Name"] for bucket in way.s3.list_buckets()["Buckets"]]:
        way.s3.create_bucket(Bucket="trial")


def play(way, prefix, size, files, use):
    """The files are written under another prefix and copied, so that only the last step is timed."""
    keys = [f"{prefix}/{i}" for i in range(files)]
    for key in keys:
        way.s3.upload_file(local, "trial", "stock/" + key)
        way.s3.copy_object(Bucket="trial", Key=key, CopySource="trial/stock/" + key)
    before = report(prefix) if way is not bare else {}
    began = time.monotonic()
    for key in keys:
        use(way, key, size)
    took = time.monotonic() - began
    after = report(prefix) if way is not bare else {}
    way.s3.delete_objects(Bucket="trial", Delete={"Objects": [{"Key": stock + key} for key in keys for stock in ("", "stock/")]})
    return took, *(after.get(field, 0) - before.get(field, 0) for field in ("seconds_waited", "estimated_seconds_on_s3"))


def report(prefix):
    return json.loads(subprocess.check_output([mayfly, "report", f"s3://trial/{prefix}/", "--json", "--admin-url", cluster["dashboard"]]))


print("client way: real on Mayfly, waited | real on the bucket, estimate, error")
for name, (size, files, use) in CLIENTS.items():
    if only and name not in only:
        continue
    with open(local, "wb") as file:
        file.write(os.urandom(size))
    run = f"{name}-{random.getrandbits(32)}"
    real, _, _ = play(bare, run, size, files, use)
    for way_name, way in ways.items():
        took, waited, estimate = play(way, f"{run}-{way_name}", size, files, use)
        print(f"{name} {way_name}: {took:.2f} {waited:.2f} | {real:.2f} {estimate:.2f} {100 * (estimate / real - 1):+.0f} %", flush=True)

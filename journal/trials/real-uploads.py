#!/usr/bin/env python3
"""Times uploads by real clients on the bare bucket and on Mayfly, in turn. See journal/real-uploads.md.

    PATH=$(.ci/current-clients):$PATH python3 journal/trials/real-uploads.py BIN ROUNDS ROW_PATTERN [FLAGS FOR mayfly up]
"""
import json, os, re, statistics, subprocess, sys, tempfile, time
import boto3, botocore.config
from boto3.s3.transfer import TransferConfig

MB, MIB = 10**6, 1 << 20
programs, rounds, pattern, up_flags = sys.argv[1], int(sys.argv[2]), sys.argv[3], sys.argv[4:]
os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_DEFAULT_REGION="us-east-1", AWS_REGION="us-east-1")


class Way:
    def __init__(self, name, endpoint, keys, ca):
        self.name, self.endpoint = name, endpoint
        self.env = dict(os.environ, AWS_ACCESS_KEY_ID=keys["access_key"], AWS_SECRET_ACCESS_KEY=keys["secret_key"])
        self.ca = ca if endpoint.startswith("https") else None
        self.s3 = boto3.client("s3", endpoint_url=endpoint, aws_access_key_id=keys["access_key"], aws_secret_access_key=keys["secret_key"],
                               verify=self.ca, config=botocore.config.Config(max_pool_connections=64, s3={"addressing_style": "path"}))
        self.s3.create_bucket(Bucket="uploads")

    def run(self, *command, **env):
        trust = {"AWS_CA_BUNDLE": self.ca, "SSL_CERT_FILE": self.ca} if self.ca else {}
        subprocess.run(command, env={**self.env, **trust, **env}, check=True, stdout=subprocess.DEVNULL)


def boto(part=8, at_once=10):
    config = TransferConfig(multipart_chunksize=part * MIB, max_concurrency=at_once, preferred_transfer_client="classic")
    return lambda way, file, key: way.s3.upload_file(file, "uploads", key, Config=config)


def single(way, file, key):
    with open(file, "rb") as body:
        way.s3.put_object(Bucket="uploads", Key=key, Body=body)


def overwrite(way, file, _):
    boto()(way, file, "overwritten")


def cli(client):
    def upload(way, file, key):
        with open(f"{scratch}/config", "w") as config:
            config.write(f"[default]\ns3 =\n  preferred_transfer_client = {client}\n  target_bandwidth = 25Gb/s\n")
        way.run("aws", "--endpoint-url", way.endpoint, "s3", "cp", "--quiet", file, f"s3://uploads/{key}", AWS_CONFIG_FILE=f"{scratch}/config")
    return upload


def s5cmd(*flags):
    return lambda way, file, key: way.run("s5cmd", "--endpoint-url", way.endpoint, "cp", *flags, file, f"s3://uploads/{key}")


ROWS = [
    ("boto3.32MB", boto(), 32), ("boto3.430MB", boto(), 430), ("boto3.overwrite.32MB", overwrite, 32),
    ("boto3.5MiBx32.200MB", boto(5, 32), 200), ("boto3.16MiBx4.200MB", boto(16, 4), 200), ("boto3.64MiB.430MB", boto(64), 430),
    ("boto3.put.3MB", single, 3), ("boto3.put.100MB", single, 100),
    ("cli.200MB", cli("classic"), 200), ("crt.64MB", cli("crt"), 64), ("crt.430MB", cli("crt"), 430),
    ("s5cmd.32MB", s5cmd(), 32), ("s5cmd.430MB", s5cmd(), 430), ("s5cmd.8MiBx64.430MB", s5cmd("-p", "8", "-c", "64"), 430),
]

with tempfile.TemporaryDirectory(dir=os.environ.get("SCRATCH", "/dev/shm")) as scratch:
    up = subprocess.Popen([f"{programs}/mayfly", "up", "--dir", f"{scratch}/cluster", "--port=0", "--agents=1", *up_flags],
                          stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        while not os.path.exists(f"{scratch}/cluster/cluster.json"):
            assert up.poll() is None, "the cluster did not start"
            time.sleep(0.1)
        cluster = json.load(open(f"{scratch}/cluster/cluster.json"))
        ca = cluster.get("ca")
        ways = [Way("bucket", cluster["backing"]["endpoint"], cluster["backing"], ca),
                Way("agent", cluster["agents"][0], cluster, ca), Way("gateway", cluster["s3"][0], cluster, ca)]
        for name, upload, size in ROWS:
            if not re.search(pattern, name):
                continue
            data, file, times = os.urandom(size * MB), f"{scratch}/file", {way.name: [] for way in ways}
            with open(file, "wb") as out:
                out.write(data)
            for n in range(rounds):
                for way in ways:
                    key = "overwritten" if upload is overwrite else f"{name}/{way.name}/{n}"
                    began = time.monotonic()
                    upload(way, file, key)
                    times[way.name].append(time.monotonic() - began)
                    if n == 0 and way.name != "bucket":
                        assert way.s3.get_object(Bucket="uploads", Key=key)["Body"].read() == data, f"{key} has wrong bytes"
                    if upload is not overwrite:
                        way.s3.delete_object(Bucket="uploads", Key=key)
            bare = statistics.median(times.pop("bucket"))
            print(f"{name:22} {bare:5.2f} s", *(f"| {way} " + " ".join(f"{t / bare:.2f}" for t in took) for way, took in times.items()), flush=True)
    finally:
        up.terminate()
        up.wait()

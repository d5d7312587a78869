"""Times a store's cold reads beside a backup, when its bucket is new and the target is on a server with no such limit.

Usage: reads-beside-a-backup.py THOUSANDS MAYFLY..., after `make build`. Each program makes one first backup.
"""

import concurrent.futures
import contextlib
import http.client
import json
import os
import subprocess
import sys
import tempfile
import time

import boto3
import botocore.config

RATE = 300
thousands, *programs = sys.argv[1:]
os.environ |= {"AWS_EC2_METADATA_DISABLED": "true", "AWS_DEFAULT_REGION": "us-east-1"}
body = os.urandom(5000)


@contextlib.contextmanager
def cluster(folder, *flags):
    up = subprocess.Popen(["bin/mayfly", "up", "--dir", folder, "--port", "0", "--max-instances", "14", *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        while not os.path.exists(folder + "/cluster.json") and up.poll() is None:
            time.sleep(0.2)
        with open(folder + "/cluster.json") as file:
            yield json.load(file)
    finally:
        up.terminate()
        up.wait()


def client(url, keys):
    return boto3.client("s3", endpoint_url=url, aws_access_key_id=keys["access_key"], aws_secret_access_key=keys["secret_key"],
                        config=botocore.config.Config(signature_version="s3v4"))


def read(url, due):
    _, _, host, path = url.split("/", 3)
    with contextlib.closing(http.client.HTTPConnection(host, timeout=30)) as connection:
        connection.request("GET", "/" + path)
        answer = connection.getresponse()
        got = answer.read()
    assert answer.status != 200 or got == body
    return time.monotonic() - due, answer.status


with (tempfile.TemporaryDirectory(dir="/dev/shm") as work, cluster(work + "/a", "--shared-prefix-limit", "--gateway-cache", "0") as store,
      cluster(work + "/b") as other):
    s3, target, bucket = client(store["s3"][0], store), other["backing"], store["backing"]
    s3.create_bucket(Bucket="data")
    with open(work + "/body", "wb") as file:
        file.write(body)
    with open(work + "/keys", "w") as file:
        file.write(f"[other]\naws_access_key_id={target['access_key']}\naws_secret_access_key={target['secret_key']}\n")
    env = os.environ | {"AWS_ACCESS_KEY_ID": bucket["access_key"], "AWS_SECRET_ACCESS_KEY": bucket["secret_key"], "AWS_SHARED_CREDENTIALS_FILE": work + "/keys"}
    subprocess.run(["curl", "--no-progress-meter", "-f", "--retry", "5", "--aws-sigv4", "aws:amz:us-east-1:s3", "-H", "x-amz-content-sha256:UNSIGNED-PAYLOAD",
                    "-u", f"{store['access_key']}:{store['secret_key']}", "-Z", "--parallel-immediate", "--parallel-max", "290", "-T", work + "/body",
                    f"{store['s3'][0]}/data/[1-{thousands}000]"], check=True, stdout=subprocess.DEVNULL)
    time.sleep(5)
    subprocess.run(["bin/mayfly", "evict", "s3://data", "--admin-url", store["dashboard"]], check=True, stdout=subprocess.DEVNULL)
    urls = iter([s3.generate_presigned_url("get_object", {"Bucket": "data", "Key": str(i + 1)}) for i in range(min(int(thousands), 25) * 1000)])
    for i, program in enumerate([None, *programs]):
        client(target["endpoint"], target).create_bucket(Bucket=f"copy{i}")
        command = [program, "backup", "--etcd", ",".join(store["etcd"]), "--backing-endpoint", bucket["endpoint"], "--backing-bucket", "mayfly",
                   "--to", f"copy{i}", "--to-endpoint", target["endpoint"], "--to-profile", "other"] if program else ["sleep", "5"]
        began, reads = time.monotonic(), []
        backup = subprocess.Popen(command, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        with concurrent.futures.ThreadPoolExecutor(400) as pool:
            while backup.poll() is None and (url := next(urls, None)):
                due = began + len(reads) / RATE
                time.sleep(max(0, due - time.monotonic()))
                reads.append(pool.submit(read, url, due))
        said = backup.communicate()[1][-300:] if backup.wait() else ""
        waits = sorted(1000 * r.result()[0] for r in reads)
        print(f"{program}: {time.monotonic() - began:.1f} s, {len(waits)} reads, {sum(r.result()[1] != 200 for r in reads)} failed, {sum(w > 200 for w in waits)} over 200 ms,",
              f"p50 {waits[len(waits) // 2]:.0f}, p99 {waits[len(waits) * 99 // 100]:.0f}, most {waits[-1]:.0f}", said, flush=True)

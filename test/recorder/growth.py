#!/usr/bin/python3 -B
"""One long trial, `steady`, with the same arguments as trials.py. It fails if a node's memory, descriptors or disk keep growing.

MINUTES in the environment is its length, 30 by default. OUT/up.samples.jsonl keeps every sample."""

import collections
import contextlib
import glob
import http.client
import itertools
import json
import os
import re
import statistics
import time

import botocore.exceptions as bx
from trials import MIB, demand, each, main, md5, read, status, trial, within

# Growth that is less than this, or than a tenth, is not told from noise.
NOISE = {"memory": 12e6, "descriptors": 16, "disk": 8e6}


def usage(c, process):
    """What a node holds. Its disk includes files that are open but have no name, as scratch files are, and leaves out its logs."""
    proc = f"/proc/{process['pid']}"
    disk = 0
    descriptors = glob.glob(proc + "/fd/*")
    for path in descriptors + glob.glob(f"{c.dir}/{process['name']}/**", recursive=True):
        with contextlib.suppress(OSError):
            if path not in descriptors or os.readlink(path).endswith("(deleted)"):
                disk += os.stat(path).st_blocks * 512
    memory = sum(map(int, re.findall(r"Rss(?:Anon|Shmem):\s*(\d+)", open(proc + "/status").read()))) * 1024
    return dict(memory=memory, descriptors=len(descriptors), disk=disk)


def floors(values):
    """The first third fills caches and pools. The rest is cut in three, and each part gives its lower quartile, which bursts and uncollected garbage hardly move."""
    rest = values[len(values) // 3 :]
    return [statistics.quantiles(rest[len(rest) * i // 3 : len(rest) * (i + 1) // 3])[0] for i in range(3)]


def keeps_growing(values, noise):
    """A leak rises at an even rate, so each of its two steps is about half of the whole. A cache that fills, or a single jump, has one small step."""
    a, b, c = floors(values)
    return c - a > max(noise, a / 10) and min(b - a, c - b) > (c - a) / 4


@trial(
    "--time-scale",
    "30",
    "--gateway-cache",
    "16MiB",
    "--agent-flag=--block-memory=85MB",
    "--instance-memory",
    "64MiB",
    "--max-instances",
    "20",
)
def steady(c):
    """Every key is new, and is soon deleted, so the store stays as large as it is. No fault restarts a node, since that would hide a leak."""
    seconds = float(os.environ.get("MINUTES", 30)) * 60
    numbers = itertools.count()
    counts = collections.Counter()
    wrong = []
    pool = c.rng.randbytes(13 * MIB)
    samples = collections.defaultdict(list)

    def nodes():
        return [p for p in c.lab("/processes") if p["role"] in ("gateway", "catalog", "agent")]

    def work(n, rng):
        bucket = rng.choice(["own"] * 5 + ["lnk"])
        key = f"{next(numbers)}/file"
        s3 = rng.choice(c.ways)
        start = rng.randrange(MIB)
        size = rng.choices([3000, 60_000, 1_200_000, 11 * MIB], [60, 35, 4, 0.5])[0]
        at = dict(Bucket=bucket, Key=key)
        body = pool[start : start + size]
        how = rng.choice(["put"] * 5 + ["parts", "copy", "quit"])
        try:
            if how == "parts":
                upload = dict(at, UploadId=s3.create_multipart_upload(**at)["UploadId"])
                s3.complete_multipart_upload(
                    **upload,
                    MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=body)["ETag"]}]},
                )
            else:
                s3.put_object(**at, Body=body)
            if how == "copy":
                s3.copy_object(**at, CopySource=at, MetadataDirective="REPLACE")
            if how == "quit":  # one client leaves in mid-download, and one in mid-upload
                s3.get_object(**at)["Body"].close()
                _, _, host, path = s3.generate_presigned_url("put_object", at).split("/", 3)
                with contextlib.closing(http.client.HTTPConnection(host, timeout=20)) as quitter:
                    quitter.request("PUT", "/" + path, body, {"Content-Length": str(size + 1)})
            for got in [read(way, bucket, key) for way in rng.sample(c.ways, 2)]:
                if got not in (md5(body), 0, 503):
                    wrong.append((bucket, key, got))
            s3.list_objects_v2(Bucket=bucket, MaxKeys=20)
            counts["whole"] += 1
        except (bx.ClientError, bx.BotoCoreError, OSError):
            counts["failed"] += 1
        within(90, lambda: status(c.patient.delete_object, **at) == 204)

    def disturb(n, rng):
        role, actions = rng.choice(
            [
                ("gateway", "pause cut cut_peers cut_bucket"),
                ("catalog", "pause cut cut_bucket"),
                ("agent", "pause"),
                ("instance", "kill forget duplicate"),
                ("backing", "errors resets lost_replies"),
            ]
        )
        c.fault(role, rng.choice(actions.split()), count=5 if role == "instance" else 1, for_s=3)
        time.sleep(20)

    def sample(*_):
        taken = {p["name"]: usage(c, p) for p in nodes()} | {"bucket": dict(disk=c.lab("/stats")["backing"]["stored_bytes"])}
        print(json.dumps(taken), file=log, flush=True)
        for name, held in taken.items():
            for what, value in held.items():
                samples[name, what].append(value)
        time.sleep(seconds / 360)

    # The members' memtables would take the whole run to fill at this load, and look like a leak.
    each(
        lambda n: c.patient.delete_objects(Bucket="own", Delete={"Quiet": True, "Objects": [{"Key": f"{i:01000}"} for i in range(1000)]}),
        range(120),
        2,
    )
    first = {p["pid"] for p in nodes()}
    with open(c.dir + ".samples.jsonl", "w") as log, c.load(work, 8), c.load(disturb, 1), c.load(sample, 1):
        time.sleep(seconds)
    demand("P3 every read was right, and there were enough", not wrong and counts["whole"] > 3 * seconds, wrong or dict(counts))
    demand("P34 no node was restarted", {p["pid"] for p in nodes()} == first)
    for (name, what), values in sorted(samples.items()):
        demand(f"P157 {what} of {name} levels off", not keeps_growing(values, NOISE[what]), [f"{floor:,.0f}" for floor in floors(values)])


if __name__ == "__main__":
    main()

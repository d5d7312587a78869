#!/usr/bin/python3 -B
"""A trial of what one zone keeps of another's writes. It takes the same arguments as trials.py."""

import random
import re
import time

from judge import ANY, Op, among, linearize
from trials import MIB, demand, each, main, md5, now, read, status, trial


def write_tail(s3, key, body):
    """The store guesses a part's offset from its number, so it takes this small object for the tail of a large one."""
    at = dict(Bucket="own", Key=key, UploadId=s3.create_multipart_upload(Bucket="own", Key=key)["UploadId"])
    part = {"PartNumber": 100, "ETag": s3.upload_part(**at, PartNumber=100, Body=body)["ETag"]}
    return s3.complete_multipart_upload(**at, MultipartUpload={"Parts": [part]})


@trial("--zones", "3", "--agents", "3", "--max-instances", "48", "--gateway-cache", "48MiB", "--time-scale", "30")
def tails(c):
    """Tails are overwritten, deleted and evicted while they wait in other zones' caches, and while their first readers send them to instances."""
    ops = {f"key-{n}": [] for n in range(12)}
    failed = []
    cached = []

    def new_body(rng):
        return rng.randbytes(rng.choice([300_000, 2 * MIB, 6 * MIB]))

    def work(n, rng):
        key = rng.choice(list(ops))
        s3 = rng.choice(c.ways)
        t0 = now()
        if n > 2:
            code = read(s3, "own", key)
            if code not in (0, 503):
                ops[key].append(Op(t0, now(), among(None if code == 404 else code), (), True, "read"))
        elif rng.random() < 0.15:
            return c.tool("evict", "s3://own/" + key)
        else:
            body = new_body(rng) if rng.random() < 0.8 else None
            code = status(write_tail, s3=s3, key=key, body=body) if body else status(s3.delete_object, Bucket="own", Key=key)
            ops[key].append(Op(t0, now(), ANY, (body and md5(body),), code in (200, 204), "write"))
        if code in (0, 500, 503):
            failed.append((time.strftime("%T"), n, key, code))
        time.sleep(rng.random() * 0.4)

    def watch(*_):
        cached.append(
            sum(float(n) for url in c.info["metrics"] for n in re.findall(rb"\nmayfly_cache_tail_bytes (\S+)", c.http("GET", url)[1]))
        )
        time.sleep(1)

    with c.load(work, 7), c.load(watch, 1):
        for action in "kill", "corrupt", "pause":
            time.sleep(6)
            c.fault("instance", action, count=12, for_s=3)
            time.sleep(4)
        demand("P19 no request failed", not failed, failed)
        c.storm(30)
    demand(
        "P3, P4, P5 one order explains every answer",
        not (got := [(k, o[i]) for k, o in ops.items() for i in linearize(o, True)]),
        got or sum(map(len, ops.values())),
    )
    demand("tails waited in caches", sum(n > 0 for n in cached) > 10, max(cached))

    for number, wait in enumerate([0, 0, 0.3, 2]):

        def write_and_evict(n):
            rng = random.Random(c.rng.random())
            key = f"evicted-{number}-{n}"
            write_tail(c.ways[n % 3], key, new_body(rng))
            time.sleep(wait)
            if n % 2:
                read(c.ways[(n + 1) % 3], "own", key, Range="bytes=0-999")
            return key, c.tool("evict", "s3://own/" + key)[0]

        evicted = dict(each(write_and_evict, range(6)))
        write_tail(c.s3, "kept", body := new_body(c.rng))
        time.sleep(5)
        c.fault("backing", "cut")
        demand(
            "P29 a new tail is in every zone's memory", (got := set(each(lambda s3: read(s3, "own", "kept"), c.ways))) == {md5(body)}, got
        )
        got = each(
            lambda at: (at, read(c.ways[at[1]], "own", at[0], Range="bytes=0-999")), [(key, way) for key in evicted for way in range(6)], 36
        )
        demand(
            "P117 an evicted one is in none",
            not any(evicted.values()) and {code for _, code in got} == {503},
            (evicted, [g for g in got if g[1] != 503]),
        )
        demand("P32 service returns", c.undo())


if __name__ == "__main__":
    main()

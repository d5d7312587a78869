#!/usr/bin/python3 -B
"""Trials of the members' tables and of the leader's queue, with the same arguments as trials.py."""

import collections
import contextlib
import glob
import os
import resource
import threading
import time

import boto3
import botocore.config
import botocore.exceptions as bx
from trials import demand, each, listed, main, md5, now, read, status, trial, within

# The quota is so small that etcd keeps a second or two of history.
FLAGS = "--max-instances", "0", "--time-scale", "30", "--catalog-flag=--quota=8MiB"
WRITERS = 24


class Ledger:
    """Each writer has keys of its own, whose bytes are in the catalog. It repeats a write until that is acknowledged, and reads at once by another way."""

    def __init__(self, c):
        self.c = c
        self.holds = [{} for _ in range(WRITERS)]
        self.wrong = []
        self.counts = collections.Counter()

    def work(self, n, rng):
        holds = self.holds[n]
        key = f"{n}/{rng.randrange(60):02}"
        body = rng.randbytes(rng.randint(2000, 4000)) if rng.random() < 0.85 else None

        def write(s3):
            return (
                status(s3.put_object, Bucket="own", Key=key, Body=body) == 200
                if body
                else status(s3.delete_object, Bucket="own", Key=key) == 204
            )

        assert within(120, lambda: write(rng.choice(self.c.ways))), f"{key} cannot be written"
        holds[key] = md5(body) if body else 404
        self.counts["writes"] += 1
        for k in key, rng.choice(list(holds)):
            self.compare(k, read(rng.choice(self.c.ways), "own", k), holds[k])
        if rng.random() < 0.15:
            with contextlib.suppress(bx.ClientError, bx.BotoCoreError):
                found = {o["Key"]: o["ETag"].strip('"') for o in listed(rng.choice(self.c.ways), "own", Prefix=f"{n}/", MaxKeys=25)}
                [self.compare("listed " + k, found.get(k, 404), holds.get(k, 404)) for k in {*found, *holds}]

    def compare(self, what, got, wanted):
        self.counts["refused" if got in (0, 503) else "listed" if "listed" in what else "read"] += 1
        if got not in (0, 503, wanted):
            self.wrong.append((time.strftime("%T"), what, got, wanted))

    def judge(self):
        c = self.c
        wanted = {k: v for holds in self.holds for k, v in holds.items()}
        demand("P3, P151 no answer was stale or wrong", not self.wrong and self.counts["writes"] > 1000, self.wrong or dict(self.counts))
        demand("P151 every key is right", not (got := c.differing(wanted)), got)
        c.destroy()
        demand("P2 and after the loss of every node", not (got := c.differing(wanted)), got)
        demand("P92 fsck", (said := c.tool("fsck"))[0] == 0, said)


def said(c, words):
    return sorted(
        (line, os.path.basename(f)[:-4])
        for f in glob.glob(c.dir + "/logs/catalog-*.log")
        for line in open(f, errors="replace")
        if words in line
    )


def leader_and_others(c):
    leader = said(c, "leading the catalog")[-1][1]
    return [leader] + c.rng.sample(sorted({f"catalog-{n}" for n in range(3)} - {leader}), 2)


@trial(*FLAGS, "--md5-etags")
def behind(c):
    """A member stays away until etcd has dropped what it missed. As it returns, another fails."""
    ledger = Ledger(c)
    with c.load(ledger.work, WRITERS):
        time.sleep(8)
        for action, then in zip(
            ["pause", "cut", "cut_peers", "pause", "cut"], c.rng.sample(["nothing", "kill", "pause", "wipe", "cut"], 5)
        ):
            away = c.rng.choice(leader_and_others(c))
            c.fault("catalog", action, names=[away], for_s=16)
            time.sleep(16 + c.rng.random())
            if not (then == "nothing"):
                c.fault("catalog", then, names=[next(m for m in leader_and_others(c) if m != away)], for_s=4)
            time.sleep(5)
            demand("P32 service returns", c.undo())
            time.sleep(3)
    ledger.judge()
    demand("members copied tables", (copies := len(said(c, "copied the catalog"))) >= 3, copies)


def spoil(c, member, how):
    files = glob.glob(
        f"{c.dir}/{member}/etcd/" + ("*/member/*/*" if "etcd" in how else "*.tables/MANIFEST-*" if "manifest" in how else "*.tables/*.sst")
    )
    print(time.strftime("%T"), "spoil ", member, how, len(files), "files", flush=True)
    for path in files:
        with contextlib.suppress(OSError, ValueError), open(path, "r+b") as f:
            size = os.path.getsize(path)
            if how == "gone":
                os.remove(path)
            elif "torn" in how:
                f.truncate(c.rng.randrange(size))
            for at in [c.rng.randrange(size) for _ in range(1 + size // 50_000)] * ("flipped" in how):
                os.pwrite(f.fileno(), bytes([os.pread(f.fileno(), 1, at)[0] ^ 1 << c.rng.randrange(8)]), at)


@trial(*FLAGS, "--md5-etags")
def damaged(c):
    """The files of one member or two are damaged, and the third is wiped, so that it copies them. Then it is made to answer."""
    ledger = Ledger(c)
    ways = ["flipped", "torn", "gone", "flipped manifest", "torn manifest"]
    with c.load(ledger.work, WRITERS):
        time.sleep(8)
        for how in c.rng.sample(ways, len(ways)):
            for member in leader_and_others(c)[1:]:  # a member that sends a copy writes its tables out, and one that gets it has read none
                c.fault("catalog", "wipe", names=[member], for_s=0.2)
                time.sleep(3)
            members = leader_and_others(c)
            [spoil(c, member, how) for member in members[: c.rng.choice([1, 2, 2])]]
            c.fault("catalog", "wipe", names=members[2:], for_s=0.2)
            time.sleep(5)
            c.fault("catalog", "pause", names=members[:1], for_s=3)
            time.sleep(4)
            began = now()
            demand(f"P32 service returns after {how}", c.undo(), now() - began)
            time.sleep(2)
    ledger.judge()
    demand(
        "damage was noticed", (reasons := [line for line, _ in said(c, 'msg="copying the catalog') if "missed" not in line]), len(reasons)
    )


@trial(*FLAGS, "--md5-etags")
def disk(c):
    """One member's files can grow no more, or bits flip in its etcd while it lags. It may die of that, and is then restarted."""
    ledger = Ledger(c)
    with c.load(ledger.work, WRITERS):
        time.sleep(8)
        for how, place in ("full", 0), ("flipped etcd", 1), ("full", 1), ("flipped etcd", 0):
            member = leader_and_others(c)[place]
            if how == "full":
                resource.prlimit(next(p["pid"] for p in c.lab("/processes") if p["name"] == member), resource.RLIMIT_FSIZE, (4096, 4096))
            else:
                c.fault("catalog", "pause", names=[member], for_s=0.4)
                for _ in range(10):
                    spoil(c, member, how)
            time.sleep(6)
            before = ledger.counts["writes"]
            time.sleep(2)
            demand(f"P151 writes go on with {member}, {how}", ledger.counts["writes"] > before, ledger.counts["writes"] - before)
            c.fault("catalog", "kill", names=[member], for_s=0.2)
            time.sleep(4)
        demand("P106 no rebuild", len(got := said(c, "founding a new epoch")) <= 3, got)
    ledger.judge()


@trial("--max-instances", "0", "--time-scale", "30")
def forsaken(c):
    """Batches of deletes fill the leader's queue while the log is stuck, and are given up. Each key that is then written must stay."""
    config = botocore.config.Config(retries={"total_max_attempts": 1}, read_timeout=2, max_pool_connections=64)
    keys = dict(aws_access_key_id=c.key[0], aws_secret_access_key=c.key[1])
    hasty = [boto3.session.Session().client("s3", "us-east-1", endpoint_url=url, config=config, **keys) for url in c.urls]
    wanted, answers, refused = {}, collections.Counter(), []

    def write(key):
        body = os.urandom(c.rng.choice([50, 9000]))
        c.patient.put_object(Bucket="own", Key=key, Body=body)
        wanted[key] = md5(body)

    def delete_batch(n, rng):
        s3 = rng.choice(hasty if n % 4 else c.ways)
        try:
            reply = s3.delete_objects(Bucket="own", Delete={"Objects": [{"Key": f"{n}/{i}"} for i in range(1000)]})
        except (bx.ClientError, bx.BotoCoreError) as e:
            answers[e.response["Error"]["Code"] if isinstance(e, bx.ClientError) else "given up"] += 1
            time.sleep(0.3)
        else:
            answers["answered"] += 1
            wanted.update({d["Key"]: 404 for d in reply.get("Deleted", ()) if d["Key"] in wanted})

    def write_one(n, rng):
        try:
            rng.choice(c.ways[:3]).put_object(Bucket="own", Key=f"single/{n}", Body=b"x")
        except bx.ClientError as e:
            refused.append(e.response["Error"]["Code"])
        time.sleep(0.2)

    batches = 40
    sample = [f"{n}/{i}" for n in range(batches) for i in (0, 255, 256, 500, 999)]
    for faults in (
        [("backing", "pause", {})],
        [("backing", "cut", {})],
        [("catalog", "cut_bucket", dict(count=-1))],
        [("backing", "pause", {}), ("catalog", "pause", dict(for_s=2))],
    ):
        each(write, sample)
        for role, action, more in faults:
            c.fault(role, action, **more)
        with c.load(delete_batch, batches), c.load(write_one, 4):
            time.sleep(c.rng.uniform(8, 12))
            threading.Timer(1, c.http, ("DELETE", c.info["lab"] + "/faults")).start()
        began = now()
        demand("P32 service returns within 20 s", c.undo() and now() - began < 20, now() - began)
        gone = {key: 404 for key in sample if wanted[key] == 404}
        demand("P5 acknowledged deletes hold", not (back := c.differing(gone)), back or len(gone))
        each(write, sample)
        time.sleep(3)
        demand("P6 no batch that was given up undoes a later write", not (lost := c.differing(wanted)), lost or answers)
    demand("batches were given up, and filled the queue", answers["given up"] > 100 and answers["SlowDown"], answers)
    demand("P28 batches leave room for single writes", set(refused) == {"ServiceUnavailable"}, collections.Counter(refused))
    c.destroy()
    demand("P2 the writes outlast every node", not (lost := c.differing(wanted)), lost)
    demand("P92 fsck", (fsck := c.tool("fsck"))[0] == 0, fsck[1])


if __name__ == "__main__":
    main()

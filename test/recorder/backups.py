#!/usr/bin/python3 -B
"""Trials of `mayfly backup` and `mayfly export`, with the same arguments as trials.py."""

import collections
import contextlib
import math
import os
import pathlib
import re
import shutil
import signal
import time

import botocore.exceptions as bx
from mishaps import QUIET, Server, begin_upload
from trials import MIB, Node, demand, further_catalog, further_gateway, listed, main, md5, now, read, status, trial, within


class Timeline:
    """Each writer has keys of its own, and repeats a write until it is acknowledged. So a value can be a key's only from the start of its write to the end of the next."""

    def __init__(self, c):
        self.c = c
        self.writes = collections.defaultdict(lambda: [[0, 0, None]])
        self.uploads = {}

    def work(self, n, rng):
        key, source = (f"{n}/{i}" for i in rng.sample(range(10), 2))
        kind = rng.choice(["put", "put", "delete", "copy", "parts"])
        body = rng.randbytes(rng.choice([20, 9000, 9000, 300_000]))
        at, value, send = dict(Bucket="own", Key=key), md5(body), lambda s3: status(s3.put_object, **at, Body=body)
        if kind == "delete":
            value = None

            def send(s3):
                return status(s3.delete_object, **at)
        elif kind == "copy" and self.writes[source][-1][2]:
            value = self.writes[source][-1][2]

            def send(s3):
                return status(s3.copy_object, **at, CopySource="own/" + source)
        elif kind == "parts" and key in self.uploads:  # its bytes are much older than its version
            value, upload, parts = self.uploads.pop(key)

            def send(s3):
                return status(s3.complete_multipart_upload, **upload, MultipartUpload={"Parts": parts})
        elif kind == "parts":
            with contextlib.suppress(bx.ClientError, bx.BotoCoreError):
                self.uploads[key] = value, *begin_upload(rng.choice(self.c.ways), key, body)
            return
        self.writes[key].append(write := [now(), math.inf, value])
        assert within(120, lambda: send(rng.choice(self.c.ways)) in (200, 204)), f"{key} cannot be written"
        write[1] = now()

    def spans(self, key, value, t0, t1):
        """When, between t0 and t1, the key may have had that value."""
        writes = self.writes[key] + [[math.inf] * 3]
        return [
            (max(t0, w[0]), min(t1, after[1])) for w, after in zip(writes, writes[1:]) if w[2] == value and w[0] <= t1 and after[1] >= t0
        ]

    def has_moment(self, state, t0, t1):
        spans = [self.spans(key, state.get(key), t0, t1) for key in {*self.writes, *state}]
        return any(all(any(a <= t <= b for a, b in of_key) for of_key in spans) for some in spans for t, _ in some)


def files(folder):
    return {str(p.relative_to(folder)): md5(p.read_bytes()) for p in pathlib.Path(folder).rglob("*") if p.is_file() and p.name != "probe"}


def command(c, *argv, bucket="mayfly"):
    return Node(c, *argv, "--backing-endpoint", c.info["backing"]["endpoint"], "--backing-bucket", bucket)


def outcome(node):
    return node.wait(200), open(node.log).read()


@trial("--max-instances", "0", "--time-scale", "120", "--md5-etags")
def backup(c):
    """Backups to one target run beside writers, an eager collector and faults. Some are killed, and some paused while a later one takes over. The last is then restored."""
    line = Timeline(c)
    target = Server(c)
    verdicts = collections.Counter()
    folder = c.dir + "/copies/"

    def start():
        return command(c, "backup", "--etcd", ",".join(c.info["etcd"]), "--to", "mayfly", "--to-endpoint", "http://" + target.at)

    def exported():
        shutil.rmtree(folder + "backup", ignore_errors=True)
        code, said = outcome(
            Node(
                c,
                "export",
                "s3://own",
                folder + "backup",
                "--backing-endpoint",
                "http://" + target.at,
                "--backing-bucket",
                "mayfly",
                MAYFLY_CLUSTER_SECRET=None,
            )
        )
        return files(folder + "backup") if code == 0 else print(said[-300:])

    def export_live():
        """Into the same folder each time, which must not take an earlier version's file for done."""
        t0, before, (code, said), after, t1 = (
            now(),
            files(folder + "live"),
            outcome(command(c, "export", "s3://own", folder + "live")),
            files(folder + "live"),
            now(),
        )

        def right(k):
            return (
                line.spans(k, after.get(k), t0, t1) or after.get(k) == before.get(k) and (line.spans(k, None, t0, t1) or code and k in said)
            )

        demand(
            "P172 an export of the running store has each key's version, or names it",
            not (got := [k for k in {*line.writes, *after} if not right(k)]),
            (got, code, said[-300:]),
        )

    last = None
    took = 3
    with c.load(line.work, 10):
        time.sleep(8)
        export_live()
        export_live()
        with c.load(lambda *_: c.storm(10), 1):
            for fate in ["killed", "whole"] + c.rng.sample(["whole", "killed", "killed", "paused"] * 3, 12):
                t0 = now()
                run = start()
                stopped = None
                if fate != "whole":
                    time.sleep(c.rng.random() * took)
                    run.send_signal(signal.SIGKILL if fate == "killed" else signal.SIGSTOP)
                if fate == "paused":
                    time.sleep(3)
                    t0, run, stopped = now(), start(), run
                (code, said), t1 = outcome(run), now()
                spans = [(t0, t1)]
                if stopped:
                    resumed = now()
                    stopped.send_signal(signal.SIGCONT)
                    if outcome(stopped)[0] == 0:  # if it was paused before it claimed the target, it is the later run
                        spans.append((resumed, now()))
                took = min(t1 - t0, 8) if code == 0 else took
                time.sleep(0.5)  # for what a killed one has sent
                state = exported()
                verdicts[fate, code] += 1
                demand(
                    f"P170 after a backup that is {fate}, the target has one of its moments, or is as it was",
                    code and len(spans) == 1 and state == last or state and any(line.has_moment(state, *span) for span in spans),
                    (code, round(t1 - t0), said[-300:]),
                )
                last = state
        c.destroy()
        t0, (code, said), t1, last = now(), outcome(start()), now(), exported()
        demand("P170 and after a rebuild", code == 0 and line.has_moment(last, t0, t1), said)
    demand(
        "enough backups finished, and enough did not",
        verdicts["whole", 0] + verdicts["paused", 0] >= 4 and verdicts["killed", -9] >= 3,
        verdicts,
    )
    demand(
        "the judge refuses a state with one stale key",
        not line.has_moment(last | {"0/0": next(w[2] for w in line.writes["0/0"] if w[2])}, t0, t1),
    )
    secret = dict(MAYFLY_CLUSTER_SECRET=os.urandom(16).hex())
    _, etcd = further_catalog(c, "xyz", "mayfly", endpoint="http://" + target.at, **secret)
    g = further_gateway(c, etcd, "mayfly", endpoint="http://" + target.at, instances=0, **secret)
    demand(
        "P170 the backup opens as a store, with just those objects",
        g.ready and not (got := c.differing({k: last.get(k, 404) for k in line.writes}, g.s3)),
        g.ready and got,
    )
    demand(
        "P171 which takes no more backups",
        (said := outcome(start()))[0] != 0 and status(g.s3.put_object, Bucket="own", Key="probe") == 200 and not c.differing(last, g.s3),
        said,
    )


@trial(*QUIET, "--md5-etags")
def export(c):
    """Keys that are no file's name, a link in the folder, and bytes that are damaged in the bucket."""
    folder = c.dir + "/copies/deep/out"
    outside = c.dir + "/copies/deep/outside"
    os.makedirs(folder)
    os.makedirs(outside)
    os.symlink(outside, folder + "/link")
    os.symlink(outside + "/file", folder + "/last")
    plain = ["plain", "é ü+%2F/x", "-rf", "back\\slash", "new\nline", "..a", "x" * 255, "Case", "case", "empty"]
    odd = [
        "../outside/up",
        outside + "/absolute",
        "a/../../outside/b",
        "link/through",
        "last",
        "c//d",
        "c/d",
        "./e",
        "e",
        "f",
        "f/g",
        "y" * 256,
        "full/",
        "..",
        "nul\0",
    ]
    bodies = {k: c.rng.randbytes(0 if k == "empty" else c.rng.choice([20, 9000])) for k in plain + odd}
    bodies = {
        k: md5(body)
        for k, body in bodies.items()
        if status(c.s3.put_object, Bucket="own", Key=k, Body=body, Metadata={"a": "b"}, ContentType="x/y", Tagging="t=u") == 200
    }
    at, parts = begin_upload(c.s3, "parts", *(pieces := [c.rng.randbytes(n) for n in (5 * MIB + 1, 11 * MIB, 7)]))
    c.s3.complete_multipart_upload(**at, MultipartUpload={"Parts": parts})
    bodies["parts"] = md5(b"".join(pieces))

    def segments():
        return {o["Key"] for o in listed(c.backing, "mayfly") if re.match("[0-9a-f]{2}/", o["Key"])}

    for key, spoil in ("flipped", lambda b: b[:99] + bytes([b[99] ^ 1]) + b[100:]), ("short", lambda b: b[: len(b) // 2]):
        before = segments()
        c.s3.put_object(Bucket="own", Key=key, Body=c.rng.randbytes(200_000))
        for segment in segments() - before:
            c.backing.put_object(
                Bucket="mayfly", Key=segment, Body=spoil(c.backing.get_object(Bucket="mayfly", Key=segment)["Body"].read())
            )
    for _ in range(2):
        code, said = outcome(command(c, "export", "s3://own", folder))
        found = files(folder)
        demand(
            "P172 every file is right, and none is outside",
            found.items() <= bodies.items() and {*plain, "parts"} <= set(found) and not os.listdir(outside),
            sorted(found),
        )
        demand(
            "P172 every other key is reported",
            code == 1 and all(k.rstrip("\0") in said for k in {*bodies, "flipped", "short"} - set(found)),
            said,
        )
    code, said = outcome(command(c, "export", "s3://own", "s3://lnk/saved"))
    found = {o["Key"].removeprefix("saved/"): read(c.backing, "lnk", o["Key"]) for o in listed(c.backing, "lnk")}
    bodies = {
        k: v for k, v in bodies.items() if {"", ".", ".."}.isdisjoint(k.removesuffix("/").split("/")) or k not in said
    }  # a server other than S3 might take such a key for another
    demand("P172 a bucket gets all others but the damaged ones", code == 1 and found == bodies, (found.items() ^ bodies.items(), said))
    head = c.backing.head_object(Bucket="lnk", Key="saved/plain")
    demand("P172 with their metadata", head["ContentType"] == "x/y" and head["Metadata"]["a"] == "b", head)


if __name__ == "__main__":
    main()

#!/usr/bin/python3 -B
"""Trials of mounts and of appends, with the same arguments as trials.py. They need /dev/fuse."""

import collections
import contextlib
import errno
import itertools
import json
import multiprocessing
import os
import random
import resource
import struct
import subprocess
import time

import botocore.exceptions as bx
from judge import Op, among, linearize
from record import POOL
from trials import MAYFLY, MIB, demand, each, main, md5, now, read, trial, within

FILES = "a", "b", "c"
UNLEASED = "d"  # no agent reads it, so the collector soon takes what an append drops
LONGEST = 36 * MIB
HEADER = struct.Struct("<qq")

# A file is a run of blocks, each of which begins with its id and its length. So its state is a tuple of those pairs.
# Every change adds a block with a new id, and no state ever comes back.


def block(id, length):
    return HEADER.pack(id, length) + POOL[id % (40 * MIB) :][: length - HEADER.size]


def size_of(state):
    return sum(length for _, length in state)


def state_of(data):
    """Raises ValueError unless every byte is right."""
    state, at = [], 0
    while at < len(data):
        id, length = HEADER.unpack_from(data.ljust(at + HEADER.size), at)
        if length < HEADER.size or data[at : at + length] != block(id, length):
            raise ValueError(f"wrong bytes from {at} on, of {len(data)}, after {state}")
        state.append((id, length))
        at += length
    return tuple(state)


class LostRace(Exception):
    """A mount has refused to publish a file that was replaced since its open."""


class Writer:
    """Changes one file again and again, and records each state that it finds or tries to publish."""

    def __init__(self, c, way, name, seed):
        self.c = c
        self.way = way
        self.name = name
        self.rng = random.Random(seed)
        self.records = []

    def fresh(self, length=None):
        usual = self.rng.choice([self.rng.randint(16, 9000), self.rng.randint(MIB, 3 * MIB), self.rng.randint(5 * MIB, 10 * MIB)])
        return self.rng.getrandbits(62), length or usual

    def note(self, t0, **more):
        self.records.append(dict(way=self.way, name=self.name, t0=t0, t1=now(), **more))

    def publish(self, before, after, call):
        t0 = now()
        try:
            call()
        except Exception as e:
            self.note(t0, found=before, made=after, sure=False)
            raise LostRace if getattr(e, "errno", 0) == errno.ESTALE else e from None
        self.note(t0, found=before, made=after, sure=True)

    def through_mount(self):
        t0 = now()
        file = os.open(f"{self.c.dir}-{self.way}/{self.name}", os.O_RDWR)
        opened = now()
        try:
            published = state = state_of(b"".join(iter(lambda: os.read(file, 4 * MIB), b"")))
            self.records.append(dict(way=self.way, name=self.name, t0=t0, t1=opened, found=state))
            for left in reversed(range(self.rng.choice([0, 1, 1, 3]))):
                state = self.change(file, state)
                if not left:
                    closing, file = file, None
                    self.publish(published, state, lambda: os.close(closing))
                elif self.rng.random() < 0.7:
                    try:
                        self.publish(published, state, lambda: os.fsync(file))
                    except (OSError, LostRace):  # the close tries again
                        closing, file = file, None
                        with contextlib.suppress(OSError):
                            os.close(closing)
                        self.records[-1]["t1"] = now()
                        raise
                    published = state
        finally:
            if file is not None:
                os.close(file)

    def change(self, file, state):
        """Appends a block, or replaces one, or cuts the file first."""
        if size_of(state) > LONGEST or self.rng.random() < 0.1:
            state = state[: self.rng.randrange(len(state))]
            os.ftruncate(file, size_of(state))
        at = self.rng.randrange(len(state)) if state and self.rng.random() < 0.25 else len(state)
        new = self.fresh(state[at][1] if at < len(state) else None)
        assert os.pwrite(file, block(*new), size_of(state[:at])) == new[1]
        return (*state[:at], new, *state[at + 1 :])

    def through_s3(self):
        """Reads the file. Now and then it appends with an upload that copies from its own key, or keeps a copy that shares its bytes."""
        s3, at, t0 = self.rng.choice(self.clients), dict(Bucket="own", Key=self.name), now()
        reply = s3.get_object(**at)
        state = state_of(reply["Body"].read())
        self.note(t0, found=state)
        source = dict(CopySource=at, CopySourceIfMatch=reply["ETag"])
        if self.rng.random() < 0.15:
            copy = f"copies/{self.rng.getrandbits(62)}"
            s3.copy_object(Bucket="own", Key=copy, **source)
            self.note(t0, copy=copy, holds=state)
        elif 5 * MIB <= size_of(state) <= LONGEST and self.rng.random() < 0.5:
            new = self.fresh()
            upload = dict(at, UploadId=s3.create_multipart_upload(**at)["UploadId"])
            try:
                etags = [s3.upload_part_copy(**upload, PartNumber=1, **source)["CopyPartResult"]["ETag"]]
                etags.append(s3.upload_part(**upload, PartNumber=2, Body=block(*new))["ETag"])
                parts = {"Parts": [dict(PartNumber=n, ETag=etag) for n, etag in enumerate(etags, 1)]}
                self.publish(state, (*state, new), lambda: s3.complete_multipart_upload(**upload, MultipartUpload=parts))
            except Exception:
                s3.abort_multipart_upload(**upload)
                raise

    def run(self, stop, path):
        """It has a process of its own, since a child that another thread started would close its file, and so publish it."""
        self.clients = [self.c.client(url, self.c.key) for url in self.c.info["s3"]] if self.way == "s3" else None
        while not stop.is_set():
            t0 = now()
            try:
                self.through_s3() if self.clients else self.through_mount()
            except LostRace:
                self.note(t0, error="lost a race")
            except ValueError as e:
                self.note(t0, wrong=str(e))
            except (bx.ClientError, bx.BotoCoreError) as e:
                self.note(t0, error=(getattr(e, "response", None) or {}).get("Error", {}).get("Code") or "no answer")
            except OSError as e:
                self.note(t0, error=errno.errorcode.get(e.errno, "no answer"))
            except Exception as e:  # urllib3's, for a body that breaks off
                self.note(t0, error="no answer" if self.clients else repr(e))
            time.sleep(self.rng.uniform(0, 3))
        with open(path, "w") as out:
            json.dump(self.records, out)


class Mount:
    def __init__(self, c, way, endpoint, *flags):
        self.c = c
        self.dir = f"{c.dir}-{way}"
        self.argv = [MAYFLY, "mount", "s3://own", self.dir, "--endpoint", endpoint, "--scratch-dir", os.path.dirname(c.dir), *flags]
        os.mkdir(self.dir)

    def start(self):
        env = dict(os.environ, AWS_EC2_METADATA_DISABLED="true", AWS_ACCESS_KEY_ID=self.c.key[0], AWS_SECRET_ACCESS_KEY=self.c.key[1])
        self.process = subprocess.Popen(self.argv, env=env, stderr=open(f"{self.c.dir}/logs/{os.path.basename(self.dir)}.log", "a"))
        assert within(60, lambda: os.path.exists(f"{self.dir}/{FILES[0]}")), "the mount did not start"

    def kill(self):
        print(time.strftime("%T"), "fault  kill", self.dir, flush=True)
        self.process.kill()
        self.process.wait()

    def stop(self):
        self.process.terminate()
        self.process.wait()


# role, action, and whether it may fail a mount's call
FAULTS = [
    *[("mount", "kill", True)] * 3,
    ("gateway", "kill", False),
    ("gateway", "pause", False),
    ("catalog", "kill", False),
    ("instance", "kill", False),
    ("instance", "corrupt", False),
    ("agent", "kill", True),
    ("backing", "lost_replies", True),
    ("backing", "kill", True),
    ("all", "wipe", True),
]


def play_faults(c, mounts):
    """Returns the times in which a mount's calls may fail."""
    spans = []
    for role, action, grave in c.rng.sample(FAULTS, len(FAULTS)):
        time.sleep(c.rng.uniform(4, 9))
        t0 = now()
        if role == "mount":
            victim = c.rng.choice(mounts)
            victim.kill()
            victim.start()
        elif role == "all":
            c.destroy()
        else:
            c.fault(role, action, **dict(count=-1) if role in ("instance", "agent") else dict(rate=0.2) if action == "lost_replies" else {})
            time.sleep(c.rng.uniform(1, 4))
            c.undo()
        if grave:
            spans.append((t0, now()))
    return spans


def frozen(state):
    return tuple(map(tuple, state))


def judge_file(name, first, records):
    ops = [Op(0, 0, among(None), (first,), True, None)]
    for r in (r for r in records if r["name"] == name and "found" in r):
        ops.append(Op(r["t0"], r["t1"], among(frozen(r["found"])), (frozen(r["made"]),) if "made" in r else (), r.get("sure", True), r))
    unexplained = [ops[i].record for i in linearize(ops, strict=False)]
    demand(
        f"P230, P231 {name}: each open finds the latest state, and no published one is lost or overwritten", not unexplained, unexplained
    )


@trial("--time-scale", "30")
def mounts(c):
    """Two mounts and S3 clients race to change four files, while nodes and the mounts themselves fail."""
    first = {name: ((n, 6 * MIB),) for n, name in enumerate((*FILES, UNLEASED))}
    for name, state in first.items():
        c.s3.put_object(Bucket="own", Key=name, Body=block(*state[0]))
    both = [Mount(c, "mount-0", c.info["s3"][0], "--cache-dir", c.dir + "-cache"), Mount(c, "mount-1", c.info["agents"][0])]
    stop = multiprocessing.Event()
    writers = {
        (path := f"{c.dir}-{way}-{name}.json"): multiprocessing.Process(
            target=Writer(c, way, name, c.rng.random()).run, args=(stop, path), daemon=True
        )
        for way in ("mount-0", "mount-1", "s3")
        for name in (first if way == "s3" else FILES)
    }
    with contextlib.ExitStack() as stack:
        for mount in both:
            mount.start()
            stack.callback(mount.stop)
        stack.callback(stop.set)
        for writer in writers.values():
            writer.start()
        may_fail = play_faults(c, both)
        stop.set()
        for writer in writers.values():
            writer.join(120)
    records = [r for path in writers for r in json.load(open(path))]

    c.destroy()

    def stored(key):
        try:
            return state_of(c.s3.get_object(Bucket="own", Key=key)["Body"].read())
        except Exception as e:
            return ((str(e),),)

    for name in first:
        judge_file(name, first[name], [*records, dict(name=name, t0=now(), found=stored(name), t1=now())])
    demand("P4 every byte that was read is right", not (wrong := [r for r in records if "wrong" in r]), wrong)
    copies = [r for r in records if "copy" in r]
    spoilt = [r for r, state in zip(copies, each(stored, [r["copy"] for r in copies])) if state != frozen(r["holds"])]
    demand("P10 copies outlive the changes of their sources", copies and not spoilt, spoilt or len(copies))
    failed = [
        r
        for r in records
        if r["way"] != "s3"
        and r.get("error", "lost a race") != "lost a race"
        and not any(t0 < r["t1"] and r["t0"] < t1 for t0, t1 in may_fail)
    ]
    demand("P22, P23 a mount hides the fault of a gateway, a member or instances", not failed, failed)
    published = collections.Counter(r["way"] for r in records if r.get("sure"))
    errors = collections.Counter(r["error"] for r in records if "error" in r)
    demand("every way has published, and a mount has lost a race", len(published) == 3 and errors["lost a race"], (published, errors))
    code, said = c.tool("fsck")
    demand("P92 fsck", code == 0, said)


def edit_at_random(c, path, rng):
    """Gives a file odd parts, and then changes it and a model of it alike. Returns the steps up to the first difference, if there is one."""
    at = dict(Bucket="own", Key=os.path.basename(path))

    def length():
        return max(1, rng.choice([0, 0, MIB, MIB, 2 * MIB, 5 * MIB, 8 * MIB]) + rng.choice([-1, 0, 1, rng.randrange(70_000)]))

    def data(n):
        return bytes(POOL[rng.randrange(40 * MIB) :][:n])

    parts = [data(5 * MIB + length() * rng.randrange(2)) for _ in range(rng.randrange(3))] + [data(length())]
    upload = dict(at, UploadId=c.patient.create_multipart_upload(**at)["UploadId"])
    sent = [{"PartNumber": n, "ETag": c.patient.upload_part(**upload, PartNumber=n, Body=p)["ETag"]} for n, p in enumerate(parts, 1)]
    c.patient.complete_multipart_upload(**upload, MultipartUpload={"Parts": sent})
    model, steps, copies = bytearray(b"".join(parts)), [[len(p) for p in parts]], {}
    ends = [0, *itertools.accumulate(steps[0])]
    file = os.open(path, os.O_RDWR)
    try:
        for _ in range(14):
            step = rng.choice(["append"] * 5 + ["write", "write", "cut", "fsync", "fsync", "fsync", "reopen", "chmod", "rename", "copy"])
            place = len(model) if step == "append" else max(0, rng.choice(ends) + rng.choice([-1, 0, 0, 1, length(), -length()]))
            new = data(length()) if step in ("append", "write") else b""
            steps.append((step, place, len(new)))
            if new or step == "cut":
                model.extend(bytes(max(0, place - len(model))))
                model[place : place + len(new) if new else None] = new
                os.pwrite(file, new, place) if new else os.ftruncate(file, place)
                ends.append(len(model))
            elif step == "chmod":
                os.fchmod(file, rng.choice([0o600, 0o640]))
            elif step == "rename":
                os.rename(path, path := path + "'")
                at["Key"] += "'"
            else:
                if step == "reopen":
                    os.close(file)
                    file = os.open(path, os.O_RDWR)
                os.fsync(file)
                if read(c.patient, "own", at["Key"]) != md5(model):
                    return steps
                if step == "copy":
                    c.patient.copy_object(Bucket="own", Key=(copy := f"{at['Key']}-{len(steps)}"), CopySource=at)
                    copies[copy] = md5(model)
        if os.pread(file, len(model) + 1, 0) != model:
            return steps
    finally:
        os.close(file)
    c.left |= copies | {at["Key"]: md5(model)}


@trial("--time-scale", "30")
def edits(c):
    """No fault and no race: writes, cuts and syncs fall on and beside the ends of parts. What they leave must outlast the collector and every node."""
    c.s3.put_object(Bucket="own", Key=FILES[0], Body=b"")
    c.left, mount = {}, Mount(c, "mount", c.info["s3"][0])
    mount.start()
    try:
        seeds = [c.rng.getrandbits(32) for _ in range(60)]
        wrong = each(lambda seed: edit_at_random(c, f"{mount.dir}/{seed}", random.Random(seed)), seeds, 4)
    finally:
        mount.stop()
    demand("P230 each file is as its model", not any(wrong), [steps for steps in wrong if steps])
    time.sleep(10)
    c.destroy()
    demand("P2 and so are it and its copies in the end", not (lost := c.differing(c.left)), lost or len(c.left))
    demand("P92 fsck", (fsck := c.tool("fsck"))[0] == 0, fsck[1])


def merge_files(paths, bodies, opened, replaced, result):
    """Opens every file, and then reads a little of each in turn, as a merge does. Reports how each has ended."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * len(paths),) * 2)
    files, ended = {}, {}
    for name, path in paths.items():
        try:
            files[name] = os.open(path, os.O_RDONLY)
        except OSError as e:
            ended[name] = "open " + errno.errorcode[e.errno]
    for at in itertools.count(0, MIB // 4):
        if at == MIB // 4:
            opened.set()
            replaced.wait()
        for name, file in list(files.items()):
            try:
                data, wanted = b"", bodies[name][at : at + MIB // 4]
                # The kernel gives the pages that it has, and reports an error only at the next read.
                while len(data) < MIB // 4 and data == wanted[: len(data)] and (more := os.read(file, MIB // 4 - len(data))):
                    data += more
                if data != wanted:
                    ended[name] = "wrong"
                elif not data:
                    ended[name] = "whole"
            except OSError as e:
                ended[name] = errno.errorcode[e.errno]
            if name in ended:
                os.close(files.pop(name))
        if not files and at:
            return result.put(ended)


@trial("--time-scale", "30")
def merge(c):
    """Two mounts keep more files open than their shared agent has connections. Some are replaced or deleted, and a gateway dies."""
    c.s3.put_object(Bucket="own", Key=FILES[0], Body=b"")
    bodies = {f"in/{n}": POOL[n * 4099 :][: c.rng.randint(MIB, 5 * MIB // 4) if n % 40 else 12 * MIB] for n in range(1600)}
    each(lambda name: c.patient.put_object(Bucket="own", Key=name, Body=bytes(bodies[name])), bodies)
    changed = c.rng.sample(list(bodies), len(bodies) // 4)
    others = c.fill(20, "other/", sizes=(9000, 3 * MIB))
    neighbour, disturbed = c.client(c.info["agents"][0], c.key), []

    def other_task(_, rng):
        key, t0 = rng.choice(list(others)), now()
        if (got := read(neighbour, "own", key)) != others[key] or now() - t0 > 3:
            disturbed.append((time.strftime("%T"), got, now() - t0))
        time.sleep(0.1)

    both = [Mount(c, f"mount-{n}", c.info["agents"][0]) for n in range(2)]
    replaced, result = multiprocessing.Event(), multiprocessing.Queue()
    opened = [multiprocessing.Event() for _ in both]
    with contextlib.ExitStack() as stack:
        for mount, event in zip(both, opened):
            mount.start()
            stack.callback(mount.stop)
            paths = {name: f"{mount.dir}/{name}" for name in bodies}
            multiprocessing.Process(target=merge_files, args=(paths, bodies, event, replaced, result), daemon=True).start()
        with c.load(other_task, 2):
            assert all(event.wait(600) for event in opened), "the files were not opened"
            each(lambda name: c.s3.delete_object(Bucket="own", Key=name), changed[::2])
            each(lambda name: c.s3.put_object(Bucket="own", Key=name, Body=bytes(len(bodies[name]))), changed[1::2])
            time.sleep(10)  # for the collector
            replaced.set()
            c.fault("gateway", "kill", for_s=3)
            c.fault("instance", "kill", count=-1)
            ends = collections.Counter((name in changed, end) for _ in both for name, end in result.get(timeout=600).items())
    demand(
        "P230 a file is read whole, or is stale if it has changed", set(ends) <= {(False, "whole"), (True, "whole"), (True, "ESTALE")}, ends
    )
    demand("some changed files were held, and some were too many", ends[True, "whole"] and ends[True, "ESTALE"], ends)
    demand("P35 the agent's other tasks neither fail nor stall", not disturbed, disturbed)


if __name__ == "__main__":
    main()

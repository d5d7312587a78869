#!/usr/bin/python3 -B
"""Trials of the largest sizes, with the same arguments as trials.py. They need /dev/fuse, and README.md says how much room."""

import collections
import contextlib
import hashlib
import multiprocessing
import os
import subprocess
import time

from files import FILES, Mount
from plain import Plain
from trials import MIB, Huge, demand, each, main, now, trial, within

SMALL_FLEET = "--gateway-cache", "64MiB", "--max-instances", "14"
PART = 5 * MIB


@contextlib.contextmanager
def mounted(c):
    c.s3.put_object(Bucket="own", Key=FILES[0], Body=b"")
    mount = Mount(c, "mount", c.info["agents"][1], "--scratch-dir", os.environ.get("SCRATCH", os.path.dirname(c.dir)))
    mount.start()
    try:
        yield mount.dir
    finally:
        with contextlib.suppress(OSError):
            print("the mount's", *(line for line in open(f"/proc/{mount.process.pid}/status") if "VmHWM" in line), end="")
        mount.stop()


@contextlib.contextmanager
def timed(what):
    began = now()
    yield
    print(time.strftime("%T"), f"{what} took {now() - began:.1f} s", flush=True)


@contextlib.contextmanager
def cli(c, *argv, **pipe):
    """Runs `aws s3` through an agent, in parts of 5 MiB, and gives its pipe."""
    with open(c.dir + ".aws", "w") as config:
        print(f"[default]\nregion = us-east-1\ns3 =\n  multipart_chunksize = {PART}", file=config)
    env = dict(os.environ, AWS_CONFIG_FILE=config.name, AWS_ACCESS_KEY_ID=c.key[0], AWS_SECRET_ACCESS_KEY=c.key[1])
    with timed("aws s3 " + " ".join(argv)):
        with subprocess.Popen(["/usr/bin/aws", "--endpoint-url", c.info["agents"][0], "s3", *argv], env=env, pipesize=MIB, **pipe) as aws:
            yield aws.stdin or aws.stdout
    demand("the CLI succeeded", aws.returncode == 0)


def pieces(data):
    data.seek(0)
    return iter(lambda: data.read(MIB), b"")


def same(data, file):
    return all(file.read(len(piece)) == piece for piece in pieces(data)) and not file.read(1)


def print_memory(c):
    print("the most memory, in MB:", {role: c.peaks(role) for role in ("gateway", "agent", "catalog")})


def emptied(c, key):
    with timed("freeing the bytes"):
        c.patient.delete_object(Bucket="own", Key=key)
        demand("P47 the bytes leave", within(600, lambda: c.lab("/stats")["backing"]["stored_bytes"] < 500e6))


@trial(*SMALL_FLEET, "--time-scale", "30")
def parts(c):
    """The AWS CLI sends 10,000 parts. The object is read after the loss of every node, and is then copied part by part."""
    count = int(os.environ.get("PARTS", 10_000))
    data = Huge(1, count * PART)
    with cli(c, "cp", "-", "s3://own/whole", "--expected-size", str(data.size), stdin=subprocess.PIPE) as pipe:
        pipe.writelines(pieces(data))
    head = c.s3.head_object(Bucket="own", Key="whole")
    demand("P65 its size and parts", head["ContentLength"] == data.size and head["ETag"].endswith(f'-{count}"'), head["ETag"])
    print_memory(c)
    c.destroy()
    with cli(c, "cp", "s3://own/whole", "-", stdout=subprocess.PIPE) as pipe:
        demand("P4 the CLI reads every byte", same(data, pipe))
    at = dict(Bucket="own", Key="copy")
    at["UploadId"] = c.patient.create_multipart_upload(**at)["UploadId"]

    def copy(n):
        first = n * PART
        reply = c.patient.upload_part_copy(
            **at, PartNumber=n + 1, CopySource="own/whole", CopySourceRange=f"bytes={first}-{first + PART - 1}"
        )
        return {"PartNumber": n + 1, "ETag": reply["CopyPartResult"]["ETag"]}

    with timed("copying each part"):
        copied = each(copy, range(count), 32)
    with timed("its Complete"):
        etag = c.patient.complete_multipart_upload(**at, MultipartUpload={"Parts": copied})["ETag"]
    demand("P60 the copy has the same ETag", etag == head["ETag"], etag)
    c.patient.delete_object(Bucket="own", Key="whole")
    with mounted(c) as folder, timed("reading the copy through a mount"), open(folder + "/copy", "rb") as file:
        demand("P4 the mount reads every byte of the copy, whose source is gone", same(data, file))
    print_memory(c)
    demand("P92 fsck", (fsck := c.tool("fsck"))[0] == 0, fsck[1])
    emptied(c, "copy")


@trial(*SMALL_FLEET, "--time-scale", "30")
def written(c):
    """A mount writes a file of GIGABYTES, and appends to it. One GET reads it."""
    data = Huge(2, int(float(os.environ.get("GIGABYTES", 32)) * 1e9))
    with mounted(c) as folder:
        with timed("writing through a mount"), open(folder + "/file", "wb") as file:
            file.writelines(pieces(data))
        with timed("an append"), open(folder + "/file", "ab") as file:
            data.size += 12345
            file.write(data.read())
    with timed("one GET"):
        demand("P4 it has every byte", same(data, c.ways[3].get_object(Bucket="own", Key="file")["Body"]))
    print_memory(c)
    demand("P92 fsck", (fsck := c.tool("fsck"))[0] == 0, fsck[1])
    emptied(c, "file")


def name_of(n):
    return hashlib.md5(b"%d" % n).hexdigest()[:8] + f"-{n}.vcf"


def fill(url, key, numbers):
    def send(first):
        plain, statuses = Plain(url, key), collections.Counter()
        for n in numbers[first::250]:
            for _ in range(5):
                reply = plain.send("PUT", "/own/folder/" + name_of(n), b"%d" % n)
                reply.read()
                statuses[reply.status] += 1
                if reply.status != 503:
                    break
                time.sleep(1)
        return statuses

    return sum(each(send, range(250), 250), collections.Counter())


@trial(*SMALL_FLEET)
def folder(c):
    """One folder gets KEYS files, and is listed in every way, before and after a rebuild. Then it is deleted."""
    count = int(os.environ.get("KEYS", 1_000_000))
    names = sorted(map(name_of, range(count)))
    with timed("filling"), multiprocessing.Pool(3) as pool:
        statuses = sum(pool.starmap(fill, [(url, c.key, range(i, count, 3)) for i, url in enumerate(c.info["s3"])]), collections.Counter())
    demand("every PUT succeeded at once", statuses == {200: count}, statuses)
    print_memory(c)
    with mounted(c) as top:
        with timed("listing the parent through a mount"):
            demand("P14 the parent has the folder once", sorted(os.listdir(top)) == [FILES[0], "folder"])
        with timed("listing the folder through a mount"):
            demand("P14 the mount lists each file once", sorted(os.listdir(top + "/folder")) == names)
        with timed("opening 1,000 files"):
            demand("P4 bytes", all(open(f"{top}/folder/{name_of(n)}").read() == str(n) for n in c.rng.sample(range(count), 1000)))
    with timed("a rebuild"):
        c.destroy()
    with cli(c, "ls", "s3://own/folder/", stdout=subprocess.PIPE, text=True) as pipe:
        demand("P14 the CLI lists each key once, in order", [line.split()[-1] for line in pipe] == names)

    def delete(first):
        objects = [{"Key": "folder/" + name} for name in names[first : first + 1000]]
        return c.patient.delete_objects(Bucket="own", Delete={"Quiet": True, "Objects": objects}).get("Errors")

    with timed("deleting in batches"):
        demand("P19 every batch succeeded", not any(errors := each(delete, range(0, count, 1000), 4)), [e for e in errors if e][:1])
    with timed("listing the empty folder"):
        demand("P5 nothing is left", c.s3.list_objects_v2(Bucket="own", Prefix="folder/")["KeyCount"] == 0)
    print_memory(c)


if __name__ == "__main__":
    main()

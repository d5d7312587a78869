"""Parquet through AWS's C++ SDK. Also leaves the directory "in" under a/."""

import os
import pathlib

import pyarrow
import pyarrow.dataset
import pyarrow.fs
import pyarrow.parquet

AT = os.environ["AT"]


def connect(endpoint):
    return pyarrow.fs.S3FileSystem(
        endpoint_override=os.environ[endpoint],
        region=os.environ["AWS_REGION"],
        access_key=os.environ["AWS_ACCESS_KEY_ID"],
        secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
    )


here, there = connect("AWS_ENDPOINT_URL"), connect("OTHER")

table = pyarrow.table({"position": range(30_000), "chromosome": ["chr1", "chr2", "chrX"] * 10_000})
pyarrow.dataset.write_dataset(
    table, f"{AT}/calls", filesystem=here, format="parquet", partitioning=["chromosome"], partitioning_flavor="hive"
)
calls = pyarrow.dataset.dataset(f"{AT}/calls", filesystem=there, partitioning="hive")
assert calls.to_table().sort_by("position").equals(table)
assert calls.count_rows(filter=pyarrow.dataset.field("chromosome") == "chrX") == 10_000

there.move(calls.files[0], f"{AT}/moved.parquet")
assert pyarrow.parquet.read_table(f"{AT}/moved.parquet", filesystem=here).num_rows == 10_000
there.delete_dir(f"{AT}/calls")
assert here.get_file_info(f"{AT}/calls").type == pyarrow.fs.FileType.NotFound

for path in pathlib.Path("in").rglob("*"):
    if path.is_file():
        key, data = f"{AT}/a/{path.relative_to('in')}", path.read_bytes()
        with here.open_output_stream(key) as stream:
            stream.write(data)
        with there.open_input_file(key) as stream:
            assert stream.read_at(len(data), len(data) // 2) == data[len(data) // 2 :]

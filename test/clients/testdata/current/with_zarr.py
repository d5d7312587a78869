"""Arrays through fsspec's s3fs. Also leaves the directory "in" under b/."""

import os

import numpy
import s3fs
import zarr

AT = os.environ["AT"]
here, there = ({"endpoint_url": os.environ[name], "use_listings_cache": False} for name in ("AWS_ENDPOINT_URL", "OTHER"))

# Chunks in a shard are read by ranges, and the shard's index by one from its end.
values = numpy.random.default_rng(1).random((400, 400))
group = zarr.open_group(f"s3://{AT}/images", mode="w", storage_options=here)
group.create_array("cells", shape=values.shape, dtype=values.dtype, chunks=(50, 50), shards=(200, 200))[:] = values
group = zarr.open_group(f"s3://{AT}/images", mode="r+", storage_options=there)
assert list(group.array_keys()) == ["cells"]
assert (group["cells"][120:260, 30:70] == values[120:260, 30:70]).all()
group["cells"][0, :] = values[0, :] = 0
assert (zarr.open_array(f"s3://{AT}/images/cells", mode="r", storage_options=here)[:] == values).all()

here, there = s3fs.S3FileSystem(**here), s3fs.S3FileSystem(**there)
here.put("in/", f"{AT}/a/", recursive=True, chunksize=8 << 20)
there.copy(f"{AT}/a/", f"{AT}/b/", recursive=True)
there.rm([f"{AT}/a", f"{AT}/images"], recursive=True)
assert here.ls(AT) == [f"{AT}/b"]

Stands

# A bucket as a folder

Most tools open files, and through s3fs or rclone they lost two thirds of the agent's speed. [The guide](../docs/guide/mount.md) has the semantics that `mayfly mount` gives them.

package object

// DefaultContentType is S3's for an object whose writer gave none.
const DefaultContentType = "binary/octet-stream"

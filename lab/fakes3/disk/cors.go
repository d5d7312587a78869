package disk

import bolt "go.etcd.io/bbolt"

// SetCORS keeps a bucket's CORS rules as they are given. An empty text removes them.
func (d *Disk) SetCORS(bucket, rules string) error {
	return d.update(func(c *change) error {
		if _, err := bucketTable(c.tx, bucket); err != nil {
			return err
		}
		c.check(c.tx.Bucket([]byte(corsTable)).Put([]byte(bucket), []byte(rules)))
		return nil
	})
}

// CORS returns what SetCORS was last given.
func (d *Disk) CORS(bucket string) (rules string, err error) {
	err = d.index.View(func(tx *bolt.Tx) error {
		rules = string(tx.Bucket([]byte(corsTable)).Get([]byte(bucket)))
		_, err := bucketTable(tx, bucket)
		return err
	})
	return rules, err
}

# Linked buckets

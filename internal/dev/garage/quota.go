package garage

import "context"

// SetQuota limits the bucket to maxBytes, or with 0 removes the limit.
func (c *Cluster) SetQuota(ctx context.Context, maxBytes int64) error {
	var bucket struct{ ID string }
	if err := c.callAPI(ctx, 0, "GetBucketInfo", object{"globalAlias": bucketName}, &bucket); err != nil {
		return err
	}
	quotas := object{}
	if maxBytes > 0 {
		quotas["maxSize"] = maxBytes
	}
	return c.callAPI(ctx, 0, "UpdateBucket", object{"id": bucket.ID, "body": object{"quotas": quotas}}, nil)
}

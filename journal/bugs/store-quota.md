# A full quota was reported as a problem of credentials, and its checkpoint was not staged. Fixed.

S3 has no quotas, so each store has invented a reply. Tine knew only status 507.

| Store | Reply | Tine gave |
|---|---|---|
| Garage | 403 `AccessDenied`, "Bucket size quota is reached" or "Object quota is reached" | `permission_denied`, which is never staged |
| MinIO | 400 `XMinioAdminBucketQuotaExceeded` | `unavailable` after 8 s of retries, with every endpoint avoided |
| Ceph | 403 `QuotaExceeded`, by a provider's documentation; not tested | `permission_denied` |

All three are now `no_space`. Garage's can be told only by its message, so `TestFullQuotaIsNoSpaceAndItsCheckpointIsStaged` runs against the real Garage and MinIO, and fails if an upgrade rewords it.

The same comparison with the stores' documents found other differences:

| Difference | Decision |
|---|---|
| MinIO's 503 `RequestTimeout` asks for a lower rate | It now lowers the limit. It is not treated as plain throttling, which would repeat the PUT under the same key: MinIO also sends it when the timeout comes in the middle of a request |
| S3 checks a PUT's digests, so the read-back adds little there | Kept. It also proves which store took the PUT |
| Garage's `consistency_mode`, its limit of objects and its late freeing of blocks; S3's rates; directory buckets; MinIO's maintenance | Stated in `docs/design/stores.md`. The number of objects needs many packs in one object |

# Six differences from S3's documentation

A model compared the S3 back end with Amazon's API reference and user guide. Nothing here ran on Amazon S3: the tests use a mock and MinIO.

| Difference | Effect | Change |
|---|---|---|
| The manual said that `task start` tests the order of listings. It tested only that one is not empty. | With each page reversed, a task started, and two compactions deleted nothing without an error. | The probe writes three names out of order and lists them from two start positions. Every S3 listing checks each page before it returns an object. The suffix `--xa-s3` is refused like `--x-s3`. |
| With `when_required`, an upload had no checksum at all. | Amazon requires one under Object Lock. MinIO does not, so no test noticed. | Such requests carry `Content-MD5`. |
| The protective policy denied only `s3:DeleteObject`. | Amazon also names `s3:DeleteObjectVersion` and `s3:PutLifecycleConfiguration`. Deleting the newest version brings back a checkpoint with its old ETag. | `bucket.json` denies all three and limits the length of a lock. It is a file that a test runs, no longer a sample in the manual. |
| The one-day lock of a checkpoint version ended by the local clock. | The SDK corrects its signatures for skew, so a clock a year ahead would lock several versions a second for a year. | It ends one day after the `Date` of the last fully locked write. |
| One throttled key repeated a whole batch of deletions. | In a versioned bucket each repetition added up to 999 delete markers. | Only the failed keys are repeated. |
| No request could state its encryption, storage class or the bucket's owner. | A bucket policy that requires one refused every upload. | Four properties of the AWS profile. |

## Choices

- **Refuse an unordered page instead of sorting it.** Sorting hides the defect while a listing fits in one page, which is when `task start` looks.
  A truncated page of unordered storage can omit any name. The comparison is by UTF-8 bytes, as S3's is; Java's order of strings differs above U+FFFF.
- **The lock's time comes from a write, not from a read plus a local stopwatch.** A fully locked write precedes every short lock by at most 10 s,
  so no local clock is involved. Without a valid `Date`, every version gets the bucket's default lock.
- **`Content-MD5` only with `when_required`.** The default CRC-32 already satisfies Amazon, and a second hash of every upload would cost the nodes CPU time.
  The SDK's `LegacyMd5Plugin` covers only operations that require a checksum, which `PutObject` does not. The SDK cannot omit CRC-32 from those, so a service that rejects it still refuses deletions.
- **Headers are in the profile, not in the URL or the environment.** Servers of the previous release refuse a URL with a query, and one process
  can use two buckets, as `backup copy` does. An unknown `tidemark_` property is an error, so that a misspelled owner check is not silently absent.
